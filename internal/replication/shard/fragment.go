package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

//go:generate go tool msgp -file fragment.go -io=false -tests=false -unexported
//msgp:vartuple fragment fragmentRequest
//msgp:ignore partialEntry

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

// partialEntry is the start of an entry's data at a follower.
type partialEntry struct {
	sender   group.MemberID
	position group.Position
	data     []byte
}

// limitAppend ends an append before its first oversized entry. If it starts with one, the result is its first fragment.
func (r *replica) limitAppend(message *raftMessage) {
	maxSize := maxWholeEntryChunks * r.manager.config.Tuning.ChunkBytes
	switch index := slices.IndexFunc(message.Entries, func(e raftnode.Entry) bool { return len(e.Data) > maxSize }); {
	case index > 0:
		message.Entries = message.Entries[:index]
	case index == 0:
		r.replaceEntriesWithFragment(message, 0)
	}
}

func (r *replica) replaceEntriesWithFragment(message *raftMessage, offset uint64) {
	data := message.Entries[0].Data
	totalSize := uint64(len(data))
	remainder := data[min(offset, totalSize):]
	message.Fragment = &fragment{Offset: offset, TotalSize: totalSize, Data: remainder[:min(len(remainder), r.manager.config.Tuning.ChunkBytes)]}
	message.Entries, message.Entries[0].Data = message.Entries[:1], nil
}

// serveFragment bypasses the Raft library, which is safe because a leader may send any part of its log at any time.
func (r *replica) serveFragment(to group.MemberID, request *fragmentRequest) {
	index := request.Entry.Index
	if index <= r.raft.GetCompacted().Index || index > r.raft.GetLast().Index || r.raft.GetTermAt(index) != request.Entry.Term {
		return
	}
	message := &raftMessage{
		Type: raftnode.Append, Term: r.raft.GetTerm(), Index: index - 1, LogTerm: r.raft.GetTermAt(index - 1), Commit: r.raft.GetCommit(),
		Entries: []raftnode.Entry{r.raft.GetEntry(index)},
	}
	r.replaceEntriesWithFragment(message, request.Offset)
	r.sendEnvelope(&envelope{To: to, Raft: message})
}

// assembleAppend reports whether message is ready for Raft. It rewrites one with a fragment as an ordinary append, or
// keeps the fragment and asks for the next.
func (r *replica) assembleAppend(from group.MemberID, message *raftMessage) bool {
	if r.partial.position.Index <= r.raft.GetCommit() {
		r.partial = partialEntry{}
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
	case message.Term < r.raft.GetTerm() || !r.raft.HasPosition(group.Position{Term: message.LogTerm, Index: message.Index}): // Nor does the rejection.
		message.Entries = nil
		return true
	}
	return r.addFragment(from, &message.Entries[0], message.Fragment)
}

// addFragment reports whether received was the last fragment of assembled, whose data it then sets.
func (r *replica) addFragment(from group.MemberID, assembled *raftnode.Entry, received *fragment) bool {
	if r.partial.sender != from || r.partial.position != assembled.Position {
		r.partial = partialEntry{sender: from, position: assembled.Position}
	}
	if received.Offset == uint64(len(r.partial.data)) {
		r.partial.data = append(r.partial.data, received.Data...)
	} else if received.Offset != 0 {
		return false // A duplicate causes no request, so requests cannot multiply.
	}
	if size := uint64(len(r.partial.data)); size < received.TotalSize {
		r.sendEnvelope(&envelope{To: from, FragmentRequest: &fragmentRequest{Entry: assembled.Position, Offset: size}})
		return false
	}
	assembled.Data, r.partial = r.partial.data, partialEntry{}
	return assembled.Validate(validateBatch) == nil
}
