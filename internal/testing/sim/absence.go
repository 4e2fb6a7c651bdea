package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// This file derives, from the injected faults, which shards have had the opportunity to retire a stopped node. They may not wait for it.

const (
	defaultReplacementTimeout = 15 * time.Second
	// retirementSlack covers a leader's first ping, and the commit.
	retirementSlack = 2 * time.Second
)

// absence lasts from a node's stop to its next start.
type absence struct {
	startCount int
	// layouts holds, for each shard that has had the opportunity, the configuration of that time.
	layouts map[topology.ShardID]*topology.Cluster
}

func (node *node) isLongDead(id topology.ShardID) bool {
	return node.absence != nil && node.absence.startCount == node.startCount && node.absence.layouts[id] == node.simulator.cluster
}

func (node *node) trackAbsence() {
	simulator, tracked := node.simulator, &absence{node.startCount, map[topology.ShardID]*topology.Cluster{}}
	node.absence = tracked
	period := cmp.Or(simulator.config.Tuning.ReplacementTimeout, defaultReplacementTimeout) + retirementSlack
	var beginPeriod func()
	beginPeriod = func() {
		if tracked.startCount != node.startCount {
			return
		}
		cluster := simulator.cluster
		for _, id := range cluster.ListShards() {
			if !node.isLongDead(id) && !slices.Contains(slices.Concat(simulator.listVoterSets(id)...), node.id) {
				simulator.trackFaultFreeLeader(id, period, simulator.needsRemoteContact(id, node.id), func() { tracked.layouts[id] = cluster })
			}
		}
		simulator.Schedule(period, beginPeriod)
	}
	simulator.Schedule(retirementSlack/2, beginPeriod) // After any failover.
}

// needsRemoteContact reports whether a shard must be in contact with another site in order to retire a node.
func (simulator *Simulator) needsRemoteContact(id topology.ShardID, node topology.NodeID) bool {
	cluster := simulator.cluster
	hasOnlyOneAddedSite := len(cluster.Sites) == 2 && len(cluster.LimitToMapVersion(cluster.GetShardMapVersion(id)).Sites) == 1
	return node.GetSiteIndex() != id.GetSiteIndex() && !hasOnlyOneAddedSite
}

// trackFaultFreeLeader calls onSuccess if one leader keeps the same voters, and contact with a majority of them, for period.
// If needsRemoteContact is set, it must also keep contact with a remote witness.
func (simulator *Simulator) trackFaultFreeLeader(id topology.ShardID, period time.Duration, needsRemoteContact bool, onSuccess func()) {
	before, term := simulator.getGroup(id).status, simulator.committed.getShard(id).term
	if !simulator.hasLeadership(id) || len(before.OutgoingVoters) > 0 {
		return
	}
	trackContact := func(peers []topology.NodeID) *contact {
		tracked := &contact{leader: simulator.nodes[simulator.GetLeader(id)].process}
		for _, peer := range peers {
			if process := simulator.nodes[peer].process; process != nil {
				tracked.peers = append(tracked.peers, process)
			}
		}
		tracked.dropSeparatedPeers((*process).isFaultFree)
		simulator.absenceContacts = append(simulator.absenceContacts, tracked)
		return tracked
	}
	voters, witnesses := trackContact(before.Voters), trackContact(simulator.listRemoteWitnesses(id))
	simulator.Schedule(period, func() {
		simulator.absenceContacts = simulator.absenceContacts[2:]
		if 2*len(voters.peers) > len(before.Voters) && (!needsRemoteContact || len(witnesses.peers) > 0) &&
			simulator.hasLeadership(id) && simulator.committed.getShard(id).term == term && slices.Equal(simulator.getGroup(id).status.Voters, before.Voters) {
			onSuccess()
		}
	})
}

// canConfirmBesideLongDeadWitnesses reports whether a node has long been dead, and half of the other remote witnesses can confirm
// the voters. If there are none, all other local ones must. A drain may have selected a witness without a record.
func (simulator *Simulator) canConfirmBesideLongDeadWitnesses(id topology.ShardID, voters []topology.NodeID, canConfirm func(*node) bool) bool {
	siteCount := len(simulator.cluster.LimitToMapVersion(simulator.cluster.GetShardMapVersion(id)).Sites)
	remote := slices.DeleteFunc(simulator.listRemoteWitnesses(id), func(witness topology.NodeID) bool { return witness.GetSiteIndex() >= siteCount })
	local := simulator.listLocalWitnesses(id, voters)
	isLongDead := func(node *node) bool { return node.isLongDead(id) }
	if simulator.countNodes(simulator.cluster.ListNodes(), isLongDead) == 0 ||
		slices.ContainsFunc(simulator.cluster.ListNodes(), func(node topology.NodeID) bool { return simulator.cluster.GetNode(node).Drained }) {
		return false
	}
	if remainingCount := len(remote) - simulator.countNodes(remote, isLongDead); remainingCount > 0 {
		return 2*simulator.countNodes(remote, canConfirm) >= remainingCount
	}
	return simulator.countNodes(local, canConfirm)+simulator.countNodes(local, isLongDead) == len(local)
}
