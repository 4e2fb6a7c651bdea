package poolview

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// PoolFilter selects the first Limit pools that meet all its conditions. Its zero value selects every pool.
type PoolFilter struct {
	Prefix string
	// Names may repeat a name, and may name pools that do not exist.
	Names []string
	// Cursor is the lowest name of the page.
	Cursor string
	Limit  int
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

// prefetchPools lets the pools that are not cached share one fetch.
func (view *View) prefetchPools(pools []string, notBefore time.Time) {
	for _, site := range view.getReaders(view.backend.GetCluster()).caches {
		for _, pool := range pools {
			site.tryRead(pool, notBefore)
		}
	}
}

// scanSites sums a range of undeleted pools over all sites.
func (view *View) scanSites(names nameRange, force bool) (list poolList) {
	isMapCurrent := view.backend.ReadAllShards(func(cluster *topology.Cluster) { list = view.scanCluster(cluster, names, force) })
	list.complete = list.complete && isMapCurrent
	return list
}

func (view *View) scanCluster(cluster *topology.Cluster, names nameRange, force bool) (list poolList) {
	sum, hasOrigin := newTotals(), map[string]bool{}
	sum.observeRow = func(source topology.ShardID, pool string) {
		if source.GetSiteIndex() == cluster.GetOrigin(pool).GetSiteIndex() {
			hasOrigin[pool] = true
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
