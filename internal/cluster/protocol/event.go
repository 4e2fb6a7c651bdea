package protocol

// EventType is the kind of a change to a grant or to a pool.
type EventType uint8

// Event types. Their numbers are stored on disk.
const (
	EventNone      EventType = 0
	EventGranted   EventType = 1
	EventHeld      EventType = 2
	EventConfirmed EventType = 3
	EventExtended  EventType = 4
	EventReleased  EventType = 5
	EventExpired   EventType = 6
	EventCancelled EventType = 7
	EventAdjusted  EventType = 8
	EventPurged    EventType = 9 // The retention of a deleted pool's earlier events had ended when the reader got here.
	EventCreated   EventType = 10
	EventScheduled EventType = 11
	EventOpened    EventType = 12
	EventClosed    EventType = 13
	EventDeleted   EventType = 14
	EventAmended   EventType = 15 // Its quantity is signed.
)

var eventTypeNames = [1 << 8]string{
	EventGranted: "granted", EventHeld: "held", EventConfirmed: "confirmed", EventExtended: "extended",
	EventReleased: "released", EventExpired: "expired", EventCancelled: "cancelled", EventAdjusted: "adjusted",
	EventPurged: "purged", EventCreated: "created", EventScheduled: "scheduled", EventOpened: "opened", EventClosed: "closed", EventDeleted: "deleted",
	EventAmended: "amended",
}

// String returns the name in the HTTP API.
func (eventType EventType) String() string { return eventTypeNames[eventType] }

// IsLifecycle reports whether a pool's origin writes the event for a creation, a deletion or a change of the Schedule.
func (eventType EventType) IsLifecycle() bool {
	return EventCreated <= eventType && eventType <= EventDeleted
}
