package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
)

// discoveryInterval also delays the first query, until the node has connected.
const discoveryInterval = 500 * time.Millisecond

// discovery lets a node that has started without any log ask the witnesses whether it is a voter. If a site's voters
// are all added nodes and their directories are empty, no replica exists that could tell them, or report the halt.
type discovery struct {
	// pendingShards holds the shards about which each witness is to be asked, until it responds.
	pendingShards map[topology.NodeID][]topology.ShardID
	nextQuery     time.Duration // A ReplicaManager.clock value.
}

func (m *ReplicaManager) beginDiscovery() {
	if slices.ContainsFunc(m.replicas, func(r *replica) bool { return r.raft.GetLast().Index > 0 }) || !m.isReplicated() {
		return
	}
	m.discovery = discovery{pendingShards: map[topology.NodeID][]topology.ShardID{}, nextQuery: discoveryInterval}
	for _, shard := range listSiteShards(m.config.Cluster, m.config.Node) {
		for _, node := range recovery.SelectWitnesses(m.config.Cluster, shard, m.config.Node).ListConfirming() {
			m.discovery.pendingShards[node] = append(m.discovery.pendingShards[node], shard)
		}
	}
}

// IsDiscovering reports whether this node may be a voter without knowing it. Witnesses that are down delay it only briefly.
func (m *ReplicaManager) IsDiscovering() bool {
	for _, shards := range m.discovery.pendingShards {
		if m.clock < discoveryInterval+recovery.WitnessTimeout && slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return m.findReplica(shard) == nil }) {
			return true
		}
	}
	return false
}

func (m *ReplicaManager) advanceDiscovery() {
	if len(m.discovery.pendingShards) == 0 || m.clock < m.discovery.nextQuery {
		return
	}
	m.discovery.nextQuery = m.clock + discoveryInterval
	for _, node := range slices.Sorted(maps.Keys(m.discovery.pendingShards)) {
		shards := slices.DeleteFunc(m.discovery.pendingShards[node], func(shard topology.ShardID) bool { return m.findReplica(shard) != nil })
		if m.discovery.pendingShards[node] = shards; len(shards) == 0 || m.config.Cluster.GetNode(node).IsRemoved() {
			delete(m.discovery.pendingShards, node)
			continue
		}
		for _, shard := range shards {
			m.sendEnvelope(node, &envelope{Shard: shard, Witness: &witnessMessage{}})
		}
	}
}

// receiveDiscoveryResponse creates the voter that the witness names. If that has been replaced since, its poll tells it so.
func (m *ReplicaManager) receiveDiscoveryResponse(from topology.NodeID, shard topology.ShardID, known group.Membership) {
	index := slices.Index(m.discovery.pendingShards[from], shard)
	if index < 0 {
		return
	}
	m.discovery.pendingShards[from] = slices.Delete(m.discovery.pendingShards[from], index, index+1)
	if member, found := known.FindMember(m.config.Node); found && known.HasVoter(member) && m.canHostMember(shard, member) {
		m.createEmptyReplica(shard, member)
	}
}
