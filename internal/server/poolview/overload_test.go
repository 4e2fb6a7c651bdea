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
				if pools, complete := views[index%2].ListPools(); !complete || len(pools) != poolCount {
					t.Errorf("got pool_count=%d complete=%t", len(pools), complete)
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
