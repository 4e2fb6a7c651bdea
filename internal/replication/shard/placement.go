package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// selectPlacement returns up to len(initial) running nodes on distinct hosts. In order of priority they
// are initial nodes, current members, other nodes of the site, and drained members.
func (s *supervisor) selectPlacement(initial []topology.NodeID) (placement []topology.NodeID) {
	r, m := s.replica, s.replica.manager
	mayPing := m.clock >= s.nextPing
	considerNodes := func(nodes []topology.NodeID, isDrained bool) {
		for _, node := range nodes {
			if len(placement) == len(initial) || m.isDrained(node) != isDrained || m.countOnHost(placement, node) > 0 {
				continue
			}
			member, isMember := r.state.membership.FindMember(node)
			pongTime, hasPong := m.pongTimes[node]
			if isMember && s.getTimeWithoutProgress(member) < m.config.Tuning.ReplacementTimeout ||
				!isMember && hasPong && m.clock-pongTime < timeouts.ping {
				placement = append(placement, node)
			} else if !isMember && mayPing {
				s.nextPing = m.clock + timeouts.ping
				m.sendEnvelope(node, &envelope{IsPing: true})
			}
		}
	}
	members := slices.Concat(group.ListNodes(r.state.membership.Voters), group.ListNodes(r.state.membership.Learners))
	considerNodes(initial, false)
	considerNodes(members, false)
	if len(placement) < len(initial) {
		considerNodes(listReplacementNodes(m.config.Cluster, r.shard), false)
		considerNodes(members, true)
	}
	return placement
}

// listReplacementNodes returns the site's spare nodes, then those that prefer a shard. Both lists are rotated by
// the shard's index, which spreads the replicas of a dead node.
func listReplacementNodes(cluster *topology.Cluster, shard topology.ShardID) (nodes []topology.NodeID) {
	var spares, leaders []topology.NodeID
	for index := range cluster.Sites[shard.GetSiteIndex()].Nodes {
		node := topology.MakeNodeID(shard.GetSiteIndex(), index)
		if _, found := cluster.FindPreferredShard(node); found {
			leaders = append(leaders, node)
		} else {
			spares = append(spares, node)
		}
	}
	for _, group := range [][]topology.NodeID{spares, leaders} {
		for offset := range group {
			nodes = append(nodes, group[(shard.GetIndex()+offset)%len(group)])
		}
	}
	return nodes
}

// countOnHost counts the nodes that share node's host, including node itself.
func (m *ReplicaManager) countOnHost(nodes []topology.NodeID, node topology.NodeID) (count int) {
	described := m.config.Cluster.GetNode(node)
	for _, other := range nodes {
		otherDescribed := m.config.Cluster.GetNode(other)
		if other == node || (described != nil && otherDescribed != nil && otherDescribed.Host == described.Host) {
			count++
		}
	}
	return count
}
