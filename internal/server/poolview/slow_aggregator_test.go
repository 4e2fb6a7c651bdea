package poolview

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// siteReadFault delays or refuses each OperationReadSite, and counts the snapshots that those start.
type siteReadFault struct {
	delay, snapshotCount        atomic.Int64
	isOverloaded, isUnreachable atomic.Bool
}

func (fault *siteReadFault) wrapBackend(backend Backend) Backend {
	wrapped := backend.(*apitest.Backend)
	respond := wrapped.Respond
	wrapped.Respond = func(request protocol.Request) protocol.Response {
		switch {
		case request.Operation != protocol.OperationReadSite:
			return respond(request)
		case fault.isOverloaded.Load():
			return protocol.Response{Code: protocol.CodeOverloaded}
		case fault.isUnreachable.Load():
			return protocol.Response{Code: protocol.CodeHomeUnreachable}
		}
		response := respond(request)
		if page := getChanges(response); page != nil && !page.IsLoading && page.Next.Epoch != request.Query.Since.Epoch {
			fault.snapshotCount.Add(1)
		}
		delay := time.Duration(fault.delay.Load())
		if time.Sleep(min(delay, timing.NodeCallTimeout)); delay > timing.NodeCallTimeout {
			return protocol.Response{Code: protocol.CodeTimeout}
		}
		return response
	}
	return wrapped
}

// startFollowers returns two loaded views per site, whose requests and whose aggregators' requests have the fault.
func (cluster *testCluster) startFollowers(fault *siteReadFault) (views []*View) {
	cluster.createPool("show", 10)
	for siteIndex := range cluster.layout.Sites {
		backend := fault.wrapBackend(cluster.makeBackend(siteIndex))
		cluster.restartAggregators(siteIndex, backend)
		views = append(views, New(backend, topology.MakeNodeID(siteIndex, 0)), New(backend, topology.MakeNodeID(siteIndex, 1)))
	}
	keepPolling(views, 3*time.Second)
	fault.snapshotCount.Store(0)
	return views
}

func keepPolling(views []*View, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
		for _, view := range views {
			view.table.markAsUsed()
		}
	}
}

// countUsedAggregators counts those that have ever polled.
func (cluster *testCluster) countUsedAggregators() (count int) {
	for _, aggregator := range cluster.aggregators {
		if aggregator.siteTable.GetRevision() > 0 {
			count++
		}
	}
	return count
}

func TestSlownessStartsNoAggregatorAndNoSnapshot(t *testing.T) {
	for name, startFault := range map[string]func(*siteReadFault, *View){
		"slow":       func(fault *siteReadFault, _ *View) { fault.delay.Store(int64(2500 * time.Millisecond)) },
		"timed out":  func(fault *siteReadFault, _ *View) { fault.delay.Store(int64(time.Minute)) },
		"overloaded": func(fault *siteReadFault, _ *View) { fault.isOverloaded.Store(true) },
		"stalled": func(fault *siteReadFault, _ *View) {
			fault.isUnreachable.Store(true)
			time.AfterFunc(2*time.Second, func() { fault.isUnreachable.Store(false) })
		},
		"slow audit": func(fault *siteReadFault, view *View) {
			fault.delay.Store(int64(2 * siteAuditTimeout))
			view.AuditPool("show")
			fault.delay.Store(0)
		},
	} {
		checkSlowness := func(t *testing.T, cluster *testCluster) {
			var fault siteReadFault
			views := cluster.startFollowers(&fault)
			startFault(&fault, views[0])
			keepPolling(views, 20*time.Second)
			fault.delay.Store(0)
			fault.isOverloaded.Store(false)
			keepPolling(views, 6*time.Second)
			if aggregatorCount := cluster.countUsedAggregators(); aggregatorCount != len(cluster.layout.Sites) || fault.snapshotCount.Load() > 0 {
				t.Errorf("%s: got aggregatorCount=%d and snapshotCount=%d, expected 5 and 0", name, aggregatorCount, fault.snapshotCount.Load())
			}
			if status, _ := views[0].GetPool("show"); !status.Complete {
				t.Errorf("%s: got status=%+v after the fault", name, status)
			}
		}
		for _, shardCount := range longtest.SelectSweep([]int{3}, []int{3, maxDirectFollowerCount + 1}) {
			runOnCluster(t, shardCount, checkSlowness)
		}
	}
}

func TestLaggingTableAdvancesAndDelaysNoRead(t *testing.T) {
	for name, read := range readers {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			var fault siteReadFault
			views := cluster.startFollowers(&fault)
			fault.delay.Store(int64(2500 * time.Millisecond))
			keepPolling(views, 3*time.Second)
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
			var status PoolStatus
			for range 150 {
				time.Sleep(100 * time.Millisecond)
				calledAt := time.Now()
				if status = read(views[0]); status.Complete || time.Since(calledAt) > 0 {
					t.Errorf("%s: got status=%+v after %s", name, status, time.Since(calledAt))
					break
				}
			}
			if status.Allocated != 3 {
				t.Errorf("%s: got status=%+v, expected allocated=3", name, status)
			}
			fault.delay.Store(0)
		})
	}
}

func TestOneReadWaitsWhilePagesArriveStale(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.roundTrip = 1100 * time.Millisecond
		views := cluster.startFollowers(&siteReadFault{})
		keepPolling(views, 3*time.Second)
		if _, waiterCount := readConcurrently(views[0], "show", 10); waiterCount != 1 {
			t.Errorf("got waiterCount=%d, expected 1", waiterCount)
		}
		if status, _ := views[0].GetPool("show"); !status.Complete {
			t.Errorf("got status=%+v for a lone read", status)
		}
	})
}

func TestFollowersLeaveAnUnreachableAggregator(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		views, siteIndex := cluster.startFollowers(&siteReadFault{}), cluster.selectRemoteShard("show", 0).GetSiteIndex()
		cluster.setUnreachable(topology.MakeShardID(siteIndex, 2), true)
		cluster.setCounters(topology.MakeShardID(siteIndex, 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
		keepPolling(views, testUnreachableDelay+3*time.Second)
		for index, view := range views {
			if status, _ := view.GetPool("show"); status.Complete || status.Allocated+status.UnverifiedExcess != 3 {
				t.Errorf("view %d: got status=%+v, expected 3 reported units", index, status)
			}
		}
	})
}
