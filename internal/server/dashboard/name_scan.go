package dashboard

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	minScanInterval  = 4 * time.Second
	firstScanTimeout = 500 * time.Millisecond
	// scannedRowsPerSecond bounds the cluster-wide cost of the scans, which read a row per pool and
	// shard: 20,000 pools on 200 shards are scanned every 200 s.
	scannedRowsPerSecond = 20_000
)

type nameScan struct {
	// names is ordered by the fraction sold, so that sold-out pools stay in view.
	names      []string
	endedAt    time.Time
	isComplete bool
}

// nameScanner lists all pools, less often the more there are.
type nameScanner struct {
	listPools func(poolview.PoolFilter) poolview.PoolPage

	mutex sync.Mutex
	scan  nameScan
	// scanDone is nil unless a scan is running.
	scanDone chan struct{}
}

// getScan waits only briefly, and only for the first scan, since one can take seconds.
func (scanner *nameScanner) getScan(shardCount int) nameScan {
	scanner.mutex.Lock()
	interval := max(minScanInterval, time.Duration(len(scanner.scan.names)*shardCount)*time.Second/scannedRowsPerSecond)
	if scanner.scanDone == nil && time.Since(scanner.scan.endedAt) > interval {
		scanner.scanDone = make(chan struct{})
		go scanner.runScan()
	}
	scan, scanDone := scanner.scan, scanner.scanDone
	scanner.mutex.Unlock()
	if !scan.endedAt.IsZero() {
		return scan
	}
	select {
	case <-scanDone:
		return scanner.getScan(shardCount)
	case <-time.After(firstScanTimeout):
		return nameScan{endedAt: time.Now()}
	}
}

func (scanner *nameScanner) runScan() {
	page := scanner.listPools(poolview.PoolFilter{})
	scan := nameScan{endedAt: time.Now(), isComplete: page.Complete}
	getSoldFraction := func(pool poolview.PoolStatus) float64 { return float64(pool.Allocated) / float64(max(pool.Limit, 1)) }
	slices.SortStableFunc(page.Pools, func(left, right poolview.PoolStatus) int {
		return cmp.Compare(getSoldFraction(right), getSoldFraction(left))
	})
	for _, pool := range page.Pools {
		scan.names = append(scan.names, pool.Name)
	}
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	if page.IsOverloaded {
		scan.names = scanner.scan.names
	}
	close(scanner.scanDone)
	scanner.scan, scanner.scanDone = scan, nil
}
