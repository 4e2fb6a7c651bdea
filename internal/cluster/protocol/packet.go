package protocol

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file packet.go -io=false -tests=false
//msgp:vartuple PlacementMessage Packet ForwardedRequest ForwardedResponse LeaderNotice Envelope Transfer LimitReport CountReport Demand UnitClaim
//msgp:vartuple Priority PriorityNeed PoolNotice Handoff LeaseRequest Shortage Floor Availability LeaseGrant LeaseAck
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:replace Version with:uint8
//msgp:limit arrays:1048576
//msgp:ignore Peers FailureDetector

// Packet is what one node has for another after one iteration of its event loop, or a part of that. Any packet
// may be lost, duplicated or reordered.
type Packet struct {
	// ClusterVersion is the sender's. No format in the packet is newer, apart from fields that a reader may skip.
	ClusterVersion Version
	// Replication holds opaque messages between the replicas of a shard. The decoder's limit also
	// applies to the size of each, and a snapshot chunk or a full batch exceeds the default.
	Replication    [][]byte `msg:",limit=16777216"`
	StatusMessages []StatusMessage
	Requests       []ForwardedRequest
	Responses      []ForwardedResponse
	Envelopes      []Envelope
	LeaderQueries  []topology.ShardID
	LeaderNotices  []LeaderNotice
	// QueriedAt is the sender's clock if there are LeaderQueries. The response returns it as EchoedQueryTime.
	QueriedAt       time.Duration
	EchoedQueryTime time.Duration
	// ServingMapVersion is the newest version of the cluster map of which the sender knows a shard to have served.
	ServingMapVersion uint32
	// RecoveryCount is that of the sender's configuration. Retirements is set if the receiver's is known to be lower.
	RecoveryCount uint32
	Retirements   []Retirement
	CopyMessages  []CopyMessage
	// LayoutHash is the sender's topology.Cluster.HashLayout of the two sites. It is 0 between initial sites.
	LayoutHash uint64
}

// Reset empties the packet and keeps its capacity. It must precede decoding, which leaves the fields that an older sender
// lacks unchanged.
func (packet *Packet) Reset() {
	*packet = Packet{
		Replication:    packet.Replication[:0], // No reader keeps a message, so the decoder reuses their memory.
		StatusMessages: resetSlice(packet.StatusMessages),
		CopyMessages:   resetSlice(packet.CopyMessages),
		Requests:       resetSlice(packet.Requests),
		Responses:      resetSlice(packet.Responses),
		Envelopes:      resetSlice(packet.Envelopes),
		LeaderQueries:  packet.LeaderQueries[:0],
		LeaderNotices:  resetSlice(packet.LeaderNotices),
	}
}

// resetSlice zeroes the elements so that decoding into the spare capacity cannot overwrite memory
// that an earlier element still shares with its reader.
func resetSlice[Element any](elements []Element) []Element {
	clear(elements)
	return elements[:0]
}

// ForwardedRequest carries a request to the leader of the shard that executes it.
type ForwardedRequest struct {
	CallID  uint64
	Shard   topology.ShardID
	Request Request
	// IsStandby asks a receiver that does not lead the shard to hold the request in case it is elected, and not to redirect it.
	IsStandby bool
}

// ForwardedResponse is the result of a ForwardedRequest.
type ForwardedResponse struct {
	CallID uint64
	Shard  topology.ShardID
	// Redirected means that the sender does not lead the shard, or no longer does. Response is empty.
	Redirected bool
	// ParkedPool, unless empty, is the pool that the call waits for. Response is empty, and follows later.
	ParkedPool string
	Response   Response
}

// LeaderNotice names the node that served a shard in a term.
type LeaderNotice struct {
	Shard topology.ShardID
	Node  topology.NodeID
	Term  uint64
	// IsServing is set if Node is the sender and still leads the shard.
	IsServing bool
	// IsHalted is set instead if the sender leads a shard that will never serve again.
	IsHalted bool
	// OutputDelay is as in Envelope.
	OutputDelay time.Duration
	// IsSpaceLow is set in the notices that a leader repeats while it refuses new holds for lack of storage.
	IsSpaceLow bool
	// MapVersion is the committed version of a shard that serves.
	MapVersion uint32
}

// Envelope batches the messages from one shard's leader to another's, across pools.
type Envelope struct {
	From topology.ShardID
	To   topology.ShardID
	// Term is the sender's, from MakeTerm. It names the sender's volatile lease state.
	Term uint64
	// Incarnation is drawn when the sending shard is created; peers record the first one they see.
	Incarnation uint64
	// RequestsIncarnation asks the receiver to report the incarnation that it has recorded for the sender.
	RequestsIncarnation bool
	// RecordedIncarnation is the incarnation that the sender has recorded for the receiver, or 0.
	RecordedIncarnation uint64

	Transfers     []Transfer
	Demands       []Demand
	PoolNotices   []PoolNotice
	LeaseRequests []LeaseRequest
	LeaseGrants   []LeaseGrant
	LeaseAcks     []LeaseAck
	Handoffs      []Handoff

	// SentAt is the sender's clock. EchoedTime is the SentAt of the last envelope that it has had from the receiver.
	SentAt     time.Duration
	EchoedTime time.Duration
	// MapHash accompanies RequestsIncarnation. It identifies the map that added the sender.
	MapHash uint64
	// ToRecoveryNumber names the receiver's incarnation. Term names the sender's.
	ToRecoveryNumber uint32

	Placements []PlacementMessage
	// OutputDelay is the age of the sender's oldest message that still waits for a commit. It is 0 unless commits are slow.
	OutputDelay time.Duration
	// RecoveryCount accompanies RequestsIncarnation. It is the number of the last recovery that the sender has fenced.
	RecoveryCount uint32
	// MapVersion is the sender's committed version. It accompanies RecordedIncarnation.
	MapVersion *uint32
	// Stream is nil unless the sender uses the stream protocol.
	Stream *StreamPacket
}

// CountItems returns the number of per-pool messages in the envelope.
func (envelope *Envelope) CountItems() int {
	recordCount := 0
	if envelope.Stream != nil {
		recordCount = envelope.Stream.RecordCount
	}
	return recordCount + len(envelope.Transfers) + len(envelope.Demands) + len(envelope.PoolNotices) +
		len(envelope.LeaseRequests) + len(envelope.LeaseGrants) + len(envelope.LeaseAcks) + len(envelope.Handoffs) + len(envelope.Placements)
}

// Transfer states the sender's committed totals on one link. Unless it is a reply, it gets one.
type Transfer struct {
	Pool         string
	CreatedLimit int64
	Sent         uint64
	Received     uint64
	IsReply      bool
	Limit        LimitReport
	Count        CountReport
	// Sale is nil once the link is established.
	Sale *Sale
}

// CountReport moves a member's count to its broker, which echoes it: see spec/sold-out.md.
type CountReport struct {
	Version uint64
	// Total is cumulative. It wraps around at 2^64.
	Total int64
	// ExternalUnits is a hint: the member's net units from any source but the broker's transfers.
	ExternalUnits int64
}

// LimitReport is the message of "The limit" in spec/adjustments.md.
type LimitReport struct {
	// Change is the sum of the pool's adjustments at Version, the newest that the sender has.
	Version uint64
	Change  int64
	// IncludedDecreases is the other shards' decreases that are part of Change.
	IncludedDecreases []DecreaseTotal
	// These are the sender's totals on the link. DecreasesSent is 0 except to the origin.
	DecreasesSent     uint64
	DecreasesReceived uint64
	CountedDecreases  int64
}

// Direction places a Demand in the two-level tree.
type Direction uint8

// Directions.
const (
	DirectionUp     Direction = iota // From a shard to its site's broker.
	DirectionAcross                  // From a broker to another site's broker.
	DirectionDown                    // From a broker to a shard of its site.
)

// Demand is a standing request for rights. It replaces the sender's previous one, and expires unless
// refreshed. It is only a hint: no guarantee but progress depends on its contents.
type Demand struct {
	Pool      string
	Direction Direction
	// Waiting is the number of units that waiting requests lack. Minimum is the smallest such request.
	Waiting int64
	Minimum int64
	// Prefetch is the number of units requested ahead of need.
	Prefetch int64
	// FreeUnits is what the sender holds, and Rate the units per second that it is asked for.
	FreeUnits int64
	Rate      float64
	// Received is the sender's total from the receiver, which can thus discount what is in flight.
	Received uint64
	// RequestsCount asks a member for a CountReport.
	RequestsCount bool
	// Claims are the parts of Waiting that carts and starved requests lack, in the order of their ranks.
	Claims []UnitClaim
	// NewDemandUnits makes a member's demand also a PlacementMemberReport.
	NewDemandUnits float64
	// IsBrief marks the first demand of a shortage to another site. It expires early, and is withdrawn only if it has Claims.
	IsBrief bool
	// LacksAccount asks for a PoolNoticeSaleReport instead of units if the pool is closed or has a parent.
	LacksAccount bool
}

// PlacementKind selects the meaning of a PlacementMessage.
type PlacementKind uint8

// Placement kinds. The comment lists the fields that each one sets.
const (
	PlacementQuery        PlacementKind = iota // Between brokers: Units (the site's free ones), and both sites' demand.
	PlacementSiteReport                        // The response: also Sent.
	PlacementRequest                           // Asks a broker for Units, of those that its site has above TargetUnits.
	PlacementRecall                            // Asks a member for its units above TargetUnits.
	PlacementMemberReport                      // DemandUnits since the last one, and Units: the net units from the broker that are not free.
)

// PlacementMessage moves free rights ahead of need: see spec/placement.md. It is a hint, and is not repeated.
type PlacementMessage struct {
	Pool string
	Kind PlacementKind
	// PlacedAtMillis is the TimeMillis of the placement call that the sender follows, or 0.
	PlacedAtMillis int64
	Units          int64
	TargetUnits    int64
	// DemandUnits is the sender's measured demand. EchoedDemandUnits is the receiver's, which a new leader lacks.
	DemandUnits       float64
	EchoedDemandUnits float64
	// Sent is the sender's total to the receiver, which can thus count what is in flight.
	Sent uint64
	// These are DemandUnits and EchoedDemandUnits without their decay.
	TotalDemandUnits, EchoedTotalDemandUnits float64
	// HasAutomaticChild is set by the origin of a pool with placed descendants, if it also has a child that follows demand.
	HasAutomaticChild bool
	// HasSurplus is set in the origin's queries after a settlement has freed units. The receiver then runs rounds too.
	HasSurplus bool
	// CreationWeights is set by the origin, if the pool was created with site weights.
	CreationWeights []int64
}

// UnitClaim is the units of one pool that a shard's waiting requests of one rank need: see spec/priority.md.
type UnitClaim struct {
	// Rank and then Home order the claims. The lowest is served first.
	Rank  int64
	Home  topology.ShardID
	Units int64
	// IsExclusive keeps later requests from taking the units.
	IsExclusive bool
	// FirstQuantity is the quantity of the first of those requests that is not a cart, or 0.
	FirstQuantity int64
}

// PoolNoticeKind selects what a PoolNotice says.
type PoolNoticeKind uint8

// Kinds of PoolNotice.
const (
	PoolNoticeQuery              PoolNoticeKind = iota // Asks the origin whether the pool exists.
	PoolNoticeExists                                   // Responds to a query.
	PoolNoticeAbsent                                   // Responds to a query.
	PoolNoticeDelete                                   // Spreads the origin's tombstone.
	PoolNoticeDeleteAck                                // Confirms that the tombstone is saved.
	PoolNoticeDecreaseQuery                            // Asks whether the origin has confirmed all the receiver's decreases.
	PoolNoticeDecreasesConfirmed                       // Replies that it has.
	PoolNoticeOverdraftRequest                         // Asks the origin to let the sending broker's count be negative.
	PoolNoticeOverdraftGrant                           // Replies that every bound now includes that broker's floor.
	PoolNoticeUnknown                                  // Tells a member that its broker has never heard of the pool.
	PoolNoticeUnitsQuery                               // Asks a shard of a fallback broker's site for its units.
	PoolNoticeUnitsReport                              // Replies with PoolNotice.Units.
	PoolNoticeSpareCountQuery                          // Asks a broker how many released units its count can cover.
	PoolNoticeSpareCountReport                         // Replies with PoolNotice.Units.
	PoolNoticeSale                                     // Spreads the calls that open and close the pool.
	PoolNoticeSaleAck                                  // Confirms that they are saved, and returns the receiver's.
	PoolNoticeSaleQuery                                // Asks for the Sale of a pool for which the sender has no account.
	PoolNoticeSaleReport                               // Replies with the fields that start an account.
)

// PoolNotice is a message about a pool's existence, limit, units or Sale.
type PoolNotice struct {
	Pool string
	Kind PoolNoticeKind
	// QueryTerm and QueriedAt are the querying leader's term and clock. The response echoes them.
	QueryTerm uint64
	QueriedAt time.Duration
	// Units is a hint. In a PoolNoticeUnitsReport it excludes the sender's transfers to and from the receiver.
	Units int64
	// These are set in a PoolNoticeSale, its acknowledgement and a PoolNoticeSaleReport.
	CreatedLimit int64
	Sale         *Sale
}

// HandoffKind selects what a Handoff says.
type HandoffKind uint8

// Kinds of Handoff.
const (
	HandoffRequest HandoffKind = iota
	HandoffApplied
	HandoffRejected
	// HandoffCancel requests the saved decision, or else a rejection.
	HandoffCancel
)

// Handoff is a message of spec/handoff.md. ID is unique among the home shard's handoffs.
type Handoff struct {
	Pool  string
	Kind  HandoffKind
	ID    uint64
	Units int64
	// CreatedLimit lets a target that has never held rights start its part of the pool.
	CreatedLimit int64
	// Age is a hint in a request: how long the release has waited.
	Age time.Duration
	// Lateness is a hint in a request: how long an expiry had been due when that wait began.
	Lateness time.Duration
	// NextTarget is a hint in a rejection.
	NextTarget topology.ShardID
	// IsCountOnly is set in a request that must lower the target's count without freeing units.
	IsCountOnly bool
	// Sale accompanies CreatedLimit.
	Sale *Sale
	// IsCartItem is a hint in a request.
	IsCartItem bool
	// IsUncounted is set in a HandoffApplied if the target applied it before disk format 6, which keeps totals.
	IsUncounted bool
}

// LeaseRequest asks another site's broker for its floor, or the own site's for a bound: see spec/sold-out.md.
type LeaseRequest struct {
	Pool        string
	RequestedAt time.Duration
	Shortage    Shortage
}

// Shortage holds hints about the requests that a shard has no units for.
type Shortage struct {
	// Quantity is the largest request that waits for a bound, or 0.
	Quantity int64
	// Bit n of Sums is set if some of a member's waiting requests add up to n units.
	Sums uint64
	// Rate is the requests per second that a release at the sender could be matched with.
	Rate float64
	// IsRateAtMembers is set if most of those requests are at members of the sender.
	IsRateAtMembers bool
	// RoundTrip is the sender's estimate for the receiver's site, or 0.
	RoundTrip time.Duration
	// RequestsCounts asks for a bound that includes the counts of members that still have units.
	RequestsCounts bool
	// RequestsPause asks the receiver to postpone invalidations, which keep a request waiting.
	RequestsPause bool
	// RequestsEstimate asks the site's broker for its Availability, even if its bound refuses nothing.
	RequestsEstimate bool
	// RequestsAlignment asks the receiver to start invalidations only at the start of an epoch: see spec/carts.md.
	RequestsAlignment bool
}

// Floor is a lower bound on the summed counts of some shards.
type Floor struct {
	Count     int64
	HasOrigin bool
	// Sites holds the sites whose brokers have contributed. RequiredSites holds those that the origin has given an overdraft.
	Sites, RequiredSites SiteSet
	// Sale is the origin's, if HasOrigin is set.
	Sale SaleStatus
	// HasParent is the origin's too. A shard without a part of the pool needs it to name the pool in a refusal.
	HasParent bool
}

// SiteSet has one bit for each of the first 64 sites.
type SiteSet uint64

// Availability holds hints about the sites behind a Floor.
type Availability struct {
	// IsComplete is set if every reachable site has contributed.
	IsComplete     bool
	HasUnreachable bool
	// HasFallback is set if a fallback broker has contributed. FreeUnits can then omit the latest releases in its site.
	HasFallback bool
	// FreeUnits estimates the units that reachable shards hold or are sending to each other.
	FreeUnits int64
}

// LeaseGrant grants or replaces a lease.
type LeaseGrant struct {
	Pool        string
	HolderTerm  uint64
	Version     uint64
	RequestsAck bool
	Floor       Floor
	// The lease lasts Duration from RequestedAt, an echo of the holder's clock.
	RequestedAt  time.Duration
	Duration     time.Duration
	Availability Availability
	// RedirectedUnits is a hint: a release of this size is on its way to the holder.
	RedirectedUnits int64
	// ReportAge is a hint beside a bound: how long ago the oldest report of another site in Availability was requested.
	ReportAge time.Duration
}

// LeaseAck says that nothing relies on a grant older than Version any longer.
type LeaseAck struct {
	Pool        string
	GrantorTerm uint64
	Version     uint64
}

// Peers is a shard leader's access to other shards.
type Peers interface {
	// GetEnvelope returns the envelope for messages that may leave at once.
	GetEnvelope(to topology.ShardID) *Envelope
	// GetDurableEnvelope returns the envelope that leaves once all writes so far have committed.
	GetDurableEnvelope(to topology.ShardID) *Envelope
	FailureDetector
}

// FailureDetector guesses which shards are being served. Only progress depends on it.
type FailureDetector interface {
	// IsReachable is false once a shard has been unresponsive for longer than an election takes.
	IsReachable(shard topology.ShardID) bool
	// IsSuspected is true once a shard has been unresponsive for longer than any round trip.
	IsSuspected(shard topology.ShardID) bool
	// HasResponded is true if a shard has responded recently and is not suspected. The methods above are optimistic
	// about a shard that was never probed, so a step that cannot be withdrawn needs this one.
	HasResponded(shard topology.ShardID) bool
	// IsSpaceLow is true if a shard has recently reported that it refuses new holds and pools for lack of storage.
	IsSpaceLow(shard topology.ShardID) bool
	// GetLeaderTerm returns the newest known term of a shard.
	GetLeaderTerm(shard topology.ShardID) uint64
	// ConfirmDelivery reports whether everything that was sent to a shard up to sentAt has arrived or is lost. If that
	// is unknown, the shard is probed.
	ConfirmDelivery(shard topology.ShardID, sentAt time.Duration) bool
	// ProbeShard makes IsReachable and HasResponded meaningful for a shard that has not been sent anything.
	ProbeShard(shard topology.ShardID)
	// FindServingShard returns a shard of another site that has reported that it is serving. It may have failed since.
	FindServingShard(siteIndex int) (shard topology.ShardID, found bool)
}
