package engine

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// shardRank orders a site's shards by the expected latency of a request through this node.
type shardRank uint8

const (
	rankLocalLeader shardRank = iota
	// A follower is the first to learn of a failover, and already exchanges packets with the leader.
	rankLocalFollower
	rankRemote
	// A shard with little disk space refuses new holds, and perhaps every new id.
	rankLowSpace
	rankSuspected
)

// minLocalUnits is the free units of a pool at which a shard is expected to decide a request without fetching rights.
const minLocalUnits = 8

// SelectShards returns the home of each of count new ids for pool, which is "" if it is unknown. A shard that this
// node leads saves a hop, so it is preferred while it holds rights of the pool, or the pool is spread.
func (engine *Engine) SelectShards(pool string, count int) []topology.ShardID {
	config, replicas := &engine.config, engine.getReplicaStatuses()
	candidates := slices.DeleteFunc(engine.listFastShards(replicas), func(shard topology.ShardID) bool {
		return pool != "" && !engine.spreadPools.HasPool(pool) &&
			(engine.rankShard(shard, replicas) != rankLocalLeader || engine.findLeader(shard).GetFreeUnits(pool) < minLocalUnits)
	})
	estimateLatency := func(shard topology.ShardID, _ bool) time.Duration {
		switch engine.rankShard(shard, replicas) {
		case rankSuspected:
			return 3 * affinity.UnreachableLatency // SelectBroker prefers a fallback only if it is twice as fast.
		case rankLowSpace:
			return affinity.UnreachableLatency
		default:
			return 0
		}
	}
	shards := make([]topology.ShardID, count)
	for index := range shards {
		if len(candidates) > 0 {
			shards[index] = candidates[config.Random.IntN(len(candidates))]
		} else {
			shards[index] = affinity.SelectBroker(engine.servingCluster, config.Node.GetSiteIndex(), pool, estimateLatency)
		}
	}
	return shards
}

// recordRouting adopts the routing hint in a response, unless it describes another site.
func (engine *Engine) recordRouting(current *call, response *protocol.Response) {
	if current.request.Operation == protocol.OperationGrant && !response.Code.IsRetryable() && current.home.shard.GetSiteIndex() == engine.config.Node.GetSiteIndex() {
		engine.spreadPools.RecordResult(current.request.Pool, response.Routing.IsSpread)
	}
}

// listFastShards returns the shards of this site that have the best rank. It is never empty.
func (engine *Engine) listFastShards(replicas []protocol.ReplicaStatus) (shards []topology.ShardID) {
	siteIndex, bestRank := engine.config.Node.GetSiteIndex(), rankSuspected
	for index := range engine.servingCluster.Sites[siteIndex].ShardCount {
		shard := topology.MakeShardID(siteIndex, index)
		rank := engine.rankShard(shard, replicas)
		if rank < bestRank {
			shards, bestRank = shards[:0], rank
		}
		if rank == bestRank {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (engine *Engine) rankShard(shard topology.ShardID, replicas []protocol.ReplicaStatus) shardRank {
	rank := engine.rankByLatency(shard, replicas)
	if engine.isSpaceLow(shard) {
		return max(rank, rankLowSpace)
	}
	return rank
}

func (engine *Engine) rankByLatency(shard topology.ShardID, replicas []protocol.ReplicaStatus) shardRank {
	route := engine.directory.routes[shard]
	isUnresponsive := route != nil && route.probeCount > 0
	index := slices.IndexFunc(replicas, func(replica protocol.ReplicaStatus) bool { return replica.Shard == shard })
	if index < 0 && !isUnresponsive {
		return rankRemote
	}
	if index < 0 || replicas[index].Problem != "" || replicas[index].IsStalled {
		return rankSuspected
	}
	if leader := engine.findLeader(shard); leader != nil && leader.IsServing() {
		return rankLocalLeader
	}
	if node, _, hasLeader := engine.replicas.GetLeader(shard); hasLeader && node != engine.config.Node && !isUnresponsive {
		return rankLocalFollower
	}
	return rankSuspected
}
