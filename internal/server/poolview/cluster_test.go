package poolview

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const (
	testRoundTrip = 150 * time.Millisecond
	testPageSize  = 500
	// testUnreachableDelay is the slowest that a node reports an unreachable shard.
	testUnreachableDelay = 5 * time.Second
)

// testCluster holds scripted shard counters behind real aggregators, on synctest's clock.
type testCluster struct {
	layout      *topology.Cluster
	aggregators []*Aggregator
	mapVersion  atomic.Uint32

	mutex        sync.Mutex
	counters     map[topology.ShardID]map[string]protocol.PoolCounters
	unreachable  map[topology.ShardID]bool
	requestCount int
	rowCount     int
	// beforeShardRead, unless it is nil, runs at the shard before each read. Set it before the first read.
	beforeShardRead func(query *protocol.Query)
}

// runOnCluster runs test against five sites, and then checks that the caches stop sending requests.
func runOnCluster(t *testing.T, shardsPerSite int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{
			layout:      apitest.NewCluster(shardsPerSite, "a", "b", "c", "d", "e"),
			counters:    map[topology.ShardID]map[string]protocol.PoolCounters{},
			unreachable: map[topology.ShardID]bool{},
		}
		for siteIndex := range cluster.layout.Sites {
			cluster.aggregators = append(cluster.aggregators, NewAggregator(cluster.makeBackend(siteIndex), siteIndex))
		}
		test(t, cluster)
		time.Sleep(3 * idleTimeout)
		cluster.takeRequestCount()
		time.Sleep(time.Minute)
		if requestCount := cluster.takeRequestCount(); requestCount > 0 {
			t.Errorf("idle caches sent request_count=%d", requestCount)
		}
	})
}

func (cluster *testCluster) makeBackend(siteIndex int) Backend {
	return &apitest.Backend{Cluster: cluster.layout, Respond: func(request protocol.Request) protocol.Response {
		shard := request.Query.Shard
		oneWayDelay := time.Millisecond
		if shard.GetSiteIndex() != siteIndex {
			oneWayDelay = testRoundTrip / 2
		}
		time.Sleep(oneWayDelay)
		defer time.Sleep(oneWayDelay)
		cluster.mutex.Lock()
		cluster.requestCount++
		isUnreachable := cluster.unreachable[shard]
		cluster.mutex.Unlock()
		switch {
		case isUnreachable:
			time.Sleep(testUnreachableDelay)
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		case request.Operation == protocol.OperationReadSite:
			return cluster.aggregators[shard.GetSiteIndex()].ReadSite(request.Query)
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
	if len(pools) == 0 {
		pools = slices.Sorted(maps.Keys(cluster.counters[query.Shard]))
		pools = slices.DeleteFunc(pools, func(pool string) bool { return pool < query.Cursor || !strings.HasPrefix(pool, query.Prefix) })
		if pageSize := min(query.PageSize, testPageSize); len(pools) > pageSize {
			pools, report.NextCursor = pools[:pageSize], pools[pageSize]
		}
		cluster.rowCount += len(pools)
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
