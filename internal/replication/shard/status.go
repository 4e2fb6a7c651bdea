package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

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
	// HealthyVoterCount counts, on a leader, the Voters that have made progress within timeouts.stall.
	HealthyVoterCount int
	// OutgoingVoters are the previous Voters while the membership is joint.
	OutgoingVoters []topology.NodeID
	// PendingVoters are the voters after the log's last membership change, or nil if that is known to have committed.
	PendingVoters []topology.NodeID
	// Problem says why the replica cannot take the place of another voter, or is "".
	Problem string
	// CanVouch means that Vouch would succeed. IsHalted means that no voter holds all committed entries. IsStalled
	// means that the replica leads but commits nothing, or that its disk completes no write.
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
		return r.raft.GetLeader().GetNode(), r.raft.GetTerm(), true
	}
	return 0, 0, false
}

// IsHalted reports ReplicaStatus.IsHalted of this node's replica of shard, if it has one.
func (m *ReplicaManager) IsHalted(shard topology.ShardID) bool {
	r := m.findReplica(shard)
	return r != nil && r.recovery.IsHalted()
}

// GetStatus describes every replica, ordered by shard.
func (m *ReplicaManager) GetStatus() (statuses []ReplicaStatus) {
	for _, r := range m.replicas {
		if r.isOutsideGroup() {
			continue
		}
		status := ReplicaStatus{
			Shard:          r.shard,
			Role:           r.describeRole(),
			Term:           r.raft.GetTerm(),
			Voters:         group.ListNodes(r.recovery.GetNewest().Voters),
			Learners:       group.ListNodes(r.recovery.GetNewest().Learners),
			OutgoingVoters: group.ListNodes(r.recovery.GetNewest().Outgoing),
			Problem:        r.describeProblem(),
			CanVouch:       r.poller.canVouch(),
			IsHalted:       r.recovery.IsHalted(),
			IsStalled:      m.isDiskStalled() || r.isCommitStalled(),
			IsProven:       r.recovery.IsProven(),
			LastTerm:       r.raft.GetLast().Term,
			LastIndex:      r.raft.GetLast().Index,
			CommitIndex:    r.raft.GetCommit(),
			AppliedIndex:   r.state.applied.Index,
		}
		if pending := r.listPendingMemberships(); len(pending) > 0 && pending[len(pending)-1].Version > r.recovery.GetNewest().Version {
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
	return r.recovery.IsAbandoned() || r.recovery.Phase == recovery.PhaseRemoved || (r.recovery.Phase == recovery.PhaseRetiring && r.recovery.GetNewest().HasRemoved(r.checkpointer.successor))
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
	healthyCount := len(s.replica.recovery.GetNewest().Voters)
	for _, voters := range s.replica.recovery.GetNewest().ListVoterSets() {
		healthyCount = min(healthyCount, group.CountMatches(voters, func(id group.MemberID) bool { return s.getTimeWithoutProgress(id) < timeouts.stall }))
	}
	return healthyCount
}

func (r *replica) isCommitStalled() bool {
	return r.supervisor != nil && r.supervisor.stalledTicks >= int(timeouts.stall/timeouts.tick)
}

func (r *replica) describeProblem() string {
	switch {
	case r.recovery.Phase == recovery.PhaseDiverged:
		return "diverged: " + r.divergence + "; keep a copy of the data directory, then start this node with an empty one"
	case r.manager.isDiskStalled():
		return fmt.Sprintf("stalled: the disk has completed no write for timeout=%v", timeouts.stall)
	case r.recovery.Phase == recovery.PhaseRetiring:
		return "creating an empty replica"
	case r.isCommitStalled():
		return fmt.Sprintf("stalled: this leader has committed nothing for timeout=%v; check its followers", timeouts.stall)
	case r.recovery.IsHalted():
		return r.recovery.DescribeHalt()
	case r.recovery.Phase == recovery.PhasePolling || r.poller.canVouch():
		return r.recovery.DescribeWait(r.poller.foreignSender, r.poller.canVouch())
	case r.download != nil:
		return fmt.Sprintf("fetching a snapshot: record_bytes=%d so far", r.state.records.GetLength())
	case r.recovery.Phase == recovery.PhaseCatchingUp:
		return r.recovery.DescribeCatchUp()
	case r.watermark.stored.Member == 0:
		return "syncing the recovered log"
	case !r.state.membership.HasVoter(r.id):
		return "waiting to be promoted to a voter"
	case r.recovery.GetNewest().IsJoint() && !slices.Contains(r.recovery.GetNewest().Outgoing, r.id) && r.raft.GetRole() != raftnode.Leader:
		return fmt.Sprintf("waiting for most of witnesses=%v to save this promotion; until then the shard also needs two of voters=%v",
			r.manager.listNames(r.recovery.SelectIndependentWitnesses(r.recovery.GetNewest().Outgoing).ListLocal()), r.manager.listNames(group.ListNodes(r.recovery.GetNewest().Outgoing)))
	case r.raft.GetLeader() == 0 && r.manager.clock-r.election.leaderChangedAt >= timeouts.leaderless:
		return fmt.Sprintf("no leader: most of voters=%v must run and reach each other", r.manager.listNames(group.ListNodes(r.recovery.GetNewest().Voters)))
	}
	return ""
}

func (m *ReplicaManager) getName(id topology.NodeID) string {
	return group.GetNodeName(m.config.Cluster, id)
}

func (m *ReplicaManager) listNames(nodes []topology.NodeID) []string {
	return group.ListNodeNames(m.config.Cluster, nodes)
}
