package protocol

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file copy.go -io=false -tests=false
//msgp:vartuple LogPosition CopyID CopySession StoredCopy HolderRecord LogUpdate FreedPools CopyMessage CopyStatus CopyReport
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:replace Version with:uint8
//msgp:limit arrays:16777216

// The messages of spec/off-site-copy.md.

// LogPosition identifies a prefix of a record log. The Checksum of an empty prefix is ignored.
type LogPosition struct {
	Length   int64
	Checksum uint32
}

// CopyID names the record log of one incarnation of a shard.
type CopyID struct {
	Shard          topology.ShardID
	RecoveryNumber uint32
}

// CopySession is one leader's use of one holder.
type CopySession struct{ Term, Sequence uint64 }

// Compare orders the sessions of a shard by their start.
func (session CopySession) Compare(other CopySession) int {
	return cmp.Or(cmp.Compare(session.Term, other.Term), cmp.Compare(session.Sequence, other.Sequence))
}

// StoredCopy describes the synced part of a copy, which ends with a whole batch. It is stored on disk.
type StoredCopy struct {
	ID  CopyID
	End LogPosition
	// Session is the last one whose start the copy has reached.
	Session CopySession
}

// DescribeLog returns the copy as a source for a recovery.
func (stored StoredCopy) DescribeLog() StoredLog {
	return StoredLog{
		Shard: stored.ID.Shard, RecoveryNumber: stored.ID.RecoveryNumber, Length: stored.End.Length, Checksum: stored.End.Checksum,
		IsCopy: true, Session: stored.Session,
	}
}

// GetEnd returns Length and Checksum.
func (log StoredLog) GetEnd() LogPosition { return LogPosition{log.Length, log.Checksum} }

// HolderRecord says that Holder's copy has all that was acknowledged before Session. It is stored on disk.
type HolderRecord struct {
	ID      CopyID
	Holder  topology.NodeID
	Session CopySession
}

// LogUpdate continues a copy that ends at Start.
type LogUpdate struct {
	Start, End LogPosition
	// Chunk is from recordlog.Store.ReadRaw, or empty.
	Chunk     []byte
	EndsBatch bool
	// CommittedLength is that of the leader's log when the read began.
	CommittedLength int64
	// Freed is set only if the log up to End has the deletions of its pools.
	Freed *FreedPools
	// ClusterVersion is set only for a backup. Chunk has no later format.
	ClusterVersion Version
}

// FreedPools names the pools whose records have become obsolete between two generations of compaction.
type FreedPools struct {
	FromGeneration, ToGeneration uint64
	Names                        []string
}

// CopyMessageKind selects what a CopyMessage does.
type CopyMessageKind uint8

// The comment lists the fields that each kind has besides ID and Session.
const (
	CopyQuery     CopyMessageKind = 1 // To any node.
	CopyDiscard   CopyMessageKind = 2 // To a former holder: Copies.
	CopyInventory CopyMessageKind = 3 // The response to both: Copies and LacksSpace. Without a Session, it asks for a query.
	CopyAppend    CopyMessageKind = 4 // To the holder: Attempt, Update, and the log's end at the session's start as Position.
	CopyAck       CopyMessageKind = 5 // Its response: Attempt, one of Copies, the received end as Position, and IsRejected to CompactedGeneration.
	CopyRecord    CopyMessageKind = 6 // From the holder to a node of its site.
	CopyRecordAck CopyMessageKind = 7
)

// CopyMessage is a message about the off-site copy of a shard.
type CopyMessage struct {
	Kind    CopyMessageKind
	ID      CopyID
	Session CopySession
	// Attempt counts the leader's returns to an earlier position, so that one lost chunk causes only one.
	Attempt  uint32
	Position LogPosition
	Update   *LogUpdate
	Copies   []StoredCopy

	// IsRejected says that the copy still lacks the update, and IsMismatch that it does although it ends at its Start.
	IsRejected, IsMismatch bool
	IsCompacting           bool
	CompactedGeneration    uint64

	// LacksSpace says that the node's disk is within the reserve, so a session with it would fail.
	LacksSpace bool
}

// CopyStatus is a leader's view of its shard's off-site copy.
type CopyStatus struct {
	HasHolder bool
	Holder    topology.NodeID
	// Lag is the time for which this leader has had a commit that no holder has acknowledged, and LagBytes their size.
	Lag      time.Duration
	LagBytes int64
	// DivergedHolders have commits that the leader lacks.
	DivergedHolders []topology.NodeID
	// RecordedSession is the last of this leader's sessions whose acknowledgements have counted.
	RecordedSession CopySession
	// IsIncomplete is set unless that is the current one.
	IsIncomplete bool
	// LacksDistantSpace is set if Holder is in the shard's region, and a node outside it has reported a lack of space.
	LacksDistantSpace bool
}

// CopyReport is what a node has on its disk of the copies of other sites' shards.
type CopyReport struct {
	Copies  []StoredCopy
	Records []HolderRecord
}
