// Package recovery decides when a started replica may rejoin its group. A disk may be old or empty, so the replica needs
// positive evidence: its watermark, the other voters, or witnesses.
//
// The package only records evidence and decides. It sends nothing, writes nothing and reads no clock. Rule numbers are
// those of spec/recovery.md.
package recovery

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Phase is a replica's progress from its start to its removal. Comparisons rely on the order.
type Phase int

const (
	// PhasePolling means that the replica has started, and does not take part in Raft yet.
	PhasePolling Phase = iota
	// PhaseCatchingUp means that the replica follows, but its log may lack entries that it once acknowledged.
	PhaseCatchingUp
	// PhaseActive means that the replica has recovered.
	PhaseActive
	// PhaseDiverged means that the replica contradicts its leader. It is inert, and keeps its files for the operator.
	PhaseDiverged
	// PhaseRetiring means that the replica is inert while its files are replaced.
	PhaseRetiring
	// PhaseRemoved means that the replica is a tombstone, which only responds to polls.
	PhaseRemoved
)

// Replica is all that the rules read. None of its methods changes the replica.
type Replica interface {
	GetLast() group.Position
	GetApplied() Applied
	// GetAppliedRecords returns the record log as of GetApplied if that takes no disk read, and else the zero value.
	GetAppliedRecords() RecordPrefix
	// ReadRecordPrefix returns the zero value if compaction has dropped the records that end at length.
	ReadRecordPrefix(length int64) RecordPrefix
	// ListPendingMemberships returns the results of the unapplied changes in the log.
	ListPendingMemberships() []group.Membership
	HasLeader() bool
	// ListNeighbors returns the states of the node's other replicas.
	ListNeighbors() []*State
}

// Applied describes the result of a replica's applied entries.
type Applied struct {
	group.Position
	Membership   group.Membership
	RecordLength int64
}

// Config holds the dependencies of a State.
type Config struct {
	Replica Replica
	Shard   topology.ShardID
	ID      group.MemberID
	// Random must not repeat its sequence after a restart: it supplies nonces and run ids.
	Random *rand.Rand
	// WitnessTimeout is the time for which a round waits for the witnesses that it does not require.
	WitnessTimeout time.Duration
	// MaxResponseAge is the age of a voter's last response at which a vouch no longer counts on it.
	MaxResponseAge time.Duration
}

// State is what one replica knows about the history of its shard, and about the currency of its own disk.
type State struct {
	// Phase advances to PhaseActive by the methods of State. The caller sets the later ones.
	Phase Phase

	config    Config
	cluster   *topology.Cluster
	witnesses WitnessSet

	// newest is the newest committed membership heard of. It may be ahead of the applied one.
	newest group.Membership
	runs   group.RunTable
	// hasUnsavedMembers is set while the disk lacks a change to runs or newest.
	hasUnsavedMembers bool

	// runID is the run that this process has continued or begun.
	runID uint64
	// isProven means that the disk is known to hold all that the member has acknowledged.
	isProven bool
	// isUnwitnessed is set for a disk of format 1, whose shard has not reported to any witness.
	isUnwitnessed bool

	// incarnation is rowIncarnation, or else that of the evidence. Each is 0 while it is unknown.
	incarnation, rowIncarnation uint64
	hasServed                   bool // According to the rows.
	// hasConflictingIncarnation means that the watermark or a witness knows another incarnation that has served.
	hasConflictingIncarnation bool

	// committed is the latest point that others, or the watermark, know to be committed.
	committed CommitPoint
	// conflict is evidence of another history that has decided requests which this one lacks. No log reaches it.
	conflict *CommitPoint
	// forkTerm is the highest term of another history that the applied state covers, or 0. The next leader exceeds it,
	// because routes and leases follow the highest term.
	forkTerm uint64
	// witnessRecords holds the last response of each witness, in any round.
	witnessRecords map[topology.NodeID]Evidence

	round round
	// target is the log position that ends PhaseCatchingUp.
	target group.Position
	// isLogLost means that in the last round no voter's log reached the evidence.
	isLogLost bool
}

// New returns the state of a replica whose checkpoint has the membership newest.
func New(config Config, cluster *topology.Cluster, newest group.Membership) *State {
	s := &State{config: config, newest: newest, incarnation: newest.Incarnation, witnessRecords: map[topology.NodeID]Evidence{}}
	s.SetCluster(cluster)
	return s
}

// SetCluster selects the witnesses of a new layout.
func (s *State) SetCluster(cluster *topology.Cluster) {
	s.cluster, s.witnesses = cluster, selectWitnesses(cluster, s.config.Shard, s.config.ID.GetNode())
}

// GetWitnesses returns the shard's witnesses, other than this node.
func (s *State) GetWitnesses() WitnessSet { return s.witnesses }

// GetNewest returns the newest committed membership heard of. It may be ahead of the applied one.
func (s *State) GetNewest() group.Membership { return s.newest }

// GetRuns returns the latest known run of each member.
func (s *State) GetRuns() group.RunTable { return s.runs }

// HasUnsavedMembers reports whether GetNewest or GetRuns has changed since the last TakeUnsavedMembers.
func (s *State) HasUnsavedMembers() bool { return s.hasUnsavedMembers }

// TakeUnsavedMembers returns what the caller's next write must save, or nil and nil.
func (s *State) TakeUnsavedMembers() (*group.Membership, group.RunTable) {
	if !s.hasUnsavedMembers {
		return nil, nil
	}
	s.hasUnsavedMembers = false
	return new(s.newest), s.runs
}

// ReplayMembers restores a result of TakeUnsavedMembers.
func (s *State) ReplayMembers(newest *group.Membership, runs group.RunTable) {
	if newest != nil {
		s.AdoptIncarnation(newest.Incarnation)
		s.LearnMembership(*newest)
	}
	if len(runs) > 0 {
		s.runs = runs
	}
}

// LearnMembership records a committed membership, and begins another round if it is newer (rule 9).
func (s *State) LearnMembership(committed group.Membership) (isNewer bool) {
	if committed.Version <= s.newest.Version {
		return false
	}
	s.incarnation = cmp.Or(s.incarnation, committed.Incarnation)
	s.newest, s.hasUnsavedMembers = committed, true
	s.newest.Incarnation = s.incarnation
	s.MergeRuns(committed.Runs...)
	s.isLogLost = false // The new voters may hold the log.
	s.beginRound()      // Earlier responders may still follow a voter that this membership drops.
	return true
}

// IsFormerVoter reports whether sender leads or campaigns under a membership that has since demoted or removed it (rule 10).
func (s *State) IsFormerVoter(sender group.MemberID, senderVersion uint32) bool {
	if failpoint.IsEnabled("former_voter_admitted") {
		return false
	}
	return senderVersion < s.newest.Version && !s.newest.HasVoter(sender)
}
