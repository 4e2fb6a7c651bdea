package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

//go:generate go tool msgp -file fragment.go -io=false -tests=false -unexported
//msgp:vartuple fragment fragmentRequest
//msgp:ignore assembler partialEntry

// An entry of any size can be replicated. One that is too large for a message travels as appends that each carry a
// fragment in place of its data. The follower asks for one fragment at a time, which no queue can overflow on. Raft's
// retransmission of the first fragment resumes a transfer after a loss. See journal/oversized-entries.md.

// maxWholeEntryChunks times Tuning.ChunkBytes is the largest entry that is sent whole.
const maxWholeEntryChunks = 8

// fragment is a part of the data of an append's only entry.
type fragment struct {
	Offset, TotalSize uint64
	Data              []byte
}

type fragmentRequest struct {
	Entry  group.Position
	Offset uint64
}

// assembler joins the fragments that a follower receives.
type assembler struct {
	replica *replica
	partial partialEntry
}

// partialEntry is the start of an entry's data.
type partialEntry struct {
	sender   group.MemberID
	position group.Position
	data     []byte
}

// limitAppend ends an append before its first oversized entry. If it starts with one, the result is its first fragment.
func (s *supervisor) limitAppend(message *raftMessage) {
	maxSize := maxWholeEntryChunks * s.replica.manager.config.Tuning.ChunkBytes
	switch index := slices.IndexFunc(message.Entries, func(e raftnode.Entry) bool { return len(e.Data) > maxSize }); {
	case index > 0:
		message.Entries = message.Entries[:index]
	case index == 0:
		s.replaceEntriesWithFragment(message, 0)
	}
}

func (s *supervisor) replaceEntriesWithFragment(message *raftMessage, offset uint64) {
	data := message.Entries[0].Data
	totalSize := uint64(len(data))
	remainder := data[min(offset, totalSize):]
	message.Fragment = &fragment{Offset: offset, TotalSize: totalSize, Data: remainder[:min(len(remainder), s.replica.manager.config.Tuning.ChunkBytes)]}
	message.Entries, message.Entries[0].Data = message.Entries[:1], nil
}

// serveFragment bypasses the Raft library, which is safe because a leader may send any part of its log at any time.
func (s *supervisor) serveFragment(to group.MemberID, request *fragmentRequest) {
	r := s.replica
	index := request.Entry.Index
	if index <= r.raft.GetCompacted().Index || index > r.raft.GetLast().Index || r.raft.GetTermAt(index) != request.Entry.Term {
		return
	}
	message := &raftMessage{Message: raftnode.Message{
		Type: raftnode.Append, Term: r.raft.GetTerm(), Index: index - 1, LogTerm: r.raft.GetTermAt(index - 1), Commit: r.raft.GetCommit(),
		Entries: []raftnode.Entry{r.raft.GetEntry(index)},
	}}
	s.replaceEntriesWithFragment(message, request.Offset)
	r.sendEnvelope(&envelope{To: to, Raft: message})
}

// assembleAppend reports whether message is ready for Raft. It rewrites one with a fragment as an ordinary append, or
// keeps the fragment and asks for the next.
func (a *assembler) assembleAppend(from group.MemberID, message *raftMessage) bool {
	r := a.replica
	if a.partial.position.Index <= r.raft.GetCommit() {
		a.partial = partialEntry{}
	}
	if message.Fragment == nil {
		return true
	}
	if message.Type != raftnode.Append || len(message.Entries) != 1 {
		return false
	}
	switch at := message.Entries[0].Position; {
	case r.raft.HasPosition(at): // The acknowledgement needs no data.
		message.Index, message.LogTerm, message.Entries = at.Index, at.Term, nil
		return true
	case message.Term < r.raft.GetTerm() || !r.raft.HasPosition(message.GetLogPosition()): // Nor does the rejection.
		message.Entries = nil
		return true
	}
	return a.addFragment(from, &message.Entries[0], message.Fragment)
}

// addFragment reports whether received was the last fragment of assembled, whose data it then sets.
func (a *assembler) addFragment(from group.MemberID, assembled *raftnode.Entry, received *fragment) bool {
	if a.partial.sender != from || a.partial.position != assembled.Position {
		a.partial = partialEntry{sender: from, position: assembled.Position}
	}
	if received.Offset == uint64(len(a.partial.data)) {
		a.partial.data = append(a.partial.data, received.Data...)
	} else if received.Offset != 0 {
		return false // A duplicate causes no request, so requests cannot multiply.
	}
	if size := uint64(len(a.partial.data)); size < received.TotalSize {
		a.replica.sendEnvelope(&envelope{To: from, FragmentRequest: &fragmentRequest{Entry: assembled.Position, Offset: size}})
		return false
	}
	assembled.Data, a.partial = a.partial.data, partialEntry{}
	return assembled.Validate(validateBatch) == nil
}
