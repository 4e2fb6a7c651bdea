package poolview

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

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
}

// listFrom returns the pools whose names are not below firstName.
func (list *poolList) listFrom(firstName string) []protocol.PoolCounters {
	start, _ := slices.BinarySearchFunc(list.pools, firstName, func(counters protocol.PoolCounters, name string) int {
		return strings.Compare(counters.Pool, name)
	})
	return list.pools[start:]
}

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
}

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
}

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
		}
	}
	return pools, list.complete
}
