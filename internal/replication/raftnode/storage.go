package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/replication/group"
)

// storage is the library's view of an entryLog.
type storage struct {
	*entryLog
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func newStorage(log *entryLog, state HardState, applied group.Membership) storage {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, id := range applied.Voters {
		confState.Voters = append(confState.Voters, uint64(id))
	}
	for _, id := range applied.Outgoing {
		confState.VotersOutgoing = append(confState.VotersOutgoing, uint64(id))
	}
	for _, id := range applied.Learners {
		if applied.HasVoter(id) {
			confState.LearnersNext = append(confState.LearnersNext, uint64(id))
		} else {
			confState.Learners = append(confState.Learners, uint64(id))
		}
	}
	return storage{log, &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, confState}
}

// InitialState implements raft.Storage.
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

// Entries implements raft.Storage.
func (s storage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.compacted.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.getEntriesAfter(low - 1)[:min(high-low, maxEntriesPerMessage-1)] // The library may add a new proposal.
	size := 0
	for index, logEntry := range entries {
		if size += getEntrySize(logEntry); index > 0 && uint64(size) > maxSize {
			return slices.Clip(entries[:index]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.compacted.Index:
		return 0, raft.ErrCompacted
	case index == s.compacted.Index:
		return s.compacted.Term, nil
	case index > s.GetLast().Index:
		return 0, raft.ErrUnavailable
	}
	return s.getEntriesAfter(index - 1)[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (s storage) FirstIndex() (uint64, error) { return s.compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s storage) LastIndex() (uint64, error) {
	return s.compacted.Index + uint64(len(s.entries)), nil
}

// Snapshot implements raft.Storage. The result has no data, which the follower fetches.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.compacted.Index), Term: new(s.compacted.Term)}}, nil
}
