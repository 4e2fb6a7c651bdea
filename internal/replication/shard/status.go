package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// leaderlessTimeout outlasts an ordinary election, so that a failover does not make the surviving nodes unready.
const leaderlessTimeout = time.Second

// Values of ReplicaStatus.Role.
const (
	RoleLeader     = "leader"
	RoleFollower   = "follower"
	RoleCandidate  = "candidate"
	RoleLearner    = "learner"
	RoleRecovering = "recovering"
)

// ReplicaStatus describes one replica on this node.
type ReplicaStatus struct {
	Shard topology.ShardID
	Role  string
	Term  uint64
	// Leader is meaningful only if HasLeader is true.
	Leader    topology.NodeID
	HasLeader bool
	Voters    []topology.NodeID
	Learners  []topology.NodeID
	// HealthyVoterCount counts, on a leader, the proven Voters that need no snapshot and have made progress within stallTimeout.
	HealthyVoterCount int
	// OutgoingVoters are the previous Voters while the membership is joint.
	OutgoingVoters []topology.NodeID
	// RetiredWitnesses are those of the newest committed membership.
	RetiredWitnesses []topology.NodeID
	// PendingVoters are the voters after the log's last membership change, or nil if that is known to have committed.
	PendingVoters []topology.NodeID
	// Problem says why the replica cannot take the place of another voter, or is "".
	Problem string
	// CanVouch means that Vouch would succeed. IsHalted means that no voter holds all committed entries, or that most
	// have lost writes. IsStalled means that the replica leads but commits nothing, or that its disk completes no write.
	CanVouch, IsHalted, IsStalled bool
	// IsProven means that the disk matches the watermark, or that the replica has caught up.
	IsProven                                       bool
	LastTerm, LastIndex, CommitIndex, AppliedIndex uint64
}

// Counters are cumulative since the ReplicaManager was created.
type Counters struct {
	// Fsyncs counts the WAL's writes.
	Fsyncs uint64
	// Elections counts the terms that this node has campaigned in.
	Elections          uint64
	Checkpoints        uint64
	SnapshotsInstalled uint64
	// MembershipChanges counts the changes applied, summed over replicas.
	MembershipChanges uint64
	// Rebuilds counts the damaged replicas and WALs that were left to peers to restore.
	Rebuilds    uint64
	Compactions uint64
}

// GetCounters returns the cumulative counters.
func (m *ReplicaManager) GetCounters() Counters {
	counters := m.counters
	counters.Fsyncs = m.log.wal.GetSyncCount()
	return counters
}

// GetLeader returns the leader that this node's replica of shard follows or is, and its term.
func (m *ReplicaManager) GetLeader(shard topology.ShardID) (leader topology.NodeID, term uint64, found bool) {
	if r := m.findReplica(shard); r != nil && r.raft.GetLeader() != 0 {
		return r.raft.GetLeader().GetNode(), protocol.MakeTerm(r.recoveryNumber, r.raft.GetTerm()), true
	}
	return 0, 0, false
}

// IsHalted reports ReplicaStatus.IsHalted of this node's replica of shard, if it has one.
func (m *ReplicaManager) IsHalted(shard topology.ShardID) bool {
	r := m.findReplica(shard)
	return r != nil && r.recovery.NeedsAnotherDisk()
}

// GetStatus describes every replica, ordered by shard.
func (m *ReplicaManager) GetStatus() (statuses []ReplicaStatus) {
	for _, r := range m.replicas {
		if r.isOutsideGroup() {
			continue
		}
		status := ReplicaStatus{
			Shard:            r.shard,
			Role:             r.describeRole(),
			Term:             r.raft.GetTerm(),
			Voters:           group.ListNodes(r.recovery.Newest.Voters),
			Learners:         group.ListNodes(r.recovery.Newest.Learners),
			OutgoingVoters:   group.ListNodes(r.recovery.Newest.Outgoing),
			RetiredWitnesses: r.recovery.Newest.RetiredWitnesses,
			Problem:          r.describeProblem(),
			CanVouch:         r.checkVouch() == nil,
			IsHalted:         r.recovery.NeedsAnotherDisk(),
			IsStalled:        m.isDiskStalled() || r.isCommitStalled(),
			IsProven:         r.recovery.IsProven,
			LastTerm:         r.raft.GetLast().Term,
			LastIndex:        r.raft.GetLast().Index,
			CommitIndex:      r.raft.GetCommit(),
			AppliedIndex:     r.state.applied.Index,
		}
		if pending := r.listPendingMemberships(); len(pending) > 0 && pending[len(pending)-1].Version > r.recovery.Newest.Version {
			status.PendingVoters = group.ListNodes(pending[len(pending)-1].Voters)
		}
		if r.supervisor != nil {
			status.HealthyVoterCount = r.supervisor.countHealthyVoters()
		}
		status.Leader, _, status.HasLeader = m.GetLeader(r.shard)
		statuses = append(statuses, status)
	}
	return statuses
}

// ListWitnessed describes this node's records of other nodes' shards.
func (m *ReplicaManager) ListWitnessed() (statuses []protocol.WitnessStatus) {
	for _, record := range m.witness.records {
		status := protocol.WitnessStatus{Shard: record.Shard, Term: record.Evidence.Committed.Term, Index: record.Evidence.Committed.Index}
		if record.savedAt != 0 {
			status.Age = m.clock - record.savedAt
		}
		if status.Index > 0 {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// RangeCommittedRows visits the applied rows of this node's replica of shard in key order, and returns the
// log index that they reflect. A value is valid only during its visit.
func (m *ReplicaManager) RangeCommittedRows(shard topology.ShardID, visit func(key string, value []byte)) (appliedIndex uint64, found bool) {
	r := m.findReplica(shard)
	if r == nil || r.recovery.Phase > recovery.PhaseActive {
		return 0, false
	}
	r.state.rows.rangeSorted(visit)
	return r.state.applied.Index, true
}

// RangeAppliedIndexes visits every replica's applied index, ordered by shard, without allocating.
func (m *ReplicaManager) RangeAppliedIndexes(visit func(shard topology.ShardID, appliedIndex uint64)) {
	for _, r := range m.replicas {
		if r.recovery.Phase <= recovery.PhaseActive {
			visit(r.shard, r.state.applied.Index)
		}
	}
}

// isOutsideGroup also holds for an empty replica that another incarnation has left behind.
func (r *replica) isOutsideGroup() bool {
	if r.recovery.Phase == recovery.PhasePolling {
		return r.raft.GetLast().Index == 0 && !r.recovery.Newest.HasMember(r.id) && r.recovery.HasPolledQuorum(r.recovery.HasProof)
	}
	return r.recovery.Phase == recovery.PhaseRemoved || (r.recovery.Phase == recovery.PhaseRetiring && r.recovery.Newest.HasRemoved(r.checkpointer.successor))
}

func (r *replica) describeRole() string {
	switch {
	case r.recovery.Phase != recovery.PhaseActive:
		return RoleRecovering
	case r.raft.GetRole() == raftnode.Leader:
		return RoleLeader
	case r.raft.GetRole() != raftnode.Follower:
		return RoleCandidate
	case r.state.membership.HasVoter(r.id):
		return RoleFollower
	}
	return RoleLearner
}

// countHealthyVoters returns the lower count of a joint membership.
func (s *supervisor) countHealthyVoters() int {
	healthyCount := len(s.replica.recovery.Newest.Voters)
	for _, voters := range s.replica.recovery.Newest.ListVoterSets() {
		healthyCount = min(healthyCount, group.CountMatches(voters, s.isHealthyVoter))
	}
	return healthyCount
}

// isHealthyVoter is false while a voter catches up, because operators stop the next node once all are healthy.
func (s *supervisor) isHealthyVoter(id group.MemberID) bool {
	if id == s.replica.id {
		return true
	}
	voter := s.getFollower(id)
	return voter.isProven && voter.match >= s.replica.raft.GetCompacted().Index && s.getTimeWithoutProgress(id) < stallTimeout
}

func (r *replica) isCommitStalled() bool {
	return r.supervisor != nil && r.supervisor.stalledTicks >= int(stallTimeout/tickInterval)
}

// isWaitingForSpace reports whether a follower refuses its leader's entries or snapshot for lack of disk space.
func (r *replica) isWaitingForSpace() bool {
	return r.supervisor == nil && r.manager.clock < r.spaceWaitUntil || r.download != nil && r.download.isWaitingForSpace
}

func (r *replica) describeProblem() string {
	last := r.raft.GetLast()
	switch {
	case r.recovery.Phase == recovery.PhaseDiverged:
		if r.recovery.IsSuperseded {
			return r.recovery.Divergence
		}
		return "diverged: " + r.recovery.Divergence + "; keep a copy of the data directory, then start this node with an empty one"
	case r.manager.isDiskStalled():
		return fmt.Sprintf("stalled: the disk has completed no write for timeout=%v", stallTimeout)
	case r.recovery.Phase == recovery.PhaseRetiring:
		return "creating an empty replica"
	case r.isCommitStalled():
		return fmt.Sprintf("stalled: this leader has committed nothing for timeout=%v; check its followers", stallTimeout)
	case r.recovery.IsHalted():
		return r.recovery.DescribeHalt()
	case r.recovery.Phase == recovery.PhasePolling || r.checkVouch() == nil:
		return r.recovery.DescribeWait()
	case r.isWaitingForSpace():
		return fmt.Sprintf("waiting for disk space: available_bytes=%d; grow this node's disk", r.manager.space.availableBytes)
	case r.download != nil:
		return fmt.Sprintf("fetching a snapshot: record_bytes=%d so far", r.state.records.GetLength())
	case r.recovery.Phase == recovery.PhaseCatchingUp:
		target := recovery.CommitPoint{Position: r.recovery.Target}.ExtendTo(r.recovery.Committed)
		return fmt.Sprintf("waiting for a leader to extend this log from term=%d index=%d to term=%d index=%d",
			last.Term, last.Index, target.Term, target.Index)
	case r.watermark.Member == 0 || r.hasSavedMark():
		return "syncing the recovered log"
	case r.recovery.IsAwaitingInitialVoters() && r.raft.GetLeader() == 0:
		return fmt.Sprintf("waiting for voters=%v to create the shard; start them", r.manager.listNames(group.ListNodes(r.recovery.ListUnjoinedVoters())))
	case !r.state.membership.HasVoter(r.id):
		return "waiting to be promoted to a voter"
	case r.recovery.Newest.IsJoint() && r.raft.GetLeader() == 0 && r.manager.clock-r.election.leaderChangedAt >= leaderlessTimeout:
		return fmt.Sprintf("no leader: a voter is being replaced, so most of voters=%v and most of former voters=%v must run and reach each other",
			r.manager.listNames(group.ListNodes(r.recovery.Newest.Voters)), r.manager.listNames(group.ListNodes(r.recovery.Newest.Outgoing)))
	case r.recovery.Newest.IsJoint() && !slices.Contains(r.recovery.Newest.Outgoing, r.id) && r.raft.GetRole() != raftnode.Leader:
		return fmt.Sprintf("waiting for most of witnesses=%v to save this promotion; until then the shard also needs two of voters=%v",
			r.manager.listNames(r.recovery.SelectIndependentWitnesses(r.recovery.Newest.Outgoing).ListAll()), r.manager.listNames(group.ListNodes(r.recovery.Newest.Outgoing)))
	case r.raft.GetLeader() == 0 && r.manager.clock-r.election.leaderChangedAt >= leaderlessTimeout:
		return fmt.Sprintf("no leader: most of voters=%v must run and reach each other", r.manager.listNames(group.ListNodes(r.recovery.Newest.Voters)))
	}
	return ""
}

func (m *ReplicaManager) getName(id topology.NodeID) string {
	return group.GetNodeName(m.config.Cluster, id)
}

func (m *ReplicaManager) listNames(nodes []topology.NodeID) []string {
	return group.ListNodeNames(m.config.Cluster, nodes)
}
