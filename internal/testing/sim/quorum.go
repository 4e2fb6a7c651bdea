package sim

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// The functions of this file say when docs/replication.md promises that a shard serves. They use the faults that were
// injected, and not the reasons that replicas give for waiting.

func (node *node) isAvailable() bool { return node.process != nil && !node.isDiskHung }

// isIntact reports whether the node's replica of a shard has lost no synced write, or has recovered since.
func (node *node) isIntact(id topology.ShardID) bool {
	record := node.replicas[id]
	return !node.isCorrupted && (!node.hasReplacedDisk || record != nil && record.hasRecovered)
}

// isProven reports whether the node's replica of a shard is intact, and has recovered since the last reboot.
func (node *node) isProven(id topology.ShardID) bool {
	record := node.replicas[id]
	return !node.isCorrupted && record != nil && record.hasRecovered && record.bootCount == node.bootCount
}

// listVoterSets returns each set of voters of which a shard may need a majority. The running replicas may not
// know that the last change has committed.
func (simulator *Simulator) listVoterSets(id topology.ShardID) (sets [][]topology.NodeID) {
	var newest shard.ReplicaStatus
	for _, node := range simulator.ListSiteNodes(id.GetSiteIndex()) {
		status, _ := simulator.nodes[node].findReplica(id)
		if sets = append(sets, status.PendingVoters); simulator.nodes[node].isAvailable() && status.AppliedIndex > newest.AppliedIndex {
			newest = status
		}
	}
	committed := simulator.getGroup(id).status
	sets = append(sets, committed.Voters, committed.OutgoingVoters, newest.Voters, newest.OutgoingVoters)
	return slices.DeleteFunc(sets, func(voters []topology.NodeID) bool { return len(voters) == 0 })
}

func (simulator *Simulator) countNodes(ids []topology.NodeID, isCounted func(*node) bool) (count int) {
	for _, id := range ids {
		if isCounted(simulator.nodes[id]) {
			count++
		}
	}
	return count
}

// hasMajority reports whether a majority of each voter set is available and satisfies isCounted.
func (simulator *Simulator) hasMajority(id topology.ShardID, isCounted func(*node, topology.ShardID) bool) bool {
	return !slices.ContainsFunc(simulator.listVoterSets(id), func(voters []topology.NodeID) bool {
		return 2*simulator.countNodes(voters, func(node *node) bool { return node.isAvailable() && isCounted(node, id) }) <= len(voters)
	})
}

// hasQuorum reports whether a shard must serve without an operator.
func (simulator *Simulator) hasQuorum(id topology.ShardID) bool {
	lacksLog := func(node *node) bool {
		status, _ := node.findReplica(id)
		return !node.isAvailable() || status.LastIndex == 0
	}
	return simulator.hasMajority(id, (*node).isProven) ||
		simulator.countNodes(slices.Concat(simulator.listVoterSets(id)...), lacksLog) == 0 && simulator.hasWitnessQuorum(id)
}

// hasWitnessQuorum reports whether, locally and remotely, a shard's witnesses are all available, or enough of them
// are and have a record.
func (simulator *Simulator) hasWitnessQuorum(id topology.ShardID) bool {
	hasEnoughWitnesses := func(nodes []topology.NodeID, requiredCount int) bool {
		hasRecord := func(node *node) bool { return node.isAvailable() && node.process.engine.GetHost().HasWitnessRecord(id) }
		return simulator.countNodes(nodes, (*node).isAvailable) == len(nodes) || simulator.countNodes(nodes, hasRecord) >= requiredCount
	}
	return !slices.ContainsFunc(simulator.listVoterSets(id), func(voters []topology.NodeID) bool {
		local, remote := shard.ListWitnesses(simulator.cluster, id, voters[0])
		local = slices.DeleteFunc(local, func(node topology.NodeID) bool {
			return slices.Contains(voters, node) || simulator.cluster.GetNode(node).Drained
		})
		return !hasEnoughWitnesses(local, len(local)/2+1) || !hasEnoughWitnesses(remote, (len(remote)+1)/2)
	})
}
