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
		for _, pause := range []time.Duration{2 * maxAggregatorAge, 2 * remoteTimeout} {
			time.Sleep(pause)
			poolCount := len(aggregator.ReadSite(secondPage).Report.Pools)
			if hasScanned := cluster.takeRequestCount() > 0; poolCount != 1 || hasScanned != (pause > remoteTimeout) {
				t.Errorf("pause=%v: poolCount=%d hasScanned=%t, expected 1 pool, and a scan only after remoteTimeout", pause, poolCount, hasScanned)
			}
		}
	})
}
