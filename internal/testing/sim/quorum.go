package sim

import (
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// The functions of this file say when docs/guarantees.md promises that a shard serves. They use the faults that were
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

func (node *node) hasEntries(id topology.ShardID) bool {
	status, _ := node.findReplica(id)
	return status.LastIndex > 0
}

// hasLog also holds for an intact voter that has yet to receive the entries of another.
func (node *node) hasLog(id topology.ShardID) bool {
	status, _ := node.findReplica(id)
	return status.LastIndex > 0 || node.isIntact(id) && slices.Contains(status.Voters, node.id) && node.simulator.hasRunningLog(id)
}

func (simulator *Simulator) hasRunningLog(id topology.ShardID) bool {
	return simulator.countNodes(simulator.ListSiteNodes(id.GetSiteIndex()), func(node *node) bool { return node.hasEntries(id) }) > 0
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
	voters := slices.Concat(simulator.listVoterSets(id)...)
	areAllAvailable := simulator.countNodes(voters, (*node).isAvailable) == len(voters)
	hasTerm := func(node *node) bool {
		status, _ := node.findReplica(id)
		return node.isAvailable() && status.Term > 0
	}
	if !areAllAvailable && simulator.countNodes(voters, hasTerm) == 0 {
		return false // The first campaign needs every voter.
	}
	hasRecovered := func(node *node) bool {
		return node.isAvailable() && node.isProven(id) && node.replicas[id].recoveredStartCount == node.startCount
	}
	areProofsConfirmed := simulator.countNodes(voters, hasRecovered) > 0 || simulator.cluster.ReplicaCount == 1 || simulator.canConfirmDisks(id)
	return simulator.hasMajority(id, (*node).isProven) && areProofsConfirmed ||
		areAllAvailable && simulator.hasMajority(id, (*node).hasLog) && simulator.canConfirmDisks(id) && simulator.canReachRequiredWitnesses(id, voters[0])
}

// canReachRequiredWitnesses reports whether the voter reaches the shard's witnesses, the undrained nodes that were added to
// its site, and all but two of the nodes that a drain would make witnesses in other sites. It omits those that have long been dead.
func (simulator *Simulator) canReachRequiredWitnesses(id topology.ShardID, voter topology.NodeID) bool {
	const polledFounderCount, maxUnreachableSubstitutes = 8, 2
	isUnreachable := func(node *node) bool { return !node.isReachableFrom(voter) && !node.isLongDead(id) }
	required, lastSiteIndex := simulator.listLocalWitnesses(id, nil), 0
	for _, witness := range append(simulator.listRemoteWitnesses(id), simulator.listAddedSiteWitnesses(id)...) {
		required, lastSiteIndex = append(required, witness), witness.GetSiteIndex()
	}
	var substitutes []topology.NodeID
	for siteIndex := range max(lastSiteIndex, id.GetSiteIndex()) + 1 {
		for rank, node := range simulator.listFirstUndrainedNodes(siteIndex, id, math.MaxInt) {
			switch isAdded := node.GetIndex() >= simulator.cluster.Sites[siteIndex].GetInitialShardCount(); {
			case siteIndex != id.GetSiteIndex() && (isAdded || rank < polledFounderCount):
				substitutes = append(substitutes, node)
			case isAdded:
				required = append(required, node)
			}
		}
	}
	return simulator.countNodes(required, isUnreachable) == 0 && simulator.countNodes(substitutes, isUnreachable) <= maxUnreachableSubstitutes
}

const minWitnessCount = 3

// listAddedSiteWitnesses returns the witnesses in the sites that were added after a shard, which confirm nothing but must respond.
func (simulator *Simulator) listAddedSiteWitnesses(id topology.ShardID) (witnesses []topology.NodeID) {
	cluster := simulator.cluster
	for siteIndex := len(cluster.LimitToMapVersion(cluster.GetShardMapVersion(id)).Sites); siteIndex < len(cluster.Sites); siteIndex++ {
		witnesses = append(witnesses, simulator.listFirstUndrainedNodes(siteIndex, id, (minWitnessCount+siteIndex-1)/siteIndex)...)
	}
	return witnesses
}

// listRemoteWitnesses returns the nodes of other sites to which docs/replication.md says that a shard reports.
func (simulator *Simulator) listRemoteWitnesses(id topology.ShardID) (witnesses []topology.NodeID) {
	siteCount := len(simulator.cluster.LimitToMapVersion(simulator.cluster.GetShardMapVersion(id)).Sites)
	for siteIndex := range simulator.cluster.Sites {
		switch {
		case siteIndex == id.GetSiteIndex():
		case siteCount == 1:
			witnesses = append(witnesses, simulator.listFirstUndrainedNodes(siteIndex, id, minWitnessCount-len(witnesses))...)
		case siteIndex < siteCount:
			witnesses = append(witnesses, simulator.listFirstUndrainedNodes(siteIndex, id, (minWitnessCount+siteCount-2)/(siteCount-1))...)
		}
	}
	return witnesses
}

// canConfirmDisks reports whether voters without proof can reach enough nodes that have been in contact with their
// shard: half of the other sites in full, or all of their nodes but one. In a cluster of one site, it takes most of
// the nodes that are not voters, or all of them, unless those that had contact have lost their disks, have outdated records
// or have been drained. Sites that were added after the shard do not count.
func (simulator *Simulator) canConfirmDisks(id topology.ShardID) bool {
	sites := simulator.cluster.LimitToMapVersion(simulator.cluster.GetShardMapVersion(id)).Sites
	return !slices.ContainsFunc(simulator.listVoterSets(id), func(voters []topology.NodeID) bool {
		canConfirm := func(node *node) bool { return node.isReachableFrom(voters[0]) && node.canHaveCurrentRecord(id) }
		if simulator.canConfirmBesideLongDeadWitnesses(id, voters, canConfirm) {
			return false
		}
		others := slices.DeleteFunc(simulator.listUndrainedNodes(id.GetSiteIndex()), func(node topology.NodeID) bool { return slices.Contains(voters, node) })
		drainedCount := simulator.countNodes(voters, func(node *node) bool { return simulator.cluster.GetNode(node.id).Drained })
		witnesses := simulator.listLocalWitnesses(id, voters)
		if 2*drainedCount > len(voters) && len(witnesses) > 0 && 2*simulator.countNodes(witnesses, (*node).isAvailable) <= len(witnesses) {
			return true // The nodes that are down may have replaced these voters.
		}
		if len(sites) == 1 {
			confirmingCount, areAllAvailable := simulator.countNodes(others, canConfirm), simulator.countNodes(others, (*node).isAvailable) == len(others)
			mayHaveLostRecord := simulator.countNodes(others, func(node *node) bool {
				return node.hasReplacedDisk || node.isCorrupted || slices.Contains(node.outdatedShards, id)
			}) > 0 || len(simulator.listUndrainedNodes(0)) < len(simulator.ListSiteNodes(0))
			return len(others) > 0 && 2*confirmingCount <= len(others) && (!areAllAvailable || confirmingCount == 0 && mayHaveLostRecord) ||
				simulator.needsStoppedWitness(id, voters, canConfirm)
		}
		var fullWeight, totalWeight, confirmingCount, missingCount int
		for siteIndex := range sites {
			if nodes := simulator.listUndrainedNodes(siteIndex); siteIndex != id.GetSiteIndex() {
				count, nodeCount := simulator.countNodes(nodes, canConfirm), len(nodes)+simulator.countUnreplacedNodes(siteIndex, id)
				confirmingCount, missingCount = confirmingCount+count, missingCount+nodeCount-count
				// Of two other sites each has two witnesses, unless it has only one node.
				weight := 1
				if len(sites) == 3 {
					weight = min(len(nodes), 2)
				}
				if totalWeight += weight; count == nodeCount {
					fullWeight += weight
				}
			}
		}
		return 2*fullWeight < totalWeight && (missingCount > 1 || confirmingCount == 0)
	})
}

// needsStoppedWitness reports whether a local witness is down, and the others with a record are no majority of the witnesses.
// In a site of more than maxFullyInformedSiteSize nodes, most of the nodes can be available meanwhile, because the rest get no report.
func (simulator *Simulator) needsStoppedWitness(id topology.ShardID, voters []topology.NodeID, canConfirm func(*node) bool) bool {
	contacted := simulator.getGroup(id).contactedWitnesses
	witnesses := simulator.listLocalWitnesses(id, voters)
	wasContacted := func(node *node) bool { return slices.Contains(contacted, node.id) }
	return len(contacted) == maxFullyInformedSiteSize &&
		simulator.countNodes(witnesses, (*node).isAvailable) < len(witnesses) &&
		2*simulator.countNodes(witnesses, func(node *node) bool { return wasContacted(node) && canConfirm(node) }) <= len(witnesses)
}
