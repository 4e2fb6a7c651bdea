package shard

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

// leaderPreferences spreads the shards whose preferred leaders are drained over the site's other nodes. It depends only
// on the configuration, so all replicas agree without a message.
type leaderPreferences struct {
	// nodeRanks numbers the undrained nodes, spares first, and shardRanks those shards. A shard prefers the node of its
	// own rank, and then the following ones.
	nodeRanks  map[topology.NodeID]int
	shardRanks map[topology.ShardID]int
}

func newLeaderPreferences(cluster *topology.Cluster, self topology.NodeID) leaderPreferences {
	preferences := leaderPreferences{nodeRanks: map[topology.NodeID]int{}, shardRanks: map[topology.ShardID]int{}}
	shards := listSiteShards(cluster, self)
	for _, shard := range shards {
		if cluster.GetNode(cluster.GetPreferredLeader(shard)).Drained {
			preferences.shardRanks[shard] = len(preferences.shardRanks)
		}
	}
	for _, node := range ListReplacementNodes(cluster, shards[0]) {
		if !cluster.GetNode(node).Drained {
			preferences.nodeRanks[node] = len(preferences.nodeRanks)
		}
	}
	return preferences
}

// getPreference orders members for leadership, lowest first: around the site's ring from the preferred
// node, with drained nodes last.
func (r *replica) getPreference(member group.MemberID) int {
	const ringSize = 1 << 16
	m, node := r.manager, member.GetNode()
	shardRank, isPreferredDrained := m.preferences.shardRanks[r.shard]
	if nodeCount := len(m.preferences.nodeRanks); isPreferredDrained {
		if nodeRank, isUndrained := m.preferences.nodeRanks[node]; isUndrained {
			return (nodeRank - shardRank%nodeCount + nodeCount) % nodeCount
		}
	}
	preference := (node.GetIndex() - m.config.Cluster.GetPreferredLeader(r.shard).GetIndex() + ringSize) % ringSize
	if isPreferredDrained || m.isDrained(node) { // The first includes a node that the configuration does not list yet.
		preference += ringSize
	}
	return preference
}

// getPreferredLeader returns the node to which leadership returns. The replica must have a voter.
func (r *replica) getPreferredLeader() topology.NodeID {
	if preferred := r.manager.config.Cluster.GetPreferredLeader(r.shard); !r.manager.isDrained(preferred) {
		return preferred
	}
	return slices.MinFunc(r.state.membership.Voters, r.comparePreferences).GetNode()
}

func (r *replica) comparePreferences(left, right group.MemberID) int {
	return r.getPreference(left) - r.getPreference(right)
}
