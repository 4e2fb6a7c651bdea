package poolview

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (cluster *testCluster) cutOriginSite() {
	for _, shard := range listSiteShards(cluster.layout, cluster.layout.GetOrigin("show").GetSiteIndex()) {
		cluster.setUnreachable(shard, true)
	}
}

func TestIncompleteReadHasLastKnownLimit(t *testing.T) {
	makeDecreases := func(shard topology.ShardID, units int64) []protocol.UnconfirmedDecreases {
		return []protocol.UnconfirmedDecreases{{Total: protocol.DecreaseTotal{Shard: shard, Units: uint64(units)}, Units: units}}
	}
	afterDecrease := protocol.KnownLimit{Version: 1, Limit: 590, IncludedDecreases: []protocol.DecreaseTotal{{Shard: 1, Units: 10}}}
	for name, test := range map[string]struct {
		known    []protocol.KnownLimit
		expected int64
	}{
		"never adjusted":       {[]protocol.KnownLimit{{Limit: 600}, {Limit: 600}}, 600},
		"newer and lower":      {[]protocol.KnownLimit{{Version: 1, Limit: 700}, {Version: 2, Limit: 500}, {Limit: 600}}, 500},
		"unreported decreases": {[]protocol.KnownLimit{{Limit: 600, UnconfirmedDecreases: makeDecreases(1, 10)}, {Limit: 600, UnconfirmedDecreases: makeDecreases(2, 20)}}, 570},
		"reported decrease":    {[]protocol.KnownLimit{{Limit: 600, UnconfirmedDecreases: makeDecreases(1, 10)}, afterDecrease}, 590},
		"decrease that returned through a third shard": {
			[]protocol.KnownLimit{{Version: 1, Limit: 590, IncludedDecreases: afterDecrease.IncludedDecreases, UnconfirmedDecreases: makeDecreases(1, 10)}}, 590,
		},
		"unreported decrease beside a newer version": {[]protocol.KnownLimit{{Limit: 600, UnconfirmedDecreases: makeDecreases(2, 20)}, afterDecrease}, 570},
	} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				cluster.cutOriginSite()
				for index, known := range test.known {
					cluster.setCounters(cluster.selectRemoteShard("show", index), protocol.PoolCounters{Pool: "show", Allocated: 1, Free: 50, KnownLimit: known})
				}
				shardCount := int64(len(test.known))
				expected := PoolStatus{Name: "show", Limit: test.expected, Allocated: shardCount, Available: 50 * shardCount}
				for name, read := range readers {
					if status := read(cluster.newView(0)); status != expected {
						t.Errorf("%s: got status=%+v: expected %+v", name, status, expected)
					}
				}
				if audit, _ := cluster.newView(0).AuditPool("show"); audit.Totals.Limit != test.expected {
					t.Errorf("audit: got limit=%d: expected %d", audit.Totals.Limit, test.expected)
				}
			})
		})
	}
}

func TestDeletedPoolStaysDeletedWithoutItsOrigin(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.cutOriginSite()
		cluster.setCounters(cluster.selectRemoteShard("show", 1), protocol.PoolCounters{Pool: "show", Free: 5, Deleted: true})
		view := cluster.newView(0)
		_, statusCode := view.GetPool("show")
		_, exportCode := view.StartExport("show", true)
		if pools := view.ListPools(PoolFilter{}).Pools; len(pools) > 0 || statusCode != protocol.CodePoolNotFound || exportCode != protocol.CodePoolNotFound {
			t.Errorf("got pools=%+v, status code=%d and export code=%d", pools, statusCode, exportCode)
		}
	})
}

func TestSiteIsReadWithoutItsFirstAggregator(t *testing.T) {
	for name, read := range readers {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 6, func(t *testing.T, cluster *testCluster) {
				cluster.cutOriginSite()
				shard := cluster.selectRemoteShard("show", 3)
				cluster.setUnreachable(topology.MakeShardID(shard.GetSiteIndex(), 5), true)
				cluster.setCounters(shard, protocol.PoolCounters{Pool: "show", Free: 5, KnownLimit: protocol.KnownLimit{Limit: 600}})
				view := cluster.newView(0)
				for end := time.Now().Add(3 * remoteTimeout); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					read(view)
				}
				if status, expected := read(view), (PoolStatus{Name: "show", Limit: 600, Available: 5}); status != expected {
					t.Errorf("got status=%+v: expected %+v", status, expected)
				}
			})
		})
	}
}
