package shard

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
)

//go:generate go tool msgp -file format.go -io=false -tests=false -unexported
//msgp:vartuple image checkpoint logRecord watermark witnessRecord
//msgp:replace topology.NodeID with:uint32
//msgp:replace topology.ShardID with:uint32
//msgp:replace group.MemberID with:uint64

// diskVersion is the first byte of a WAL record and of a checkpoint.
const diskVersion = 6

// blob is declared here so that the array limit of message.go does not apply to it.
type blob []byte

// logRecord is one replica's write to the WAL. Entries replace any others at or above their indexes.
type logRecord struct {
	// Epoch identifies the replica. It is drawn whenever a replica is created empty, which orphans the
	// records of its predecessor.
	Epoch uint64
	// Sequence numbers the records of an epoch from 1.
	Sequence  uint64
	HardState raftnode.HardState
	Entries   []raftnode.Entry
	// Runs and Newest are nil if they have not changed.
	Runs   group.RunTable
	Newest *group.Membership
	// Witnessed is set, with no other field, in a record that belongs to no replica.
	Witnessed []witnessRecord
	// These four are meaningful only beside Runs.
	IsUnwitnessed      bool
	WitnessedNodeCount int
	DiskRunID          uint64
	HasJoinedCreation  bool
}

// witnessRecord is what a shard's leaders have reported to this node.
type witnessRecord struct {
	Shard    topology.ShardID
	Evidence recovery.Evidence
	// Selection holds the shard's witnesses in this node's site when this node was last one of them. It is nil once the
	// record has been passed on. See witness_successor.go.
	Selection []topology.NodeID
	// IsOutdated means that the node has had a later record, or has passed this one on and got no report since. Such a
	// record can contradict a disk, but not confirm one.
	IsOutdated bool
	// Displaced is the record that a passed-on one has replaced, until a leader has found its own history to cover it.
	// For a shard of this site, it is the commit of saveMissingCommit.
	Displaced      *recovery.Evidence
	RecoveryNumber uint32
	// VouchedRuns holds the runs that a vouch has hidden from a voter. It can be set while Evidence is zero.
	VouchedRuns group.RunTable
	// savedAt is a ReplicaManager.clock value, or 0 for a record that an earlier process saved.
	savedAt time.Duration `msg:"-"`
}

// watermark describes the last write of a replica on which an output may depend. See watermark.go.
type watermark struct {
	Incarnation     uint64
	HasServed       bool
	Member          group.MemberID
	RunID, Sequence uint64
	Committed       group.Position
	Records         recovery.RecordPrefix
	// EndsAtCommit means that the log had no entry after Committed.
	EndsAtCommit bool
}

// image is a replica's applied state, apart from the contents of the record log.
type image struct {
	Applied        group.Position
	Membership     group.Membership
	RecordLength   int64
	RecordChecksum uint32
	// Rows is a batch that puts every row.
	Rows []byte
	// DigestedBytes is the size of the suffix of the record log in which every batch ends with a digest.
	DigestedBytes int64
}

// checkpoint is the payload of a replica's checkpoint file. It supersedes the WAL up to Log.Sequence.
type checkpoint struct {
	Identity string
	Shard    topology.ShardID
	Member   group.MemberID
	// Newest is the newest committed membership heard of. If it proves that Member was removed, the
	// checkpoint is a tombstone.
	Newest group.Membership
	Image  image
	// Log holds the entries after the image.
	Log            logRecord
	RecoveryNumber uint32
}

// appendEncoding appends the encoding of value to buffer.
func appendEncoding(buffer []byte, value msgp.Marshaler) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(err) // The generated marshalers of this package's types have no failing path.
	}
	return buffer
}

func encodeForDisk(buffer []byte, value msgp.Marshaler) []byte {
	return appendEncoding(append(buffer, diskVersion), value)
}

// diskValue is a WAL record or a checkpoint.
type diskValue interface {
	msgp.Unmarshaler
	getEntries() []raftnode.Entry
}

func (record *logRecord) getEntries() []raftnode.Entry { return record.Entries }
func (saved *checkpoint) getEntries() []raftnode.Entry { return saved.Log.Entries }

func decodeFromDisk(data []byte, value diskValue) error {
	if len(data) == 0 || data[0] == 0 || data[0] > diskVersion {
		return fmt.Errorf("%w: %T does not start with a version from 1 to %d", storage.ErrUnsupportedVersion, value, diskVersion)
	}
	_, err := value.UnmarshalMsg(data[1:])
	if err == nil && data[0] == 1 {
		err = raftnode.MigrateSingleStepChanges(value.getEntries())
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", value, err) // The checksum was valid, so a repair would hit every replica.
	}
	return nil
}
