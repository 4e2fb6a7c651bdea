package poolview

import (
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// maxIncompleteAge is how long after its scan ended an incomplete list is served without waiting.
	// It exceeds remoteTimeout, so that a polled list stays fast while a site is unreachable.
	maxIncompleteAge = remoteTimeout + maxStaleness/2
	// maxScanCount bounds the scans that a cache runs at once, over all ranges.
	maxScanCount = 64
	// maxCachedCost bounds the sum of getCost over a cache's lists. It fits three lists of 100,000 pools.
	maxCachedCost = 320_000
)

// nameRange selects the first limit pools whose names have prefix and are not below cursor. A limit of 0 selects all.
type nameRange struct {
	prefix, cursor string
	limit          int
	// selectsBusiest is that of protocol.Query. The sums then omit the shards at which a pool is not among the busiest.
	selectsBusiest bool
	selectsDeleted bool
}

// poolList is the result of one scan.
type poolList struct {
	pools []protocol.PoolCounters // Sorted by name.
	// nextCursor is the name of the first pool after the limit, or "".
	nextCursor string
	readAt     time.Time
	complete   bool
	// isOverloaded is set, alone, if the scan was refused.
	isOverloaded bool
}

// listScan is valid once done is closed.
type listScan struct {
	poolList
	startedAt, endedAt time.Time
	done               chan struct{}

	encodeOnce sync.Once
	encoded    []byte
}

func (scan *listScan) getCost() int { return readBaseCost + len(scan.pools) }

// listCache shares the scans of a range between callers. Unlike a siteCache it scans only when it is read, because a
// scan's cost grows with the number of pools. It runs one scan of a range at a time, so that a slow scan creates no more work.
type listCache struct {
	// scan reads a range. If force is set it bypasses the caches below it; otherwise those must
	// be at most maxAge/2 stale.
	scan      func(names nameRange, force bool) poolList
	maxAge    time.Duration
	scanLimit readLimit

	mutex             sync.Mutex
	running, finished map[nameRange]*listScan
	cachedCost        int
	invalidatedAt     time.Time
}

func newListCache(maxAge time.Duration, scan func(names nameRange, force bool) poolList) *listCache {
	return &listCache{
		scan: scan, maxAge: maxAge, scanLimit: newReadLimit(maxScanCount, viewQueueTimeout),
		running: map[nameRange]*listScan{}, finished: map[nameRange]*listScan{},
	}
}

// getList returns a list that is at most maxAge stale, a recent incomplete one, or a refusal.
func (cache *listCache) getList(names nameRange) *listScan {
	cache.mutex.Lock()
	invalidatedAt := cache.invalidatedAt
	cache.mutex.Unlock()
	return cache.waitForList(names, time.Now(), invalidatedAt, nil)
}

// waitForList is getList for a call that began at calledAt, and that needs a scan which started after invalidatedAt.
// It returns nil at timeout.
func (cache *listCache) waitForList(names nameRange, calledAt, invalidatedAt time.Time, timeout <-chan time.Time) *listScan {
	isUsable := func(list *listScan) bool {
		return list != nil && list.startedAt.After(invalidatedAt) &&
			(!list.startedAt.Before(calledAt) || calledAt.Sub(list.readAt) <= cache.maxAge || !list.complete && calledAt.Sub(list.endedAt) <= maxIncompleteAge)
	}
	for {
		cache.mutex.Lock()
		list, scan := cache.finished[names], cache.running[names]
		if scan == nil && (!isUsable(list) || calledAt.Sub(list.startedAt) > cache.maxAge/2) {
			scan = &listScan{done: make(chan struct{})}
			cache.running[names] = scan
			go cache.runScan(names, scan)
		}
		cache.mutex.Unlock()
		if isUsable(list) {
			return list
		}
		select {
		case <-scan.done:
			if scan.isOverloaded || isUsable(scan) {
				return scan
			}
		case <-timeout:
			return nil
		}
	}
}

// findCompleteList returns a complete list that is at most maxAge stale, or nil. It starts no scan.
func (cache *listCache) findCompleteList(names nameRange) *listScan {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if list := cache.finished[names]; list != nil && list.complete && list.startedAt.After(cache.invalidatedAt) && time.Since(list.readAt) <= cache.maxAge {
		return list
	}
	return nil
}

func (cache *listCache) runScan(names nameRange, scan *listScan) {
	if scan.isOverloaded = !cache.scanLimit.admitRead(MaxAuditPageSize); !scan.isOverloaded {
		cache.mutex.Lock()
		scan.startedAt = time.Now()
		force := scan.startedAt.Sub(cache.invalidatedAt) <= cache.maxAge
		cache.mutex.Unlock()
		scan.poolList, scan.endedAt = cache.scan(names, force), time.Now()
		cache.scanLimit.finishRead(MaxAuditPageSize)
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	close(scan.done)
	if delete(cache.running, names); !scan.isOverloaded {
		cache.storeList(names, scan)
	}
}

// storeList requires the mutex. It makes room by evicting arbitrary lists, since each expires within seconds anyway.
func (cache *listCache) storeList(names nameRange, scan *listScan) {
	cache.evictRange(names)
	for other := range cache.finished {
		if cache.cachedCost+scan.getCost() <= maxCachedCost {
			break
		}
		cache.evictRange(other)
	}
	cache.finished[names] = scan
	cache.cachedCost += scan.getCost()
	time.AfterFunc(maxIncompleteAge, func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if list := cache.finished[names]; list != nil && time.Since(list.endedAt) >= maxIncompleteAge {
			cache.evictRange(names)
		}
	})
}

// evictRange requires the mutex.
func (cache *listCache) evictRange(names nameRange) {
	if list := cache.finished[names]; list != nil {
		cache.cachedCost -= list.getCost()
		delete(cache.finished, names)
	}
}

// invalidate makes the next getList of each range wait for a new scan.
func (cache *listCache) invalidate() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.invalidatedAt = time.Now()
}
