package poolview

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// A scan of six slow pages outlasts scanWaitTimeout, so the first response is an empty page.
func TestPagesOfOneListShareOneScan(t *testing.T) {
	runOnCluster(t, 1, func(t *testing.T, cluster *testCluster) {
		const poolCount = 6 * testPageSize
		addPool := func(index int) { cluster.setCounters(0, protocol.PoolCounters{Pool: fmt.Sprint("pool-", index)}) }
		for index := range poolCount {
			addPool(index)
		}
		cluster.slowDownShard(scanWaitTimeout / 4)
		aggregator := cluster.aggregators[0]
		secondPage := &protocol.Query{Cursor: aggregator.ReadSite(&protocol.Query{}).Report.NextCursor}
		time.Sleep(scanWaitTimeout)
		cluster.takeRequestCount()
		// The view dates every page by its first request, so a later page needs no newer scan.
		time.Sleep(2 * maxAggregatorAge)
		listedCount := len(aggregator.ReadSite(secondPage).Report.Pools)
		if hasScanned := cluster.takeRequestCount() > 0; listedCount != poolCount || hasScanned {
			t.Errorf("listedCount=%d hasScanned=%t, expected %d pools and no scan", listedCount, hasScanned, poolCount)
		}
		successor := NewAggregator(cluster.makeBackend(0), 0)
		successor.ReadSite(&protocol.Query{})
		time.Sleep(scanWaitTimeout)
		addPool(poolCount)
		report := successor.ReadSite(&protocol.Query{Cursor: successor.ReadSite(secondPage).Report.NextCursor}).Report
		if len(report.Pools) != poolCount+1 {
			t.Errorf("listedCount=%d for the cursor of another aggregator, expected %d from a new scan", len(report.Pools), poolCount+1)
		}
	})
}
