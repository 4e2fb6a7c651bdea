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

// poolList is the result of one scan.
type poolList struct {
	pools                      []protocol.PoolCounters // Sorted by name.
	startedAt, readAt, endedAt time.Time
	complete                   bool

	encodeOnce sync.Once
	encoded    []byte
}

// listFrom returns the pools whose names are not below firstName.
func (list *poolList) listFrom(firstName string) []protocol.PoolCounters {
	start, _ := slices.BinarySearchFunc(list.pools, firstName, func(counters protocol.PoolCounters, name string) int {
		return strings.Compare(counters.Pool, name)
	})
	return list.pools[start:]
}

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
}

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
}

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
		}
	}
	return pools, list.complete
}
