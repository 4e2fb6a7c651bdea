package poolview

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestPagesOfOneListShareOneScan(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		for index := range sitePageSize + 1 {
			cluster.setCounters(0, protocol.PoolCounters{Pool: fmt.Sprint("pool-", index)})
		}
		aggregator := cluster.aggregators[0]
		secondPage := &protocol.Query{Cursor: aggregator.ReadSite(&protocol.Query{}).Report.NextCursor}
		cluster.takeRequestCount()
		// The view dates every page by its first request, so a later page needs no newer scan.
		for _, pause := range []time.Duration{2 * maxAggregatorAge, 2 * remoteTimeout} {
			time.Sleep(pause)
			poolCount := len(aggregator.ReadSite(secondPage).Report.Pools)
			if hasScanned := cluster.takeRequestCount() > 0; poolCount != 1 || hasScanned {
				t.Errorf("pause=%v: poolCount=%d hasScanned=%t, expected 1 pool and no scan", pause, poolCount, hasScanned)
			}
		}
		successor := NewAggregator(cluster.makeBackend(0), 0)
		successor.ReadSite(&protocol.Query{})
		time.Sleep(2 * maxAggregatorAge)
		cluster.setCounters(0, protocol.PoolCounters{Pool: "pool-new"})
		if poolCount := len(successor.ReadSite(secondPage).Report.Pools); poolCount != 2 {
			t.Errorf("poolCount=%d for the cursor of another aggregator, expected 2 from a new scan", poolCount)
		}
	})
}
