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

// Pools holds the best-selling pools whose names contain a filter.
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
	lowerCaseFilter := strings.ToLower(filter)
	for _, pool := range scan.pools {
		if strings.Contains(strings.ToLower(pool.Name), lowerCaseFilter) {
			// An exact match goes first, since no longer filter could select it.
			if document.MatchCount++; pool.Name == filter {
				names = slices.Insert(names, 0, pool.Name)
			} else if len(names) < maxShownPoolCount {
				names = append(names, pool.Name)
			}
		}
	}
	for _, distribution := range dashboard.config.View.GetDistributions(names[:min(len(names), maxShownPoolCount)]) {
		pool := Pool{Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, IsComplete: distribution.Complete}
		for _, site := range distribution.Sites {
			pool.Sites = append(pool.Sites, PoolShare{site.Free, site.Complete})
		}
		document.Pools = append(document.Pools, pool)
	}
	return document
}

// poolScan is immutable. Its pools are ordered by their sales since the previous scan, and then by the fraction sold.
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
	previousByName := make(map[string]poolview.PoolStatus, len(previous))
	for _, pool := range previous {
		previousByName[pool.Name] = pool
	}
	getSales := func(pool poolview.PoolStatus) int64 {
		earlier, found := previousByName[pool.Name]
		if found && pool.Complete && !earlier.Complete {
			return 0 // The difference includes the old sales of the shards that have returned.
		}
		return max(pool.Allocated-earlier.Allocated, 0)
	}
	getSoldFraction := func(pool poolview.PoolStatus) float64 { return float64(pool.Allocated) / float64(max(pool.Limit, 1)) }
	slices.SortStableFunc(pools, func(left, right poolview.PoolStatus) int {
		return cmp.Or(cmp.Compare(getSales(right), getSales(left)), cmp.Compare(getSoldFraction(right), getSoldFraction(left)))
	})
	return &poolScan{pools, time.Now(), isComplete}
}
