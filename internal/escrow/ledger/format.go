package ledger

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file format.go -io=false -tests=false
//msgp:replace protocol.Operation with:uint8
//msgp:vartuple HandoffRow Identity LeaseHolder ResultRow Record ReleaseRecord
//msgp:vartuple Item ExtensionRecord CartReleaseRow ItemHandoff
//msgp:replace protocol.Code with:uint8
//msgp:replace protocol.RecoveryPhase with:uint8
//msgp:vartuple PoolRow LinkRow DeletionRow ClockRow
//msgp:vartuple Order PartialReturn AmendmentRecord
//msgp:vartuple HandoffTotals LimitRecord LogStart AssumedSaleRecord
//msgp:replace protocol.Outcome with:uint8
//msgp:replace protocol.SiteSet with:uint64
//msgp:replace protocol.State with:uint8
//msgp:replace topology.ShardID with:uint32
//msgp:limit arrays:1048576

// formatVersion covers every key and value in this file.
const formatVersion = 6

// firstRecoverableFormat added the handoff totals, and the records of limits and sales.
const firstRecoverableFormat = 6

// Row keys start with one of these bytes.
const (
	identityRowPrefix      = "i"
	incarnationRowPrefix   = "k" // + big-endian peer: that peer's incarnation
	poolRowPrefix          = "p" // + pool name: PoolRow. Bytes that formats 1 and 2 wrote after it are ignored.
	linkRowPrefix          = "l" // + big-endian peer + pool name: LinkRow
	handoffRowPrefix       = "o" // + grant id, or the GetHandoffKey of a detached one's target: HandoffRow
	cartReleaseRowPrefix   = "r" // + grant id: CartReleaseRow
	holdRowPrefix          = "h" // + digits of Record.DeadlineMillis + id: the name of its first pool. hold_queue.go has the rows of earlier releases
	clockRowPrefix         = "t" // ClockRow
	deletionRowPrefix      = "d" // DeletionRow
	saleRowPrefix          = "s" // + pool name: whether the shard is announcing it, then a protocol.Sale
	retentionRowPrefix     = "f" // + big-endian PoolRow.PurgeGeneration: the time of that purge, until the pool is freed
	childRowPrefix         = "c" // + parent's name + "\x00" + child's name: false once the child is known to have another parent
	resultRowPrefix        = "a" // + big-endian slot: ResultRow
	watermarkRowPrefix     = "w" // + big-endian node: the big-endian call ids of its callWatermarks. From cluster version 9
	holderRowPrefix        = "g" // + big-endian peer, while that may rely on a floor of this shard: one byte
	handoffTotalsRowPrefix = "x" // + pool name + "\x00" + big-endian peer: HandoffTotals
)

// A Record is stored under its id, where an empty value means none. Ids have no control characters, so these keys cannot collide.
const (
	releaseRecordPrefix    = "\x01" // + grant id + "\x00" + release id: ReleaseRecord
	extensionRecordPrefix  = "\x04" // + grant id + "\x00" + extension id: ExtensionRecord
	itemEventRecordPrefix  = "\x05" // + grant id: the Record of a cart without its items, for the event of one item
	partEventRecordPrefix  = "\x08" // + grant id: the same, for one item of a PartialReturn
	amendmentRecordPrefix  = "\x09" // + grant id + "\x00" + amendment id: AmendmentRecord
	purgeRecordPrefix      = "\x06" // + pool name: no body, only the event
	lifecycleRecordPrefix  = "\x07" // + pool name: the protocol.SaleStatus of a lifecycle event, and then any parent's name
	earlySaleRecordPrefix  = "\x14" // + the name of a pool that does not exist yet: a protocol.Sale
	handoffRecordPrefix    = "\x03" // + big-endian home shard and handoff id: whether it was applied
	increaseRecordPrefix   = "\x02" // + adjustment id + "\x00" and big-endian claim unless it is 0: no value if applied
	unclaimRecordPrefix    = "\x0e" // + id: the number of its rejected claims
	resultRecordPrefix     = "\x11" // + big-endian node and call id: the code and then the pool of an overwritten ResultRow
	rangeRecordPrefix      = "\x12" // + big-endian node and index of a callRange that has such records: no value
	confirmRecordPrefix    = "\x0c" // + grant id, once a confirm was refused: no value
	refusalRecordPrefix    = "\x13" // + id: whether it is closed; + id + "\x00" + a request's other fields: its code, its pool, and any "\x00" + version
	limitRecordPrefix      = "\x1a" // + pool name: LimitRecord
	saleRecordPrefix       = "\x1b" // + pool name: a protocol.Sale with its calls in force, or with new superseded ones
	startRecordPrefix      = "\x1c" // The recovery number of the incarnation that wrote the following records, and an optional protocol.KnownUntilLimit
	activationRecordPrefix = "\x1d" // The preceding records include a settlement's imports: no value
)

// Only an import, or a shard after an assumed sale, writes these records. A build that does not know them ignores them.
const (
	appliedOperationRecordPrefix = "\x15" // + grant id + "\x00" + a protocol.Operation or 0 + the id of a call whose result is lost: no body
	assumedSaleRecordKey         = "\x18" // AssumedSaleRecord
	laterPoolRecordPrefix        = "\x16" // + pool name: the AssumedSaleRecord at its creation
	lostEventsRecordPrefix       = "\x17" // + the name of a deleted pool: no body, only a purged event that every reader gets
	importedLimitRecordPrefix    = "\x19" // + pool name, if its first LimitRecord had only the created limit: no value
	reuseRecordPrefix            = "\x1e" // + id: unused, and written only by release 443e1dfa
	channelRecordPrefix          = "\x1f" // + grant id: the channels that a token may have added to its request, separated by "\x00". Written only by release 443e1dfa
)

// Identity tells a shard apart from one that was created again after losing every copy.
type Identity struct {
	FormatVersion int
	Incarnation   uint64
	// IsRegistered is set once the shard's registrars have recorded Incarnation.
	IsRegistered bool
	// HaltReason is set, permanently, when the shard finds that it has lost committed state.
	HaltReason string
	// Disputers know another incarnation of this registered shard. It serves again once they confirm this one.
	Disputers []topology.ShardID

	// Format 5 ends here.

	// MapVersion is the newest version of the cluster map with a shard that may serve: see spec/growth.md.
	MapVersion uint32
	// MapHash identifies that version's map.
	MapHash uint64

	// These describe the recoveries up to which the shard has fenced: see spec/settlement.md.
	RecoveryCount  uint32
	RecoveriesHash uint64
	Retirements    []protocol.Retirement
	Phase          protocol.RecoveryPhase
	// InheritedLength is the part of the record log that was copied from a predecessor, and IndexedLength the part that the rows reflect.
	InheritedLength, IndexedLength int64
	// KnownUntilMillis is the Unix time of the last inherited record before the first unsettled loss.
	KnownUntilMillis int64
	LogStarts        []LogStart
	// UncountedLength is the length of the record log at the upgrade to format 6. Until a fence has reset it, the handoff totals with
	// UnknownPeer also include the units that the shard's own grants had then.
	UncountedLength int64
	// HasUnsettledLoss says that no activation record follows the last start record before IndexedLength.
	HasUnsettledLoss bool
	// StartedAtMillis is the Unix time of the first record of a new incarnation, or 0 if an earlier release has written that.
	StartedAtMillis int64
}

// PoolRow is a shard's durable part of a pool, links aside.
type PoolRow struct {
	// CreatedLimit is the limit that the pool was created with.
	CreatedLimit int64
	// Limit is, at the origin, the limit, after the decreases received from other shards. Elsewhere
	// it is minus the LinkRow.CountedDecreases.
	Limit int64
	// Allocated is granted - released at this shard, where a handoff counts as released at its target.
	Allocated int64
	// Held is the units of the unconfirmed grants whose ids are homed here.
	Held int64
	// LastGrantID heads the list of this shard's granted ids, linked by Record.PreviousGrantID.
	LastGrantID string
	// Lender is the home shard of the last handoff from another site that was applied here, plus 1, or 0. That site
	// still counts those units.
	Lender uint32
	// IsLeased is set while the shard grants leases: see spec/sold-out.md.
	IsLeased  bool
	IsDeleted bool
	// IsDeleting is set at the origin until every shard has saved the tombstone.
	IsDeleting bool

	// Format 1 ends here.

	// LimitChange is the sum of the pool's adjustments, as the origin knew it at LimitVersion.
	LimitVersion uint64
	LimitChange  int64

	// Format 2 ends here.

	// LeaseHolders is sorted by shard.
	LeaseHolders []LeaseHolder

	// Format 3 ends here.

	// OverdraftSites holds, at the origin, the sites whose floors every bound must include. At another broker it holds
	// that broker's site, once its count may be negative.
	OverdraftSites protocol.SiteSet
	// IncludedDecreases is the decreases outside the origin that are part of LimitChange. It is replaced, and never modified.
	// It is empty beside a LimitVersion from an earlier format.
	IncludedDecreases []protocol.DecreaseTotal
	// NeedsOverdraft is set at a broker until the origin has granted its overdraft.
	NeedsOverdraft bool
	// CountOffset is the units of the handoffs that were settled here, less those of the count-only releases applied here.
	CountOffset int64
	// DetachedCount and SettledCount are cumulative numbers of this shard's handoffs.
	DetachedCount uint64
	SettledCount  uint64

	// Format 5 ends here.

	// IsPurged is set once a deleted pool has no counters and no other rows but holds.
	IsPurged bool
	// PurgeGeneration is the DeletionRow.Generation that the purge began.
	PurgeGeneration uint64
	// RetiredUnits is this shard's part of the pool's quarantined units, and RetiredCount a term of its count. A settlement
	// makes each sum to 0 over all shards: see spec/settlement.md.
	RetiredUnits, RetiredCount int64

	// The row of release 121a5fa5 ends here.

	// These hints let a new leader resume a broker's placement: see spec/placement.md. RestoreUnits bounds what it takes back
	// from each site after a donation. HasCallRounds is set until the rounds of a placement call have ended.
	RestoreUnits  int64
	HasCallRounds bool
	// CreationWeights is a hint at the origin: the site weights of the first distribution, if it had any. It is never modified.
	CreationWeights []int64
}

// DeletionRow tracks what the deleted pools of a shard leave to be freed.
type DeletionRow struct {
	// Generation counts the purged pools.
	Generation    uint64
	HasStaleHolds bool
	// FreedGeneration counts the purged pools whose event retention has ended.
	FreedGeneration uint64
	// These are unused since cluster version 10.
	Tick, TombstoneTick uint64
}

// ClockRow is a leader's reading of the shard's time: see spec/expiry.md.
type ClockRow struct {
	Time time.Duration
	// These identify the leader. TermStartedAt is by its monotonic clock, and differs if a restore repeats Term.
	Term          uint64
	TermStartedAt time.Duration
	// ClosedRefusalCount is a logical clock: the number of the shard's responses with protocol.CodePoolClosed.
	ClosedRefusalCount uint64
}

// LeaseHolder is a shard that may rely on a lease, and the highest of its terms that was granted one.
type LeaseHolder struct {
	Shard topology.ShardID
	Term  uint64
}

// LinkRow holds the cumulative transfers of one pool with one peer. The totals wrap around at 2^64
// and are compared by their difference, so a pool's rights can circulate without end.
type LinkRow struct {
	Sent     uint64
	Received uint64
	// Confirmed is the highest Sent that the peer is known to have received.
	Confirmed uint64
	// IsEstablished is set once the peer has confirmed that it has this link too.
	IsEstablished bool
	// Owed is the peer's part of the units of a new or increased limit. It is debited only when the peer responds, so
	// that the part of an unreachable site stays on sale.
	Owed int64

	// Format 1 ends here.

	// IsPeerLimitStale is set until the peer is known to have this shard's PoolRow.LimitVersion.
	IsPeerLimitStale bool
	// These are like Sent, Received and Confirmed, for the units that a shard has removed from the limit and reports
	// to the origin.
	DecreasesSent      uint64
	DecreasesReceived  uint64
	DecreasesConfirmed uint64
	// CountedDecreases is the part of DecreasesSent - DecreasesReceived that dates from format 1, and therefore
	// stays in the count of the shard that decreased the limit.
	CountedDecreases int64

	// Format 2 ends here.

	// These are the newest protocol.CountReport of a member to its broker. ReportedCount is negated at the member.
	ReportVersion          uint64
	ConfirmedReportVersion uint64
	ReportedCount          int64
	ExternalUnits          int64
}

// ResultRow is the Result that one call was given.
type ResultRow struct {
	Sequence uint64
	Node     uint32
	CallID   uint64
	Code     uint8
	Pool     string
}

// Record is the outcome and the current state of one id.
type Record struct {
	Pool string
	// Quantity is the requested units, or the signed delta of an adjustment.
	Quantity        int64
	Remaining       int64
	TTLMillis       int64
	ExpiresAtMillis int64
	// ConfirmedUnits is Remaining as the first confirm reported it, or 0.
	ConfirmedUnits int64
	Outcome        protocol.Outcome
	State          protocol.State
	IsAdjustment   bool
	// HasCancelResult is set by any cancel, and IsCancelled by one that released the last units.
	HasCancelResult bool
	IsCancelled     bool
	PreviousGrantID string

	// Format 5 ends here.

	// PredatesHeaders is set if the id was decided under one of the formats 1 to 5.
	PredatesHeaders bool
	// ExtendedUntilMillis replaces ExpiresAtMillis as the expiry, unless it is 0.
	ExtendedUntilMillis int64
	// Items starts with the requested ones, sorted by pool. It is set for a cart, and for a grant with a parent, an
	// amendment or a choice. Such a record has no Pool, and the sums of the items' units.
	Items []Item
	// ShortPool is the pool that made a cart, or a grant with a parent, sold out.
	ShortPool string
	// DeadlineMillis is the shard time at which a hold expires.
	DeadlineMillis     int64
	Reference, Channel string

	// The record of release 443e1dfa ends here.

	// Version is FirstVersion at the decision, and rises by 1 with each call or expiry that changes the grant. It is 0 if the
	// record has not changed since an earlier release wrote it. ConfirmedVersion is its value after the first confirm.
	Version, ConfirmedVersion uint64
	// PredatesVersions is set if the decision had Version 0.
	PredatesVersions bool
	// Order follows the record's encoding unless it is nil, so that it adds nothing to a plain grant.
	Order *Order `msg:"-"`
}

// Order is what a grant with a parent, an amendment or a choice adds to its Record: see spec/orders.md. Its lists are
// parallel to Record.Items, and may omit trailing zeros.
type Order struct {
	// IsSingle is set if the request had no list of items. Its pool is then the first item.
	IsSingle bool
	// ParentNumbers has the index of each item's parent, plus 1.
	ParentNumbers []int64
	// AddedUnits sums the additions of amendments, and is empty until the first. ConfirmedAddedUnits is its value at the confirm.
	AddedUnits, ConfirmedAddedUnits []int64
	Return                          *PartialReturn
	// These are the request of a choice. The record's header has the names, after those of the items.
	MinQuantity, MaxQuantity int64
	ChoiceCount              int
	Choices                  []string `msg:"-"`
	// OmitsParents is set if the grant allocates no units of its pool's ancestors.
	OmitsParents bool
	// AssumedSaleNumber is AssumedSaleRecord.RecoveryNumber at the time of the grant. Any grant has an Order if that is not 0.
	AssumedSaleNumber uint32
	// ClaimedAfterRecovery is as in protocol.Response. A raise has an Order if that is not 0.
	ClaimedAfterRecovery uint32
	// ReplacesDeletedOrder is set if a cancel has overwritten the record that reserved the id.
	ReplacesDeletedOrder bool
}

// PartialReturn is an unfinished amendment, or an unfinished release from an item that has a parent. A new incarnation has no
// rows, and could not derive it from the events of its items.
type PartialReturn struct {
	Intent CartReleaseRow
	// ItemUnits is what each item has yet to return.
	ItemUnits []int64
}

// AmendmentRecord is the saved result of one amendment id.
type AmendmentRecord struct {
	// FirstPool tells the grant from a later one with its id. The record also lives as long as the pools of Request.
	FirstPool string
	Request   protocol.Cart
	Code      protocol.Code
	// Grant is that of the response.
	Grant protocol.Grant
}

// Item is a grant's part of one pool. Its fields are like those of a Record. Quantity is 0 unless the grant's request named
// the pool, and only Remaining includes the units of its descendants.
type Item struct {
	Pool            string
	Quantity        int64
	Remaining       int64
	ConfirmedUnits  int64
	PreviousGrantID string
}

// ReleaseRecord is the saved result of one release id.
type ReleaseRecord struct {
	// Quantity is the requested units, or 0 for all that remained.
	Quantity  int64
	Released  int64
	Remaining int64

	// Format 5 ends here.

	// Pool is the requested item of a cart, or "" for all.
	Pool string
	// Version is Record.Version after the release.
	Version uint64
}

// ExtensionRecord is the saved result of one extension id.
type ExtensionRecord struct {
	TTLMillis int64
	Code      protocol.Code
	// These describe the hold after a successful extension. Remaining has one element for each item.
	ExpiresAtMillis int64
	Remaining       []int64
	// AddedUnits is Order.AddedUnits at that time.
	AddedUnits []int64
	// StateBeforeRelease accompanies CodeReleased: see GetStateBeforeRelease.
	StateBeforeRelease protocol.State
	// Version is Record.Version after the extension or its refusal.
	Version uint64
}

// CartReleaseRow is a release, cancel, expiry or amendment of a cart that has items left to return. It locks the grant's id.
type CartReleaseRow struct {
	Operation protocol.Operation
	ReleaseID string
	Pool      string
	Quantity  int64
	// Units is what it returns in all.
	Units int64
	// Bit n of ReturnedItems is set once item n is returned. The grant's Record shows that only after the last.
	ReturnedItems uint64
	Handoffs      []ItemHandoff

	isDirty bool
}

// ItemHandoff replaces a HandoffRow for an item of a cart, which would repeat the grant's id and the pool's name.
type ItemHandoff struct {
	ID             uint64
	Target         uint32
	ItemIndex      int
	Units          int64
	PreviousID     uint64
	PreviousTarget uint32
}

// HandoffRow is a release whose fate another shard decides. It locks the grant's id, unless it is detached.
type HandoffRow struct {
	ID         uint64
	Target     uint32
	MayPublish bool // Unused since format 3.
	Pool       string
	Units      int64
	// These are the request that started the release. A detached handoff has none.
	Operation protocol.Operation
	ReleaseID string
	Quantity  int64

	// Format 3 ends here.

	// These are set in a count-only handoff, and name the unanswered one that it follows.
	PreviousID     uint64
	PreviousTarget uint32
}

// HandoffTotals is the handoffs that one peer has applied for this shard, less those that this shard has applied for it.
type HandoffTotals struct {
	Units int64
	// Count sums the count-only ones.
	Count int64
}

// LimitRecord is an origin's part of a pool's limit.
type LimitRecord struct {
	CreatedLimit int64
	// NetUnits is what the origin has minted, less its own decreases.
	NetUnits int64
}

// AssumedSaleRecord describes the last incarnation that was settled without all its records.
type AssumedSaleRecord struct {
	RecoveryNumber uint32
	// IDPrefix starts the ids that no earlier incarnation can have decided.
	IDPrefix string
}

// LogStart is the offset of the first record that an incarnation wrote.
type LogStart struct {
	RecoveryNumber uint32
	Offset         int64
	// StartedAtMillis distinguishes incarnations to which restores have given the same number.
	StartedAtMillis int64
}
