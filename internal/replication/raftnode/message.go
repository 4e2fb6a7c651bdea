package raftnode

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// maxEntriesPerMessage equals the array limit of the decoder in package shard.
const maxEntriesPerMessage = 4096

// MessageType has the library's numbers, which peers exchange.
type MessageType int32

// The types of messages between peers.
const (
	Append         MessageType = 3
	AppendResponse MessageType = 4
	Vote           MessageType = 5
	VoteResponse   MessageType = 6
	// SnapshotOffer names the last compacted entry in Index and LogTerm. It has no data, and must not be passed to Step.
	SnapshotOffer     MessageType = 7
	Heartbeat         MessageType = 8
	HeartbeatResponse MessageType = 9
	TimeoutNow        MessageType = 14
	PreVote           MessageType = 17
	PreVoteResponse   MessageType = 18
)

// IsResponse reports whether a message of this type responds to one of the receiver's.
func (t MessageType) IsResponse() bool { return raft.IsResponseMsg(raftpb.MessageType(t)) }

func (t MessageType) String() string { return raftpb.MessageType(t).String() }

// Message holds the fields of the library's messages that peers exchange.
type Message struct {
	Type                                     MessageType
	Term, Index, LogTerm, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte
	Entries                                  []Entry
}

// GetLogPosition returns the entry that precedes an append, or the last one of a candidate.
func (m *Message) GetLogPosition() group.Position {
	return group.Position{Term: m.LogTerm, Index: m.Index}
}

// Validate rejects what would make the library panic, and each entry that fails Entry.Validate.
func (m *Message) Validate(validateProposal func([]byte) error) error {
	switch m.Type {
	case Append, AppendResponse, Heartbeat, HeartbeatResponse, SnapshotOffer, PreVote, PreVoteResponse, Vote, VoteResponse, TimeoutNow:
	default:
		return fmt.Errorf("raft message has type=%d, which peers do not send", m.Type)
	}
	if m.Term == 0 || max(m.Term, m.Index, m.LogTerm, m.Commit, m.RejectHint) > group.MaxCounter {
		return fmt.Errorf("raft message has term=%d, index=%d, logTerm=%d, commit=%d or rejectHint=%d out of range",
			m.Term, m.Index, m.LogTerm, m.Commit, m.RejectHint)
	}
	if len(m.Context) > 0 && m.Type != Vote {
		return fmt.Errorf("raft message of type=%s has a context", m.Type)
	}
	previous := m.GetLogPosition()
	if (m.Type == Append || m.Type == SnapshotOffer) && ((m.Index == 0) != (m.LogTerm == 0) || m.LogTerm > m.Term) {
		return fmt.Errorf("position=%v cannot be in the log of term=%d", previous, m.Term)
	}
	for _, current := range m.Entries {
		if current.Position.Index != previous.Index+1 || current.Position.Term < max(previous.Term, 1) || current.Position.Term > m.Term {
			return fmt.Errorf("entry=%v cannot follow entry=%v in term=%d", current.Position, previous, m.Term)
		}
		if err := current.Validate(validateProposal); err != nil {
			return fmt.Errorf("entry=%v has malformed data: %w", current.Position, err)
		}
		previous = current.Position
	}
	return nil
}

func convertFromLibrary(m *raftpb.Message) Message {
	return Message{
		Type: MessageType(m.GetType()), Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(), Commit: m.GetCommit(),
		RejectHint: m.GetRejectHint(), Reject: m.GetReject(), Context: m.Context, Entries: convertEntriesFromLibrary(m.Entries),
	}
}

func (m *Message) convertToLibrary(from, to group.MemberID) *raftpb.Message {
	converted := &struct { // One allocation.
		message  raftpb.Message
		fields   Message
		from, to uint64
	}{fields: *m, from: uint64(from), to: uint64(to)}
	fields := &converted.fields
	converted.message = raftpb.Message{
		From: &converted.from, To: &converted.to,
		Type: (*raftpb.MessageType)(&fields.Type), Term: &fields.Term, Index: &fields.Index, LogTerm: &fields.LogTerm, Commit: &fields.Commit,
		RejectHint: &fields.RejectHint, Reject: &fields.Reject, Context: fields.Context, Entries: convertEntriesToLibrary(fields.Entries),
	}
	return &converted.message
}
