package api

import "time"

// Limits of GET /v1/events.
const (
	DefaultEventLimit = 1000
	MaxEventLimit     = 10_000
	MaxEventWaitTime  = time.Minute
)

// CursorNow starts a feed at its end.
const CursorNow = "now"

// Values of Event.Type.
const (
	EventGranted   = "granted" // A grant without a TTL.
	EventHeld      = "held"
	EventConfirmed = "confirmed"
	EventExtended  = "extended"
	EventReleased  = "released"
	EventExpired   = "expired"
	EventCancelled = "cancelled"
	EventAmended   = "amended"
	EventAdjusted  = "adjusted"
	EventCreated   = "created"
	EventScheduled = "scheduled"
	EventOpened    = "opened"
	EventClosed    = "closed"
	EventDeleted   = "deleted"
	// EventPurged says that the consumer may have missed events of a deleted pool, whose retention has ended.
	EventPurged = "purged"
)

// Event is one committed change to one pool.
type Event struct {
	// EventID is unique in the cluster.
	EventID string `json:"event_id"`
	// ChangeID is shared by the events of one change, such as those of a cart's items.
	ChangeID string `json:"change_id"`
	Type     string `json:"type"`
	// Time is by the clock of the deciding node. It is the Unix epoch if the change predates stored times.
	Time time.Time `json:"time"`
	Pool string    `json:"pool"`
	// Quantity is the units that the change affects. It is signed for an adjustment and an amendment.
	Quantity int64  `json:"quantity"`
	GrantID  string `json:"grant_id,omitempty"`
	// ID is that of the release, extension, amendment, adjustment or call on a pool.
	ID        string `json:"id,omitempty"`
	Reference string `json:"reference,omitempty"`
	// PreviousState is that of the grant before the change.
	PreviousState string `json:"previous_state,omitempty"`
	// ExpiresAt is set in the events of a hold before its confirm.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Parent and OpensAt are those of a created pool.
	Parent  string    `json:"parent,omitempty"`
	OpensAt time.Time `json:"opens_at,omitzero"`
	// Channel is that of the grant, and Windows those of a schedule.
	Channel string   `json:"channel,omitempty"`
	Windows []Window `json:"windows,omitzero"`
	// Version is that of the grant after the change. It is 0 if an earlier release has made the change.
	Version uint64 `json:"version,omitzero"`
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
