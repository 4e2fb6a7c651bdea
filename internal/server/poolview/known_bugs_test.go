package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-status-hides-oversell.md.
func TestKnownBugStatusShowsOversellWhileRightsMove(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a status with allocated=13", func(t *testing.T) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10})
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3, HasRecentCredit: true})
			view := New(cluster.makeBackend(0))
			if audit, _ := view.AuditPool("show"); audit.Totals.Allocated != 13 || audit.Balanced {
				t.Fatalf("got audit=%+v, expected it to show the oversell", audit)
			}
			if status, _ := view.GetPool("show"); status.Allocated != 13 {
				t.Errorf("got status=%+v, expected a status with allocated=13", status)
			}
		})
	})
}

func TestKnownBugIncompleteStatusHidesAnOversell(t *testing.T) {
	knownbug.ExpectFailure(t, "got allocated=10, expected 13", func(t *testing.T) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10, KnownLimit: protocol.KnownLimit{Limit: 10}})
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
			cluster.setUnreachable(cluster.selectRemoteShard("show", 1), true)
			if status, _ := New(cluster.makeBackend(0)).GetPool("show"); status.Complete {
				t.Errorf("got status=%+v, expected complete=false", status)
			} else if status.Allocated != 13 {
				t.Errorf("got allocated=%d, expected 13", status.Allocated)
			}
		})
	})
}
