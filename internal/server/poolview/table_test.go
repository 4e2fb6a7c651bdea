package poolview

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func (cluster *testCluster) createPools(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("pool-%06d", index))
		cluster.createPool(names[index], 10)
	}
	return names
}

func TestMessagesFollowChangesAndNotReads(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		names, view := cluster.createPools(1000), cluster.newView(0)
		view.ListPools(PoolFilter{})
		readPools := func(names []string) (requestCount, rowCount int) {
			for range 10 {
				for _, name := range names {
					view.GetPool(name)
					view.ListPools(PoolFilter{Prefix: name})
					view.ListPools(PoolFilter{Names: []string{name}})
				}
				time.Sleep(time.Second)
			}
			rowCount, _ = cluster.takeRowCounts()
			return cluster.takeRequestCount(), rowCount
		}
		time.Sleep(time.Millisecond / 2) // No request then coincides with a count.
		readPools(names[:1])
		idleRequestCount, _ := readPools(names[:1])
		if requestCount, rowCount := readPools(names); requestCount != idleRequestCount || rowCount > 0 {
			t.Errorf("got requestCount=%d and rowCount=%d, expected %d and 0", requestCount, rowCount, idleRequestCount)
		}
		changed := cluster.selectRemoteShard(names[0], 0)
		cluster.setCounters(changed, protocol.PoolCounters{Pool: names[0], Allocated: 1})
		if _, rowCount := readPools(names[:1]); rowCount != 3 {
			t.Errorf("got rowCount=%d for one change, expected one row on each of 3 links", rowCount)
		}
		cluster.startTerm(changed)
		time.Sleep(time.Second)
		if rowCount, shardRowCount := cluster.takeRowCounts(); rowCount != shardRowCount || rowCount == 0 {
			t.Errorf("got rowCount=%d after a new term, expected only shardRowCount=%d", rowCount, shardRowCount)
		}
	})
}

func TestSnapshotDropsWhatAShardHasLost(t *testing.T) {
	for _, restartsAggregators := range []bool{false, true} {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			view, replaced := cluster.newView(0), cluster.selectRemoteShard("show", 0)
			cluster.createPool("show", 10)
			cluster.createPool("lost", 10)
			cluster.setCounters(replaced, protocol.PoolCounters{Pool: "show", Allocated: 3})
			view.ListPools(PoolFilter{})
			cluster.startTerm(replaced, "show")
			if cluster.startTerm(cluster.layout.GetOrigin("lost"), "lost"); restartsAggregators {
				for siteIndex := range cluster.layout.Sites {
					cluster.restartAggregators(siteIndex, cluster.makeBackend(siteIndex))
				}
			}
			time.Sleep(maxStaleness)
			_, code := view.GetPool("lost")
			if pools := view.ListPools(PoolFilter{}).Pools; code != protocol.CodePoolNotFound || !slices.Equal(pools, []PoolStatus{{Name: "show", Limit: 10, Available: 10, Complete: true}}) {
				t.Errorf("restartsAggregators=%t: got pools=%+v, and code=%d for the lost one", restartsAggregators, pools, code)
			}
		})
	}
}

// The change is in the last of the shard's pages, which take 2.4 s in all.
func TestUnfinishedPagesDoNotRenewTheAge(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		cluster.slowDownShard(200 * time.Millisecond)
		view := cluster.newView(0)
		view.GetPool("show")
		for index := range 12 * testPageSize {
			cluster.setCounters(0, protocol.PoolCounters{Pool: fmt.Sprint("pool-", index)})
		}
		cluster.setCounters(0, protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 3})
		time.Sleep(maxStaleness)
		status, _ := view.GetPool("show")
		for ; !status.Complete; status, _ = view.GetPool("show") {
			time.Sleep(10 * time.Millisecond)
		}
		if status.Allocated != 3 {
			t.Errorf("got status=%+v, expected allocated=3", status)
		}
	})
}

// One shard's allocated count is the time. Faults hit random shards, and every other one hits that shard. The last two seeds have relays.
func TestNoStaleFigureIsCompleteThroughFaults(t *testing.T) {
	for seed := range longtest.SelectSweep[uint64](6, 8) {
		runOnCluster(t, 3+int(seed/6)*(maxDirectFollowerCount-2), func(t *testing.T, cluster *testCluster) {
			random, shards, startedAt := rand.New(rand.NewPCG(seed, 0)), cluster.layout.ListShards(), time.Now()
			cluster.createPool("show", protocol.MaxUnits)
			clock, healedAt := cluster.selectRemoteShard("show", int(seed%3)), startedAt.Add(30*time.Second)
			var group sync.WaitGroup
			repeatAction := func(interval time.Duration, action func()) {
				group.Go(func() {
					for ; time.Since(healedAt) < 10*time.Second; time.Sleep(interval) {
						action()
					}
				})
			}
			repeatAction(10*time.Millisecond, func() {
				cluster.setCounters(clock, protocol.PoolCounters{Pool: "show", Allocated: time.Since(startedAt).Milliseconds()})
			})
			for name, read := range readers {
				view := cluster.newView(len(name) % 5)
				repeatAction(70*time.Millisecond, func() {
					calledAtMillis, isHealed := time.Since(startedAt).Milliseconds(), time.Since(healedAt) > 4*time.Second
					if status := read(view); status.Complete && calledAtMillis-status.Allocated > 1010 || isHealed && !status.Complete {
						t.Errorf("seed=%d reader=%q: got status=%+v at time=%d ms", seed, name, status, calledAtMillis)
					}
				})
			}
			for ; time.Now().Before(healedAt); time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond) {
				shard := shards[random.IntN(len(shards))]
				if random.IntN(2) == 0 {
					shard = clock
				}
				switch random.IntN(3) {
				case 0:
					cluster.startTerm(shard)
				case 1:
					cluster.restartAggregators(shard.GetSiteIndex(), cluster.makeBackend(shard.GetSiteIndex()))
				default:
					cluster.setUnreachable(shard, true)
					time.AfterFunc(min(time.Duration(random.IntN(4000))*time.Millisecond, time.Until(healedAt)), func() { cluster.setUnreachable(shard, false) })
				}
			}
			group.Wait()
		})
	}
}

// A busy shard has age 0, and an idle one that of its heartbeats. Other readers have set the phases of the sites' polls.
func TestPolledReadNeverWaitsForDistantSites(t *testing.T) {
	for shardAgeMillis, roundTrip := range map[int64]time.Duration{0: 450 * time.Millisecond, 220: 350 * time.Millisecond} {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.roundTrip, cluster.shardAgeMillis = roundTrip, shardAgeMillis
			cluster.createPool("show", 10)
			for siteIndex := range cluster.layout.Sites {
				cluster.newView((siteIndex + 1) % 5).table.markAsUsed()
				time.Sleep(70 * time.Millisecond)
			}
			view := cluster.newView(0)
			view.GetPool("show")
			time.Sleep(2 * time.Second)
			for range 300 {
				time.Sleep(7 * time.Millisecond)
				calledAt := time.Now()
				if status, _ := view.GetPool("show"); !status.Complete || time.Since(calledAt) > 0 {
					t.Errorf("roundTrip=%s: got status=%+v after %s", roundTrip, status, time.Since(calledAt))
					return
				}
			}
		})
	}
}

func TestNodeFollowsAnotherSiteWhileItsOwnIsDown(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		ownSiteIndex := cluster.layout.GetOrigin("show").GetSiteIndex()
		cluster.createPool("show", 10)
		cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Free: 4, KnownLimit: protocol.KnownLimit{Limit: 10}})
		view := cluster.newView(ownSiteIndex)
		for _, isDown := range []bool{false, true, false} {
			for _, shard := range listSiteShards(cluster.layout, ownSiteIndex) {
				cluster.setUnreachable(shard, isDown)
			}
			time.Sleep(8 * time.Second)
			if status, _ := view.GetPool("show"); status.Complete == isDown || isDown && status.Available != 4 {
				t.Errorf("isDown=%t: got status=%+v", isDown, status)
			}
		}
		for shard, aggregator := range cluster.aggregators {
			if shard.GetSiteIndex() != ownSiteIndex && aggregator.clusterTable.isPolling.Load() {
				t.Errorf("the node still follows shard=%d of another site", shard)
			}
		}
	})
}

// makeCatalogSource has poolCount pools in five sites.
func makeCatalogSource(poolCount int, namePrefix string, details *protocol.PoolDetails) FetchChanges {
	return func(since protocol.ChangePosition) *protocol.ChangePage {
		page := &protocol.ChangePage{Next: protocol.ChangePosition{Epoch: 1, Version: since.Version + 1}, Sites: []protocol.SiteCoverage{{IsComplete: true}}}
		for index := 0; index < poolCount && since.Version == 0; index++ {
			figures := protocol.MakePoolFigures(&protocol.PoolCounters{Pool: fmt.Sprintf("%s%06d", namePrefix, index), Limit: 10}, true)
			figures.FreeBySite, figures.Details, page.HasMore = make([]int64, 5), details, true
			page.AddPool(figures)
		}
		return page
	}
}

func TestTableTakesUnder300BytesPerPool(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const poolCount = 50_000
		getHeapBytes := func() int {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int(stats.HeapAlloc)
		}
		initialBytes, table := getHeapBytes(), NewFollower(makeCatalogSource(poolCount, "show-123/section-", nil))
		table.markAsUsed()
		time.Sleep(2 * idleTimeout)
		bytesPerPool := (getHeapBytes() - initialBytes) / poolCount
		table.mutex.RLock()
		defer table.mutex.RUnlock()
		if t.Logf("bytesPerPool=%d", bytesPerPool); bytesPerPool >= 300 || table.rows.indexes.Len() != poolCount {
			t.Errorf("got bytesPerPool=%d for rowCount=%d", bytesPerPool, table.rows.indexes.Len())
		}
	})
}

func TestPagesOfClosedPoolsAreBounded(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		details := &protocol.PoolDetails{Sale: protocol.SaleStatus{LastCall: &protocol.SaleCall{ID: strings.Repeat("a", 255)}}}
		page := NewFollower(makeCatalogSource(8000, "a", details)).ReadChanges(protocol.ChangePosition{})
		if encoded, _ := page.MarshalMsg(nil); len(encoded) > 2*maxPageBytes || page.RowCount == 0 {
			t.Errorf("a page of rowCount=%d has %d bytes", page.RowCount, len(encoded))
		}
		time.Sleep(3 * idleTimeout)
	})
}

func TestSnapshotComesInBoundedPages(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const poolCount = 12_000
		original := NewFollower(makeCatalogSource(poolCount, strings.Repeat("a", 240), nil))
		follower := NewFollower(func(since protocol.ChangePosition) *protocol.ChangePage {
			encoded, _ := original.ReadChanges(since).MarshalMsg(nil)
			page := &protocol.ChangePage{}
			if _, err := page.UnmarshalMsg(encoded); err != nil || len(encoded) > 2*maxPageBytes {
				t.Errorf("got err=%v for a page of %d bytes", err, len(encoded))
			}
			return page
		})
		follower.waitForReading(GetOldestCompleteTime(), time.Now().Add(time.Second))
		if page := follower.VisitPools(PoolFilter{}, GetOldestCompleteTime(), func(*Distribution) {}); !page.Complete || page.poolCount != poolCount {
			t.Errorf("got complete=%t and poolCount=%d", page.Complete, page.poolCount)
		}
		time.Sleep(3 * idleTimeout)
	})
}

// readConcurrently returns the number of calls with each code, and the number that waited.
func readConcurrently(view *View, pool string, callCount int) (codeCounts map[protocol.Code]int, waiterCount int) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	codeCounts, startedAt := map[protocol.Code]int{}, time.Now()
	for range callCount {
		group.Go(func() {
			_, code := view.GetPool(pool)
			mutex.Lock()
			defer mutex.Unlock()
			if codeCounts[code]++; time.Since(startedAt) > 0 {
				waiterCount++
			}
		})
	}
	group.Wait()
	return codeCounts, waiterCount
}

func TestUnknownNamesCauseBoundedLookups(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		const callCount = 10 * originLookupRate
		view := cluster.newView(0)
		view.ListPools(PoolFilter{})
		for _, expected := range []protocol.Code{protocol.CodePoolNotFound, protocol.CodeOK} {
			cluster.takeRequestCount()
			codeCounts, _ := readConcurrently(view, "show", callCount)
			if requestCount := cluster.takeRequestCount(); codeCounts[expected] != callCount || requestCount > 2*originLookupRate {
				t.Errorf("got codeCounts=%v and requestCount=%d, expected code=%d", codeCounts, requestCount, expected)
			}
			cluster.createPool("show", 10)
		}
	})
}

// Shard 0 is the view's aggregator, which then sends no page. Without any other shard, pages arrive stale.
func TestFewReadsWaitForALaggingTable(t *testing.T) {
	for siteIndex, expectedCount := range []int{maxWaiterCount, 1} {
		runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
			cluster.createPool("show", 10)
			view := cluster.newView(0)
			view.GetPool("show")
			cluster.setUnreachable(topology.MakeShardID(siteIndex, 0), true)
			time.Sleep(maxStaleness)
			if codeCounts, waiterCount := readConcurrently(view, "show", 500); codeCounts[protocol.CodeOK] != 500 || waiterCount != expectedCount {
				t.Errorf("siteIndex=%d: got codeCounts=%v and waiterCount=%d, expected %d", siteIndex, codeCounts, waiterCount, expectedCount)
			}
		})
	}
}

func TestFirstStatusTakesAtMostThreeSecondsWhileASiteHangs(t *testing.T) {
	for index := range longtest.SelectSweep(6, 10) {
		siteIndex, shardCount := index%5, []int{3, maxDirectFollowerCount + 1}[index/5]
		runOnCluster(t, shardCount, func(t *testing.T, cluster *testCluster) {
			cluster.cutOriginSite()
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Free: 4, KnownLimit: protocol.KnownLimit{Limit: 10}})
			calledAt := time.Now()
			if status, _ := cluster.newView(siteIndex).GetPool("show"); status.Available != 4 || time.Since(calledAt) > 3*time.Second {
				t.Errorf("siteIndex=%d shardCount=%d: got status=%+v after %s", siteIndex, shardCount, status, time.Since(calledAt))
			}
		})
	}
}

func TestSharesAddUpToAtMostAvailable(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		distribution, free := Distribution{PoolStatus: PoolStatus{Available: random.Int64N(30)}}, int64(0)
		for index := range 5 {
			distribution.Sites = append(distribution.Sites, SiteShare{Free: random.Int64N(10), Complete: true})
			free += distribution.Sites[index].Free
		}
		distribution.limitSharesToAvailable()
		remainder := min(free, distribution.Available)
		for _, share := range distribution.Sites {
			remainder -= max(share.Free, 0)
		}
		if remainder != 0 {
			t.Fatalf("got distribution=%+v from free=%d", distribution, free)
		}
	}
}

func TestFrozenShardMakesAbsenceUnknown(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.isFrozen = true
		cluster.createPool("intact", 10)
		cluster.setCounters(cluster.selectRemoteShard("lost", 0), protocol.PoolCounters{Pool: "lost", Free: 4, KnownLimit: protocol.KnownLimit{Limit: 10}})
		cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Free: 3, Quarantined: 7, KnownLimit: protocol.KnownLimit{Limit: 10}})
		cluster.setCounters(cluster.layout.GetOrigin("uncreated"), protocol.PoolCounters{Pool: "uncreated"})
		view := cluster.newView(0)
		expected := []PoolStatus{
			{Name: "intact", Limit: 10, Available: 10}, {Name: "lost", Limit: 10, Available: 4},
			{Name: "show", Limit: 10, Available: 3, Quarantined: 7}, {Name: "uncreated"},
		}
		if page := view.ListPools(PoolFilter{}); page.Complete || !slices.Equal(page.Pools, expected) {
			t.Errorf("got page=%+v", page)
		}
		if view.ListPools(PoolFilter{Names: []string{"intact"}}).Complete || view.ListPools(PoolFilter{Names: []string{"absent"}}).Complete {
			t.Error("a list of names is complete, although the frozen shard may lack writes to any pool")
		}
		view.originLookups.SetBurst(0)
		if _, code := view.GetPool("absent"); code != protocol.CodeHomeUnreachable {
			t.Errorf("got code=%d for a pool whose creation may be lost", code)
		}
	})
}

// One shard has two pages of changes in each round. The round trip is the longest of TestPolledReadNeverWaitsForDistantSites.
func TestSecondPageOfAShardAddsNoPollIntervalToTheAge(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.roundTrip = 450 * time.Millisecond
		cluster.createPool("show", 10)
		view, busy := cluster.newView(0), cluster.selectRemoteShard("show", 0)
		view.GetPool("show")
		for step := range 200 {
			for index := range testPageSize / 8 {
				cluster.setCounters(busy, protocol.PoolCounters{Pool: fmt.Sprint(step%10, "-", index)})
			}
			time.Sleep(20 * time.Millisecond)
			if status, _ := view.table.GetPool("show", GetOldestCompleteTime().Add(100*time.Millisecond)); step > 100 && !status.Complete {
				t.Errorf("step=%d: got status=%+v, expected an age under 900 ms", step, status)
				return
			}
		}
	})
}
