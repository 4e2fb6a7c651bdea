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

func newAggregatorSelector(cluster *topology.Cluster, siteIndex int) *aggregatorSelector {
	return &aggregatorSelector{siteIndex: siteIndex, shardCount: cluster.Sites[siteIndex].GetInitialShardCount()}
}

// selectShard returns the current candidate. Overlapping reads of one candidate count as one failure.
func (selector *aggregatorSelector) selectShard() (shard topology.ShardID, recordFailure func()) {
	failureCount := selector.failureCount.Load()
	offset := int(failureCount%aggregatorCandidateCount) * selector.shardCount / aggregatorCandidateCount
	recordFailure = func() { selector.failureCount.CompareAndSwap(failureCount, failureCount+1) }
	return topology.MakeShardID(selector.siteIndex, selector.shardCount-1-offset), recordFailure
}

// fetchChanges reads a table of the current candidate. A refusal keeps the candidate, since a snapshot would add to the load.
func (selector *aggregatorSelector) fetchChanges(backend *MapTracker, timeout time.Duration, query protocol.Query) *protocol.ChangePage {
	shard, recordFailure := selector.selectShard()
	query.Shard = shard
	response := executeWithin(backend, timeout, protocol.Request{Operation: protocol.OperationReadSite, Query: &query})[0]
	if response.Code != protocol.CodeOK && response.Code != protocol.CodeOverloaded {
		recordFailure()
	}
	return getChanges(response)
}

// makeSiteRequests returns one request per site, for executeAtSites.
func makeSiteRequests(cluster *topology.Cluster, query protocol.Query) []protocol.Request {
	shards := make([]topology.ShardID, len(cluster.Sites))
	for siteIndex := range shards {
		shards[siteIndex] = topology.MakeShardID(siteIndex, 0)
	}
	return makeRequests(protocol.OperationReadSite, shards, query)
}

// executeAtSites calls readSite concurrently for each request, with the selector of the site of its shard.
func executeAtSites(selectors []*aggregatorSelector, requests []protocol.Request, readSite func(*aggregatorSelector, protocol.Query) protocol.Response) []protocol.Response {
	responses := make([]protocol.Response, len(requests))
	var group sync.WaitGroup
	for index, request := range requests {
		group.Go(func() { responses[index] = readSite(selectors[request.Query.Shard.GetSiteIndex()], *request.Query) })
	}
	group.Wait()
	return responses
}
