package protocol

import "time"

//go:generate go tool msgp -file stream.go -io=false -tests=false
//msgp:vartuple StreamPacket LinkRecord LinkQuery LinkDemand LinkPrefetch LinkReport LinkTotals LinkDetails
//msgp:limit arrays:16777216

// StreamPacket is a part of the ordered stream from one shard's leader to another's: see spec/streams.md.
type StreamPacket struct {
	// ToTerm is the receiver's term as the sender knows it. The fields that respond to the receiver apply only to that term.
	ToTerm uint64
	// The packet updates the views of a receiver that has accepted packet Base, or a later one. With a Base of 0 it replaces them all.
	Sequence, Base uint64
	// IsComplete is set if the sender has no further record to send.
	IsComplete bool
	NeedsReply bool
	// These are set while a lowered floor waits for FloorAck, or a raised bound for BoundAck.
	NeedsFloorAck, NeedsBoundAck bool
	// Delivered is the last complete packet that the sender has accepted, and Rejected a later one that followed a gap, or 0.
	Delivered, Rejected uint64
	// No shard relies through the sender on a floor or a bound that the packets up to these have replaced.
	FloorAck, BoundAck uint64
	// RequestedAt is the sender's clock, or 0 if it may hold no lease yet.
	RequestedAt time.Duration
	// The sender's reports stand for LeaseDuration from LeaseStart, an echo of the receiver's RequestedAt.
	LeaseStart, LeaseDuration time.Duration
	// InputAge is the age of the oldest lease from another site on which those reports depend.
	InputAge time.Duration
	// Records holds RecordCount encoded LinkRecords, which the receiver decodes without an allocation.
	RecordCount int
	Records     []byte
}

// LinkRecord is the sender's latest state of one pool, for one receiver. It replaces the previous one.
type LinkRecord struct {
	Pool     []byte `msg:",zerocopy"`
	Query    LinkQuery
	Demand   LinkDemand
	Prefetch LinkPrefetch
	Report   LinkReport
	Totals   LinkTotals
	Details  *LinkDetails
	// NewDemandUnits is what a member was asked for since its last record to its broker: see spec/placement.md. It is not repeated.
	NewDemandUnits int64
}

// FloorScope is the set of shards that a query or a report is about.
type FloorScope uint8

// Floor scopes.
const (
	ScopeShard FloorScope = iota // A broker asks a member of its site.
	ScopeSite                    // A broker asks that of another site.
	ScopePool                    // A member asks its broker. The floor is minus a bound on the unallocated units.
)

// Urgency describes the requests behind a query. Each level implies the lower ones.
type Urgency uint8

// Urgencies.
const (
	UrgencyNone      Urgency = iota
	UrgencyContended         // Requests have recently waited for the pool's last units, so returns wait for a slot.
	UrgencyLate              // A request may need a retryable refusal, so reports state their Reach.
	UrgencyStarving          // No later request may overtake the demand, and returns pause.
)

// LinkQuery stands until it is replaced. It asks for a floor for as long as the scope has fewer than Units free units.
type LinkQuery struct {
	// Units is 0 if there is no query.
	Units   int64
	Scope   FloorScope
	Urgency Urgency
	// LacksAccount asks for LinkDetails.
	LacksAccount bool
}

// LinkDemand asks the receiver to raise its LinkTotals.Sent to Total, for waiting requests. It stands until it is replaced.
type LinkDemand struct {
	Total uint64
	// MinUnits would complete one of the requests. It is 0 if there is no demand.
	MinUnits int64
	// Rank is that of the oldest request. The lowest is served first.
	Rank int64
}

// LinkPrefetch asks once for units ahead of need. The receiver decides how many it sends.
type LinkPrefetch struct {
	// Total is as in LinkDemand. It has no meaning if RecentUnits is 0.
	Total uint64
	// FreeUnits is what the sender has, and RecentUnits what it has recently been asked for.
	FreeUnits, RecentUnits int64
}

// Reach says whether a report counts every free unit of its scope.
type Reach uint8

// Reaches.
const (
	ReachUnknown  Reach = iota // It was not asked for, or units are moving.
	ReachComplete              // It does.
	ReachPartial               // It counts all but those of unreachable shards.
)

// LinkReport responds to the receiver's LinkQuery.
type LinkReport struct {
	Scope FloorScope
	// Floor is at most the sum of the scope's counts for as long as the lease lasts, if HasFloor is set.
	HasFloor bool
	Floor    int64
	// AnsweredUnits is the Units of the query, once the scope is known to have that many free units, or IsExact is set.
	AnsweredUnits int64
	// IsExact is set while the scope has fewer, and each change of Balance is reported. Otherwise Balance is a hint.
	IsExact bool
	Reach   Reach
	// Balance is the free units of the scope. Except in ScopePool it includes the sender's net transfers to the
	// receiver, so that none of those changes it.
	Balance int64
}

// LinkTotals is the sender's committed part of a link: see spec/conservation.md.
type LinkTotals struct {
	// IsSet is false if the sender has no link yet.
	IsSet          bool
	CreatedLimit   int64
	Sent, Received uint64
	// NeedsReceipt asks for the receiver's totals, and NeedsDetails also for its LinkDetails.
	NeedsReceipt, NeedsDetails bool
}

// LinkDetails holds the committed facts that rarely change. With LinkTotals.CreatedLimit, they start the receiver's part of the pool.
type LinkDetails struct {
	Sale  *Sale
	Limit LimitReport
}
