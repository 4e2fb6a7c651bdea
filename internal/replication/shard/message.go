package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

//go:generate go tool msgp -file message.go -io=false -tests=false -unexported
//msgp:vartuple envelope raftMessage nodeHealth latencySummary witnessMessage bootstrapMessage creationState pollRequest chunkRequest chunk
//msgp:replace topology.ShardID with:uint32
//msgp:replace group.MemberID with:uint64
//msgp:limit arrays:4096

// wireVersion is the first byte of a message. One or more envelopes follow it.
const wireVersion = 3

// envelope is one message between two replicas of a shard, or, in its first group of fields, between two nodes.
type envelope struct {
	IsPing, IsPong bool
	Witness        *witnessMessage
	Bootstrap      *bootstrapMessage

	Shard    topology.ShardID
	From, To group.MemberID
	// MembershipVersion is the version that the sender has applied.
	MembershipVersion uint32
	// These four are the sender's. Incarnation is 0 while its rows have none.
	Incarnation, RunID uint64
	IsProven           bool
	Runs               group.RunTable

	Raft         *raftMessage
	PollRequest  *pollRequest
	PollResponse *recovery.PollResponse
	ChunkRequest *chunkRequest
	Chunk        *chunk

	FragmentRequest *fragmentRequest

	// mayWait lets the sender delay the envelope by up to a tick, so that it shares a packet.
	mayWait bool `msg:"-"`
}

// raftMessage adds this package's fields to a message of Raft. It also gives two of Raft's a further use:
//   - Heartbeat: LogTerm is the term of the entry at Commit, or 0 if it has been compacted.
//   - HeartbeatResponse: Reject means that the sender declines leadership.
type raftMessage struct {
	raftnode.Message
	Fragment *fragment
	// Health describes the follower, in a heartbeat and in its response. A leader sets only Latency.
	Health *nodeHealth
	// Primary is the follower to which a leader sends its batches first. It has the longest log, so it campaigns first.
	Primary group.MemberID
	// IsIdle means that the leader's next heartbeat may take timeouts.idleTick.
	IsIdle bool
}

// nodeHealth is what decides whether a node should lead. See slow_node.go.
type nodeHealth struct {
	Latency latencySummary
	// TickDelay is the upper quartile of ReplicaManager.tickDelays.
	TickDelay       time.Duration
	IsBackingOff    bool
	LeadershipCount int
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
	Nonce        uint64
	Evidence     recovery.Evidence
	// Checked and CheckedRecords name the witness's record that the leader has found its own history to cover. A report
	// replaces no other, so a fork cannot erase the evidence against it.
	Checked        group.Position
	CheckedRecords recovery.RecordPrefix
}

// bootstrapMessage asks a node to create its shards, or is the response with the state of each.
type bootstrapMessage struct {
	IsResponse bool
	States     []creationState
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
}

// chunk is the response to a chunkRequest. Offsets and sizes count bytes in the record log, and rows in an image.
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

func (e *envelope) getRun() group.Run { return group.Run{Member: e.From, ID: e.RunID} }

func (e *envelope) validate() error {
	switch {
	case e.IsPing || e.IsPong || e.Bootstrap != nil:
		return nil
	case e.Witness != nil:
		return e.Witness.Evidence.Validate()
	case !e.From.IsValid() || !e.To.IsValid():
		return fmt.Errorf("from=%#x or to=%#x is not a member id", e.From, e.To)
	case e.Raft != nil:
		return e.Raft.Validate(validateBatch)
	case e.PollResponse != nil && e.PollResponse.Term > group.MaxCounter:
		return fmt.Errorf("poll response has term=%d above limit=%d", e.PollResponse.Term, group.MaxCounter)
	case e.PollRequest != nil:
		return recovery.Evidence{Membership: e.PollRequest.Newest}.Validate()
	case e.PollResponse != nil:
		return e.PollResponse.Evidence.Validate()
	}
	return nil
}
