// Package poolview answers the reads that span shards: pool status, the pool list, audits and
// exports. Shards are read at different instants, so a sum is exact only while its pool is idle.
package poolview

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Backend routes requests to shards.
type Backend interface {
	// Submit returns at once. For each request it later sets responses[i] and then sends i on
	// completed, whose capacity is at least len(requests).
	Submit(requests []protocol.Request, responses []protocol.Response, completed chan<- int)
	GetCluster() *topology.Cluster
}

// executeWithin returns one response per request. A request unanswered after timeout has CodeTimeout.
func executeWithin(backend Backend, timeout time.Duration, requests ...protocol.Request) []protocol.Response {
	// The backend may write to submitted after the timeout, so answers are copied out of it.
	submitted := make([]protocol.Response, len(requests))
	responses := slices.Repeat([]protocol.Response{{Code: protocol.CodeTimeout}}, len(requests))
	completed := make(chan int, len(requests))
	backend.Submit(requests, submitted, completed)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for range requests {
		select {
		case index := <-completed:
			responses[index] = submitted[index]
		case <-timer.C:
			return responses
		}
	}
	return responses
}

// makeRequests returns one copy of query per shard.
func makeRequests(operation protocol.Operation, shards []topology.ShardID, query protocol.Query) []protocol.Request {
	requests := make([]protocol.Request, len(shards))
	for index, shard := range shards {
		shardQuery := query
		shardQuery.Shard = shard
		requests[index] = protocol.Request{Operation: operation, Query: &shardQuery}
	}
	return requests
}

// totals holds pool counters that were summed over some shards.
type totals struct {
	pools map[string]protocol.PoolCounters
	// readAt is no later than the instant at which any of the shards was read.
	readAt time.Time
	// complete is set if every shard answered.
	complete bool
	// hasFailedRequest is set if a request got no report. An aggregator's report can be incomplete without that.
	hasFailedRequest bool
	// originPools is the set of pools that their origins reported directly.
	originPools map[string]bool
}

// sumPages executes the requests, follows their cursors to the end, and sums the reports by pool.
// The timeout applies to each page.
func sumPages(backend Backend, timeout time.Duration, requests []protocol.Request) totals {
	startedAt, cluster := time.Now(), backend.GetCluster()
	sum := totals{pools: map[string]protocol.PoolCounters{}, complete: true, originPools: map[string]bool{}}
	var ageMillis int64
	for len(requests) > 0 {
		var nextRequests []protocol.Request
		for index, response := range executeWithin(backend, timeout, requests...) {
			if response.Code != protocol.CodeOK {
				sum.complete, sum.hasFailedRequest = false, true
				continue
			}
			request := requests[index]
			ageMillis = max(ageMillis, response.Report.AgeMillis)
			sum.complete = sum.complete && !response.Report.Incomplete
			for _, counters := range response.Report.Pools {
				sum.pools[counters.Pool] = addCounters(sum.pools[counters.Pool], counters)
				if request.Operation == protocol.OperationReadPools && request.Query.Shard == cluster.GetOrigin(counters.Pool) {
					sum.originPools[counters.Pool] = true
				}
			}
			if cursor := response.Report.NextCursor; cursor != "" {
				nextRequests = append(nextRequests, makeNextPageRequest(request, cursor))
			}
		}
		requests = nextRequests
	}
	sum.readAt = startedAt.Add(-time.Duration(ageMillis) * time.Millisecond)
	return sum
}

// dropPoolsWithoutOrigin omits from a complete sum the pools that were created after their origin was read. Only the
// origin's part holds a pool's limit.
func (sum totals) dropPoolsWithoutOrigin(hasOrigin func(pool string) bool) {
	if sum.complete {
		maps.DeleteFunc(sum.pools, func(pool string, _ protocol.PoolCounters) bool { return !hasOrigin(pool) })
	}
}

func makeNextPageRequest(request protocol.Request, cursor string) protocol.Request {
	query := *request.Query
	query.Cursor = cursor
	request.Query = &query
	return request
}

func addCounters(sum, counters protocol.PoolCounters) protocol.PoolCounters {
	return protocol.PoolCounters{
		Pool:       cmp.Or(sum.Pool, counters.Pool),
		Limit:      sum.Limit + counters.Limit,
		Allocated:  sum.Allocated + counters.Allocated,
		Held:       sum.Held + counters.Held,
		Free:       sum.Free + counters.Free,
		Deleted:    sum.Deleted || counters.Deleted,
		KnownLimit: sum.KnownLimit.Merge(counters.KnownLimit),

		HasRecentCredit:    sum.HasRecentCredit || counters.HasRecentCredit,
		HasDetachedHandoff: sum.HasDetachedHandoff || counters.HasDetachedHandoff,
		HadDetachedHandoff: sum.HadDetachedHandoff || counters.HadDetachedHandoff,
	}
}

// getLimit returns the limit of a pool whose counters were summed. A partial sum of the shards'
// limits means nothing: it can lack the origin's part, or a decrease.
func getLimit(sum *protocol.PoolCounters, complete bool) int64 {
	if complete {
		return sum.Limit
	}
	return sum.KnownLimit.GetLimit()
}

func (sum totals) listSorted() []protocol.PoolCounters {
	sorted := make([]protocol.PoolCounters, 0, len(sum.pools))
	for _, pool := range slices.Sorted(maps.Keys(sum.pools)) {
		sorted = append(sorted, sum.pools[pool])
	}
	return sorted
}

func listSiteShards(cluster *topology.Cluster, siteIndex int) []topology.ShardID {
	shards := make([]topology.ShardID, cluster.Sites[siteIndex].ShardCount)
	for index := range shards {
		shards[index] = topology.MakeShardID(siteIndex, index)
	}
	return shards
}
