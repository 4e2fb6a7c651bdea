package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// raftGroup is the one history that all replicas of a shard must share. committedState follows the highest
// applied index, so by itself it would miss a second group with a shorter log.
type raftGroup struct {
	// status comes from the first replica that reached the highest applied index.
	status shard.ReplicaStatus
	// joinIndexes holds, for each member, the applied index from which it has been one.
	joinIndexes map[topology.NodeID]uint64
	// rowHashes is keyed by applied index, and leaderships by term.
	rowHashes   map[uint64]uint64
	leaderships map[uint64]leadershipKey
	// nextContactAt is the time from which trackCommit accepts another commit.
	nextContactAt time.Duration
	// contactedWitnesses is listLocalWitnesses at the last commit that nodes have had the opportunity to record.
	contactedWitnesses []topology.NodeID
}

// leadershipKey tells apart two processes of one node.
type leadershipKey struct {
	node       topology.NodeID
	startCount int
}

// replicaRecord is what has been observed of a replica on a node's current disk.
type replicaRecord struct {
	// appliedIndex was read from the process with this startCount.
	startCount   int
	appliedIndex uint64
	// hasRecovered means that the replica has finished and synced a recovery, last at this bootCount and recoveredStartCount.
	hasRecovered                   bool
	bootCount, recoveredStartCount int
}

func (simulator *Simulator) getGroup(id topology.ShardID) *raftGroup {
	if simulator.groups[id] == nil {
		group := &raftGroup{joinIndexes: map[topology.NodeID]uint64{}, rowHashes: map[uint64]uint64{}, leaderships: map[uint64]leadershipKey{}}
		group.setStatus(shard.ReplicaStatus{Voters: simulator.cluster.GetFoundingReplicas(id)})
		simulator.groups[id] = group
	}
	return simulator.groups[id]
}

func (group *raftGroup) setStatus(status shard.ReplicaStatus) {
	group.status = status
	members := slices.Concat(status.Voters, status.OutgoingVoters, status.Learners)
	maps.DeleteFunc(group.joinIndexes, func(id topology.NodeID, _ uint64) bool { return !slices.Contains(members, id) })
	for _, id := range members {
		if _, found := group.joinIndexes[id]; !found {
			group.joinIndexes[id] = status.AppliedIndex
		}
	}
}

// checkGroups runs after every loop iteration of a node. It checks that each of the node's replicas belongs to its
// shard's one group, and that no voter has deleted its data.
func (node *node) checkGroups(replicas *shard.ReplicaManager) {
	simulator := node.simulator
	reportError := func(id topology.ShardID, err error) {
		if err != nil && !simulator.committed.getShard(id).isLost {
			simulator.reportViolation("shard %s on node %s: %w", formatID(id), formatID(node.id), err)
		}
	}
	for _, leadership := range replicas.GetLeaderships() {
		reportError(leadership.GetShard(), node.checkLeadership(leadership))
	}
	replicaCount := 0
	replicas.RangeAppliedIndexes(func(id topology.ShardID, appliedIndex uint64) {
		replicaCount++
		reportError(id, node.observeReplica(replicas, id, appliedIndex))
	})
	if replicaCount == len(node.replicas) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(node.replicas)) {
		if _, found := node.findReplica(id); !found {
			reportError(id, node.recordDeletion(id))
		}
	}
}

func (node *node) checkLeadership(leadership *shard.Leadership) error {
	group, term, key := node.simulator.getGroup(leadership.GetShard()), leadership.GetTerm(), leadershipKey{node.id, node.startCount}
	if first, found := group.leaderships[term]; found && first != key {
		return fmt.Errorf("second group: it leads in term=%d, as another process did on node %s", term, formatID(first.node))
	}
	group.leaderships[term] = key
	return nil
}

func (node *node) observeReplica(replicas *shard.ReplicaManager, id topology.ShardID, appliedIndex uint64) error {
	record, group := getOrAddEntry(node.replicas, id), node.simulator.getGroup(id)
	if record.recoveredStartCount != node.startCount && len(node.process.diskJobs) == 0 {
		if status, _ := node.findReplica(id); status.Role != shard.RoleRecovering {
			record.hasRecovered, record.bootCount, record.recoveredStartCount = true, node.bootCount, node.startCount
			node.recoveredShards[id] = true
		}
	}
	// A restart may lower the applied index, since the commit index lags on disk.
	if record.startCount == node.startCount && appliedIndex < record.appliedIndex {
		return node.recordDeletion(id)
	}
	if record.startCount == node.startCount && appliedIndex == record.appliedIndex {
		return nil
	}
	record.startCount, record.appliedIndex = node.startCount, appliedIndex
	if appliedIndex > group.status.AppliedIndex {
		status, _ := node.findReplica(id)
		group.setStatus(status)
		node.simulator.trackCommit(id, appliedIndex)
		if hostCount := node.simulator.countHosts(status.Voters); hostCount != node.simulator.cluster.ReplicaCount || hostCount != len(status.Voters) {
			return fmt.Errorf("voters=%v are on hostCount=%d hosts", formatIDs(status.Voters), hostCount)
		}
	}
	rowHash := hashRows(replicas, id)
	if expected, found := group.rowHashes[appliedIndex]; found && rowHash != expected {
		return fmt.Errorf("second group: it has rowHash=%x at appliedIndex=%d, where another replica had %x", rowHash, appliedIndex, expected)
	}
	group.rowHashes[appliedIndex] = rowHash
	return nil
}

func hashRows(replicas *shard.ReplicaManager, id topology.ShardID) uint64 {
	digest := xxhash.New()
	replicas.RangeCommittedRows(id, func(key string, value []byte) {
		_, _ = digest.WriteString(key) // It never fails.
		_, _ = digest.Write(value)
	})
	return digest.Sum64()
}

// recordDeletion handles a replica that the node has emptied or deleted. Data from before the node last
// joined the group belongs to a former member.
func (node *node) recordDeletion(id topology.ShardID) error {
	record, group := node.replicas[id], node.simulator.getGroup(id)
	delete(node.replicas, id)
	node.simulator.statistics["check: deletion of a replica"]++
	voters := slices.Concat(group.status.Voters, group.status.OutgoingVoters)
	if !node.isCorrupted && slices.Contains(voters, node.id) && record.appliedIndex > group.joinIndexes[node.id] {
		return fmt.Errorf("deleted voter: it had appliedIndex=%d, and is one of voters=%v", record.appliedIndex, formatIDs(voters))
	}
	return nil
}
