// Package group defines the members of a shard's Raft group, the changes between its memberships, and positions in its log.
package group

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

//go:generate go tool msgp -file format.go -io=false -tests=false
//msgp:vartuple Position Membership Run
//msgp:replace MemberID with:uint64
//msgp:replace topology.NodeID with:uint32
//msgp:limit arrays:4096

// Position identifies a log entry.
type Position struct {
	Term, Index uint64
}

// Membership is a configuration of a shard. Its slices are sorted and never modified.
type Membership struct {
	// Version counts the changes since the initial configuration.
	Version uint32
	// Position is that of the last change.
	Position         Position
	Voters, Learners []MemberID
	// Outgoing holds the previous Voters while the membership is joint. A quorum needs a majority of both.
	Outgoing []MemberID
	// Runs is the proposer's table, from which a new voter learns of the runs that never polled it.
	Runs RunTable
	// Incarnation is set in a replica's newest membership, which empty replicas and tombstones pass on without any rows.
	Incarnation uint64
	// RetiredWitnesses are the nodes that a leader has found to be silent for long. No poll requires their response.
	RetiredWitnesses NodeList
}

// NodeList is sorted.
type NodeList []topology.NodeID

// Run names the life of a member from one start without proof to the next. See shard/run.go.
type Run struct {
	Member MemberID
	ID     uint64
	// RecoveredID is the latest run that has caught up and synced its id, while the shard had no witness, or 0.
	RecoveredID uint64
}

// RunTable holds the latest known run of each member. It is never modified in place.
type RunTable []Run

// GetID returns the run id of member, or 0.
func (table RunTable) GetID(member MemberID) uint64 { return table.GetRun(member).ID }

// Merge returns a table with the latest run of each member that newest has not removed.
func (table RunTable) Merge(runs RunTable, newest *Membership) (merged RunTable, hasChanged bool) {
	for _, reported := range runs {
		previous := table.GetRun(reported.Member)
		reported.ID, reported.RecoveredID = max(reported.ID, previous.ID), max(reported.RecoveredID, previous.RecoveredID)
		if reported != previous && !newest.HasRemoved(reported.Member) {
			isObsolete := func(known Run) bool { return known.Member == reported.Member || newest.HasRemoved(known.Member) }
			table, hasChanged = append(slices.DeleteFunc(slices.Clone(table), isObsolete), reported), true
		}
	}
	return table, hasChanged
}

// GetRun returns a run without ids for an unknown member.
func (table RunTable) GetRun(member MemberID) Run {
	for _, known := range table {
		if known.Member == member {
			return known
		}
	}
	return Run{Member: member}
}
