package poolview

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

const (
	testRoundTrip = 150 * time.Millisecond
	testPageSize  = 500
	// testUnreachableDelay is the slowest that a node reports an unreachable shard.
	testUnreachableDelay = 5 * time.Second
)

// testCluster holds scripted shard counters behind real aggregators, on synctest's clock.
type testCluster struct {
	layout    *topology.Cluster
	roundTrip time.Duration
	// shardAgeMillis is the age of each shard's proof of leadership.
	shardAgeMillis int64
	mapVersion     atomic.Uint32

	mutex    sync.Mutex
	counters map[topology.ShardID]map[string]protocol.PoolCounters
	// changedPools is each shard's log, and termCounts the number of its earlier terms.
	changedPools map[topology.ShardID][]string
	termCounts   map[topology.ShardID]uint64
	unreachable  map[topology.ShardID]bool
	aggregators  map[topology.ShardID]*Aggregator
	requestCount int
	isFrozen     bool
	// rowCount counts the rows in all pages of changes, and shardRowCount those that shards sent.
	rowCount, shardRowCount int
	// sentBytes counts the bytes of rows that the tables of each shard's node have sent.
	sentBytes map[topology.ShardID]int
	// beforeShardRead, unless it is nil, runs at the shard before each read. Set it before the first read.
	beforeShardRead func(query *protocol.Query)
}

// runOnCluster runs test against five sites, and then checks that the tables stop sending requests.
func runOnCluster(t *testing.T, shardsPerSite int, test func(*testing.T, *testCluster)) {
	fakeclock.RunTest(t, func(t *testing.T) {
		cluster := &testCluster{
			layout:       apitest.NewCluster(shardsPerSite, "a", "b", "c", "d", "e"),
			counters:     map[topology.ShardID]map[string]protocol.PoolCounters{},
			changedPools: map[topology.ShardID][]string{},
			termCounts:   map[topology.ShardID]uint64{},
			aggregators:  map[topology.ShardID]*Aggregator{},
			sentBytes:    map[topology.ShardID]int{},
			roundTrip:    testRoundTrip,
			unreachable:  map[topology.ShardID]bool{},
		}
		for siteIndex := range cluster.layout.Sites {
			cluster.restartAggregators(siteIndex, cluster.makeBackend(siteIndex))
		}
		test(t, cluster)
		time.Sleep(3 * idleTimeout)
		cluster.takeRequestCount()
		time.Sleep(time.Minute)
		if requestCount := cluster.takeRequestCount(); requestCount > 0 {
			t.Errorf("idle tables sent request_count=%d", requestCount)
		}
	})
}

func (cluster *testCluster) makeBackend(siteIndex int) Backend {
	return &apitest.Backend{Cluster: cluster.layout, Respond: func(request protocol.Request) protocol.Response {
		shard := request.Query.Shard
		oneWayDelay := time.Millisecond
		if shard.GetSiteIndex() != siteIndex {
			oneWayDelay = cluster.roundTrip / 2
		}
		time.Sleep(oneWayDelay)
		defer time.Sleep(oneWayDelay)
		cluster.mutex.Lock()
		cluster.requestCount++
		isUnreachable, aggregator := cluster.unreachable[shard], cluster.aggregators[shard]
		cluster.mutex.Unlock()
		switch {
		case isUnreachable:
			time.Sleep(testUnreachableDelay)
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		case request.Operation == protocol.OperationReadSite:
			response := aggregator.ReadSite(request.Query)
			if page := getChanges(response); page != nil {
				cluster.mutex.Lock()
				cluster.rowCount += page.RowCount
				cluster.sentBytes[shard] += len(page.Rows)
				cluster.mutex.Unlock()
			}
			return response
		case request.Operation == protocol.OperationListGrants:
			return protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{}}
		default:
			if cluster.beforeShardRead != nil {
				cluster.beforeShardRead(request.Query)
			}
			return protocol.Response{Code: protocol.CodeOK, Report: cluster.readShard(request.Query)}
		}
	}}
}

func (cluster *testCluster) readShard(query *protocol.Query) *protocol.Report {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	report, pools := &protocol.Report{MapVersion: cluster.mapVersion.Load()}, query.Pools
	if query.Since != nil {
		report.Changes = cluster.readChanges(query.Shard, *query.Since)
	} else if len(pools) == 0 {
		pools = slices.Sorted(maps.Keys(cluster.counters[query.Shard]))
		pools = slices.DeleteFunc(pools, func(pool string) bool { return pool < query.Cursor || !strings.HasPrefix(pool, query.Prefix) })
		if pageSize := min(query.PageSize, testPageSize); len(pools) > pageSize {
			pools, report.NextCursor = pools[:pageSize], pools[pageSize]
		}
	}
	for _, pool := range pools {
		if counters, found := cluster.counters[query.Shard][pool]; found {
			report.Pools = append(report.Pools, counters)
		}
	}
	return report
}

func (cluster *testCluster) setCounters(shard topology.ShardID, counters protocol.PoolCounters) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.counters[shard] == nil {
		cluster.counters[shard] = map[string]protocol.PoolCounters{}
	}
	cluster.counters[shard][counters.Pool] = counters
	cluster.changedPools[shard] = append(cluster.changedPools[shard], counters.Pool)
}

func (cluster *testCluster) createPool(pool string, limit int64) {
	cluster.setCounters(cluster.layout.GetOrigin(pool), protocol.PoolCounters{Pool: pool, Limit: limit, Free: limit, KnownLimit: protocol.KnownLimit{Limit: limit}})
}

// selectRemoteShard returns a shard in a site that is neither site 0 nor the site of the pool's origin.
func (cluster *testCluster) selectRemoteShard(pool string, index int) topology.ShardID {
	if cluster.layout.GetOrigin(pool).GetSiteIndex() == 1 {
		return topology.MakeShardID(2, index)
	}
	return topology.MakeShardID(1, index)
}

func (cluster *testCluster) setUnreachable(shard topology.ShardID, isUnreachable bool) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.unreachable[shard] = isUnreachable
}

func (cluster *testCluster) takeRequestCount() int {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	count := cluster.requestCount
	cluster.requestCount = 0
	return count
}

func (cluster *testCluster) takeRowCounts() (rowCount, shardRowCount int) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	rowCount, shardRowCount, cluster.rowCount, cluster.shardRowCount = cluster.rowCount, cluster.shardRowCount, 0, 0
	return rowCount, shardRowCount
}

func (cluster *testCluster) takeSentBytes() map[topology.ShardID]int {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	defer clear(cluster.sentBytes)
	return maps.Clone(cluster.sentBytes)
}

func (cluster *testCluster) newView(siteIndex int) *View {
	return New(cluster.makeBackend(siteIndex), topology.MakeNodeID(siteIndex, 0))
}

func (cluster *testCluster) restartAggregators(siteIndex int, backend Backend) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	for _, shard := range listSiteShards(cluster.layout, siteIndex) {
		cluster.aggregators[shard] = NewAggregator(backend, siteIndex)
	}
}

// startTerm gives a shard a new leader, which lacks lostPools.
func (cluster *testCluster) startTerm(shard topology.ShardID, lostPools ...string) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	for _, pool := range lostPools {
		delete(cluster.counters[shard], pool)
	}
	cluster.termCounts[shard]++
	cluster.changedPools[shard] = slices.Sorted(maps.Keys(cluster.counters[shard]))
}

// readChanges requires the mutex.
func (cluster *testCluster) readChanges(shard topology.ShardID, since protocol.ChangePosition) *protocol.ChangePage {
	if epoch := cluster.termCounts[shard] + 1; since.Epoch != epoch {
		since = protocol.ChangePosition{Epoch: epoch}
	}
	page, isSent := &protocol.ChangePage{Next: since, Sites: []protocol.SiteCoverage{{AgeMillis: cluster.shardAgeMillis, IsComplete: true}}, HasFrozenShard: cluster.isFrozen}, map[string]bool{}
	for _, pool := range cluster.changedPools[shard][since.Version:] {
		if page.HasMore = page.RowCount == testPageSize; page.HasMore {
			break
		}
		if page.Next.Version++; !isSent[pool] {
			isSent[pool] = true
			page.AddPool(protocol.MakePoolFigures(new(cluster.counters[shard][pool]), cluster.layout.GetOrigin(pool) == shard))
		}
	}
	cluster.rowCount += page.RowCount
	cluster.shardRowCount += page.RowCount
	return page
}
