package poolview

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

<<<<<<< HEAD
// maxIncompleteAge is how long after its scan ended an incomplete list is served without waiting.
// It exceeds remoteTimeout, so that a polled list stays fast while a site is unreachable.
const maxIncompleteAge = remoteTimeout + maxStaleness/2

// poolList is the result of one scan.
type poolList struct {
	pools                      []protocol.PoolCounters // Sorted by name.
	startedAt, readAt, endedAt time.Time
	complete                   bool

	encodeOnce sync.Once
	encoded    []byte
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// maxIncompleteAge is how long after its scan ended an incomplete list is served without waiting.
// It exceeds remoteTimeout, so that a polled list stays fast while a site is unreachable.
const maxIncompleteAge = remoteTimeout + maxStaleness/2

// poolList is the result of one scan. Except for startedAt, its fields are valid once done is closed.
type poolList struct {
	startedAt time.Time
	done      chan struct{}

	pools    []protocol.PoolCounters // Sorted by name.
	readAt   time.Time
	endedAt  time.Time
	complete bool
=======
// PoolFilter selects the first Limit pools that meet all its conditions. Its zero value selects every pool.
type PoolFilter struct {
	Prefix string
	// Names may repeat a name, and may name pools that do not exist.
	Names []string
	// Cursor is the lowest name of the page.
	Cursor string
	Limit  int
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

// PoolPage holds pools, sorted by name.
type PoolPage struct {
	Pools []PoolStatus
	// Complete is false if a shard did not respond, so that figures or pools may be missing.
	Complete bool
	// NextCursor is "" on the last page.
	NextCursor string
}

// ListPools returns the selected pools. Its cost depends on their number, and not on that of all pools.
func (view *View) ListPools(filter PoolFilter) PoolPage {
	if len(filter.Names) > 0 {
		return view.listNamedPools(filter)
	}
	list := view.list.getList(nameRange{prefix: filter.Prefix, cursor: filter.Cursor, limit: filter.Limit})
	page := PoolPage{Pools: make([]PoolStatus, len(list.pools)), Complete: list.complete, NextCursor: list.nextCursor}
	for index, sum := range list.pools {
		page.Pools[index] = makePoolStatus(sum, sum.Free, list.complete)
	}
	return page
}

// ListBusiestPools returns a lower bound on the attempts per second of each pool that is among a shard's busiest.
func (view *View) ListBusiestPools() map[string]float64 {
	rates := map[string]float64{}
	for _, sum := range view.list.getList(nameRange{selectsBusiest: true}).pools {
		rates[sum.Pool] = float64(sum.AttemptRate)
	}
	return rates
}

// listNamedPools reads the caches that GetPool uses, so a polled page sends no message of its own.
func (view *View) listNamedPools(filter PoolFilter) PoolPage {
	names := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(filter.Names))), func(name string) bool {
		return name < filter.Cursor || !strings.HasPrefix(name, filter.Prefix)
	})
	cluster, notBefore := view.backend.GetCluster(), time.Now().Add(-maxStaleness)
	view.prefetchPools(names, notBefore)
	page := PoolPage{Pools: make([]PoolStatus, 0, len(names)), Complete: true}
	var readings []reading
	for _, name := range names {
		readings = view.readSites(readings[:0], name, notBefore)
		status, code := sumReadings(readings, notBefore)
		if _, isChanged := view.changedPools.Load(name); isChanged {
			status, code = view.GetPool(name)
		} else if origin := &readings[cluster.GetOrigin(name).GetSiteIndex()]; origin.complete && origin.counters.Pool == "" {
			code = protocol.CodePoolNotFound
		}
		if code == protocol.CodeOK && filter.Limit > 0 && len(page.Pools) == filter.Limit {
			page.NextCursor = name
			break
		}
		if code == protocol.CodeOK {
			page.Pools = append(page.Pools, status)
		}
		page.Complete = page.Complete && (status.Complete || code == protocol.CodePoolNotFound)
	}
	return page
}

<<<<<<< HEAD
// listCache shares scans of all pools between callers. Unlike a siteCache it scans only when it is read, because a
// scan's cost grows with the number of pools. It runs one at a time, so that a slow scan creates no more work.
type listCache struct {
	// scan reads every pool. If force is set it bypasses the caches below it; otherwise those must
	// be at most maxAge/2 stale.
	scan   func(force bool) totals
	maxAge time.Duration

	mutex sync.Mutex
	// scanDone is nil unless a scan runs, and is closed at its end.
	scanDone      chan struct{}
	lastFinished  *poolList
	invalidatedAt time.Time
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// listCache shares scans of all pools between callers. Unlike a siteCache it scans only when it is
// read, because a scan's cost grows with the number of pools.
type listCache struct {
	// scan reads every pool. If force is set it bypasses the caches below it; otherwise those must
	// be at most maxAge/2 stale.
	scan   func(force bool) totals
	maxAge time.Duration

	mutex         sync.Mutex
	lastStarted   *poolList
	lastFinished  *poolList
	invalidatedAt time.Time
	// paged is the newest list of which a page was served, most recently at pagedAt.
	paged   *poolList
	pagedAt time.Time
=======
// prefetchPools lets the pools that are not cached share one fetch.
func (view *View) prefetchPools(pools []string, notBefore time.Time) {
	for _, site := range view.getReaders(view.backend.GetCluster()).caches {
		for _, pool := range pools {
			site.tryRead(pool, notBefore)
		}
	}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
// getList returns a list that is at most maxAge stale, or a recent incomplete one.
func (cache *listCache) getList() *poolList {
	cache.mutex.Lock()
	invalidatedAt := cache.invalidatedAt
	cache.mutex.Unlock()
	return cache.waitForList(time.Now(), invalidatedAt, nil)
}

// waitForList is getList for a call that began at calledAt, and that needs a scan which started after invalidatedAt.
// It returns nil at timeout.
func (cache *listCache) waitForList(calledAt, invalidatedAt time.Time, timeout <-chan time.Time) *poolList {
	for {
		cache.mutex.Lock()
		list := cache.lastFinished
		isUsable := list != nil && list.startedAt.After(invalidatedAt) &&
			(!list.startedAt.Before(calledAt) || calledAt.Sub(list.readAt) <= cache.maxAge || !list.complete && calledAt.Sub(list.endedAt) <= maxIncompleteAge)
		if cache.scanDone == nil && (!isUsable || calledAt.Sub(list.startedAt) > cache.maxAge/2) {
			cache.scanDone = make(chan struct{})
			go cache.runScan(time.Now(), time.Since(cache.invalidatedAt) <= cache.maxAge)
		}
		scanDone := cache.scanDone
		cache.mutex.Unlock()
		if isUsable {
			return list
		}
		select {
		case <-scanDone:
		case <-timeout:
			return nil
		}
	}
}

// findCompleteList returns a complete list that is at most maxAge stale, or nil. It starts no scan.
func (cache *listCache) findCompleteList() *poolList {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if list := cache.lastFinished; list != nil && list.complete && list.startedAt.After(cache.invalidatedAt) && time.Since(list.readAt) <= cache.maxAge {
		return list
	}
	return nil
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// getList returns a list that is at most maxAge stale, or a recent incomplete one.
func (cache *listCache) getList() *poolList {
	cache.mutex.Lock()
	now := time.Now()
	if cache.lastStarted == nil || now.Sub(cache.lastStarted.startedAt) > cache.maxAge/2 {
		cache.lastStarted = &poolList{startedAt: now, done: make(chan struct{})}
		go cache.runScan(cache.lastStarted, now.Sub(cache.invalidatedAt) <= cache.maxAge)
	}
	started, finished := cache.lastStarted, cache.lastFinished
	cache.mutex.Unlock()
	if finished != nil && (now.Sub(finished.readAt) <= cache.maxAge || !finished.complete && now.Sub(finished.endedAt) <= maxIncompleteAge) {
		return finished
	}
	<-started.done
	return started
}

// getListForPage is getList, except that later pages continue a list that is being read. A scan that takes
// longer than maxAge would otherwise be repeated for each page.
func (cache *listCache) getListForPage(isFirstPage bool) *poolList {
	cache.mutex.Lock()
	list, isContinued := cache.paged, !isFirstPage && time.Since(cache.pagedAt) <= remoteTimeout
	cache.mutex.Unlock()
	if !isContinued {
		list = cache.getList()
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.paged == nil || !list.startedAt.Before(cache.paged.startedAt) {
		cache.paged, cache.pagedAt = list, time.Now()
	}
	return list
=======
// scanSites sums a range of undeleted pools over all sites.
func (view *View) scanSites(names nameRange, force bool) (list poolList) {
	isMapCurrent := view.backend.ReadAllShards(func(cluster *topology.Cluster) { list = view.scanCluster(cluster, names, force) })
	list.complete = list.complete && isMapCurrent
	return list
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
func (cache *listCache) runScan(startedAt time.Time, force bool) {
	sum := cache.scan(force)
	list := &poolList{pools: sum.listSorted(), startedAt: startedAt, readAt: sum.readAt, endedAt: time.Now(), complete: sum.complete}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	close(cache.scanDone)
	cache.scanDone, cache.lastFinished = nil, list
}

// invalidate makes the next getList wait for a new scan.
func (cache *listCache) invalidate() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.invalidatedAt = time.Now()
}

// ListPools returns the status of every pool, sorted by name, and whether every shard answered.
func (view *View) ListPools() (pools []PoolStatus, complete bool) {
	return view.list.getList().makeStatuses()
}

// EncodePools returns encode's result for ListPools. Callers of one scan share it, so that their number does not multiply
// the memory. Each must therefore pass the same function, and none may modify the result.
func (view *View) EncodePools(encode func(pools []PoolStatus, complete bool) []byte) []byte {
	list := view.list.getList()
	list.encodeOnce.Do(func() { list.encoded = encode(list.makeStatuses()) })
	return list.encoded
}

func (list *poolList) makeStatuses() (pools []PoolStatus, complete bool) {
	pools = make([]PoolStatus, 0, len(list.pools))
	for _, sum := range list.pools {
		if !sum.Deleted {
			pools = append(pools, makePoolStatus(sum, sum.Free, list.complete, list.endedAt.Sub(list.readAt)))
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (cache *listCache) runScan(list *poolList, force bool) {
	defer close(list.done)
	sum := cache.scan(force)
	list.pools, list.readAt, list.endedAt, list.complete = sum.listSorted(), sum.readAt, time.Now(), sum.complete
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if list.startedAt.After(cache.invalidatedAt) && (cache.lastFinished == nil || list.startedAt.After(cache.lastFinished.startedAt)) {
		cache.lastFinished = list
	}
}

// invalidate makes the next getList wait for a new scan.
func (cache *listCache) invalidate() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.lastStarted, cache.lastFinished, cache.invalidatedAt = nil, nil, time.Now()
}

// ListPools returns the status of every pool, sorted by name, and whether every shard answered.
func (view *View) ListPools() (pools []PoolStatus, complete bool) {
	list := view.list.getList()
	pools = make([]PoolStatus, 0, len(list.pools))
	for _, sum := range list.pools {
		if !sum.Deleted {
			pools = append(pools, makePoolStatus(sum, sum.Free, list.complete))
=======
func (view *View) scanCluster(cluster *topology.Cluster, names nameRange, force bool) (list poolList) {
	sum, hasOrigin := newTotals(), map[string]bool{}
	sum.observeRow = func(source topology.ShardID, pool string) {
		if source.GetSiteIndex() == cluster.GetOrigin(pool).GetSiteIndex() {
			hasOrigin[pool] = true
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
	}
	query := names.makeQuery(1)
	query.Force = force
	readAggregators(query, view.getReaders(cluster).selectors, func(requests []protocol.Request) totals {
		list = scanRange(sum, view.backend, remoteTimeout, requests, names.limit, func(counters *protocol.PoolCounters) bool {
			// A pool that was created after its origin's site was read would have a limit of 0.
			return !counters.Deleted && (hasOrigin[counters.Pool] || !sum.complete || names.selectsBusiest)
		})
		return *sum
	})
	return list
}
