package raftnode

import "github.com/escrowd/escrowd/internal/replication/group"

//go:generate go tool msgp -file format.go -io=false -tests=false
//msgp:vartuple HardState Entry

// HardState is Raft's persistent state. Commit may lag on disk.
type HardState struct {
	Term, Vote, Commit uint64
}

// Entry is a log entry. Data is an encoded group.Change if IsMembershipChange is set, and otherwise a proposal.
type Entry struct {
	Position           group.Position
	IsMembershipChange bool
	Data               []byte
}
