package dashboard

import (
	"slices"
	"strings"
	"time"
)

const poolPageSize = 8

<<<<<<< HEAD
// Pools holds the best-selling pools whose names contain a filter.
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// Pools holds the busiest pools whose names contain a filter.
=======
// Pools holds one page of the pools whose names contain a filter: an exact match, then the busiest, then the rest by name.
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
type Pools struct {
	Pools []Pool `json:"pools"`
	// Page counts from 0.
	Page      int `json:"page"`
	PageCount int `json:"page_count"`
	// MatchCount can lack the idle pools that were created in the last ScanAgeSeconds.
	MatchCount     int     `json:"match_count"`
	ScanAgeSeconds float64 `json:"scan_age_s"`
	IsScanComplete bool    `json:"scan_complete"`
}

// Pool holds a pool's current figures, as far as this node can read them.
type Pool struct {
	Name          string  `json:"name"`
	Limit         int64   `json:"limit"`
	Allocated     int64   `json:"allocated"`
	Held          int64   `json:"held"`
	Available     int64   `json:"available"`
	RequestRate   float64 `json:"request_rate"`
	IsClosed      bool    `json:"closed"`
	OpensAtMillis int64   `json:"opens_at_ms"`
	IsComplete    bool    `json:"complete"`
	// Sites is indexed by site.
	Sites []PoolShare `json:"sites"`
}

// PoolShare holds the rights of one site. Unless IsComplete is set, Free is old or partial.
type PoolShare struct {
	Free       int64 `json:"free"`
	IsComplete bool  `json:"complete"`
}

<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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
=======
// GetPools returns the page that is nearest to pageIndex. The filter ignores case.
func (dashboard *Dashboard) GetPools(filter string, pageIndex int) Pools {
	scan := dashboard.names.getScan(len(dashboard.config.GetCluster().ListShards()))
	names := selectNames(dashboard.ranking.rankPools(dashboard.config.View.ListBusiestPools()), scan.names, filter)
	document := Pools{
		PageCount: max(1, (len(names)+poolPageSize-1)/poolPageSize), MatchCount: len(names),
		ScanAgeSeconds: time.Since(scan.endedAt).Seconds(), IsScanComplete: scan.isComplete,
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
<<<<<<< HEAD
	for _, distribution := range dashboard.config.View.GetDistributions(names[:min(len(names), maxShownPoolCount)]) {
		pool := Pool{Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, IsComplete: distribution.Complete}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	for _, distribution := range dashboard.config.View.GetDistributions(names) {
		pool := Pool{Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, IsComplete: distribution.Complete}
=======
	document.Page = min(max(pageIndex, 0), document.PageCount-1)
	names = names[document.Page*poolPageSize:]
	for _, distribution := range dashboard.config.View.GetDistributions(names[:min(len(names), poolPageSize)]) {
		pool := Pool{
			Name: distribution.Name, Limit: distribution.Limit, Allocated: distribution.Allocated, Held: distribution.Held, Available: distribution.Available,
			RequestRate: distribution.AttemptRate, IsClosed: distribution.IsClosed, OpensAtMillis: distribution.OpensAtMillis, IsComplete: distribution.Complete,
		}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		for _, site := range distribution.Sites {
			pool.Sites = append(pool.Sites, PoolShare{site.Free, site.Complete})
		}
		document.Pools = append(document.Pools, pool)
	}
	return document
}

<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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
=======
func selectNames(busiestNames, allNames []string, filter string) []string {
	var exact, partial []string
	lowerFilter, isSelected := strings.ToLower(filter), map[string]bool{}
	for index, name := range slices.Concat(busiestNames, allNames) {
		switch lowerName := strings.ToLower(name); {
		case isSelected[name]:
		case lowerName == lowerFilter:
			exact = append(exact, name)
		case strings.Contains(lowerName, lowerFilter):
			partial = append(partial, name)
		}
		if index < len(busiestNames) {
			isSelected[name] = true
		}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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
=======
	return append(exact, partial...)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}
