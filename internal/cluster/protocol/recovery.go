package protocol

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file recovery.go -io=false -tests=false
//msgp:vartuple RecoveryRequest RecoveryReport StoredLog RecoveryPool Settlement Import ImportedCall ImportResult Retirement
//msgp:vartuple ImportProbe NodeData OperatorGrant
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:replace SiteSet with:uint64
//msgp:replace Version with:uint8
//msgp:limit arrays:1048576

// The messages of spec/settlement.md.

// raftTermBits leaves the high bits of a leader's term to its recovery number, so that routes and leases order the
// leaders of all incarnations.
const raftTermBits = 40

// MakeTerm returns the term under which other shards know a leader.
func MakeTerm(recoveryNumber uint32, raftTerm uint64) uint64 {
	return uint64(recoveryNumber)<<raftTermBits | raftTerm
}

// SplitTerm is the inverse of MakeTerm.
func SplitTerm(term uint64) (recoveryNumber uint32, raftTerm uint64) {
	return uint32(term >> raftTermBits), term & (1<<raftTermBits - 1)
}

// Retirement says that the incarnations of Shard below RecoveryNumber are retired. It is stored on disk.
type Retirement struct {
	Shard          topology.ShardID
	RecoveryNumber uint32
}

// ListRetirements returns one element for each shard that has been recovered, in ascending order.
func ListRetirements(cluster *topology.Cluster) (retirements []Retirement) {
	for _, shard := range cluster.ListShards() {
		if number := cluster.GetRecoveryNumber(shard); number > 0 {
			retirements = append(retirements, Retirement{Shard: shard, RecoveryNumber: number})
		}
	}
	return retirements
}

// RecoveryPhase is the progress of a new incarnation. The numbers are stored on disk.
type RecoveryPhase uint8

// A new incarnation passes through the phases from PhaseCopying on, and ends in PhaseActive.
const (
	PhaseActive   RecoveryPhase = 0
	PhaseCopying  RecoveryPhase = 1 // It receives its predecessor's record log.
	PhaseIndexing RecoveryPhase = 2 // It derives its rows from that log.
	PhaseFrozen   RecoveryPhase = 3 // It serves only the ids that name it, and accepts imports.
	PhaseSealed   RecoveryPhase = 4 // Its imports have ended, so origins may free the surplus.
)

// IsInheriting reports whether the shard executes nothing but OperationRecoverShard.
func (phase RecoveryPhase) IsInheriting() bool {
	return phase == PhaseCopying || phase == PhaseIndexing
}

// RecoveryStep selects what a RecoveryRequest does. Each is idempotent.
type RecoveryStep uint8

// The steps of OperationRecoverNode, and from RecoveryStepDescribe on those of OperationRecoverShard. The comment lists the fields that each reads.
const (
	RecoveryStepListLogs       RecoveryStep = 1
	RecoveryStepReadLog        RecoveryStep = 2 // Log, whose Length and Checksum are those of the prefix to continue
	RecoveryStepCreateShards   RecoveryStep = 3
	RecoveryStepCompareLog     RecoveryStep = 4 // Log, as for RecoveryStepReadLog
	RecoveryStepRaiseVersion   RecoveryStep = 9 // ClusterVersion
	RecoveryStepDescribe       RecoveryStep = 10
	RecoveryStepAppendLog      RecoveryStep = 11 // Chunk
	RecoveryStepFinishLog      RecoveryStep = 12 // Log
	RecoveryStepReadPools      RecoveryStep = 13 // Cursor
	RecoveryStepListHolds      RecoveryStep = 14 // Cursor
	RecoveryStepImport         RecoveryStep = 15 // Imports, IsDryRun. A frozen shard refuses it.
	RecoveryStepSeal           RecoveryStep = 16 // ImportVersion
	RecoveryStepSettle         RecoveryStep = 17 // Settlements
	RecoveryStepActivate       RecoveryStep = 18
	RecoveryStepListRaises     RecoveryStep = 19 // Cursor
	RecoveryStepVerifiedImport RecoveryStep = 20 // Imports, IsDryRun, ImportVersion. A leader without ImportVersion refuses it.
	RecoveryStepReadUpdate     RecoveryStep = 30 // Log, CompactedGeneration; executed by the shard's node, for a backup
)

// ImportVersion numbers the fields of an Import that a build knows. An older node would drop the others when it forwards a step.
const ImportVersion = 1

// RecoveryRequest is one step of `escrowd cluster recover` or `escrowd cluster settle`.
type RecoveryRequest struct {
	Step RecoveryStep
	// RecoveriesHash is topology.Cluster.HashRecoveries. A shard executes no step under other recoveries.
	RecoveriesHash uint64
	Log            StoredLog
	Chunk          []byte
	Cursor         string
	Imports        []Import
	IsDryRun       bool
	Settlements    []Settlement
	// CompactedGeneration is that of the backup.
	CompactedGeneration uint64
	ImportVersion       uint32
	// KnownUntilLimit accompanies RecoveryStepFinishLog.
	KnownUntilLimit KnownUntilLimit
	ClusterVersion  Version
	// EarliestWallMillis accompanies Imports. It is the earliest Unix time that any wall clock shows, or 0 if that is unknown.
	EarliestWallMillis int64
}

// RecoveryReport is the response to a RecoveryRequest.
type RecoveryReport struct {
	// Problem, unless it is empty, says why the step is incomplete. A repeat may complete it, unless IsFinal is set.
	Problem string
	IsFinal bool

	// These describe a node. OutdatedPeers have recently sent it a packet under fewer recoveries.
	RecoveriesHash uint64
	Logs           []StoredLog
	OutdatedPeers  []topology.NodeID
	Chunk          []byte

	// These describe a shard. Log is set only in PhaseCopying. KnownUntilMillis is the Unix time after which commits may be lost, or 0.
	Phase            RecoveryPhase
	Log              StoredLog
	KnownUntilMillis int64
	Pools            []RecoveryPool
	HoldIDs          []string
	NextCursor       string
	Results          []ImportResult

	// HolderRecords accompanies Logs. IsMismatch says that the request's Log is no prefix of the one that was read.
	HolderRecords []HolderRecord
	IsMismatch    bool
	Update        *LogUpdate
	// Raises were minted at this shard for the ids of recovered homes. Each has its Query.Claim.
	Raises []ImportedCall
	// ImportVersion accompanies Logs and Results.
	ImportVersion uint32
	// MaxClusterVersion accompanies Logs.
	MaxClusterVersion Version
	// CopyAges accompanies Logs.
	CopyAges []CopyAge
	// StartedAtMillis accompanies Phase. It is the Unix time from which a new incarnation has decided calls, or 0 if that is unknown.
	StartedAtMillis int64
	// WallMillis accompanies Phase. It is the Unix time of the leader, or 0 at an earlier release.
	WallMillis int64
	// Data accompanies Logs. It is nil at an earlier build.
	Data *NodeData
	// EarlyDeletionPools accompanies Raises. Each has a saved CodePoolNotFound of a deletion with a key, from before its creation.
	EarlyDeletionPools []string
}

// NodeData describes what a node has of the current incarnations.
type NodeData struct {
	// KnownShards are those of which it has evidence of a commit. A watermark counts, and outlasts the disk.
	KnownShards []topology.ShardID
	// ReplicaShards are those of which its replica has applied an entry.
	ReplicaShards []topology.ShardID
}

// StoredLog describes the committed record log of one incarnation, up to the end of a batch.
type StoredLog struct {
	Shard          topology.ShardID
	RecoveryNumber uint32
	Length         int64
	Checksum       uint32
	// IsCopy is false for the log of a retired replica.
	IsCopy bool
	// Session is that of StoredCopy.
	Session CopySession
	// EndsWithoutDigest is set for a replica's log that ends with a batch of an earlier format, or with a part of an inherited log.
	EndsWithoutDigest bool
}

// RecoveryPool is what one shard contributes to the settlement of a pool.
type RecoveryPool struct {
	Pool         string
	CreatedLimit int64
	IsDeleted    bool
	// LacksCreation is set at a new origin that has inherited no record of the creation.
	LacksCreation              bool
	RetiredUnits, RetiredCount int64
	Allocated                  int64
	LimitVersion               uint64
	OverdraftSites             SiteSet
	Sale                       *Sale
	// CompactedPurgeMillis is the Unix time of the purge at a frozen shard, if the pool's records may be gone since.
	CompactedPurgeMillis int64
}

// Settlement is what a shard must know of a pool before it, or any other, is activated.
type Settlement struct {
	Pool         string
	CreatedLimit int64
	IsDeleted    bool
	Sales        []Sale
	// The others are for the origin. Its two counters take these values, with which they sum to 0 over all shards.
	RetiredUnits, RetiredCount int64
	LimitVersion               uint64
	OverdraftSites             SiteSet
}

// OperatorIDLabel follows the shard in the id of a grant that holds units for the operator.
const OperatorIDLabel = "assumed-sold-"

// HoldAction is what an Import does to a hold that its calls leave open.
type HoldAction uint8

// Hold actions.
const (
	HoldExpireIfDue HoldAction = iota
	HoldExpire
	HoldConfirm
	HoldRestartTTL // The hold lasts at least its TTL from now on, even if it is overdue.
)

// Import holds the acknowledged writes on one id, in the order in which they are applied.
type Import struct {
	ID         string
	Calls      []ImportedCall
	HoldAction HoldAction
	// Lineages lists each pool of Calls that has a parent, followed by its ancestors. The shard may know none of them.
	Lineages [][]string
	// OmitsParents is set for the grant of a surplus, since each ancestor has its own.
	OmitsParents bool

	// The others need ImportVersion 1.

	// IsProbe requests only ImportResult.Probe.
	IsProbe bool
	// DeletedPools get their tombstones first, which erases an earlier use of ID.
	DeletedPools []string
	// ContinuesRecord applies Calls to a record whose pools are all deleted, because an amendment may have added another.
	ContinuesRecord bool
	// MayBeCompacted is set if the shard has reported any RecoveryPool.CompactedPurgeMillis.
	MayBeCompacted bool
	// PossibleChannels are those that a token may have added to a grant request without one.
	PossibleChannels []string
	// CallsHash, unless it is 0, identifies a list of calls that spans several requests. Calls then starts at FirstCallIndex of that list.
	CallsHash      uint64
	FirstCallIndex int
	HasMoreCalls   bool
	// AssumesSold, without an ID, keeps off sale all units that the shard's present grants return from now on.
	AssumesSold bool
	// LostEventPools, without an ID, are deleted pools of which the shard's feed may lack events. Each gets a purged event.
	LostEventPools []string
	// SharedScopes are those of the restricted tokens without an id prefix, any of which may have sent one of Calls.
	SharedScopes []GrantScope
}

// ImportProbe is what a shard knows about the uses of an id. A use ends with the deletion of all its pools.
type ImportProbe struct {
	// Pools are those of the id's last record, also if they are all deleted. A permanent record outlives them.
	Pools       []string
	IsPermanent bool
	// EarlierPools belonged to a use before that record's.
	EarlierPools []string
	// IsSaved says for each call whether that record reflects it.
	IsSaved []bool
	// IsSoldOut is the outcome of that record. Its Pools have then had no units, and can include those of earlier uses.
	IsSoldOut bool
	// HasEarlyRefusal says that a call has a saved CodePoolNotFound for a pool that the shard does not know to be deleted.
	HasEarlyRefusal bool
}

// ImportedCall is a write, and what its response says about its effect.
type ImportedCall struct {
	Request Request
	// Response is nil if only its success is known. A retryable code stands for a write without a response.
	Response *Response
	// LineNumber is 0 for a call that no line asks for. It needs ImportVersion 1.
	LineNumber int
}

// IsUncertain reports whether the write may or may not have taken effect.
func (call *ImportedCall) IsUncertain() bool {
	return call.Response != nil && call.Response.Code.IsRetryable()
}

// IsSuccess reports whether the write is known to have taken effect.
func (call *ImportedCall) IsSuccess() bool {
	return call.Response == nil || call.Response.Code == CodeOK
}

// IsUnprovenReturn reports whether the write is a release or a cancel without a body that shows which grant it has found,
// or an unanswered amendment that only removes units.
func (call *ImportedCall) IsUnprovenReturn() bool {
	if call.Request.Operation == OperationAmend {
		return call.IsUncertain() && !slices.ContainsFunc(call.Request.ListItems(), func(item Item) bool { return item.Quantity > 0 })
	}
	return (call.Request.Operation == OperationRelease || call.Request.Operation == OperationCancel) && (call.Response == nil || call.IsUncertain())
}

// IsDecision reports whether the write gives its id an outcome.
func (call *ImportedCall) IsDecision() bool {
	return call.Request.Operation == OperationGrant || call.Request.Operation == OperationAdjust
}

// ListReportedItems returns the units that the response to a success shows for a granted id.
func (call *ImportedCall) ListReportedItems() []Item {
	if call.Response == nil || !call.IsSuccess() {
		return nil
	}
	switch grant := &call.Response.Grant; {
	case grant.Cart != nil:
		return grant.Cart.Items
	case grant.Pool != "" && call.Request.Operation != OperationAdjust:
		return []Item{{Pool: grant.Pool, Quantity: grant.Quantity, Remaining: grant.Remaining}}
	default:
		return nil
	}
}

// IsSoldOut reports whether a grant or a decrease was refused.
func (call *ImportedCall) IsSoldOut() bool {
	return call.Response != nil && call.Response.Code == CodeSoldOut
}

// IsClosure reports whether the response shows that the id was closed without a grant. A Request with CodeCancelled is a cancel.
func (call *ImportedCall) IsClosure() bool {
	return call.Response != nil && (call.Response.Code == CodeGrantNotFound || call.Response.Code == CodeCancelled)
}

// GetExpiryMillis returns the expiry that a hold or an extension was given, or 0 if that is unknown.
func (call *ImportedCall) GetExpiryMillis() int64 {
	if call.Response == nil {
		return 0
	}
	return call.Response.Grant.ExpiresAtMillis
}

// ImportResult describes the effect of an Import.
type ImportResult struct {
	// Conflict, unless it is empty, says why the call at CallIndex contradicts the shard's records. Nothing has changed.
	Conflict  string
	CallIndex int
	// AddedCount is the number of calls that the records lacked.
	AddedCount int
	// Items has, for each pool, the change of RetiredUnits as Quantity, and the units of the id as Remaining.
	Items []Item
	// HeldUntilMillis is the expiry of a hold that the calls have left open, or 0.
	HeldUntilMillis int64
	// Claim is that of a raise.
	Claim uint32
	// IsOverdue says that HeldUntilMillis has passed on the shard's wall clock, and by RecoveryRequest.EarliestWallMillis.
	IsOverdue bool
	// ReturnedItems is parallel to Items. Quantity sums the increases of RetiredUnits, and Remaining is what the calls have left of a hold.
	ReturnedItems []Item
	// HasUnknownExpiry says that HeldUntilMillis counts a TTL from the import, because a call lacks its response.
	HasUnknownExpiry bool
	Probe            *ImportProbe
	// LacksEarlierCalls says that the leader has not received the calls before Import.FirstCallIndex.
	LacksEarlierCalls bool
	// OperatorGrants have taken units that the calls keep off sale after an assumed sale.
	OperatorGrants []OperatorGrant
	// ClaimedAfterRecovery accompanies the Claim of a home, as in Response.
	ClaimedAfterRecovery uint32
}

// OperatorGrant is a grant whose id has OperatorIDLabel.
type OperatorGrant struct {
	ID, Pool string
	Quantity int64
}
