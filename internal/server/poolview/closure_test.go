package poolview

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// setSale applies sale at the origin, and at the first shard of every site.
func (cluster *testCluster) setSale(pool, parent string, sale protocol.SaleStatus) {
	for siteIndex := range cluster.layout.Sites {
		cluster.setCounters(topology.MakeShardID(siteIndex, 0), protocol.PoolCounters{Pool: pool, Parent: parent, Sale: sale})
	}
	cluster.setCounters(cluster.layout.GetOrigin(pool), protocol.PoolCounters{Pool: pool, Parent: parent, Limit: 10, Free: 10, Sale: sale})
}

func TestPoolThatIsClosedJustBeforeItsOpeningIsNeverOpen(t *testing.T) {
	for delay := time.Duration(0); delay < 2*nodePollInterval; delay += 37 * time.Millisecond {
		runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
			view, opensAt := cluster.newView(0), time.Now().Add(3*time.Second+delay)
			for _, pool := range []string{"closed", "opened"} {
				cluster.setSale(pool, "", protocol.SaleStatus{OpensAtMillis: opensAt.UnixMilli()})
			}
			cluster.setSale("child", "closed", protocol.SaleStatus{})
			view.ListPools(PoolFilter{})
			time.Sleep(time.Until(opensAt) - time.Millisecond)
			cluster.setSale("closed", "", protocol.SaleStatus{LastCall: &protocol.SaleCall{TimeMillis: time.Now().UnixMilli()}})
			time.Sleep(time.Millisecond)
			for _, status := range view.ListPools(PoolFilter{Names: []string{"closed", "child"}}).Pools {
				if !status.IsClosed {
					t.Errorf("delay=%v: status=%+v, expected a closed pool", delay, status)
				}
			}
			for _, pool := range []string{"opened", "closed"} {
				if status, _ := view.GetPool(pool); status.IsClosed != (pool == "closed") {
					t.Errorf("delay=%v: status=%+v", delay, status)
				}
			}
		})
	}
}

func TestPoolIsClosedWhileAnAncestorIs(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		closed := protocol.SaleStatus{LastCall: &protocol.SaleCall{}}
		cluster.setSale("a", "", closed)
		cluster.setSale("a.1", "a", protocol.SaleStatus{})
		cluster.setSale("a.1.1", "a.1", protocol.SaleStatus{})
		cluster.setSale("a.2", "a", closed)
		cluster.setSale("a.2.1", "a.2", protocol.SaleStatus{})
		cluster.setSale("b", "", protocol.SaleStatus{})
		cluster.setSale("b.1", "b", protocol.SaleStatus{})
		expected := map[string]string{"a": "", "a.1": "a", "a.1.1": "a", "a.2": "", "a.2.1": "a.2", "b": "", "b.1": ""}
		pools := cluster.newView(0).ListPools(PoolFilter{}).Pools
		for _, status := range pools {
			if status.IsClosed != (status.Name[0] == 'a') || status.ClosedAncestor != expected[status.Name] {
				t.Errorf("status=%+v, expected ClosedAncestor=%q", status, expected[status.Name])
			}
		}
		if len(pools) != len(expected) {
			t.Errorf("pools=%+v, expected count=%d", pools, len(expected))
		}
	})
}
