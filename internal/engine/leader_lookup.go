package engine

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// likelyReplicaCount covers the other founding replicas, and the nodes that replace them first.
const likelyReplicaCount = 4

// replicaLookup is a route's progress through its shard's likely replicas.
type replicaLookup struct {
	queryCount int
	queriedAt  time.Duration
}

// queryLikelyReplica follows up on a node that has never heard of a suspected shard's leader. That node started after the
// announcement, and after a rolling restart all have, so asking the site's nodes in turn would take time per node.
func (engine *Engine) queryLikelyReplica(notice protocol.LeaderNotice) {
	route, lookup, now := engine.directory.routes[notice.Shard], engine.replicaLookups[notice.Shard], engine.now.Monotonic
	if notice.Term != 0 || route == nil || route.probeCount < suspectedProbeCount || now < lookup.queriedAt+probeInterval {
		return
	}
	candidates := engine.listLikelyReplicas(route)
	if len(candidates) > 0 && engine.directory.sendQuery(candidates[lookup.queryCount%len(candidates)], &engine.budget.replicaQueries, priorityHigh, route) {
		engine.replicaLookups[route.shard] = replicaLookup{queryCount: lookup.queryCount + 1, queriedAt: now}
	}
}

// listLikelyReplicas follows the order of placement. It omits this node and the presumed leader, which are asked anyway.
func (engine *Engine) listLikelyReplicas(route *route) (candidates []topology.NodeID) {
	config := &engine.config
	for _, id := range append(config.Cluster.GetInitialReplicas(route.shard), shard.ListReplacementNodes(config.Cluster, route.shard)...) {
		if len(candidates) < likelyReplicaCount && id != config.Node && id != route.node && !config.Cluster.GetNode(id).Drained && !slices.Contains(candidates, id) {
			candidates = append(candidates, id)
		}
	}
	return candidates
}
