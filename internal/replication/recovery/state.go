// Package recovery decides when a started replica may rejoin its group. A disk may be old or empty, so the replica needs
// positive evidence: its watermark, the other voters, or witnesses. The package sends and writes nothing. spec/recovery.md
// has the rules and their models, and journal/recovery-evidence.md the reasons.
package recovery

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// Phase is how far a replica has come since its start.
type Phase int

// The phases are ordered.
const (
	// PhasePolling: the replica has started and does not take part in Raft yet.
	PhasePolling Phase = iota
	// PhaseCatchingUp: the replica follows, but its log may lack entries that it once acknowledged.
	PhaseCatchingUp
	PhaseActive
	// PhaseDiverged: the replica contradicts its leader. It is inert, and keeps its files for the operator.
	PhaseDiverged
	// PhaseRetiring: the replica is inert while its files are replaced.
	PhaseRetiring
	// PhaseRemoved: the replica is a tombstone, which only responds to polls.
	PhaseRemoved
)

// Replica is what the decisions read of a replica and its node.
type Replica interface {
	GetLast() group.Position
	GetTerm() uint64
	// GetLeader returns 0 if there is none.
	GetLeader() group.MemberID
	GetEvidence() Evidence
	GetAppliedMembership() group.Membership
	// ListPendingMemberships returns a new slice with the results of the unapplied changes in the log.
	ListPendingMemberships() []group.Membership
	GetStoredMark() Mark
	// ListNodeStates covers every replica of the node, this one included.
	ListNodeStates() []*State
	GetCluster() *topology.Cluster
	GetClock() time.Duration
}

// Config identifies a replica.
type Config struct {
	ID             group.MemberID
	Shard          topology.ShardID
	RecoveryNumber uint32
	Replica        Replica
}

// State is what a replica has learned. Its owner records the responses and acts on the decisions.
type State struct {
	Config
	Round
	Phase Phase
	// Newest is the newest committed membership heard of. It may be ahead of the applied one.
	Newest group.Membership
	// Committed is the latest point that others, or the watermark, know to be committed.
	Committed CommitPoint
	// IsProven means that the disk is known to hold all that the member has promised.
	IsProven  bool
	Runs      group.RunTable
	Witnesses WitnessSet

	// HasMoved means that the disk last recovered on another machine.
	HasMoved bool

	// RunID is the run that this process has continued or begun.
	RunID uint64
	// DiskRunID is the last run that has ended its poll on this disk. It is saved with the runs.
	DiskRunID uint64
	// RecordedRunID is that of the last recordRecoveredRun.
	RecordedRunID uint64
	// VouchDeadline is a Replica.GetClock value while a vouch waits for the witnesses to sync RunID, and otherwise 0.
	VouchDeadline time.Duration
	// HasJoinedCreation means that the disk ended a poll before the shard's first entry. It is saved with the runs.
	HasJoinedCreation bool
	// JoinedVoters have reported the same.
	JoinedVoters []group.MemberID

	// WitnessRecords holds the last response of each witness, in any round.
	WitnessRecords map[topology.NodeID]Evidence

	// Target is the log position that ends PhaseCatchingUp.
	Target group.Position
	// IsLogLost means that in the last round no voter's log reached the evidence.
	IsLogLost bool

	// Conflict is evidence of another history that has decided requests which this one lacks. No log reaches it.
	Conflict *CommitPoint
	// ForkTerm is the highest term of another history that the applied state covers, or 0. The next leader exceeds it,
	// because routes and leases follow the highest term.
	ForkTerm uint64
	// HasRival means that the watermark or a witness knows another incarnation that has served.
	HasRival bool
	// IsUnwitnessed is set until a leader has seen records on a read quorum of witnesses, which a new shard and one of
	// disk format 1 do not have. It is saved with the runs, and envelopes spread its end.
	IsUnwitnessed bool
	// WitnessedNodeCount is the number of the site's nodes when a leader last saw that. It is saved and spread likewise.
	WitnessedNodeCount int

	// LastSender is polled as well. It may be the only member that an empty or a removed replica knows of.
	LastSender group.MemberID
	// ForeignSender is the last sender of another incarnation, and divergence the reason for PhaseDiverged.
	ForeignSender group.MemberID
	Divergence    string
	// IsSuperseded is set if that reason is a later incarnation.
	IsSuperseded bool
}

// NewState returns the state of a replica that has polled nobody.
func NewState(config Config, newest group.Membership) State {
	return State{
		Config: config, Newest: newest, WitnessRecords: map[topology.NodeID]Evidence{}, IsUnwitnessed: true,
		Witnesses: SelectWitnesses(config.Replica.GetCluster(), config.Shard, config.ID.GetNode()),
	}
}

func (s *State) isDrained(id topology.NodeID) bool {
	return group.IsDrained(s.Replica.GetCluster(), id)
}
