package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestFiguresAreIncompleteWhileTheyMayLackARelease(t *testing.T) {
	for name, read := range readers {
		for _, isSettled := range []bool{false, true} {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				cluster.createPool("show", 10)
				cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", HasDetachedHandoff: !isSettled, HadDetachedHandoff: true})
				view := cluster.newView(0)
				if status := read(view); status != (PoolStatus{Name: "show", Limit: 10, Available: 10}) {
					t.Errorf("%s, is_settled=%t: got status=%+v, expected an incomplete one", name, isSettled, status)
				}
				if audit, _ := view.AuditPool("show"); audit.Complete != isSettled {
					t.Errorf("is_settled=%t: got an audit with complete=%t", isSettled, audit.Complete)
				}
			})
		}
	}
}
