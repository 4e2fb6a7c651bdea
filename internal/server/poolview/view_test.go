package poolview

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// readers holds the cached ways to read the pool "show".
var readers = map[string]func(*View) PoolStatus{
	"status": func(view *View) PoolStatus {
		status, _ := view.GetPool("show")
		return status
	},
	"list":       makePageReader(PoolFilter{}),
	"later page": makePageReader(PoolFilter{Cursor: "show", Limit: 1}),
	"names":      makePageReader(PoolFilter{Names: []string{"show"}}),
}

func makePageReader(filter PoolFilter) func(*View) PoolStatus {
	return func(view *View) PoolStatus {
		if pools := view.ListPools(filter).Pools; len(pools) > 0 {
			return pools[0]
		}
		return PoolStatus{}
	}
}

func TestCompleteReadIsAtMostOneSecondStale(t *testing.T) {
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				cluster.createPool("show", protocol.MaxUnits)
				startedAt, stopped := time.Now(), make(chan struct{})
				defer close(stopped)
				go func() { // The allocated count is the time of the reading.
					for {
						cluster.setCounters(cluster.selectRemoteShard("show", 1), protocol.PoolCounters{Pool: "show", Allocated: time.Since(startedAt).Milliseconds()})
						select {
						case <-stopped:
							return
						case <-time.After(5 * time.Millisecond):
						}
					}
				}()
				random := rand.New(rand.NewPCG(1, 2))
				views := []*View{cluster.newView(0), cluster.newView(3)}
				for range 300 {
					time.Sleep(time.Duration(math.Pow(15_000, random.Float64())) * time.Millisecond)
					calledAtMillis := time.Since(startedAt).Milliseconds()
					if status := read(views[random.IntN(2)]); !status.Complete || calledAtMillis-status.Allocated > 1005 {
						t.Fatalf("got status=%+v at time=%d ms", status, calledAtMillis)
					}
				}
			})
		})
	}
}

func TestPolledReadWaitsOnlyAtTheStartOfAnOutage(t *testing.T) {
	for name, read := range readers {
		for shardRole, shardIndex := range map[string]int{"aggregator": 2, "other": 1} {
			t.Run(name+"/"+shardRole, func(t *testing.T) {
				runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
					cluster.createPool("show", 10)
					view := cluster.newView(0)
					poll := func(duration time.Duration) (status PoolStatus, waited time.Duration) {
						for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
							calledAt := time.Now()
							status = read(view)
							waited += time.Since(calledAt)
						}
						return status, waited
					}
					for _, isUnreachable := range []bool{false, true, false} {
						cluster.setUnreachable(cluster.selectRemoteShard("show", shardIndex), isUnreachable)
						poll(3 * time.Second)
						if status, waited := poll(10 * time.Second); status.Complete == isUnreachable || status.Limit != 10 || waited > 0 {
							t.Errorf("unreachable=%t: got status=%+v after waiting %s", isUnreachable, status, waited)
						}
					}
				})
			})
		}
	}
}

func TestUnreachableRightsAreNotAvailable(t *testing.T) {
	for name, read := range readers {
		for shardRole, shardIndex := range map[string]int{"aggregator": 2, "other": 1} {
			t.Run(name+"/"+shardRole, func(t *testing.T) {
				runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
					remote := cluster.selectRemoteShard("show", shardIndex)
					cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{
						Pool: "show", Limit: 10, Allocated: -1, Free: 4, KnownLimit: protocol.KnownLimit{Limit: 10},
					})
					cluster.setCounters(remote, protocol.PoolCounters{Pool: "show", Allocated: 2, Free: 5})
					polledView := cluster.newView(0)
					if status := read(polledView); status.Available != 9 {
						t.Errorf("got status=%+v: expected available=9", status)
					}
					cluster.setUnreachable(remote, true)
					time.Sleep(5 * time.Second)
					for _, view := range []*View{polledView, cluster.newView(0)} {
						if status := read(view); status.Complete || status.Available != 4 || status.Allocated < 0 || status.Held < 0 {
							t.Errorf("got status=%+v: expected available=4", status)
						}
					}
				})
			})
		}
	}
}

func TestOwnCreationAndDeletionAreVisibleAtOnce(t *testing.T) {
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				view := cluster.newView(0)
				expectLimit := func(limit int64) {
					t.Helper()
					if status := read(view); status.Limit != limit {
						t.Errorf("got status=%+v: expected limit=%d", status, limit)
					}
				}
				expectLimit(0)
				cluster.createPool("show", 10)
				view.RecordCreation("show")
				expectLimit(10)
				cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Deleted: true})
				view.RecordDeletion("show")
				expectLimit(0)
				time.Sleep(idleTimeout + time.Second)
				expectLimit(0)
			})
		})
	}
}

func TestStatusOfOwnNewPoolHasEveryEarlierGrant(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		view := cluster.newView(0)
		view.ListPools(PoolFilter{})
		cluster.createPool("show", 10)
		view.RecordCreation("show")
		time.Sleep(maxStaleness * 9 / 10)
		cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
		if status, _ := view.GetPool("show"); status.Allocated != 3 || !status.Complete {
			t.Errorf("got status=%+v, expected allocated=3", status)
		}
	})
}

func TestStatusOfOwnNewPoolIsIncompleteWithoutAnEarlierGrant(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		view, seller := cluster.newView(0), cluster.selectRemoteShard("show", 0)
		view.ListPools(PoolFilter{})
		cluster.createPool("show", 10)
		view.RecordCreation("show")
		time.Sleep(maxStaleness * 9 / 10)
		cluster.setCounters(seller, protocol.PoolCounters{Pool: "show", Allocated: 3})
		cluster.setUnreachable(seller, true)
		if status, code := view.GetPool("show"); code != protocol.CodeOK || status.Limit != 10 || status.Complete {
			t.Errorf("got code=%d and status=%+v, expected an incomplete status", code, status)
		}
	})
}

func TestOnlyTheOriginSaysNotFound(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		view, origin := cluster.newView(0), cluster.layout.GetOrigin("show")
		expectCode := func(expected protocol.Code) {
			t.Helper()
			_, statusCode := view.GetPool("show")
			if _, auditCode := view.AuditPool("show"); statusCode != expected || auditCode != expected {
				t.Errorf("got status code=%d and audit code=%d: expected %d", statusCode, auditCode, expected)
			}
		}
		expectCode(protocol.CodePoolNotFound)
		cluster.setUnreachable(origin, true)
		expectCode(protocol.CodeHomeUnreachable)
		cluster.setUnreachable(origin, false)
		cluster.createPool("show", 10)
		expectCode(protocol.CodeOK)
	})
}

func TestMessagesGrowWithNodesTimesSites(t *testing.T) {
	const shardsPerSite, nodeCount, seconds = 40, 200, 3
	runOnCluster(t, shardsPerSite, func(t *testing.T, cluster *testCluster) {
		cluster.createPool("show", 10)
		var pollers sync.WaitGroup
		for index := range nodeCount {
			view := cluster.newView(index % 5)
			pollers.Go(func() {
				for range 10 * seconds {
					view.GetPool("show")
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		pollers.Wait()
		// One request per node and shard in each refresh would be 133,000 a second.
		if rate := cluster.takeRequestCount() / seconds; rate > 6000 {
			t.Errorf("got requests_per_second=%d", rate)
		} else {
			t.Logf("requests_per_second=%d", rate)
		}
	})
}

func TestListFollowsPages(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		const poolCount = 2*sitePageSize + 1
		for index := range poolCount {
			pool := fmt.Sprintf("pool-%05d", index)
			cluster.createPool(pool, 10)
			cluster.setCounters(cluster.selectRemoteShard(pool, 1), protocol.PoolCounters{Pool: pool, Allocated: 3})
		}
		page := cluster.newView(0).ListPools(PoolFilter{})
		pools, complete := page.Pools, page.Complete
		if len(pools) != poolCount || !complete {
			t.Fatalf("got pool_count=%d complete=%t", len(pools), complete)
		}
		for index, status := range pools {
			if expected := (PoolStatus{Name: fmt.Sprintf("pool-%05d", index), Limit: 10, Allocated: 3, Available: 7, Complete: true}); status != expected {
				t.Fatalf("got status=%+v: expected %+v", status, expected)
			}
		}
	})
}
