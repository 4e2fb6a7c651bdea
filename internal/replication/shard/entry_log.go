package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead approximates the memory that an entry uses beyond its data.
const entryOverhead = 128

// entryLog is the in-memory suffix of a replica's log, and its raft.Storage. An entry is added when it
// is appended to the WAL, before it is durable: only acknowledgements and votes wait for the fsync.
type entryLog struct {
	// compacted is the position that precedes entries.
	compacted position
	entries   []*raftpb.Entry
	size      int

	// These two are read only while a raft.RawNode is created.
	initialHardState  hardState
	initialMembership membership
}

func getEntrySize(logEntry *raftpb.Entry) int { return len(logEntry.Data) + entryOverhead }

func (l *entryLog) getLast() position {
	if len(l.entries) == 0 {
		return l.compacted
	}
	return getPosition(l.entries[len(l.entries)-1])
}

// getTerm returns the term of the entry at index, or 0 if that is compacted or beyond the log.
func (l *entryLog) getTerm(index uint64) uint64 {
	term, _ := l.Term(index)
	return term
}

// getEntriesAfter returns the entries above index, which is in [compacted.Index, getLast().Index].
func (l *entryLog) getEntriesAfter(index uint64) []*raftpb.Entry {
	return l.entries[index-l.compacted.Index:]
}

// appendEntries adds entries, which replace any others at or above the first one's index.
func (l *entryLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if replaced := l.getEntriesAfter(entries[0].GetIndex() - 1); len(replaced) > 0 {
		for _, logEntry := range replaced {
			l.size -= getEntrySize(logEntry)
		}
		l.entries = slices.Clip(l.entries[:len(l.entries)-len(replaced)]) // Raft may still reference the array.
	}
	for _, logEntry := range entries {
		l.size += getEntrySize(logEntry)
	}
	l.entries = append(l.entries, entries...)
}

// compact drops entries up to maxIndex for as long as the log is larger than maxSize.
func (l *entryLog) compact(maxIndex uint64, maxSize int) {
	for l.size > maxSize && l.compacted.Index < maxIndex {
		l.compacted = getPosition(l.entries[0])
		l.size -= getEntrySize(l.entries[0])
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
}

// InitialState implements raft.Storage.
func (l *entryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	initial := l.initialHardState
	return &raftpb.HardState{Term: &initial.Term, Vote: &initial.Vote, Commit: &initial.Commit},
		l.initialMembership.getConfState(), nil
}

// Entries implements raft.Storage.
func (l *entryLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.compacted.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.getEntriesAfter(low - 1)[:min(high-low, maxEntriesPerMessage-1)] // The library may add a new proposal.
	size := 0
	for index, logEntry := range entries {
		if size += getEntrySize(logEntry); index > 0 && uint64(size) > maxSize {
			return slices.Clip(entries[:index]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.compacted.Index:
		return 0, raft.ErrCompacted
	case index == l.compacted.Index:
		return l.compacted.Term, nil
	case index > l.getLast().Index:
		return 0, raft.ErrUnavailable
	}
	return l.getEntriesAfter(index - 1)[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) {
	return l.compacted.Index + uint64(len(l.entries)), nil
}

// Snapshot implements raft.Storage. The result has no data: see snapshot_receiver.go.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.compacted.Index), Term: new(l.compacted.Term)}}, nil
}
