package protocol

//go:generate go tool msgp -file event_page.go -io=false -tests=false
//msgp:vartuple Event EventPage
//msgp:replace EventType with:uint8
//msgp:limit arrays:16777216

// EndPosition asks for an empty page at the end of a shard's feed.
const EndPosition = 1<<64 - 1

// Event is one committed change to one pool.
type Event struct {
	// Position identifies the event in its shard, and rises in the order of commits.
	Position uint64
	Type     EventType
	// TimeMillis is Unix time, or 0 if the record has none.
	TimeMillis int64
	Pool       string
	Quantity   int64
	GrantID    string
	// ChangeID is the id of the release, extension or adjustment.
	ChangeID string
	// IsUnverified marks a raise of disk format 1 or 2, which is an event only if OperationVerifyRaise confirms its Claim.
	IsUnverified bool
	Claim        uint32
	// ItemPool is set for a release without an id that names one item of a cart.
	ItemPool string
	// These describe the grant.
	Reference, Channel string
	ExpiresAtMillis    int64
	PreviousState      State
	// Sale is in force after a lifecycle event.
	Sale SaleStatus
	// Parent is that of a created pool.
	Parent string
	// PoolSuffixLength counts the bytes of Pool that follow GetCommonPoolPrefix.
	PoolSuffixLength int
	// Version is the Grant.Version after the change.
	Version uint64
}

// GetCommonPoolPrefix returns the longest prefix of Pool that every pool that the grant names has.
func (event *Event) GetCommonPoolPrefix() string {
	return event.Pool[:len(event.Pool)-min(max(event.PoolSuffixLength, 0), len(event.Pool))]
}

// EventPage is the response to OperationReadEvents.
type EventPage struct {
	// Encoded is a sequence of Events. They are encoded and decoded off the event loops.
	Encoded []byte
	// NextPosition continues the feed.
	NextPosition uint64
	// HasMore is set if the shard had committed records from NextPosition on when the request arrived.
	HasMore bool
	// RecoveredAtMillis is the latest start time of the incarnations in the shard's log. A reader returns it with a position.
	RecoveredAtMillis int64
}

// DecodeEvents returns the page's events.
func (page *EventPage) DecodeEvents() (events []Event, err error) {
	for remainder := page.Encoded; len(remainder) > 0 && err == nil; {
		events = append(events, Event{})
		remainder, err = events[len(events)-1].UnmarshalMsg(remainder)
	}
	return events, err
}
