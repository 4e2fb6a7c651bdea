package api

import "time"

// Limits of GET /v1/events.
const (
	DefaultEventLimit = 1000
	MaxEventLimit     = 10_000
	MaxEventWaitTime  = time.Minute
)

// Values of Event.Type.
const (
	EventGranted   = "granted" // A grant without a TTL.
	EventHeld      = "held"
	EventConfirmed = "confirmed"
	EventExtended  = "extended"
	EventReleased  = "released"
	EventExpired   = "expired"
	EventCancelled = "cancelled"
	EventAdjusted  = "adjusted"
	// EventPurged says that the consumer may have missed events of a deleted pool, whose retention has ended.
	EventPurged = "purged"
)

// Event is one committed change to one pool.
type Event struct {
	// EventID is unique in the cluster.
	EventID string `json:"event_id"`
	Type    string `json:"type"`
	// Time is by the clock of the deciding node. It is the Unix epoch if the change predates stored times.
	Time time.Time `json:"time"`
	Pool string    `json:"pool"`
	// Quantity is the units that the change affects. It is signed for an adjustment.
	Quantity int64  `json:"quantity"`
	GrantID  string `json:"grant_id,omitempty"`
	// ID is that of the release, extension or adjustment.
	ID string `json:"id,omitempty"`
}

// EventPage is a part of one site's event feed.
type EventPage struct {
	Events []Event `json:"events"`
	// NextCursor continues the feed after Events. It is never empty.
	NextCursor string `json:"next_cursor"`
	// Complete is false if a shard did not respond in time. Its events follow in later pages. A complete page
	// with fewer events than the limit ends the feed so far.
	Complete bool `json:"complete"`
}
