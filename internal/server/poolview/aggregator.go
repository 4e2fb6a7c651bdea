package poolview

import (
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
	backend   Backend
	siteIndex int
	pools     *siteCache
	list      listCache
	// audits joins the copies of a request that is resent while it runs, so that a slow audit starts no more work.
	audits singleflight.Group
}

// NewAggregator returns the aggregator of the site at siteIndex. It sends nothing until it is read.
func NewAggregator(backend Backend, siteIndex int) *Aggregator {
	readShards := func(pools []string) totals {
		shards := listSiteShards(backend.GetCluster(), siteIndex)
		return sumPages(backend, siteTimeout, makeRequests(protocol.OperationReadPools, shards, protocol.Query{Pools: pools}))
	}
	return &Aggregator{
		backend: backend, siteIndex: siteIndex,
		pools: newSiteCache(aggregatorRefreshInterval, readShards),
		list:  listCache{maxAge: maxAggregatorAge, scan: func(bool) totals { return readShards(nil) }},
	}
}

// ReadSite answers OperationReadSite. It blocks while it reads the shards.
func (aggregator *Aggregator) ReadSite(query *protocol.Query) protocol.Response {
	if query.AuditID != "" {
		report, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) {
			return &protocol.Report{Audits: sumShards(aggregator.backend, siteTimeout, aggregator.siteIndex, query.Pools)}, nil
		})
		return protocol.Response{Code: protocol.CodeOK, Report: report.(*protocol.Report)}
	}
	if len(query.Pools) == 0 {
		return protocol.Response{Code: protocol.CodeOK, Report: aggregator.listPage(query)}
	}
	return protocol.Response{Code: protocol.CodeOK, Report: aggregator.readPools(query.Pools)}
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
	if query.Force && query.Cursor == "" {
		aggregator.list.invalidate()
	}
	now := time.Now()
	list := aggregator.list.getListForPage(query.Cursor == "")
	report := &protocol.Report{Pools: list.listFrom(query.Cursor), Incomplete: !list.complete}
	if list.complete {
		report.AgeMillis = getAgeMillis(list.readAt, now)
	}
	if len(report.Pools) > sitePageSize {
		report.Pools, report.NextCursor = report.Pools[:sitePageSize], report.Pools[sitePageSize].Pool
	}
	return report
}

// getAgeMillis returns the age of a reading when its request arrived, rounded up. The requester
// subtracts it from its own send time, so no clocks are compared.
func getAgeMillis(readAt, receivedAt time.Time) int64 {
	return max(receivedAt.Sub(readAt).Milliseconds()+1, 0)
}
