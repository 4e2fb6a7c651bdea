package poolview

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestStatusShowsOversellWhileRightsMove(t *testing.T) {
	for name, read := range readers {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10})
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3, HasRecentCredit: true})
			view := cluster.newView(0)
			if audit, _ := view.AuditPool("show"); audit.Totals.Allocated != 13 || audit.Balanced {
				t.Fatalf("got audit=%+v, expected it to show the oversell", audit)
			}
			if status, expected := read(view), (PoolStatus{Name: "show", Limit: 10, Allocated: 10, UnverifiedExcess: 3, Complete: true}); status != expected {
				t.Errorf("%s: got status=%+v, expected %+v", name, status, expected)
			}
		})
	}
}

func TestIncompleteStatusShowsAnOversell(t *testing.T) {
	for name, read := range readers {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10, KnownLimit: protocol.KnownLimit{Limit: 10}})
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
			cluster.setUnreachable(cluster.selectRemoteShard("show", 1), true)
			if status, expected := read(cluster.newView(0)), (PoolStatus{Name: "show", Limit: 10, Allocated: 10, UnverifiedExcess: 3}); status != expected {
				t.Errorf("%s: got status=%+v, expected %+v", name, status, expected)
			}
		})
	}
}

func TestStatusAccountsForEveryReportedUnit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		sum := protocol.PoolCounters{
			Limit: random.Int64N(10), Allocated: random.Int64N(20) - 3, Free: random.Int64N(12), KnownLimit: protocol.KnownLimit{Limit: random.Int64N(10)},
			HasRecentCredit: random.IntN(2) == 0, HadDetachedHandoff: random.IntN(4) == 0,
		}
		status := makePoolStatus(sum, sum.Free, random.IntN(2) == 0, time.Duration(random.IntN(5))*time.Second)
		if status.UnverifiedExcess < 0 || status.Allocated+status.UnverifiedExcess != max(sum.Allocated, 0) {
			t.Fatalf("sum=%+v: got status=%+v", sum, status)
		}
	}
}
