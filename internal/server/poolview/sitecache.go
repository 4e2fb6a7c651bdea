package poolview

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// idleTimeout is how long a pool is refreshed after its last read.
	idleTimeout = 10 * time.Second
	// A cache of more than largePoolCount pools uses shortIdleTimeout, so that a caller who reads
	// every pool once costs a few refreshes per pool.
	largePoolCount   = 2000
	shortIdleTimeout = time.Second
	// minFetchInterval groups the first reads of many pools into one fetch.
	minFetchInterval = 2 * time.Millisecond
	// maxPoolsPerFetch bounds the time that one request occupies a shard's event loop.
	maxPoolsPerFetch = 500
	// While fetches of maxFetchedPools are in progress, no periodic refresh starts, so that a slow site gets no more work.
	maxFetchedPools = 8 * maxPoolsPerFetch
)

// reading is one site's part of one pool.
type reading struct {
	// counters.Pool is "" if no shard that responded has a record of the pool.
	counters protocol.PoolCounters
	readAt   time.Time
	complete bool
	// isRetained is set if counters come from an earlier fetch than readAt.
	isRetained bool
}

type cacheEntry struct {
	reading reading
	// used is set by each read and cleared by each periodic refresh.
	used   atomic.Bool
	usedAt time.Time
}

// siteCache holds one site's totals of the pools that were read recently. It refreshes all of them
// together, so its message rate depends on neither the read rate nor the pool count. Its goroutine
// runs only while it holds a pool.
type siteCache struct {
	// fetch reads the site. It may be called concurrently.
	fetch           func(pools []string) totals
	refreshInterval time.Duration
	poolAdded       chan struct{}
	// fetchedPoolCount sums the pools of the fetches in progress.
	fetchedPoolCount atomic.Int64

	mutex      sync.RWMutex
	entries    map[string]*cacheEntry
	addedPools []string
	// failing is set while the site does not respond in time. Readers then wait only for a pool's first fetch.
	failing bool
	// updated is closed and replaced after each fetch.
	updated chan struct{}
}

func newSiteCache(refreshInterval time.Duration, fetch func(pools []string) totals) *siteCache {
	return &siteCache{
		fetch:           fetch,
		refreshInterval: refreshInterval,
		poolAdded:       make(chan struct{}, 1),
		entries:         map[string]*cacheEntry{},
		updated:         make(chan struct{}),
	}
}

// tryRead returns the pool's last reading, and starts to refresh the pool if it is new. The reading
// is complete only if it was taken after notBefore. If a better one is worth waiting for, updated is
// a channel that closes after the next fetch.
func (cache *siteCache) tryRead(pool string, notBefore time.Time) (result reading, updated <-chan struct{}) {
	cache.mutex.RLock()
	entry := cache.entries[pool]
	if entry == nil {
		cache.mutex.RUnlock()
		cache.addPool(pool)
		return cache.tryRead(pool, notBefore)
	}
	defer cache.mutex.RUnlock()
	if !entry.used.Load() {
		entry.used.Store(true)
	}
	result = entry.reading
	if result.readAt.Before(notBefore) {
		result.complete = false
		if !cache.failing || result.readAt.IsZero() {
			return result, cache.updated
		}
	}
	return result, nil
}

// read is like tryRead, but waits until deadline for a reading taken after notBefore. It waits siteTimeout longer for
// a pool's first fetch, which has the figures of the responding shards only once the others have timed out.
func (cache *siteCache) read(pool string, notBefore, deadline time.Time) reading {
	for {
		result, updated := cache.tryRead(pool, notBefore)
		if updated == nil {
			return result
		}
		timeout := time.Until(deadline)
		if result.readAt.IsZero() {
			timeout += siteTimeout
		}
		select {
		case <-updated:
		case <-time.After(timeout):
			cache.mutex.Lock()
			cache.failing = true
			cache.mutex.Unlock()
			return result
		}
	}
}

// hasPool reports whether the pool is cached and the site has a record of it.
func (cache *siteCache) hasPool(pool string) bool {
	cache.mutex.RLock()
	defer cache.mutex.RUnlock()
	entry := cache.entries[pool]
	return entry != nil && entry.reading.counters.Pool != ""
}

func (cache *siteCache) addPool(pool string) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.entries[pool] != nil {
		return
	}
	if len(cache.entries) == 0 {
		cache.failing = false
		go cache.runRefreshLoop()
	}
	cache.entries[pool] = &cacheEntry{usedAt: time.Now()}
	cache.addedPools = append(cache.addedPools, pool)
	select {
	case cache.poolAdded <- struct{}{}:
	default:
	}
}

func (cache *siteCache) runRefreshLoop() {
	ticker := time.NewTicker(cache.refreshInterval)
	defer ticker.Stop()
	for {
		var pools []string
		select {
		case <-cache.poolAdded:
			pools = cache.takeAddedPools()
		case <-ticker.C:
			if pools = cache.evictIdlePools(); len(pools) == 0 {
				return
			}
			if cache.fetchedPoolCount.Load() >= maxFetchedPools {
				continue
			}
		}
		// Fetches overlap, so that one that awaits its timeout does not delay recovery.
		cache.fetchedPoolCount.Add(int64(len(pools)))
		for chunk := range slices.Chunk(pools, maxPoolsPerFetch) {
			go cache.refreshPools(chunk)
		}
		time.Sleep(minFetchInterval)
	}
}

func (cache *siteCache) takeAddedPools() []string {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	pools := cache.addedPools
	cache.addedPools = nil
	return pools
}

// evictIdlePools returns the pools that remain.
func (cache *siteCache) evictIdlePools() []string {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	now, timeout := time.Now(), idleTimeout
	if len(cache.entries) > largePoolCount {
		timeout = shortIdleTimeout
	}
	pools := make([]string, 0, len(cache.entries))
	for pool, entry := range cache.entries {
		if entry.used.Swap(false) {
			entry.usedAt = now
		}
		if now.Sub(entry.usedAt) > timeout {
			delete(cache.entries, pool)
		} else {
			pools = append(pools, pool)
		}
	}
	return pools
}

func (cache *siteCache) refreshPools(pools []string) {
	sum := cache.fetch(pools)
	cache.fetchedPoolCount.Add(-int64(len(pools)))
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.failing = !sum.complete
	for _, pool := range pools {
		entry := cache.entries[pool]
		if entry == nil || entry.reading.complete && sum.readAt.Before(entry.reading.readAt) {
			continue
		}
		counters, found := sum.pools[pool]
		isRetained := !found && !sum.complete
		if isRetained {
			counters = entry.reading.counters // The last known figures are the best estimate.
		}
		entry.reading = reading{counters: counters, readAt: sum.readAt, complete: sum.complete, isRetained: isRetained}
	}
	close(cache.updated)
	cache.updated = make(chan struct{})
}
