package engine

import (
	"slices"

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
	rankSuspected
)

// ListFastShards returns the shards of this site that have the best rank. It is never empty.
func (engine *Engine) ListFastShards() (shards []topology.ShardID) {
	siteIndex, replicas, bestRank := engine.config.Node.GetSiteIndex(), engine.getReplicaStatuses(), rankSuspected
	for index := range engine.config.Cluster.Sites[siteIndex].ShardCount {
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
	if node, _, hasLeader := engine.host.GetLeader(shard); hasLeader && node != engine.config.Node && !isUnresponsive {
		return rankLocalFollower
	}
	return rankSuspected
}
