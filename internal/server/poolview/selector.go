package poolview

import (
	"sync"
	"sync/atomic"
	"time"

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

<<<<<<< HEAD
// readAggregator sums one site. If a candidate fails before remoteTimeout it asks the next, so that a failed shard hides no other.
func readAggregator(backend Backend, query protocol.Query, selector *aggregatorSelector) (sum totals) {
	startedAt := time.Now()
	for range aggregatorCandidateCount {
		shard, recordFailure := selector.selectShard()
		if sum = sumPages(backend, remoteTimeout, makeRequests(protocol.OperationReadSite, []topology.ShardID{shard}, query)); !sum.hasFailedRequest {
			break
		}
		if recordFailure(); time.Since(startedAt) >= remoteTimeout {
			break
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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
=======
// readAggregators calls read with one request for each site of selectors, and returns its result.
func readAggregators(query protocol.Query, selectors []*aggregatorSelector, read func([]protocol.Request) totals) totals {
	shards, failureRecorders := make([]topology.ShardID, len(selectors)), make([]func(), len(selectors))
	for index, selector := range selectors {
		shards[index], failureRecorders[index] = selector.selectShard()
	}
	sum := read(makeRequests(protocol.OperationReadSite, shards, query))
	for index, recordFailure := range failureRecorders {
		if slices.Contains(sum.failedShards, shards[index]) {
			recordFailure()
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
	}
	return sum
}

// scanSites sums every pool over every site.
func (view *View) scanSites(force bool) totals {
	sum := totals{pools: map[string]protocol.PoolCounters{}, readAt: time.Now(), complete: true}
	parts := make([]totals, len(view.selectors))
	var group sync.WaitGroup
	for siteIndex, selector := range view.selectors {
		group.Go(func() { parts[siteIndex] = readAggregator(view.backend, protocol.Query{Force: force}, selector) })
	}
	group.Wait()
	for _, part := range parts {
		if sum.complete = sum.complete && part.complete; part.readAt.Before(sum.readAt) {
			sum.readAt = part.readAt
		}
		for pool, counters := range part.pools {
			sum.pools[pool] = addCounters(sum.pools[pool], counters)
		}
	}
	cluster := view.backend.GetCluster()
	sum.dropPoolsWithoutOrigin(func(pool string) bool { return parts[cluster.GetOrigin(pool).GetSiteIndex()].pools[pool].Pool != "" })
	return sum
}
