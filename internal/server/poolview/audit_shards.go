package poolview

import (
	"runtime"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A read commits an entry, so the reads of a whole site at once would queue sales behind three fsyncs per shard.
const (
	shardReadInterval = 1500 * time.Microsecond
	maxShardReadDelay = siteTimeout * 3 / 10
)

// shardSources implements auditSources for the shards of one site.
type shardSources struct {
	backend   *MapTracker
	timeout   time.Duration
	siteIndex int
	pools     []string
	// parts is indexed by pool, then by shard.
	parts [][]shardPart
}

type shardPart struct {
	// counters is nil if the shard has no record of the pool.
	counters    *protocol.PoolCounters
	isReachable bool
}

// auditShards executes a query with an AuditID on the shards of one site. Without Pools it reads a page of names.
func auditShards(backend *MapTracker, timeout time.Duration, siteIndex int, query *protocol.Query) *protocol.Report {
	if len(query.Pools) > 0 {
		return &protocol.Report{Audits: sumShards(backend, timeout, siteIndex, query.Pools)}
	}
	sum := newTotals(func(requests []protocol.Request) []protocol.Response { return executePaced(backend, timeout, requests) })
	names := makeSiteRange(query)
	list := scanRange(sum, names.makeShardRequests(backend.GetCluster(), siteIndex), names.limit, func(*protocol.PoolCounters) bool { return true })
	return &protocol.Report{Pools: list.pools, NextCursor: list.nextCursor, Incomplete: !list.complete}
}

// sumShards audits pools on the shards of one site. The timeout applies to each round.
func sumShards(backend *MapTracker, timeout time.Duration, siteIndex int, pools []string) []protocol.AuditSum {
	shardCount := backend.GetCluster().Sites[siteIndex].ShardCount
	sources := &shardSources{backend: backend, timeout: timeout, siteIndex: siteIndex, pools: pools}
	for range pools {
		sources.parts = append(sources.parts, make([]shardPart, shardCount))
	}
	return sumConsistentCut(sources, shardCount, len(pools))
}

func (sources *shardSources) readParts(poolIndexes [][]int) {
	var requests []protocol.Request
	for shardIndex, indexes := range poolIndexes {
		if len(indexes) > 0 {
			query := &protocol.Query{Shard: topology.MakeShardID(sources.siteIndex, shardIndex), Pools: selectPools(sources.pools, indexes), IncludeLinks: true}
			requests = append(requests, protocol.Request{Operation: protocol.OperationReadPools, Query: query})
		}
	}
	for requestIndex, response := range executePaced(sources.backend, sources.timeout, requests) {
		shardIndex, isReachable := requests[requestIndex].Query.Shard.GetIndex(), response.Code == protocol.CodeOK
		var remaining []protocol.PoolCounters // A report keeps the order of its query.
		if isReachable {
			remaining = response.Report.Pools
		}
		for _, poolIndex := range poolIndexes[shardIndex] {
			part := shardPart{isReachable: isReachable}
			if len(remaining) > 0 && remaining[0].Pool == sources.pools[poolIndex] {
				part.counters, remaining = &remaining[0], remaining[1:]
			}
			if isReachable && response.Report.Incomplete && part.counters == nil { // A new origin cannot tell that a pool is absent.
				part.isReachable = sources.backend.GetCluster().GetOrigin(sources.pools[poolIndex]) != requests[requestIndex].Query.Shard
			}
			sources.parts[poolIndex][shardIndex] = part
		}
	}
}

// executePaced is executeWithin, except that it sends the requests one by one, over at most maxShardReadDelay.
func executePaced(backend *MapTracker, timeout time.Duration, requests []protocol.Request) []protocol.Response {
	responses := make([]protocol.Response, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() {
			delay := time.Duration(index) * min(shardReadInterval, maxShardReadDelay/time.Duration(len(requests)))
			time.Sleep(delay)
			responses[index] = executeWithin(backend, timeout-delay, request)[0]
		})
	}
	group.Wait()
	return responses
}

func (sources *shardSources) addParts(builder *sumBuilder, poolIndex int) {
	runtime.Gosched() // On one core, a page would otherwise delay the event loop for whole time slices.
	origin, sum := sources.backend.GetCluster().GetOrigin(sources.pools[poolIndex]), &builder.sum
	for shardIndex, part := range sources.parts[poolIndex] {
		switch shard, counters := topology.MakeShardID(sources.siteIndex, shardIndex), part.counters; {
		case !part.isReachable:
			sum.UnreachableShards = append(sum.UnreachableShards, shard)
		case counters != nil:
			builder.addShard(shard, counters, shard == origin)
			if len(sources.pools) == 1 {
				sum.Shards = append(sum.Shards, protocol.ShardUnits{Shard: shard, Allocated: counters.Allocated, Held: counters.Held, Free: counters.Free})
			}
		}
	}
}

func (sources *shardSources) findSource(shard topology.ShardID) (int, bool) {
	return shard.GetIndex(), shard.GetSiteIndex() == sources.siteIndex && shard.GetIndex() < len(sources.parts[0])
}
