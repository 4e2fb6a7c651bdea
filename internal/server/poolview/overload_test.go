package poolview

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
				view := cluster.newView(0)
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
			if _, code := cluster.newView(0).AuditPool("show"); code != protocol.CodeOK {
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
		views := []*View{cluster.newView(0), cluster.newView(1)}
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

// The page is smaller than sitePageSize, so a size that grew with each empty page would name a new range each time.
func TestSlowScanOfAFilteredPageIsNotRestarted(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		for index := range 6 * testPageSize {
			pool := fmt.Sprint("pool-", index)
			cluster.setCounters(0, protocol.PoolCounters{Pool: pool})
			cluster.createPool(pool, 1)
		}
		getPeakCount := cluster.slowDownShard(siteTimeout * 9 / 10)
		page := cluster.newView(0).ListPools(PoolFilter{Prefix: "pool-", Limit: 3 * testPageSize})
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
				view := cluster.newView(0)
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
			if lists.Wait(); getPeakCount() > 1 || completeCount.Load() < listCount {
				t.Errorf("viewCount=%d: a shard had %d reads at once, with completeCount=%d", viewCount, getPeakCount(), completeCount.Load())
			}
			if page := cluster.newView(0).ListPools(PoolFilter{}); !page.Complete {
				t.Errorf("got page=%+v after the burst", page)
			}
		})
	}
}

func TestBurstOfLongListsIsBounded(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.createPools(rowsPerLock + 1)
		view := cluster.newView(0)
		for range maxLongListCount {
			if page := view.ListPools(PoolFilter{}); !page.Complete {
				t.Fatalf("got an incomplete page with overloaded=%t", page.IsOverloaded)
			}
			view.table.longListLimit.admitRead(MaxAuditPageSize)
		}
		if long, short := view.ListPools(PoolFilter{}), view.ListPools(PoolFilter{Limit: 10}); !long.IsOverloaded || !short.Complete {
			t.Errorf("got overloaded=%t for a long list, and complete=%t for a short one", long.IsOverloaded, short.Complete)
		}
	})
}
