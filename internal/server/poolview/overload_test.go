package poolview

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// slowDownShard makes each read of the first shard take delay. It returns the most reads that were in progress at once.
func (cluster *testCluster) slowDownShard(delay time.Duration) (getPeakCount func() int) {
	var mutex sync.Mutex
	var count, peakCount int
	addCount := func(change int) int {
		mutex.Lock()
		defer mutex.Unlock()
		count += change
		peakCount = max(peakCount, count)
		return peakCount
	}
	cluster.beforeShardRead = func(query *protocol.Query) {
		if query.Shard == 0 {
			addCount(1)
			time.Sleep(delay)
			addCount(-1)
		}
	}
	return func() int { return addCount(0) }
}

func TestBurstOfAuditsIsBounded(t *testing.T) {
	for viewCount, maxReadCount := range map[int]int{1: 150, 100: 300} {
		runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
			const auditCount = 2000
			cluster.createPool("show", 10)
			getPeakCount := cluster.slowDownShard(500 * time.Millisecond)
			var audits sync.WaitGroup
			var refusalCount atomic.Int64
			for range viewCount {
				view := New(cluster.makeBackend(0))
				for range auditCount / viewCount {
					audits.Go(func() {
						if audit, code := view.AuditPool("show"); code == protocol.CodeOverloaded {
							refusalCount.Add(1)
						} else if !audit.Balanced {
							t.Errorf("got code=%d and audit=%+v", code, audit)
						}
					})
				}
			}
			audits.Wait()
			if getPeakCount() > maxReadCount || refusalCount.Load() == 0 || refusalCount.Load() == auditCount {
				t.Errorf("viewCount=%d: a shard had %d reads at once, with refusalCount=%d", viewCount, getPeakCount(), refusalCount.Load())
			}
			if _, code := New(cluster.makeBackend(0)).AuditPool("show"); code != protocol.CodeOK {
				t.Errorf("got code=%d after the burst", code)
			}
		})
	}
}

func TestSlowScansDoNotOverlapAndAreComplete(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		const poolCount = 6 * testPageSize
		for index := range poolCount {
			pool := fmt.Sprint("pool-", index)
			cluster.setCounters(0, protocol.PoolCounters{Pool: pool})
			cluster.createPool(pool, 1)
		}
		getPeakCount := cluster.slowDownShard(remoteTimeout / 4)
		views := []*View{New(cluster.makeBackend(0)), New(cluster.makeBackend(1))}
		var pollers sync.WaitGroup
		for index := range 30 {
			pollers.Go(func() {
				if page := views[index%2].ListPools(PoolFilter{}); !page.Complete || len(page.Pools) != poolCount {
					t.Errorf("got pool_count=%d complete=%t", len(page.Pools), page.Complete)
				}
			})
			time.Sleep(300 * time.Millisecond)
		}
		if pollers.Wait(); getPeakCount() != 1 {
			t.Errorf("%d scans ran at once", getPeakCount())
		}
	})
}

func TestSlowRefreshesOfManyPoolsDoNotOverlap(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		const fetchCount = 10
		getPeakCount := cluster.slowDownShard(siteTimeout * 9 / 10)
		for index := range fetchCount * maxPoolsPerFetch {
			cluster.aggregators[0].pools.tryRead(fmt.Sprint("pool-", index), time.Now())
		}
		if time.Sleep(3 * time.Second); getPeakCount() > 2*fetchCount {
			t.Errorf("%d fetches ran at once, and one refresh has %d", getPeakCount(), fetchCount)
		}
	})
}

// The page is smaller than sitePageSize, so a size that grew with each empty page would name a new range each time.
func TestSlowScanOfAFilteredPageIsNotRestarted(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		for index := range 6 * testPageSize {
			pool := fmt.Sprint("pool-", index)
			cluster.setCounters(0, protocol.PoolCounters{Pool: pool})
			cluster.createPool(pool, 1)
		}
		getPeakCount := cluster.slowDownShard(siteTimeout * 9 / 10)
		page := New(cluster.makeBackend(0)).ListPools(PoolFilter{Prefix: "pool-", Limit: 3 * testPageSize})
		if !page.Complete || len(page.Pools) != 3*testPageSize || getPeakCount() != 1 {
			t.Errorf("got complete=%t and pool_count=%d, with %d scans at once", page.Complete, len(page.Pools), getPeakCount())
		}
	})
}

func TestBurstOfDistinctFiltersIsBounded(t *testing.T) {
	for _, viewCount := range []int{1, 20} {
		runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
			const listCount = 1000
			cluster.createPool("show", 10)
			getPeakCount := cluster.slowDownShard(500 * time.Millisecond)
			var lists sync.WaitGroup
			var completeCount atomic.Int64
			for viewIndex := range viewCount {
				view := New(cluster.makeBackend(0))
				for index := range listCount / viewCount {
					lists.Go(func() {
						page := view.ListPools(PoolFilter{Cursor: fmt.Sprint(viewIndex, index)})
						if page.Complete && len(page.Pools) == 1 {
							completeCount.Add(1)
						} else if page.Complete || viewCount == 1 && !page.IsOverloaded {
							t.Errorf("viewCount=%d: got page=%+v", viewCount, page)
						}
					})
				}
			}
			if lists.Wait(); getPeakCount() > maxScanCount || completeCount.Load() < maxScanCount {
				t.Errorf("viewCount=%d: a shard had %d reads at once, with completeCount=%d", viewCount, getPeakCount(), completeCount.Load())
			}
			if page := New(cluster.makeBackend(0)).ListPools(PoolFilter{}); !page.Complete {
				t.Errorf("got page=%+v after the burst", page)
			}
		})
	}
}

func TestBurstOfLongListsIsBounded(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		const pageCount = 3
		var laterPageCount atomic.Int64
		rows := make([]protocol.PoolCounters, sitePageSize)
		view := New(&apitest.Backend{Cluster: cluster.layout, Respond: func(request protocol.Request) protocol.Response {
			report := &protocol.Report{}
			if cursor := request.Query.Cursor; request.Query.Shard == 0 && len(cursor) < pageCount {
				report.Pools, report.NextCursor = rows, cursor+"x"
				if len(cursor) == 1 {
					laterPageCount.Add(1)
				}
				time.Sleep(viewQueueTimeout)
			}
			return protocol.Response{Code: protocol.CodeOK, Report: report}
		}})
		for round := range int64(2) {
			var lists sync.WaitGroup
			for index := range 3 * maxLongScanCount {
				lists.Go(func() {
					if page := view.ListPools(PoolFilter{Prefix: fmt.Sprint(round, index)}); page.Complete == page.IsOverloaded {
						t.Errorf("got page=%+v, expected a complete one or a refusal", page)
					}
				})
			}
			if lists.Wait(); laterPageCount.Load() != (round+1)*maxLongScanCount {
				t.Errorf("round=%d: %d scans have read a second page, expected %d in each round", round, laterPageCount.Load(), maxLongScanCount)
			}
		}
	})
}

func TestCachedListsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rows := make([]protocol.PoolCounters, sitePageSize)
		cache := newListCache(maxStaleness, func(nameRange, bool) poolList { return poolList{pools: rows, readAt: time.Now(), complete: true} })
		getListCount := func() int {
			synctest.Wait()
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			return len(cache.finished)
		}
		for limit := range 1000 {
			cache.getList(nameRange{limit: limit})
		}
		if listCount := getListCount(); listCount*len(rows) > maxCachedCost {
			t.Errorf("the cache keeps listCount=%d", listCount)
		}
		if time.Sleep(maxIncompleteAge); getListCount() > 0 || cache.cachedCost != 0 {
			t.Errorf("an idle cache keeps listCount=%d with cachedCost=%d", getListCount(), cache.cachedCost)
		}
	})
}

func TestBurstOfListsByNameIsBounded(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.setUnreachable(0, true)
		view := New(cluster.makeBackend(0))
		var lists sync.WaitGroup
		var refusalCount atomic.Int64
		for range 2000 {
			lists.Go(func() {
				if view.ListPools(PoolFilter{Names: []string{"show"}}).IsOverloaded {
					refusalCount.Add(1)
				}
			})
		}
		if lists.Wait(); refusalCount.Load() == 0 || refusalCount.Load() > 1000 {
			t.Errorf("got refusalCount=%d, expected 1 to 1000", refusalCount.Load())
		}
	})
}

func TestCallersOfOneFilterShareItsEncoding(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		view := New(cluster.makeBackend(0))
		var lists sync.WaitGroup
		var encodingCount atomic.Int64
		encodePage := func(page PoolPage) []byte {
			encodingCount.Add(1)
			return []byte(page.Pools[0].Name)
		}
		for _, pool := range []string{"club", "show"} {
			cluster.createPool(pool, 10)
			for range 50 {
				lists.Go(func() {
					if encoded, _ := view.EncodePools(PoolFilter{Prefix: pool}, encodePage); string(encoded) != pool {
						t.Errorf("prefix=%q: got encoded=%q", pool, encoded)
					}
				})
			}
		}
		if lists.Wait(); encodingCount.Load() != 2 {
			t.Errorf("got encodingCount=%d for two filters", encodingCount.Load())
		}
	})
}
