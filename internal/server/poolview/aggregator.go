package poolview

import (
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// An aggregator's age, one inter-site round trip and viewRefreshInterval add up to a View's
	// staleness, which must stay below maxStaleness.
	aggregatorRefreshInterval = 200 * time.Millisecond
	maxAggregatorAge          = 400 * time.Millisecond
	// siteTimeout bounds a request inside a site.
	siteTimeout  = time.Second
	sitePageSize = 4000
)

// Aggregator sums the shards of one site for the Views of all nodes, so that the messages of status reads
// and audits grow with nodes × sites instead of nodes × shards. Every node has one, but only those that an
// aggregatorSelector names are used. It keeps no state that matters after a failover.
type Aggregator struct {
	backend   *MapTracker
	siteIndex int
	pools     *siteCache
	list      listCache
	// audits joins the copies of a request that is resent while it runs, so that a slow audit starts no more work.
	audits singleflight.Group
}

// NewAggregator returns the aggregator of the site at siteIndex. It sends nothing until it is read.
func NewAggregator(backend Backend, siteIndex int) *Aggregator {
	aggregator := &Aggregator{backend: NewMapTracker(backend, backend.GetCluster().Sites[siteIndex].MapVersion), siteIndex: siteIndex}
	aggregator.pools = newSiteCache(aggregatorRefreshInterval, aggregator.sumPools)
	aggregator.list = listCache{maxAge: maxAggregatorAge, scan: aggregator.scanShards}
	return aggregator
}

func (aggregator *Aggregator) sumPools(pools []string) (sum totals) {
	isMapCurrent := aggregator.backend.ReadAllShards(func(cluster *topology.Cluster) {
		shards := listSiteShards(cluster, aggregator.siteIndex)
		sum = sumReports(aggregator.backend, siteTimeout, makeRequests(protocol.OperationReadPools, shards, protocol.Query{Pools: pools}))
	})
	sum.complete = sum.complete && isMapCurrent
	return sum
}

// scanShards includes deleted pools, since another site may lack the tombstone.
func (aggregator *Aggregator) scanShards(names nameRange, _ bool) (list poolList) {
	isMapCurrent := aggregator.backend.ReadAllShards(func(cluster *topology.Cluster) {
		query := names.makeQuery(cluster.Sites[aggregator.siteIndex].GetBrokerCount())
		requests := makeRequests(protocol.OperationReadPools, listSiteShards(cluster, aggregator.siteIndex), query)
		list = scanRange(newTotals(), aggregator.backend, siteTimeout, requests, names.limit, func(*protocol.PoolCounters) bool { return true })
	})
	list.complete = list.complete && isMapCurrent
	return list
}

// ReadSite executes OperationReadSite. It blocks while it reads the shards.
func (aggregator *Aggregator) ReadSite(query *protocol.Query) protocol.Response {
	if query.AuditID != "" {
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditPools(query.Pools), nil })
		return response.(protocol.Response)
	}
	if len(query.Pools) == 0 {
		return aggregator.makeResponse(aggregator.listPage(query))
	}
	return aggregator.makeResponse(aggregator.readPools(query.Pools))
}

func (aggregator *Aggregator) makeResponse(report *protocol.Report) protocol.Response {
	report.MapVersion = aggregator.backend.version.Load()
	return protocol.Response{Code: protocol.CodeOK, Report: report}
}

// auditPools fails on a node with an old configuration. The View then reads the shards itself.
func (aggregator *Aggregator) auditPools(pools []string) protocol.Response {
	report := &protocol.Report{}
	if !aggregator.backend.ReadAllShards(func(*topology.Cluster) {
		report.Audits = sumShards(aggregator.backend, siteTimeout, aggregator.siteIndex, pools)
	}) {
		return protocol.Response{Code: protocol.CodeHomeUnreachable}
	}
	return aggregator.makeResponse(report)
}

func (aggregator *Aggregator) readPools(pools []string) *protocol.Report {
	now := time.Now()
	notBefore, deadline := now.Add(-maxAggregatorAge), now.Add(siteTimeout)
	for _, pool := range pools {
		aggregator.pools.tryRead(pool, notBefore) // New pools share one fetch.
	}
	report := &protocol.Report{Pools: make([]protocol.PoolCounters, 0, len(pools))}
	for _, pool := range pools {
		reading := aggregator.pools.read(pool, notBefore, deadline)
		if reading.isRetained {
			reading.counters.Free = 0 // Views would report these rights as available.
		}
		if reading.counters.Pool != "" {
			report.Pools = append(report.Pools, reading.counters)
		}
		if reading.complete {
			report.AgeMillis = max(report.AgeMillis, getAgeMillis(reading.readAt, now))
		} else {
			report.Incomplete = true
		}
	}
	return report
}

func (aggregator *Aggregator) listPage(query *protocol.Query) *protocol.Report {
	if query.Force {
		aggregator.list.invalidate()
	}
	now := time.Now()
	list := aggregator.list.getList(nameRange{query.Prefix, query.Cursor, min(max(query.PageSize, 1), sitePageSize), query.SelectsBusiest})
	report := &protocol.Report{Pools: list.pools, NextCursor: list.nextCursor, Incomplete: !list.complete}
	if list.complete {
		report.AgeMillis = getAgeMillis(list.readAt, now)
	}
	return report
}

// getAgeMillis returns the age of a reading when its request arrived, rounded up. The requester
// subtracts it from its own send time, so no clocks are compared.
func getAgeMillis(readAt, receivedAt time.Time) int64 {
	return max(receivedAt.Sub(readAt).Milliseconds()+1, 0)
}
