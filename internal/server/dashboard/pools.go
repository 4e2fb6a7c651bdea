package dashboard

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/server/poolview"
)

const (
	maxShownPoolCount = 8
	minScanInterval   = 4 * time.Second
	// scannedRowsPerSecond bounds the cluster-wide cost of the scans, which read a row per pool and
	// shard: 20,000 pools on 200 shards are scanned every 200 s.
	scannedRowsPerSecond = 20_000
)

// Pools holds the busiest pools whose names contain a filter.
type Pools struct {
	Pools []Pool `json:"pools"`
	// MatchCount, TotalCount and the order come from a scan that is ScanAgeSeconds old.
	MatchCount     int     `json:"match_count"`
	TotalCount     int     `json:"total_count"`
	ScanAgeSeconds float64 `json:"scan_age_s"`
	IsScanComplete bool    `json:"scan_complete"`
}

// Pool holds a pool's current figures, as far as this node can read them.
type Pool struct {
	Name       string `json:"name"`
	Limit      int64  `json:"limit"`
	Allocated  int64  `json:"allocated"`
	Held       int64  `json:"held"`
	IsComplete bool   `json:"complete"`
	// Sites is indexed by site.
	Sites []PoolShare `json:"sites"`
}

// PoolShare holds the rights of one site. Unless IsComplete is set, Free is old or partial.
type PoolShare struct {
	Free       int64 `json:"free"`
	IsComplete bool  `json:"complete"`
}

// GetPools reads at most maxShownPoolCount pools. The filter ignores case.
func (dashboard *Dashboard) GetPools(filter string) Pools {
	scan := dashboard.ranking.getScan(len(dashboard.config.GetCluster().ListShards()))
	document := Pools{TotalCount: len(scan.pools), ScanAgeSeconds: time.Since(scan.endedAt).Seconds(), IsScanComplete: scan.isComplete}
	var names []string
	filter = strings.ToLower(filter)
	for _, pool := range scan.pools {
		if strings.Contains(strings.ToLower(pool.Name), filter) {
			if document.MatchCount++; len(names) < maxShownPoolCount {
				names = append(names, pool.Name)
			}
		}
	}
	for _, distribution := range dashboard.config.View.GetDistributions(names) {
		pool := Pool{Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, IsComplete: distribution.Complete}
		for _, site := range distribution.Sites {
			pool.Sites = append(pool.Sites, PoolShare{site.Free, site.Complete})
		}
		document.Pools = append(document.Pools, pool)
	}
	return document
}

// poolScan is immutable. Its pools are ordered by their sales since the previous scan.
type poolScan struct {
	pools      []poolview.PoolStatus
	endedAt    time.Time
	isComplete bool
}

// poolRanking lists all pools, less often the more there are.
type poolRanking struct {
	listPools func() (pools []poolview.PoolStatus, complete bool)

	mutex      sync.Mutex
	scan       *poolScan
	isScanning bool
}

// getScan waits only for the first scan. Later ones run in the background, since one takes seconds
// while a site is unreachable.
func (ranking *poolRanking) getScan(shardCount int) *poolScan {
	ranking.mutex.Lock()
	defer ranking.mutex.Unlock()
	if ranking.scan == nil {
		ranking.scan = ranking.scanPools(nil)
	}
	previous := ranking.scan
	interval := max(minScanInterval, time.Duration(len(previous.pools)*shardCount)*time.Second/scannedRowsPerSecond)
	if !ranking.isScanning && time.Since(previous.endedAt) > interval {
		ranking.isScanning = true
		go func() {
			scan := ranking.scanPools(previous.pools)
			ranking.mutex.Lock()
			defer ranking.mutex.Unlock()
			ranking.scan, ranking.isScanning = scan, false
		}()
	}
	return previous
}

func (ranking *poolRanking) scanPools(previous []poolview.PoolStatus) *poolScan {
	pools, isComplete := ranking.listPools()
	previousAllocated := make(map[string]int64, len(previous))
	for _, pool := range previous {
		previousAllocated[pool.Name] = pool.Allocated
	}
	getSales := func(pool poolview.PoolStatus) int64 { return max(pool.Allocated-previousAllocated[pool.Name], 0) }
	slices.SortStableFunc(pools, func(left, right poolview.PoolStatus) int {
		return cmp.Or(cmp.Compare(getSales(right), getSales(left)), cmp.Compare(right.Allocated, left.Allocated))
	})
	return &poolScan{pools, time.Now(), isComplete}
}
