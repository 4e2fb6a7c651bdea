package poolview

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// aggregatorCandidateCount bounds a site's active aggregators, and the shards probed while it is down.
	aggregatorCandidateCount = 3
	// maxDirectFollowerCount is the size of the largest site whose nodes follow its aggregator without relays.
	maxDirectFollowerCount = 10
	// minCandidateOutage outlasts an election, and a stall of a busy node. No figures are complete while a candidate is
	// unreachable, so an earlier move would gain little.
	minCandidateOutage = 3 * time.Second
	// followedAggregatorTimeout lets the router end the request, and thus tell a slow shard from an unreachable one.
	followedAggregatorTimeout = 2 * timing.NodeCallTimeout
)

// aggregatorSelector names the shard whose leader sums a site. It starts with the site's last shard, since the
// first ones are its brokers and decide most requests, and moves to the next candidate after a failure. Candidates
// are spread over the ring, because neighbours share replicas.
type aggregatorSelector struct {
	siteIndex, shardCount int
	failureCount          atomic.Int64
	// respondedAt is nil until the current candidate has responded to fetchChanges.
	respondedAt atomic.Pointer[time.Time]
	// Unless follower is nil, the candidates of fetchChanges in a large site are the relays of that node.
	follower *topology.NodeID
}

func newAggregatorSelector(cluster *topology.Cluster, siteIndex int) *aggregatorSelector {
	return &aggregatorSelector{siteIndex: siteIndex, shardCount: cluster.Sites[siteIndex].GetInitialShardCount()}
}

// selectShard returns the current candidate. Overlapping reads of one candidate count as one failure.
func (selector *aggregatorSelector) selectShard() (shard topology.ShardID, recordFailure func()) {
	failureCount := selector.failureCount.Load()
	offset := int(failureCount%aggregatorCandidateCount) * selector.shardCount / aggregatorCandidateCount
	recordFailure = func() {
		if selector.failureCount.CompareAndSwap(failureCount, failureCount+1) {
			selector.respondedAt.Store(nil)
		}
	}
	return topology.MakeShardID(selector.siteIndex, selector.shardCount-1-offset), recordFailure
}

// selectRelay returns the current one of the follower's relays. A site has the square root of its shardCount of them, so
// that the aggregator and each relay send about equally many copies.
func (selector *aggregatorSelector) selectRelay(shardCount int) topology.ShardID {
	relayCount := int(math.Ceil(math.Sqrt(float64(shardCount))))
	relayIndex := (selector.follower.GetIndex() + int(selector.failureCount.Load()%aggregatorCandidateCount)) % relayCount
	return topology.MakeShardID(selector.siteIndex, shardCount-1-(2*relayIndex+1)*shardCount/(2*relayCount))
}

// fetchChanges reads a table of the current candidate. A move costs a snapshot and starts another aggregator, so it leaves
// a candidate that has responded only if that is unreachable after minCandidateOutage, and never after a timeout or a refusal.
func (selector *aggregatorSelector) fetchChanges(backend *MapTracker, firstResponseTimeout time.Duration, query protocol.Query) (page *protocol.ChangePage, hasFailed bool) {
	shard, recordFailure := selector.selectShard()
	query.Shard = shard
	if sites := backend.GetCluster().Sites; selector.follower != nil && selector.siteIndex < len(sites) && sites[selector.siteIndex].ShardCount > maxDirectFollowerCount {
		query.Shard, query.ReadsRelay = selector.selectRelay(sites[selector.siteIndex].ShardCount), true
	}
	timeout, respondedAt := firstResponseTimeout, selector.respondedAt.Load()
	if respondedAt != nil {
		timeout = followedAggregatorTimeout
	}
	response := executeWithin(backend, timeout, protocol.Request{Operation: protocol.OperationReadSite, Query: &query})[0]
	switch {
	case response.Code == protocol.CodeOK:
		selector.respondedAt.Store(new(time.Now()))
	case response.Code == protocol.CodeOverloaded:
	case respondedAt != nil && (response.Code == protocol.CodeTimeout || time.Since(*respondedAt) < minCandidateOutage):
	default:
		recordFailure()
		return nil, true
	}
	return getChanges(response), false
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
