package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file message.go -io=false -tests=false -unexported
//msgp:vartuple envelope raftMessage nodeHealth latencySummary entry position recordPrefix witnessMessage bootstrapMessage creationState pollRequest pollAnswer chunkRequest chunk
//msgp:vartuple membership evidence run
//msgp:replace topology.ShardID with:uint32
//msgp:replace memberID with:uint64
//msgp:replace diskMark with:uint8
//msgp:replace raftpb.MessageType with:int32
//msgp:limit arrays:4096

const (
	// wireVersion is the first byte of a message. One or more envelopes follow it.
	wireVersion = 3
	// maxEntriesPerMessage equals the decoder's array limit above.
	maxEntriesPerMessage = 4096
	// maxCounter bounds a peer's terms and indexes, so that arithmetic on them cannot overflow.
	maxCounter = 1 << 62
)

// envelope is one message between two replicas of a shard, or, in its first group of fields, between two nodes.
type envelope struct {
	IsPing, IsPong bool
	Witness        *witnessMessage
	Bootstrap      *bootstrapMessage

	Shard    topology.ShardID
	From, To memberID
	// MembershipVersion is the version that the sender has applied.
	MembershipVersion uint32
	// These five are the sender's. Incarnation is 0 while its rows have none.
	Incarnation, RunID uint64
	IsProven           bool
	WitnessedNodeCount int // 0 while recovery.isUnwitnessed is set.
	Runs               runTable

	Raft         *raftMessage
	PollRequest  *pollRequest
	PollAnswer   *pollAnswer
	ChunkRequest *chunkRequest
	Chunk        *chunk

	FragmentRequest *fragmentRequest

	// RecoveryNumber names the incarnation of Shard in the sender's configuration.
	RecoveryNumber uint32
}

// raftMessage holds the fields of raftpb.Message that peers exchange. Three uses are this package's:
//   - MsgHeartbeat: LogTerm is the term of the entry at Commit, or 0 if it has been compacted.
//   - MsgHeartbeatResp: Reject means that the sender declines leadership.
//   - MsgSnap: Index and LogTerm name the last compacted entry. The receiver fetches the data.
type raftMessage struct {
	Type                                     raftpb.MessageType
	Term, Index, LogTerm, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte
	Entries                                  []entry
	Fragment                                 *fragment
	// Health describes the follower, in a heartbeat and in its response. A leader sets only Latency.
	Health *nodeHealth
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

// entry is a log entry. Data is a raftpb.ConfChangeV2 if IsMembershipChange is set, else a batch.
type entry struct {
	Position           position
	IsMembershipChange bool
	Data               blob
}

// position identifies a log entry.
type position struct {
	Term, Index uint64
}

// membership is a committed configuration of a shard. Its slices are sorted and never modified.
type membership struct {
	// Version counts the changes since the founding configuration.
	Version uint32
	// Position is that of the last change.
	Position         position
	Voters, Learners []memberID
	// Outgoing holds the previous Voters while the membership is joint. A quorum needs a majority of both.
	Outgoing []memberID
	// Runs is the proposer's table, from which a new voter learns of the runs that never polled it.
	Runs runTable
	// Incarnation is set in replica.newest, which empty replicas and tombstones pass on without any rows.
	Incarnation uint64
}

// run names the latest known recovery of a member. See run.go.
type run struct {
	Member memberID
	ID     uint64
	// RecoveredID is the latest run that has caught up and synced its id, while the shard had no witness, or 0.
	RecoveredID uint64
}

// runTable is never modified in place.
type runTable []run

// evidence is what a shard is known to have committed.
type evidence struct {
	// Incarnation is 0 if it is unknown.
	Incarnation uint64
	// HasServed means that the incarnation may have executed requests.
	HasServed  bool
	Membership membership
	Committed  position
	// Records is the record log as of Committed.
	Records recordPrefix
}

// recordPrefix identifies the first Length bytes of a record log. See history.go. The zero value means unknown,
// since even an empty log has the checksum of its header.
type recordPrefix struct {
	Length   int64
	Checksum uint32
}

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
	Evidence    evidence
	// Checked and CheckedRecords name the witness's record that the leader has found its own history to cover. A report
	// replaces no other, so a fork cannot erase the evidence against it.
	Checked        position
	CheckedRecords recordPrefix
	// Displaced is witnessRecord.Displaced in a response. A leader whose history covers it sends it back, which deletes it.
	Displaced *evidence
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
	Newest membership
}

// pollAnswer describes the durable state of a replica at a time after it received the request.
type pollAnswer struct {
	Nonce uint64
	Term  uint64
	Last  position
	// IsVoter is set if the sender is a voter of the membership that it has applied.
	IsVoter bool
	// IsProven is as of Last and Pending, unlike the envelope's.
	IsProven bool
	// Mark is 0 unless the sender's disk may lack synced writes.
	Mark diskMark
	// IsHalted means that the sender has found that no voter's log reaches the evidence.
	IsHalted bool
	// HasPassedPoll is set once the sender's process has ended its own poll, and IsActive while it is caught up too.
	HasPassedPoll, IsActive bool
	Evidence                evidence
	// Pending lists the results of the unapplied changes in the sender's log.
	Pending []membership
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
	// SizeShift is the number of times to halve the chunk, for a slow link.
	SizeShift uint8
}

// chunk answers a chunkRequest. Offsets and sizes count bytes in the record log, and rows in an image.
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

func (e *envelope) validate() error {
	switch {
	case e.IsPing || e.IsPong || e.Bootstrap != nil:
		return nil
	case e.Witness != nil:
		return errors.Join(e.Witness.Evidence.validate(), cmp.Or(e.Witness.Displaced, &evidence{}).validate())
	case !e.From.isValid() || !e.To.isValid():
		return fmt.Errorf("from=%#x or to=%#x is not a member id", e.From, e.To)
	case e.Raft != nil:
		return e.Raft.validate()
	case e.PollAnswer != nil && e.PollAnswer.Term > maxCounter:
		return fmt.Errorf("poll answer has term=%d above limit=%d", e.PollAnswer.Term, maxCounter)
	case e.PollRequest != nil:
		return (&evidence{Membership: e.PollRequest.Newest}).validate()
	case e.PollAnswer != nil:
		return e.PollAnswer.Evidence.validate()
	}
	return nil
}

func (e *evidence) validate() error {
	if max(e.Committed.Term, e.Membership.Position.Term) > maxCounter || e.Records.Length < 0 || (e.Membership.Version > 0 && !e.Membership.isValid()) {
		return fmt.Errorf("evidence has an invalid committed=%v, records=%+v or membership=%+v", e.Committed, e.Records, e.Membership)
	}
	return nil
}

// validate rejects what would make the Raft library panic or the state machine fail.
func (m *raftMessage) validate() error {
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
	default:
		return fmt.Errorf("raft message has type=%d, which peers do not send", m.Type)
	}
	if m.Term == 0 || max(m.Term, m.Index, m.LogTerm, m.Commit, m.RejectHint) > maxCounter {
		return fmt.Errorf("raft message has term=%d, index=%d, logTerm=%d, commit=%d or rejectHint=%d out of range",
			m.Term, m.Index, m.LogTerm, m.Commit, m.RejectHint)
	}
	if len(m.Context) > 0 && m.Type != raftpb.MsgVote {
		return fmt.Errorf("raft message of type=%s has a context", m.Type)
	}
	previous := position{Term: m.LogTerm, Index: m.Index}
	if (m.Type == raftpb.MsgApp || m.Type == raftpb.MsgSnap) && ((m.Index == 0) != (m.LogTerm == 0) || m.LogTerm > m.Term) {
		return fmt.Errorf("position=%v cannot be in the log of term=%d", previous, m.Term)
	}
	for _, current := range m.Entries {
		if current.Position.Index != previous.Index+1 || current.Position.Term < max(previous.Term, 1) || current.Position.Term > m.Term {
			return fmt.Errorf("entry=%v cannot follow entry=%v in term=%d", current.Position, previous, m.Term)
		}
		if err := current.validateData(); err != nil {
			return errors.Join(fmt.Errorf("entry=%v has malformed data", current.Position), err)
		}
		previous = current.Position
	}
	return nil
}

func (e *entry) validateData() error {
	if e.IsMembershipChange {
		return proto.Unmarshal(e.Data, &raftpb.ConfChangeV2{})
	}
	return rangeOperations(e.Data, func(operationKind, []byte, []byte) error { return nil })
}

// compare orders logs by their last entries, as Raft elections do.
func (p position) compare(other position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

func (p position) isBefore(other position) bool { return p.compare(other) < 0 }

// reaches reports whether a log that ends at p can hold the committed entry at other.
func (p position) reaches(other position) bool { return p.Term >= other.Term && p.Index >= other.Index }

func getPosition(logEntry *raftpb.Entry) position {
	return position{Term: logEntry.GetTerm(), Index: logEntry.GetIndex()}
}

func encodeEntries(entries []*raftpb.Entry) []entry {
	encoded := make([]entry, len(entries))
	for index, logEntry := range entries {
		encoded[index] = entry{
			Position:           getPosition(logEntry),
			IsMembershipChange: logEntry.GetType() == raftpb.EntryConfChangeV2,
			Data:               logEntry.Data,
		}
	}
	return encoded
}

func decodeEntries(entries []entry) []*raftpb.Entry {
	decoded := make([]*raftpb.Entry, len(entries))
	for index := range entries {
		encoded := &entries[index]
		decoded[index] = &raftpb.Entry{Term: new(encoded.Position.Term), Index: new(encoded.Position.Index), Data: encoded.Data}
		if encoded.IsMembershipChange {
			decoded[index].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return decoded
}

func encodeRaftMessage(m *raftpb.Message) *raftMessage {
	return &raftMessage{
		Type: m.GetType(), Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(), Commit: m.GetCommit(),
		RejectHint: m.GetRejectHint(), Reject: m.GetReject(), Context: m.Context, Entries: encodeEntries(m.Entries),
	}
}

func (m *raftMessage) decode(from, to memberID) *raftpb.Message {
	decoded := &struct { // One allocation.
		message  raftpb.Message
		from, to uint64
	}{from: uint64(from), to: uint64(to)}
	decoded.message = raftpb.Message{
		From: &decoded.from, To: &decoded.to,
		Type: &m.Type, Term: &m.Term, Index: &m.Index, LogTerm: &m.LogTerm, Commit: &m.Commit,
		RejectHint: &m.RejectHint, Reject: &m.Reject, Context: m.Context, Entries: decodeEntries(m.Entries),
	}
	return &decoded.message
}
