// Package affinity chooses the shard of a new id. A pool with few units or requests has its ids at its broker, where
// the rights are. Any other pool is spread: its ids go to the fastest of the site's first shards, which batch well
// because they are few. Every choice gives a correct response. See journal/active-shards.md.
package affinity

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// candidateCount counts the broker, and the fallbacks that take its ids while it is slow.
	candidateCount = 3
	// MaxCandidateCount bounds the search for a reachable shard. So many failures mean that the site is down.
	MaxCandidateCount = 8
	// UnreachableLatency is the least latency of a shard that is known to be failing.
	UnreachableLatency = time.Hour
	// A fallback may have to fetch rights. It is selected only if the broker takes fallbackFactor times as long, and
	// fallbackMargin more.
	fallbackFactor = 2
	fallbackMargin = 5 * time.Millisecond
)

// SelectBroker returns a pool's broker in a site, or a later shard in the pool's order while that is stalled.
func SelectBroker(cluster *topology.Cluster, siteIndex int, pool string, estimateLatency func(shard topology.ShardID, isFallback bool) time.Duration) topology.ShardID {
	broker := cluster.GetBroker(pool, siteIndex)
	best, bestLatency := broker, estimateLatency(broker, false)
	for rank := 1; rank < min(MaxCandidateCount, cluster.Sites[siteIndex].ShardCount) && (rank < candidateCount || bestLatency >= UnreachableLatency); rank++ {
		shard := cluster.GetRankedShard(broker, rank)
		if latency := estimateLatency(shard, true); fallbackFactor*latency+fallbackMargin < bestLatency {
			best, bestLatency = shard, latency
		}
	}
	return best
}
