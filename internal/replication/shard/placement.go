package shard

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// pingInterval is the period at which a leader that lacks a member looks for running nodes.
const pingInterval = time.Second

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
				!isMember && hasPong && m.clock-pongTime < pingInterval {
				placement = append(placement, node)
			} else if !isMember && mayPing {
				s.nextPing = m.clock + pingInterval
				m.sendEnvelope(node, &envelope{IsPing: true})
			}
		}
	}
	members := slices.Concat(group.ListNodes(r.state.membership.Voters), group.ListNodes(r.state.membership.Learners))
	considerNodes(initial, false)
	considerNodes(members, false)
	if len(placement) < len(initial) {
		considerNodes(ListReplacementNodes(m.config.Cluster, r.shard), false)
		considerNodes(members, true)
	}
	return placement
}

// ListReplacementNodes returns the site's spare nodes, and then its initial and its added leaders, those of the shard's
// own kind first. Each list is rotated by the shard's index, which spreads the replicas of a dead node. The initial nodes
// are thus in the order of the witnesses.
func ListReplacementNodes(cluster *topology.Cluster, shard topology.ShardID) []topology.NodeID {
	site := &cluster.Sites[shard.GetSiteIndex()]
	var spares, sameKind, otherKind []topology.NodeID
	for index := range site.Nodes {
		node := topology.MakeNodeID(shard.GetSiteIndex(), index)
		switch _, isLeader := cluster.FindPreferredShard(node); {
		case !isLeader:
			spares = append(spares, node)
		case (index < site.GetInitialShardCount()) == (shard.GetIndex() < site.GetInitialShardCount()):
			sameKind = append(sameKind, node)
		default:
			otherKind = append(otherKind, node)
		}
	}
	nodes := make([]topology.NodeID, 0, len(site.Nodes))
	for _, group := range [][]topology.NodeID{spares, sameKind, otherKind} {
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

func (m *ReplicaManager) isDrained(id topology.NodeID) bool {
	return group.IsDrained(m.config.Cluster, id)
}
