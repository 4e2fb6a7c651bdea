package poolview

import (
	"slices"
	"sync"
	"sync/atomic"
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
	// UnverifiedExcess is the allocated units that the shards reported beyond Allocated. They are oversold, or were counted
	// twice, or an unresponsive shard has freed them. An audit tells which.
	UnverifiedExcess int64
	Held             int64
	// Quarantined is the units that retired shards may have sold. It is 0 unless every shard responds.
	Quarantined int64
	// Available is Limit - Allocated, but at least 0, if Complete is set, and otherwise the rights of the shards that respond.
	Available int64
	// Complete is false if some shards' figures are missing or more than one second old, or may lack a completed release.
	Complete bool
	// IsClosed follows the latest call that a responding shard has, or else this node's clock.
	IsClosed bool
	// OpensAtMillis is 0 once a call has opened or closed the pool.
	OpensAtMillis int64
	Sale          protocol.SaleStatus
	AttemptRate   float64
}

// View is one node's view of all pools. It is safe for concurrent use.
type View struct {
	backend *MapTracker
	readers atomic.Pointer[siteReaders]
	list    *listCache
	// changedPools holds the poolChange of each pool that this node has changed, until the site caches have
	// seen the change or have evicted the pool.
	changedPools sync.Map

	auditLimit, namedListLimit, longScanLimit readLimit
}

type poolChange uint8

const (
	poolCreated poolChange = iota
	poolDeleted
)

// New returns a view that reads through backend. It sends nothing until it is read.
func New(backend Backend) *View {
	view := &View{
		backend:        NewMapTracker(backend, 0),
		auditLimit:     newReadLimit(viewPageCount, viewQueueTimeout),
		namedListLimit: newReadLimit(namedPageCount, viewQueueTimeout),
		longScanLimit:  newReadLimit(maxLongScanCount, viewQueueTimeout),
	}
	view.readers.Store(&siteReaders{})
	view.list = newListCache(maxStaleness, view.scanSites)
	return view
}

// siteReaders is immutable, and indexed by site.
type siteReaders struct {
	selectors []*aggregatorSelector
	caches    []*siteCache
}

// getReaders returns the readers of the sites of cluster.
func (view *View) getReaders(cluster *topology.Cluster) siteReaders {
	for {
		readers, siteCount := view.readers.Load(), len(cluster.Sites)
		siteIndex := len(readers.caches)
		if siteIndex >= siteCount {
			return siteReaders{readers.selectors[:siteCount], readers.caches[:siteCount]}
		}
		selector := &aggregatorSelector{siteIndex: siteIndex, shardCount: cluster.Sites[siteIndex].GetInitialShardCount()}
		cache := newSiteCache(viewRefreshInterval, func(pools []string) totals {
			sum := newTotals(nil)
			sum.addResponse(topology.MakeShardID(siteIndex, 0), view.readAggregator(selector, protocol.Query{Pools: pools}))
			return *sum
		})
		view.readers.CompareAndSwap(readers, &siteReaders{append(slices.Clip(readers.selectors), selector), append(slices.Clip(readers.caches), cache)})
	}
}

// RecordCreation makes later reads of this view show a pool that was just created.
func (view *View) RecordCreation(pool string) {
	view.list.invalidate()
	if _, isRecorded := view.changedPools.LoadOrStore(pool, poolCreated); !isRecorded {
		time.AfterFunc(maxStaleness, func() { view.changedPools.CompareAndDelete(pool, poolCreated) })
	}
}

// RecordDeletion makes later reads of this view omit a pool that was just deleted.
func (view *View) RecordDeletion(pool string) {
	view.list.invalidate()
	view.changedPools.Store(pool, poolDeleted)
	time.AfterFunc(idleTimeout, func() { view.changedPools.Delete(pool) })
}

// GetPool returns a pool's status. The code is CodeOK, CodePoolNotFound or CodeHomeUnreachable.
func (view *View) GetPool(pool string) (PoolStatus, protocol.Code) {
	distribution, code := view.GetDistribution(pool)
	return distribution.PoolStatus, code
}

// GetDistribution is GetPool with the rights of each site.
func (view *View) GetDistribution(pool string) (Distribution, protocol.Code) {
	if change, _ := view.changedPools.Load(pool); change == poolDeleted {
		return Distribution{}, protocol.CodePoolNotFound
	}
	notBefore := time.Now().Add(-maxStaleness)
	cluster := view.backend.GetCluster()
	origin := cluster.GetOrigin(pool)
	// An unknown name goes straight to its origin, so "not found" is never stale and never cached.
	var originCounters protocol.PoolCounters
	if !view.getReaders(cluster).caches[origin.GetSiteIndex()].hasPool(pool) {
		requests := makeRequests(protocol.OperationReadPools, []topology.ShardID{origin}, protocol.Query{Pools: []string{pool}})
		originReport := newTotals(nil)
		originReport.addResponse(origin, executeWithin(view.backend, statusTimeout, requests...)[0])
		if originCounters = originReport.pools[pool]; originCounters.Deleted || originReport.complete && originCounters.Pool == "" {
			return Distribution{}, protocol.CodePoolNotFound
		}
	}

	readings := view.readSites(make([]reading, 0, 8), pool, notBefore)
	if originSite := &readings[origin.GetSiteIndex()]; originSite.counters.Pool == "" {
		*originSite = reading{counters: originCounters, readAt: notBefore}
	}
	return makeDistribution(readings, notBefore)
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

// readSites returns one reading per site, in the memory of readings.
func (view *View) readSites(readings []reading, pool string, notBefore time.Time) []reading {
	isMapCurrent := view.backend.ReadAllShards(func(cluster *topology.Cluster) {
		readings = readCaches(readings[:0], view.getReaders(cluster).caches, pool, notBefore)
	})
	for index := range readings {
		readings[index].complete = readings[index].complete && isMapCurrent
	}
	return readings
}

func readCaches(readings []reading, caches []*siteCache, pool string, notBefore time.Time) []reading {
	// The first pass starts every site's fetch, so that the waits of the second pass overlap.
	mustWait := false
	for _, site := range caches {
		reading, updated := site.tryRead(pool, notBefore)
		readings, mustWait = append(readings, reading), mustWait || updated != nil
	}
	if mustWait {
		deadline := time.Now().Add(statusTimeout)
		for siteIndex, site := range caches {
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
	quarantined := getQuarantined(&sum, complete)
	complete = complete && !sum.HadDetachedHandoff && quarantined == 0
	limit, allocated := max(getLimit(&sum, complete), 0), max(sum.Allocated, 0)
	if isConsistent := complete && !sum.HasRecentCredit && readDuration < protocol.RecentCreditInterval; !isConsistent {
		allocated = min(allocated, limit)
	}
	available := max(limit-allocated, 0)
	if !complete {
		// The unresponsive shards may have sold all their rights, or have freed units that the others count as allocated.
		available = min(currentFree, limit)
		allocated = min(allocated, limit-available)
	}
	return PoolStatus{
		Name: sum.Pool, Limit: limit, Allocated: allocated, Held: min(sum.Held, allocated), Available: available, Complete: complete,
		Quarantined: max(quarantined, 0), UnverifiedExcess: max(sum.Allocated-allocated, 0), AttemptRate: float64(sum.AttemptRate),
		IsClosed: !sum.Sale.IsOpen("", time.Now().UnixMilli()), Sale: sum.Sale, OpensAtMillis: sum.Sale.OpensAtMillis,
	}
}
