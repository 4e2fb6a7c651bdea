// Package poolview serves the reads that span shards: pool status, the pool list, audits and
// exports. Shards are read at different instants, so a sum is exact only while its pool is idle.
package poolview

import (
	"cmp"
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

// executeWithin returns one response per request. A request without a response after timeout has CodeTimeout.
func executeWithin(backend *MapTracker, timeout time.Duration, requests ...protocol.Request) []protocol.Response {
	// The backend may write to submitted after the timeout, so responses are copied out of it.
	submitted := make([]protocol.Response, len(requests))
	responses := slices.Repeat([]protocol.Response{{Code: protocol.CodeTimeout}}, len(requests))
	completed := make(chan int, len(requests))
	backend.Submit(requests, submitted, completed)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for range requests {
		select {
		case index := <-completed:
			if responses[index] = submitted[index]; responses[index].Report != nil {
				backend.RecordVersion(responses[index].Report.MapVersion)
			}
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
	readAt    time.Time
	startedAt time.Time
	// complete is set if every shard responded.
	complete bool
<<<<<<< HEAD
	// hasFailedRequest is set if a request got no report. An aggregator's report can be incomplete without that.
	hasFailedRequest bool
	// originPools is the set of pools that their origins reported directly.
	originPools map[string]bool
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	// failedShards lists the shards whose request failed.
	failedShards []topology.ShardID
=======
	// failedShards lists the shards whose request failed.
	failedShards []topology.ShardID
	// observeRow, unless it is nil, is called for each pool of each report.
	observeRow func(source topology.ShardID, pool string)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// sumPages executes the requests, follows their cursors to the end, and sums the reports by pool.
// The timeout applies to each page.
func sumPages(backend Backend, timeout time.Duration, requests []protocol.Request) totals {
	startedAt := time.Now()
	sum := totals{pools: map[string]protocol.PoolCounters{}, complete: true}
	var ageMillis int64
	for len(requests) > 0 {
		var nextRequests []protocol.Request
		for index, response := range executeWithin(backend, timeout, requests...) {
			if response.Code != protocol.CodeOK {
				sum.complete, sum.failedShards = false, append(sum.failedShards, requests[index].Query.Shard)
				continue
			}
			request := requests[index]
			ageMillis = max(ageMillis, response.Report.AgeMillis)
			sum.complete = sum.complete && !response.Report.Incomplete
			for _, counters := range response.Report.Pools {
				sum.pools[counters.Pool] = addCounters(sum.pools[counters.Pool], counters)
			}
			if cursor := response.Report.NextCursor; cursor != "" {
				nextRequests = append(nextRequests, makeNextPageRequest(request, cursor))
=======
func newTotals() *totals {
	now := time.Now()
	return &totals{pools: map[string]protocol.PoolCounters{}, startedAt: now, readAt: now, complete: true}
}

// sumReports executes requests that name their pools, and sums the reports by pool.
func sumReports(backend *MapTracker, timeout time.Duration, requests []protocol.Request) totals {
	sum := newTotals()
	sum.addPages(backend, timeout, requests)
	return *sum
}

// addPages executes the requests, and returns those for the next pages.
func (sum *totals) addPages(backend *MapTracker, timeout time.Duration, requests []protocol.Request) (nextRequests []protocol.Request) {
	for index, response := range executeWithin(backend, timeout, requests...) {
		request, report := requests[index], response.Report
		if response.Code != protocol.CodeOK {
			sum.complete, sum.failedShards = false, append(sum.failedShards, request.Query.Shard)
			continue
		}
		if readAt := sum.startedAt.Add(-time.Duration(report.AgeMillis) * time.Millisecond); readAt.Before(sum.readAt) {
			sum.readAt = readAt
		}
		sum.complete = sum.complete && !report.Incomplete
		for _, counters := range report.Pools {
			sum.pools[counters.Pool] = addCounters(sum.pools[counters.Pool], counters)
			if sum.observeRow != nil {
				sum.observeRow(request.Query.Shard, counters.Pool)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
			}
		}
		if report.NextCursor != "" {
			nextRequests = append(nextRequests, makeNextPageRequest(request, report.NextCursor))
		}
	}
	return nextRequests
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
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		Pool:       cmp.Or(sum.Pool, counters.Pool),
		Limit:      sum.Limit + counters.Limit,
		Allocated:  sum.Allocated + counters.Allocated,
		Held:       sum.Held + counters.Held,
		Free:       sum.Free + counters.Free,
		Deleted:    sum.Deleted || counters.Deleted,
		KnownLimit: sum.KnownLimit.Merge(counters.KnownLimit),
=======
		Pool:        cmp.Or(sum.Pool, counters.Pool),
		Limit:       sum.Limit + counters.Limit,
		Allocated:   sum.Allocated + counters.Allocated,
		Held:        sum.Held + counters.Held,
		Free:        sum.Free + counters.Free,
		Deleted:     sum.Deleted || counters.Deleted,
		Sale:        sum.Sale.Merge(counters.Sale),
		AttemptRate: sum.AttemptRate + counters.AttemptRate,
		KnownLimit:  sum.KnownLimit.Merge(counters.KnownLimit),
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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

func listSiteShards(cluster *topology.Cluster, siteIndex int) []topology.ShardID {
	shards := make([]topology.ShardID, cluster.Sites[siteIndex].ShardCount)
	for index := range shards {
		shards[index] = topology.MakeShardID(siteIndex, index)
	}
	return shards
}
