package raftnode

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// EntryOverhead approximates the memory that an entry uses beyond its data.
const EntryOverhead = 128

// entryLog is the in-memory suffix of a replica's log. An entry is added when it is passed to Config.SaveState, before
// it is durable: only acknowledgements and votes wait for the fsync.
type entryLog struct {
	// compacted is the position that precedes entries.
	compacted group.Position
	entries   []*raftpb.Entry
	size      int
}

func getEntrySize(stored *raftpb.Entry) int { return len(stored.Data) + EntryOverhead }

// GetCompacted returns the position before the first entry in memory.
func (l *entryLog) GetCompacted() group.Position { return l.compacted }

// GetLogSize returns the memory that the entries use, in bytes.
func (l *entryLog) GetLogSize() int { return l.size }

// GetLast returns the position of the last entry.
func (l *entryLog) GetLast() group.Position {
	if len(l.entries) == 0 {
		return l.compacted
	}
	return convertEntryFromLibrary(l.entries[len(l.entries)-1]).Position
}

// GetTermAt returns the term of the entry at index, or 0 if that is compacted or beyond the log.
func (l *entryLog) GetTermAt(index uint64) uint64 {
	term, _ := storage{entryLog: l}.Term(index)
	return term
}

// RangeEntriesAfter visits the entries above index, which is in [GetCompacted().Index, GetLast().Index].
func (l *entryLog) RangeEntriesAfter(index uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, stored := range l.getEntriesAfter(index) {
			if !yield(convertEntryFromLibrary(stored)) {
				return
			}
		}
	}
}

// GetEntry returns the entry at index, which is in (GetCompacted().Index, GetLast().Index].
func (l *entryLog) GetEntry(index uint64) Entry {
	return convertEntryFromLibrary(l.getEntriesAfter(index - 1)[0])
}

// Compact drops entries up to maxIndex, which must be applied, for as long as the log is larger than maxSize.
func (l *entryLog) Compact(maxIndex uint64, maxSize int) {
	for l.size > maxSize && l.compacted.Index < maxIndex {
		l.compacted = convertEntryFromLibrary(l.entries[0]).Position
		l.size -= getEntrySize(l.entries[0])
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
}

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
