package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// The origin has subtracted a shard's decrease of 10. The shard has the new limit from a third one, but no confirmation.
func TestKnownBugIncompleteStatusCountsADecreaseTwice(t *testing.T) {
	knownbug.ExpectFailure(t, "got limit=580", func(t *testing.T) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.cutOriginSite("tour")
			cluster.setCounters(cluster.selectRemoteShard("tour", 0), protocol.PoolCounters{
				Pool: "tour", KnownLimit: protocol.KnownLimit{Version: 1, Limit: 590, UnconfirmedBurns: 10},
			})
			if status, _ := New(cluster.makeBackend(0)).GetPool("tour"); status.Limit != 590 {
				t.Errorf("got limit=%d, expected 590", status.Limit)
			}
		})
	})
}

func TestKnownBugStatusHidesAnOversell(t *testing.T) {
	knownbug.ExpectFailure(t, "got allocated=10", func(t *testing.T) {
		runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			cluster.setCounters(cluster.layout.GetOrigin("show"), protocol.PoolCounters{Pool: "show", Limit: 10, Allocated: 10})
			cluster.setCounters(cluster.selectRemoteShard("show", 0), protocol.PoolCounters{Pool: "show", Allocated: 3})
			if status, _ := New(cluster.makeBackend(0)).GetPool("show"); status.Complete && status.Allocated != 13 {
				t.Errorf("got allocated=%d, expected 13", status.Allocated)
			}
		})
	})
}
