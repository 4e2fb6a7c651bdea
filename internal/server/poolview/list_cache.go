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
	// Scans of one range overlap, so that one that awaits its timeout does not delay recovery. Without
	// maxOverlappingScans, slow scans would start more scans.
	maxOverlappingScans = 4
)

// nameRange selects the first limit pools whose names have prefix and are not below cursor. A limit of 0 selects all.
type nameRange struct {
	prefix, cursor string
	limit          int
	// selectsBusiest is that of protocol.Query. The sums then omit the shards at which a pool is not among the busiest.
	selectsBusiest bool
}

// poolList is the result of one scan.
type poolList struct {
	pools []protocol.PoolCounters // Sorted by name.
	// nextCursor is the name of the first pool after the limit, or "".
	nextCursor string
	readAt     time.Time
	complete   bool
}

// listScan has a poolList and an endedAt once done is closed.
type listScan struct {
	poolList
	// startedAt is zero while the scan waits for a slot.
	startedAt, endedAt time.Time
	done               chan struct{}
}

type rangeScans struct {
	slots                chan struct{}
	newest, lastFinished *listScan
}

// listCache shares the scans of a range between callers. Unlike a siteCache it scans only when it is
// read, because a scan's cost grows with the number of pools.
type listCache struct {
	// scan reads a range. If force is set it bypasses the caches below it; otherwise those must
	// be at most maxAge/2 stale.
	scan   func(names nameRange, force bool) poolList
	maxAge time.Duration

	mutex         sync.Mutex
	ranges        map[nameRange]*rangeScans
	invalidatedAt time.Time
}

// getList returns a list that is at most maxAge stale, or a recent incomplete one.
func (cache *listCache) getList(names nameRange) *poolList {
	cache.mutex.Lock()
	now, scans := time.Now(), cache.openRange(names)
	if newest := scans.newest; newest == nil || !newest.startedAt.IsZero() && now.Sub(newest.startedAt) > cache.maxAge/2 {
		scans.newest = &listScan{done: make(chan struct{})}
		go cache.runScan(names, scans, scans.newest, now.Sub(cache.invalidatedAt) <= cache.maxAge)
	}
	newest, finished := scans.newest, scans.lastFinished
	cache.mutex.Unlock()
	if finished != nil && (now.Sub(finished.readAt) <= cache.maxAge || !finished.complete && now.Sub(finished.endedAt) <= maxIncompleteAge) {
		return &finished.poolList
	}
	<-newest.done
	return &newest.poolList
}

func (cache *listCache) openRange(names nameRange) *rangeScans {
	if cache.ranges == nil {
		cache.ranges = map[nameRange]*rangeScans{}
	}
	if cache.ranges[names] == nil {
		cache.ranges[names] = &rangeScans{slots: make(chan struct{}, maxOverlappingScans)}
	}
	return cache.ranges[names]
}

func (cache *listCache) runScan(names nameRange, scans *rangeScans, scan *listScan, force bool) {
	defer close(scan.done)
	scans.slots <- struct{}{}
	cache.mutex.Lock()
	scan.startedAt = time.Now()
	cache.mutex.Unlock()
	scan.poolList, scan.endedAt = cache.scan(names, force), time.Now()
	<-scans.slots

	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if scans.lastFinished == nil || scan.startedAt.After(scans.lastFinished.startedAt) {
		scans.lastFinished = scan
	}
	startedAt := scan.startedAt // The timer must not retain the scan's pools.
	time.AfterFunc(maxIncompleteAge, func() { cache.evictRange(names, startedAt) })
}

// evictRange drops a range unless it has a scan that started after startedAt.
func (cache *listCache) evictRange(names nameRange, startedAt time.Time) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if scans := cache.ranges[names]; scans != nil && scans.newest.startedAt.Equal(startedAt) {
		delete(cache.ranges, names)
	}
}

// invalidate makes the next getList of each range wait for a new scan.
func (cache *listCache) invalidate() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.ranges, cache.invalidatedAt = nil, time.Now()
}
