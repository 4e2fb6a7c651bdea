package poolview

import (
	"slices"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// aggregatorCandidateCount bounds a site's active aggregators, and the shards probed while it is down.
const aggregatorCandidateCount = 3

// aggregatorSelector names the shard whose leader sums a site. It starts with the site's first shard,
// and moves to the next candidate after a failure. Candidates are spread over the ring, because
// neighbours share replicas.
type aggregatorSelector struct {
	siteIndex, shardCount int
	failureCount          atomic.Int64
}

// readAggregators sums the sites of selectors.
func readAggregators(backend Backend, query protocol.Query, selectors ...*aggregatorSelector) totals {
	shards, failureCounts := make([]topology.ShardID, len(selectors)), make([]int64, len(selectors))
	for index, selector := range selectors {
		failureCounts[index] = selector.failureCount.Load()
		candidate := int(failureCounts[index] % aggregatorCandidateCount)
		shards[index] = topology.MakeShardID(selector.siteIndex, candidate*selector.shardCount/aggregatorCandidateCount)
	}
	sum := sumPages(backend, remoteTimeout, makeRequests(protocol.OperationReadSite, shards, query))
	for index, selector := range selectors {
		if slices.Contains(sum.failedShards, shards[index]) {
			// Overlapping reads of one candidate count as one failure.
			selector.failureCount.CompareAndSwap(failureCounts[index], failureCounts[index]+1)
		}
	}
	return sum
}
