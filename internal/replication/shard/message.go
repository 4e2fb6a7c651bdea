package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

//go:generate go tool msgp -file message.go -io=false -tests=false -unexported
//msgp:vartuple envelope raftMessage followerHistory nodeHealth latencySummary witnessMessage bootstrapMessage creationState pollRequest chunkRequest chunk
//msgp:replace topology.ShardID with:uint32
//msgp:replace group.MemberID with:uint64
//msgp:replace raftnode.MessageType with:int32
//msgp:limit arrays:4096

const (
	// wireVersion is the first byte of a message. One or more envelopes follow it.
	wireVersion = 3
)

// envelope is one message between two replicas of a shard, or, in its first group of fields, between two nodes.
type envelope struct {
	IsPing, IsPong bool
	Witness        *witnessMessage
	Bootstrap      *bootstrapMessage

	Shard    topology.ShardID
	From, To group.MemberID
	// MembershipVersion is the version that the sender has applied.
	MembershipVersion uint32
	// These five are the sender's. Incarnation is 0 while its rows have none.
	Incarnation, RunID uint64
	IsProven           bool
	WitnessedNodeCount int // 0 while recovery.IsUnwitnessed is set.
	Runs               group.RunTable

	Raft         *raftMessage
	PollRequest  *pollRequest
	PollResponse *recovery.PollResponse
	ChunkRequest *chunkRequest
	Chunk        *chunk

	FragmentRequest *fragmentRequest

	// RecoveryNumber names the incarnation of Shard in the sender's configuration.
	RecoveryNumber uint32
}

// raftMessage is a raftnode.Message with more fields. Two uses are this package's:
//   - Heartbeat: LogTerm is the term of the entry at Commit, or 0 if it has been compacted. Index is the leader's clock.
//   - HeartbeatResponse: Reject means that the sender declines leadership. Index repeats that of the heartbeat.
type raftMessage struct {
	Type                                     raftnode.MessageType
	Term, Index, LogTerm, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte
	Entries                                  []raftnode.Entry
	Fragment                                 *fragment
	// Health describes the follower, in a heartbeat and in its response. A leader sets only Latency.
	Health *nodeHealth
	// History is set in the responses to appends and heartbeats.
	History *followerHistory
}

// followerHistory is a state that a follower has applied: see follower_history.go.
type followerHistory struct {
	Position group.Position
	Records  recovery.RecordPrefix
}

// nodeHealth is what decides whether a node should lead. See slow_node.go.
type nodeHealth struct {
	Latency latencySummary
	// TickDelay is the upper quartile of ReplicaManager.tickDelays.
	TickDelay       time.Duration
	IsBackingOff    bool
	LeadershipCount int
	// SpaceLevel is the protocol.SpaceLevel of the node's disk. It alone is also set in an append's response, unless it is 0.
	SpaceLevel uint8
	// FlushDuration is that of the node's last flush, or of a longer one in progress. Under sparse load, Latency describes much earlier ones.
	FlushDuration time.Duration
}

// latencySummary holds two quantiles of a latencyMeter's samples. The zero value means that they are unknown.
type latencySummary struct {
	Median, UpperQuartile time.Duration
}

func (m *raftMessage) getHealth() nodeHealth { return *cmp.Or(m.Health, &nodeHealth{}) }

// witnessMessage is a leader's report, a poll if Evidence is zero, or the response with what the witness knows.
type witnessMessage struct {
	IsResponse bool
	// IsDeselected marks the response of a node that is no witness of the shard in its own configuration. Its record
	// may be frozen, so it can contradict a disk, but not confirm one.
	IsDeselected bool
	// HasNoRecord marks the response of a node whose own disk knows nothing of the shard. It may have its Evidence from
	// the poller, or from an outdated record, so that too can contradict a disk, but not confirm one.
	HasNoRecord bool
	Nonce       uint64
	Evidence    recovery.Evidence
	// Checked and CheckedRecords name the witness's record that the leader has found its own history to cover. A report
	// replaces no other, so a fork cannot erase the evidence against it.
	Checked        group.Position
	CheckedRecords recovery.RecordPrefix
	// Displaced is witnessRecord.Displaced in a response. A leader whose history covers it sends it back, which deletes it.
	Displaced *recovery.Evidence
	// VouchedRuns is added to witnessRecord.VouchedRuns in a request, and is that table in a response.
	VouchedRuns group.RunTable
}

// bootstrapMessage asks a node to create its shards, or is the response with the state of each.
type bootstrapMessage struct {
	IsResponse  bool
	States      []creationState
	IsAddedOnly bool
}

type creationState struct {
	Shard     topology.ShardID
	IsCreated bool
	Problem   string
}

type pollRequest struct {
	Nonce uint64
	// Newest is the sender's. The poll omits former voters, so the receiver must ignore them from now on.
	Newest group.Membership
}

// chunkRequest asks for the bytes at Offset of the record log, or of an image if IsImage is set.
type chunkRequest struct {
	IsImage bool
	Offset  int64
	// ImageIndex is the log index of the image that the sender has begun, or 0.
	ImageIndex uint64
	// Checksum covers the first Offset bytes of the sender's record log.
	Checksum uint32
	// IsSmall asks for a chunk of records that is smallChunkDivisor times smaller.
	IsSmall bool
	// SizeShift is the number of times to halve the chunk, for a slow link. If it is negative, it doubles an urgent chunk.
	SizeShift int8
}

// chunk responds to a chunkRequest. Offsets and sizes count bytes in the record log, and rows in an image.
type chunk struct {
	// ImageIndex is 0 for a chunk of the record log.
	ImageIndex uint64
	Offset     int64
	TotalSize  int64
	Data       blob
	// IsMismatch means that the requester's first Offset bytes are not a prefix of the record log.
	IsMismatch bool
	// IsUrgent means that the shard commits nothing until the requester has caught up.
	IsUrgent bool
	// DiskBytes and RowBytes are the sizes of the leader's record files and rows.
	DiskBytes, RowBytes int64
}

// decodeEnvelopes visits the envelopes of message up to the first malformed one.
func decodeEnvelopes(message []byte, visit func(*envelope)) error {
	if len(message) == 0 || message[0] != wireVersion {
		return fmt.Errorf("message of size=%d does not start with version=%d", len(message), wireVersion)
	}
	for remainder := message[1:]; len(remainder) > 0; {
		var decoded envelope
		var err error
		if remainder, err = decoded.UnmarshalMsg(remainder); err != nil {
			return err
		}
		if err := decoded.validate(); err != nil {
			return err
		}
		visit(&decoded)
	}
	return nil
}

func (e *envelope) validate() error {
	switch {
	case e.IsPing || e.IsPong || e.Bootstrap != nil:
		return nil
	case e.Witness != nil:
		return errors.Join(e.Witness.Evidence.Validate(), cmp.Or(e.Witness.Displaced, &recovery.Evidence{}).Validate())
	case !e.From.IsValid() || !e.To.IsValid():
		return fmt.Errorf("from=%#x or to=%#x is not a member id", e.From, e.To)
	case e.Raft != nil:
		return e.Raft.unwrapMessage().Validate(validateBatch)
	case e.PollResponse != nil && e.PollResponse.Term > group.MaxCounter:
		return fmt.Errorf("poll response has term=%d above limit=%d", e.PollResponse.Term, group.MaxCounter)
	case e.PollRequest != nil:
		return (&recovery.Evidence{Membership: e.PollRequest.Newest}).Validate()
	case e.PollResponse != nil:
		return e.PollResponse.Evidence.Validate()
	}
	return nil
}

func wrapRaftMessage(m raftnode.Message) *raftMessage {
	return &raftMessage{
		Type: m.Type, Term: m.Term, Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit,
		RejectHint: m.RejectHint, Reject: m.Reject, Context: m.Context, Entries: m.Entries,
	}
}

func (m *raftMessage) unwrapMessage() *raftnode.Message {
	return &raftnode.Message{
		Type: m.Type, Term: m.Term, Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit,
		RejectHint: m.RejectHint, Reject: m.Reject, Context: m.Context, Entries: m.Entries,
	}
}

// validateBatch rejects what would make the state machine fail.
func validateBatch(data []byte) error {
	return rangeOperations(data, func(operationKind, []byte, []byte) error { return nil })
}
