package protocol

import (
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file recovery.go -io=false -tests=false
//msgp:vartuple RecoveryRequest RecoveryReport StoredLog RecoveryPool Settlement Retirement
//msgp:vartuple NodeData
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
	RecoveryStepListLogs     RecoveryStep = 1
	RecoveryStepReadLog      RecoveryStep = 2 // Log, whose Length and Checksum are those of the prefix to continue
	RecoveryStepCreateShards RecoveryStep = 3
	RecoveryStepCompareLog   RecoveryStep = 4 // Log, as for RecoveryStepReadLog
	RecoveryStepRaiseVersion RecoveryStep = 9 // ClusterVersion
	RecoveryStepDescribe     RecoveryStep = 10
	RecoveryStepAppendLog    RecoveryStep = 11 // Chunk
	RecoveryStepFinishLog    RecoveryStep = 12 // Log
	RecoveryStepReadPools    RecoveryStep = 13 // Cursor
	RecoveryStepListHolds    RecoveryStep = 14 // Cursor
	RecoveryStepImport       RecoveryStep = 15 // Imports, IsDryRun, EarliestWallMillis
	RecoveryStepSeal         RecoveryStep = 16
	RecoveryStepSettle       RecoveryStep = 17 // Settlements
	RecoveryStepActivate     RecoveryStep = 18
	RecoveryStepListRaises   RecoveryStep = 19 // Cursor
	RecoveryStepReadUpdate   RecoveryStep = 30 // Log, CompactedGeneration; executed by the shard's node, for a backup
)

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
	Raises []Request
	// MaxClusterVersion accompanies Logs.
	MaxClusterVersion Version
	// CopyAges accompanies Logs.
	CopyAges []CopyAge
	// StartedAtMillis accompanies Phase. It is the Unix time from which a new incarnation has decided calls, or 0 if that is unknown.
	StartedAtMillis int64
	// WallMillis accompanies Phase. It is the Unix time of the leader.
	WallMillis int64
	// Data accompanies Logs.
	Data *NodeData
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
