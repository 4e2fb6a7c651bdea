package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// discoveryInterval also delays the first query, until the node has connected.
const discoveryInterval = 500 * time.Millisecond

// discovery lets a node that has started without any log ask the witnesses whether it is a voter. If a site's voters
// are all added nodes and their directories are empty, no replica exists that could tell them, or report the halt.
type discovery struct {
	// pendingShards holds the shards about which each witness is to be asked, until it responds.
	pendingShards map[topology.NodeID][]topology.ShardID
	nextQuery     time.Duration // A Host.clock value.
}

func (h *Host) beginDiscovery() {
	if slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.log.getLast().Index > 0 }) || !h.isReplicated() {
		return
	}
	h.discovery = discovery{pendingShards: map[topology.NodeID][]topology.ShardID{}, nextQuery: discoveryInterval}
	for _, shard := range listSiteShards(h.config.Cluster, h.config.Node) {
		for _, node := range selectWitnesses(h.config.Cluster, shard, h.config.Node).listConfirming() {
			h.discovery.pendingShards[node] = append(h.discovery.pendingShards[node], shard)
		}
	}
}

// IsDiscovering reports whether this node may be a voter without knowing it. Witnesses that are down delay it only briefly.
func (h *Host) IsDiscovering() bool {
	for _, shards := range h.discovery.pendingShards {
		if h.clock < discoveryInterval+witnessTimeout && slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return h.findReplica(shard) == nil }) {
			return true
		}
	}
	return false
}

func (h *Host) advanceDiscovery() {
	if len(h.discovery.pendingShards) == 0 || h.clock < h.discovery.nextQuery {
		return
	}
	h.discovery.nextQuery = h.clock + discoveryInterval
	for _, node := range slices.Sorted(maps.Keys(h.discovery.pendingShards)) {
		shards := slices.DeleteFunc(h.discovery.pendingShards[node], func(shard topology.ShardID) bool { return h.findReplica(shard) != nil })
		if h.discovery.pendingShards[node] = shards; len(shards) == 0 || h.config.Cluster.GetNode(node).IsRemoved() {
			delete(h.discovery.pendingShards, node)
			continue
		}
		for _, shard := range shards {
			h.sendEnvelope(node, &envelope{Shard: shard, Witness: &witnessMessage{}})
		}
	}
}

// receiveDiscoveryResponse creates the voter that the witness names. If that has been replaced since, its poll tells it so.
func (h *Host) receiveDiscoveryResponse(from topology.NodeID, shard topology.ShardID, known membership) {
	index := slices.Index(h.discovery.pendingShards[from], shard)
	if index < 0 {
		return
	}
	h.discovery.pendingShards[from] = slices.Delete(h.discovery.pendingShards[from], index, index+1)
	if member, found := known.findMember(h.config.Node); found && known.hasVoter(member) && h.canHostMember(shard, member) {
		h.createMember(shard, member)
	}
}
