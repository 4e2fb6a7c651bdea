package poolview

import (
	"sync"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxStaleness is the greatest age, at the start of a call, of figures reported as complete.
	maxStaleness        = time.Second
	viewRefreshInterval = 300 * time.Millisecond
	// remoteTimeout bounds a request that may cross sites. It outlasts a leader election.
	remoteTimeout = 2 * time.Second
	// statusTimeout bounds a status read's wait for a refresh.
	statusTimeout = time.Second
)

// PoolStatus holds a pool's cluster-wide figures.
type PoolStatus struct {
	Name      string
	Limit     int64
	Allocated int64
	Held      int64
	// Available is Limit - Allocated, but at least 0, if Complete is set, and otherwise the rights of the shards that answer.
	Available int64
	// Complete is false if some shards' figures are missing or more than one second old, or may lack a completed release.
	Complete bool
}

// View is one node's view of all pools. It is safe for concurrent use.
type View struct {
	backend    Backend
	selectors  []*aggregatorSelector
	sites      []*siteCache
	list       listCache
	auditLimit auditLimit
	// deletedPools is the set of pools deleted through this node in the last idleTimeout. After
	// that the site caches have seen the tombstone, or have evicted the pool.
	deletedPools sync.Map
}

// New returns a view that reads through backend. It sends nothing until it is read.
func New(backend Backend) *View {
	view := &View{backend: backend, auditLimit: newAuditLimit(viewPageCount, viewQueueTimeout)}
	for siteIndex, site := range backend.GetCluster().Sites {
		selector := &aggregatorSelector{siteIndex: siteIndex, shardCount: site.ShardCount}
		view.selectors = append(view.selectors, selector)
		view.sites = append(view.sites, newSiteCache(viewRefreshInterval, func(pools []string) totals {
			return readAggregator(backend, protocol.Query{Pools: pools}, selector)
		}))
	}
	view.list = listCache{maxAge: maxStaleness, scan: view.scanSites}
	return view
}

// RecordCreation makes later reads of this view show a pool that was just created.
func (view *View) RecordCreation() { view.list.invalidate() }

// RecordDeletion makes later reads of this view omit a pool that was just deleted.
func (view *View) RecordDeletion(pool string) {
	view.list.invalidate()
	view.deletedPools.Store(pool, struct{}{})
	time.AfterFunc(idleTimeout, func() { view.deletedPools.Delete(pool) })
}

// GetPool returns a pool's status. The code is CodeOK, CodePoolNotFound or CodeHomeUnreachable.
func (view *View) GetPool(pool string) (PoolStatus, protocol.Code) {
	if _, deleted := view.deletedPools.Load(pool); deleted {
		return PoolStatus{}, protocol.CodePoolNotFound
	}
	notBefore := time.Now().Add(-maxStaleness)
	origin := view.backend.GetCluster().GetOrigin(pool)
	// An unknown name goes straight to its origin, so "not found" is never stale and never cached.
	var originCounters protocol.PoolCounters
	if !view.sites[origin.GetSiteIndex()].hasPool(pool) {
		requests := makeRequests(protocol.OperationReadPools, []topology.ShardID{origin}, protocol.Query{Pools: []string{pool}})
		originReport := sumPages(view.backend, statusTimeout, requests)
		if originCounters = originReport.pools[pool]; originCounters.Deleted || originReport.complete && originCounters.Pool == "" {
			return PoolStatus{}, protocol.CodePoolNotFound
		}
	}

	readings := view.readSites(make([]reading, 0, 8), pool, notBefore)
	if originSite := &readings[origin.GetSiteIndex()]; originSite.counters.Pool == "" {
		*originSite = reading{counters: originCounters, readAt: notBefore}
	}
	return sumReadings(readings, notBefore)
}

// sumReadings returns the status and the code of GetPool for one reading per site.
func sumReadings(readings []reading, notBefore time.Time) (PoolStatus, protocol.Code) {
	var sum protocol.PoolCounters
	var currentFree int64
	complete := true
	for _, reading := range readings {
		sum, complete = addCounters(sum, reading.counters), complete && reading.complete
		if !reading.isRetained && !reading.readAt.Before(notBefore) {
			currentFree += reading.counters.Free
		}
	}
	switch {
	case sum.Deleted:
		return PoolStatus{}, protocol.CodePoolNotFound
	case sum.Pool == "":
		return PoolStatus{}, protocol.CodeHomeUnreachable
	}
	return makePoolStatus(sum, currentFree, complete, time.Since(notBefore)), protocol.CodeOK
}

// readSites appends one reading per site.
func (view *View) readSites(readings []reading, pool string, notBefore time.Time) []reading {
	// The first pass starts every site's fetch, so that the waits of the second pass overlap.
	mustWait := false
	for _, site := range view.sites {
		reading, updated := site.tryRead(pool, notBefore)
		readings, mustWait = append(readings, reading), mustWait || updated != nil
	}
	if mustWait {
		deadline := time.Now().Add(statusTimeout)
		for siteIndex, site := range view.sites {
			readings[siteIndex] = site.read(pool, notBefore, deadline)
		}
	}
	return readings
}

// makePoolStatus keeps 0 <= held <= allocated <= limit, unless the pool is proven to be oversold. The raw sums can break
// that order: a shard's allocated count can be negative, and a unit that is released at one shard and granted at another
// between their reads is counted twice. That takes a credit during readDuration, which spans all the reads.
// currentFree is the part of sum.Free that is not stale.
func makePoolStatus(sum protocol.PoolCounters, currentFree int64, complete bool, readDuration time.Duration) PoolStatus {
	complete = complete && !sum.HadDetachedHandoff
	limit, allocated := max(getLimit(&sum, complete), 0), max(sum.Allocated, 0)
	if isConsistent := complete && !sum.HasRecentCredit && readDuration < protocol.RecentCreditInterval; !isConsistent {
		allocated = min(allocated, limit)
	}
	available := max(limit-allocated, 0)
	if !complete {
		// The silent shards may have sold all their rights, or have freed units that the others count as allocated.
		available = min(currentFree, limit)
		allocated = min(allocated, limit-available)
	}
	return PoolStatus{Name: sum.Pool, Limit: limit, Allocated: allocated, Held: min(sum.Held, allocated), Available: available, Complete: complete}
}
