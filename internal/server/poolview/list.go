package poolview

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxLongScanCount bounds the scans that continue beyond sitePageSize pools of a site, and thus have no bound on their memory.
const maxLongScanCount = 4

// PoolFilter selects the first Limit pools that meet all its conditions. Its zero value selects every pool.
type PoolFilter struct {
	Prefix string
	// Names may repeat a name, and may name pools that do not exist.
	Names []string
	// Cursor is the lowest name of the page.
	Cursor string
	Limit  int
	// SelectsDeleted selects the deleted pools instead, without their figures. Names must then be empty.
	SelectsDeleted bool
}

// PoolPage holds pools, sorted by name.
type PoolPage struct {
	Pools []PoolStatus
	// Complete is false if a shard did not respond, so that figures or pools may be missing.
	Complete bool
	// NextCursor is "" on the last page.
	NextCursor string
	// IsOverloaded is set, alone, if too many lists were in progress.
	IsOverloaded bool
}

// ListPools returns the selected pools. Its cost depends on their number, and not on that of all pools.
func (view *View) ListPools(filter PoolFilter) PoolPage {
	if len(filter.Names) > 0 {
		return view.listNamedPools(filter)
	}
	return view.list.getList(filter.getRange()).makePage()
}

// EncodePools returns encode's result for ListPools. Callers of one scan share it, so that their number does not multiply
// the memory. Each must therefore pass the same function, and none may modify the result.
func (view *View) EncodePools(filter PoolFilter, encode func(PoolPage) []byte) (encoded []byte, isOverloaded bool) {
	if len(filter.Names) > 0 {
		page := view.listNamedPools(filter)
		return encode(page), page.IsOverloaded
	}
	scan := view.list.getList(filter.getRange())
	scan.encodeOnce.Do(func() { scan.encoded = encode(scan.makePage()) })
	return scan.encoded, scan.isOverloaded
}

func (filter PoolFilter) getRange() nameRange {
	return nameRange{prefix: filter.Prefix, cursor: filter.Cursor, limit: filter.Limit, selectsDeleted: filter.SelectsDeleted}
}

func (scan *listScan) makePage() PoolPage {
	page := PoolPage{Pools: make([]PoolStatus, len(scan.pools)), Complete: scan.complete, NextCursor: scan.nextCursor, IsOverloaded: scan.isOverloaded}
	for index, sum := range scan.pools {
		if sum.Deleted {
			page.Pools[index] = PoolStatus{Name: sum.Pool, Complete: scan.complete, IsClosed: true}
		} else {
			page.Pools[index] = makePoolStatus(sum, sum.Free, scan.complete, scan.endedAt.Sub(scan.readAt))
		}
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
	if !view.namedListLimit.admitRead(len(names)) {
		return PoolPage{IsOverloaded: true}
	}
	defer view.namedListLimit.finishRead(len(names))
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

func (view *View) scanCluster(cluster *topology.Cluster, names nameRange, force bool) poolList {
	selectors, rowCount, isLong, isOverloaded := view.getReaders(cluster).selectors, 0, false, false
	sum := newTotals(func(requests []protocol.Request) []protocol.Response {
		if !isLong && rowCount >= sitePageSize {
			if isLong = view.longScanLimit.admitRead(MaxAuditPageSize); !isLong {
				isOverloaded = true
				return slices.Repeat([]protocol.Response{{Code: protocol.CodeOverloaded}}, len(requests))
			}
		}
		responses, pageSize := executeAtSites(selectors, requests, view.readAggregator), 0
		for _, response := range responses {
			if response.Code == protocol.CodeOK {
				pageSize = max(pageSize, len(response.Report.Pools))
			}
		}
		rowCount += pageSize
		return responses
	})
	sum.isOrigin = func(source topology.ShardID, pool string) bool {
		return source.GetSiteIndex() == cluster.GetOrigin(pool).GetSiteIndex()
	}
	query := names.makeQuery(1)
	query.Force = force
	list := scanRange(sum, makeSiteRequests(cluster, query), names.limit, func(counters *protocol.PoolCounters) bool {
		return counters.Deleted == names.selectsDeleted && (names.selectsBusiest || !sum.lacksOrigin(counters.Pool))
	})
	if isOverloaded {
		return poolList{isOverloaded: true}
	}
	if isLong {
		view.longScanLimit.finishRead(MaxAuditPageSize)
	}
	return list
}
