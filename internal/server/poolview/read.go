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
	// complete is set if every shard responded.
	complete bool
	// execute returns one response per request.
	execute func(requests []protocol.Request) []protocol.Response
}

func newTotals(execute func(requests []protocol.Request) []protocol.Response) *totals {
	return &totals{pools: map[string]protocol.PoolCounters{}, complete: true, execute: execute}
}

func (sum *totals) addResponse(response protocol.Response) {
	if response.Code != protocol.CodeOK {
		sum.complete = false
		return
	}
	report := response.Report
	sum.complete = sum.complete && !report.Incomplete
	for _, counters := range report.Pools {
		sum.pools[counters.Pool] = addCounters(sum.pools[counters.Pool], counters)
	}
}

// addPages executes the requests, and returns those for the next pages, which are twice as large.
func (sum *totals) addPages(requests []protocol.Request) (nextRequests []protocol.Request) {
	for index, response := range sum.execute(requests) {
		if sum.addResponse(response); response.Code != protocol.CodeOK || response.Report.NextCursor == "" {
			continue
		}
		next := makeNextPageRequest(requests[index], response.Report.NextCursor)
		next.Query.PageSize = min(2*next.Query.PageSize, sitePageSize)
		nextRequests = append(nextRequests, next)
	}
	return nextRequests
}

func makeNextPageRequest(request protocol.Request, cursor string) protocol.Request {
	query := *request.Query
	query.Cursor = cursor
	request.Query = &query
	return request
}

func addCounters(sum, counters protocol.PoolCounters) protocol.PoolCounters {
	return protocol.PoolCounters{
		Pool:        cmp.Or(sum.Pool, counters.Pool),
		Limit:       sum.Limit + counters.Limit,
		Allocated:   sum.Allocated + counters.Allocated,
		Held:        sum.Held + counters.Held,
		Free:        sum.Free + counters.Free,
		Quarantined: sum.Quarantined + counters.Quarantined,
		Deleted:     sum.Deleted || counters.Deleted,
		Sale:        sum.Sale.Merge(counters.Sale),
		Placement:   protocol.SelectLaterCall(sum.Placement, counters.Placement),
		Parent:      cmp.Or(sum.Parent, counters.Parent),
		AttemptRate: sum.AttemptRate + counters.AttemptRate,
		KnownLimit:  sum.KnownLimit.Merge(counters.KnownLimit),

		HasFrozenShard:     sum.HasFrozenShard || counters.HasFrozenShard,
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

func listSiteShards(cluster *topology.Cluster, siteIndex int) []topology.ShardID {
	shards := make([]topology.ShardID, cluster.Sites[siteIndex].ShardCount)
	for index := range shards {
		shards[index] = topology.MakeShardID(siteIndex, index)
	}
	return shards
}

// getQuarantined returns 0 for a partial sum, because the shards' parts also cancel after a settlement.
func getQuarantined(sum *protocol.PoolCounters, complete bool) int64 {
	if complete {
		return sum.Quarantined
	}
	return 0
}
