package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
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
	Entry  position
	Offset uint64
}

// partialEntry is the start of an entry's data at a follower.
type partialEntry struct {
	sender   memberID
	position position
	data     []byte
}

// limitAppend ends an append before its first oversized entry. If it starts with one, the result is its first fragment.
func (r *replica) limitAppend(message *raftMessage) {
	maxSize := maxWholeEntryChunks * r.manager.config.Tuning.ChunkBytes
	switch index := slices.IndexFunc(message.Entries, func(e entry) bool { return len(e.Data) > maxSize }); {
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
func (r *replica) serveFragment(to memberID, request *fragmentRequest) {
	index := request.Entry.Index
	if index <= r.log.compacted.Index || index > r.log.getLast().Index || r.log.getTerm(index) != request.Entry.Term {
		return
	}
	message := &raftMessage{
		Type: raftpb.MsgApp, Term: r.hardState.Term, Index: index - 1, LogTerm: r.log.getTerm(index - 1), Commit: r.hardState.Commit,
		Entries: encodeEntries(r.log.getEntriesAfter(index - 1)[:1]),
	}
	r.replaceEntriesWithFragment(message, request.Offset)
	r.sendEnvelope(&envelope{To: to, Raft: message})
}

// assembleAppend reports whether message is ready for Raft. It rewrites one with a fragment as an ordinary append, or
// keeps the fragment and asks for the next.
func (r *replica) assembleAppend(from memberID, message *raftMessage) bool {
	if r.partial.position.Index <= r.hardState.Commit {
		r.partial = partialEntry{}
	}
	if message.Fragment == nil {
		return true
	}
	if message.Type != raftpb.MsgApp || len(message.Entries) != 1 {
		return false
	}
	switch at := message.Entries[0].Position; {
	case r.hasPosition(at): // The acknowledgement needs no data.
		message.Index, message.LogTerm, message.Entries = at.Index, at.Term, nil
		return true
	case message.Term < r.hardState.Term || !r.hasPosition(position{Term: message.LogTerm, Index: message.Index}): // Nor does the rejection.
		message.Entries = nil
		return true
	}
	return r.addFragment(from, &message.Entries[0], message.Fragment)
}

// addFragment reports whether received was the last fragment of assembled, whose data it then sets.
func (r *replica) addFragment(from memberID, assembled *entry, received *fragment) bool {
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
	return assembled.validateData() == nil
}
