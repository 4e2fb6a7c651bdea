package sim

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// This file derives, from the injected faults, which nodes have had the opportunity to record a commit. It never reads
// which nodes are witnesses or what they have stored, so a defect in either cannot excuse a stall or a loss.

// contactInterval is the shortest time between two tracked commits of a shard.
const contactInterval = 500 * time.Millisecond

// maxFullyInformedSiteSize is the number of nodes above which a site's drained ones may get no report.
const maxFullyInformedSiteSize = 8

// contact holds the processes that no fault has separated from a leader since one of its commits.
type contact struct {
	leader *process
	peers  []*process
}

// trackCommit sets node.informedIndexes on each node that stays in contact with the shard's leader for witnessDelay.
func (simulator *Simulator) trackCommit(id topology.ShardID, index uint64) {
	group := simulator.getGroup(id)
	if simulator.now < group.nextContactAt || !simulator.hasLeadership(id) {
		return
	}
	group.nextContactAt = simulator.now + contactInterval
	tracked, term := &contact{leader: simulator.nodes[simulator.GetLeader(id)].process}, simulator.committed.getShard(id).term
	for _, node := range simulator.nodes { // The order has no effect.
		if node.process != nil && !simulator.isOmittedFromReports(node.id, id) {
			tracked.peers = append(tracked.peers, node.process)
		}
	}
	tracked.dropSeparatedPeers((*process).isFaultFree)
	simulator.contacts = append(simulator.contacts, tracked)
	localWitnesses := simulator.listLocalWitnesses(id, nil)
	reportedNodes := simulator.listLocalWitnesses(id, slices.Concat(simulator.listVoterSets(id)...))
	simulator.Schedule(witnessDelay, func() {
		simulator.contacts = simulator.contacts[1:]
		if simulator.hasLeadership(id) && simulator.committed.getShard(id).term == term {
			group.contactedWitnesses = localWitnesses
			for _, peer := range tracked.peers {
				if slices.Contains(reportedNodes, peer.node.id) && !slices.Contains(peer.node.recordedShards, id) {
					peer.node.recordedShards = append(peer.node.recordedShards, id)
				}
				peer.node.informedIndexes[id], peer.node.watermarkedShards[id] = index, true
				peer.node.outdatedShards = slices.DeleteFunc(peer.node.outdatedShards, func(outdated topology.ShardID) bool { return outdated == id })
			}
		}
	})
}

// trackVouch lists the site's nodes that are no voters, and the first witness in each other site.
func (simulator *Simulator) trackVouch(vouched topology.NodeID, id topology.ShardID) {
	witnesses := simulator.listLocalWitnesses(id, append(slices.Concat(simulator.listVoterSets(id)...), vouched))
	for siteIndex := range simulator.cluster.LimitToMapVersion(simulator.cluster.GetShardMapVersion(id)).Sites {
		if siteIndex != id.GetSiteIndex() {
			witnesses = append(witnesses, simulator.listFirstUndrainedNodes(siteIndex, id, 1)...)
		}
	}
	var processes []*process
	for _, witness := range witnesses {
		if running := simulator.nodes[witness].process; running != nil && simulator.nodes[vouched].process.isFaultFree() {
			processes = append(processes, running)
		}
	}
	simulator.nodes[vouched].vouchWitnesses = append(simulator.nodes[vouched].vouchWitnesses, processes)
}

// isOmittedFromReports is true for a drained node of the shard's site that maxFullyInformedSiteSize others precede.
// Undrained nodes come first.
func (simulator *Simulator) isOmittedFromReports(nodeID topology.NodeID, id topology.ShardID) bool {
	if nodeID.GetSiteIndex() != id.GetSiteIndex() || !simulator.cluster.GetNode(nodeID).Drained {
		return false
	}
	return simulator.countNodes(simulator.ListSiteNodes(id.GetSiteIndex()), func(other *node) bool {
		configured := simulator.cluster.GetNode(other.id)
		return !configured.IsRemoved() && (!configured.Drained || simulator.getWitnessRank(other.id, id) < simulator.getWitnessRank(nodeID, id))
	}) >= maxFullyInformedSiteSize
}

// getWitnessRank orders a site's founders from the shard's index on, and then its spares.
func (simulator *Simulator) getWitnessRank(nodeID topology.NodeID, id topology.ShardID) int {
	founderCount := simulator.cluster.Sites[nodeID.GetSiteIndex()].GetInitialShardCount()
	if nodeID.GetIndex() >= founderCount {
		return nodeID.GetIndex()
	}
	return (nodeID.GetIndex() - id.GetIndex()%founderCount + founderCount) % founderCount
}

// listFirstUndrainedNodes returns up to maxCount nodes of a site, by getWitnessRank.
func (simulator *Simulator) listFirstUndrainedNodes(siteIndex int, id topology.ShardID, maxCount int) []topology.NodeID {
	nodes := simulator.listUndrainedNodes(siteIndex)
	slices.SortFunc(nodes, func(left, right topology.NodeID) int {
		return simulator.getWitnessRank(left, id) - simulator.getWitnessRank(right, id)
	})
	return nodes[:min(len(nodes), maxCount)]
}

// listLocalWitnesses takes the first node of each host before any second one.
func (simulator *Simulator) listLocalWitnesses(id topology.ShardID, excludedNodes []topology.NodeID) []topology.NodeID {
	nodes := simulator.listFirstUndrainedNodes(id.GetSiteIndex(), id, math.MaxInt)
	if len(nodes) > maxFullyInformedSiteSize {
		hostCounts, hostRanks := map[string]int{}, map[topology.NodeID]int{}
		for _, node := range nodes {
			host := simulator.cluster.GetNode(node).Host
			hostRanks[node] = hostCounts[host]
			hostCounts[host]++
		}
		slices.SortStableFunc(nodes, func(left, right topology.NodeID) int { return hostRanks[left] - hostRanks[right] })
		nodes = nodes[:maxFullyInformedSiteSize]
	}
	return slices.DeleteFunc(nodes, func(node topology.NodeID) bool { return slices.Contains(excludedNodes, node) })
}

func (simulator *Simulator) trackDrain(drained topology.NodeID) {
	if simulator.cluster.GetNode(drained).Drained {
		return
	}
	for _, id := range simulator.ListSiteNodes(drained.GetSiteIndex()) {
		clear(simulator.nodes[id].watermarkedShards)
	}
	node := simulator.nodes[drained]
	node.drainIndexes = map[topology.ShardID]uint64{}
	for _, id := range simulator.cluster.ListShards() {
		node.drainIndexes[id] = simulator.getGroup(id).status.AppliedIndex
	}
	if len(simulator.ListSiteNodes(drained.GetSiteIndex())) > maxFullyInformedSiteSize {
		simulator.Schedule(maxLayoutDelay, func() { // An idle shard reports to its new witnesses too.
			for _, id := range simulator.cluster.ListShards() {
				if id.GetSiteIndex() == drained.GetSiteIndex() {
					simulator.trackCommit(id, simulator.getGroup(id).status.AppliedIndex)
				}
			}
		})
	}
	if node.process == nil {
		return
	}
	// A drained node that stays in contact with its whole site has had the opportunity to pass its records on.
	tracked, siteNodes := &contact{leader: node.process}, simulator.listUndrainedNodes(drained.GetSiteIndex())
	for _, id := range siteNodes {
		if peer := simulator.nodes[id]; peer.process != nil && peer.staleCluster == nil {
			tracked.peers = append(tracked.peers, peer.process)
		}
	}
	tracked.dropSeparatedPeers((*process).isFaultFree)
	simulator.contacts = append(simulator.contacts, tracked)
	cluster := simulator.cluster
	simulator.Schedule(witnessDelay, func() {
		simulator.contacts = simulator.contacts[1:]
		if len(tracked.peers) == len(siteNodes) && len(siteNodes) == len(simulator.listUndrainedNodes(drained.GetSiteIndex()))+1 &&
			len(cluster.ListNodes()) == len(simulator.cluster.ListNodes()) {
			maps.DeleteFunc(node.drainIndexes, func(id topology.ShardID, _ uint64) bool { return node.isInformed(id, 0) })
		}
	})
}

// countUnreplacedNodes counts a site's nodes that were drained after a shard's last contact with the site, and could
// not pass their records on. Their successors as witnesses may have none.
func (simulator *Simulator) countUnreplacedNodes(siteIndex int, id topology.ShardID) int {
	nodes := simulator.ListSiteNodes(siteIndex)
	return simulator.countNodes(nodes, func(drained *node) bool {
		index, found := drained.drainIndexes[id]
		return found && simulator.cluster.GetNode(drained.id).Drained && simulator.countNodes(nodes, func(node *node) bool { return node.isInformed(id, index) }) == 0
	})
}

// updateContacts runs after each injected fault.
func (simulator *Simulator) updateContacts() {
	// Each process is in the contact of every shard, so it is evaluated only once.
	for _, node := range simulator.nodes { // The order has no effect.
		if node.process != nil {
			node.process.wasFaultFree = node.process.isFaultFree()
		}
		for index, witnesses := range node.vouchWitnesses {
			node.vouchWitnesses[index] = slices.DeleteFunc(witnesses, func(witness *process) bool {
				return !witness.isFaultFree() || simulator.network.hasFault(node.id, witness.node.id)
			})
		}
	}
	for _, tracked := range slices.Concat(simulator.contacts, simulator.absenceContacts) {
		tracked.dropSeparatedPeers(func(process *process) bool { return process.wasFaultFree && !process.isStopped })
	}
}

func (tracked *contact) dropSeparatedPeers(isFaultFree func(*process) bool) {
	if !isFaultFree(tracked.leader) {
		tracked.peers = nil
	}
	tracked.peers = slices.DeleteFunc(tracked.peers, func(peer *process) bool {
		return !isFaultFree(peer) || !peer.node.isReachableFrom(tracked.leader.node.id)
	})
}

func (process *process) isFaultFree() bool {
	node := process.node
	return !process.isStopped && !process.isPaused && !node.isDiskHung && !node.isCorrupted && node.diskFaults == (disk.Faults{}) &&
		node.stalls == (stallCycle{}) && node.networkDelay == 0 && node.diskLatency == process.simulator.config.DiskLatency &&
		process.cluster.GetMapVersion() == process.simulator.cluster.GetMapVersion()
}

// isReachableFrom reports whether the node can respond to peer, and no fault covers their link in either direction.
func (node *node) isReachableFrom(peer topology.NodeID) bool {
	return node.isAvailable() && !node.process.isPaused && !node.simulator.network.hasFault(node.id, peer)
}

func (network *network) hasFault(left, right topology.NodeID) bool {
	return slices.ContainsFunc(network.faults, func(fault *LinkFault) bool { return fault.coversLink(left, right) || fault.coversLink(right, left) })
}

// isInformed reports whether the node's current disk has had the opportunity to record a shard's commit above index.
func (node *node) isInformed(id topology.ShardID, index uint64) bool {
	return !node.isCorrupted && node.informedIndexes[id] > index
}

// canHaveCurrentRecord is false for an informed node that can know its record of a shard to be old.
func (node *node) canHaveCurrentRecord(id topology.ShardID) bool {
	return node.isInformed(id, 0) && !slices.Contains(node.outdatedShards, id)
}

func (simulator *Simulator) listUndrainedNodes(siteIndex int) []topology.NodeID {
	return slices.DeleteFunc(simulator.ListSiteNodes(siteIndex), func(id topology.NodeID) bool { return simulator.cluster.GetNode(id).Drained })
}
