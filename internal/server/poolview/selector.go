package poolview

import (
	"slices"
	"sync/atomic"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// aggregatorCandidateCount bounds a site's active aggregators, and the shards probed while it is down.
const aggregatorCandidateCount = 3

// aggregatorSelector names the shard whose leader sums a site. It starts with the site's last shard, since the
// first ones are its brokers and decide most requests, and moves to the next candidate after a failure. Candidates
// are spread over the ring, because neighbours share replicas.
type aggregatorSelector struct {
	siteIndex, shardCount int
	failureCount          atomic.Int64
}

// selectShard returns the current candidate. Overlapping reads of one candidate count as one failure.
func (selector *aggregatorSelector) selectShard() (shard topology.ShardID, recordFailure func()) {
	failureCount := selector.failureCount.Load()
	offset := int(failureCount%aggregatorCandidateCount) * selector.shardCount / aggregatorCandidateCount
	recordFailure = func() { selector.failureCount.CompareAndSwap(failureCount, failureCount+1) }
	return topology.MakeShardID(selector.siteIndex, selector.shardCount-1-offset), recordFailure
}

// readAggregators sums the sites of selectors.
func readAggregators(backend Backend, query protocol.Query, selectors ...*aggregatorSelector) totals {
	shards, failureRecorders := make([]topology.ShardID, len(selectors)), make([]func(), len(selectors))
	for index, selector := range selectors {
		shards[index], failureRecorders[index] = selector.selectShard()
	}
	sum := sumPages(backend, remoteTimeout, makeRequests(protocol.OperationReadSite, shards, query))
	for index, recordFailure := range failureRecorders {
		if slices.Contains(sum.failedShards, shards[index]) {
			recordFailure()
		}
	}
	return sum
}
