package poolview

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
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
	// scanWaitTimeout is below remoteTimeout by a long round trip. A list request then gets an empty page, whose cursor continues the wait.
	scanWaitTimeout = siteTimeout * 5 / 4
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
	audits     singleflight.Group
	auditLimit auditLimit
	// id and startedAt give the times in this aggregator's cursors a meaning.
	id        string
	startedAt time.Time
}

// NewAggregator returns the aggregator of the site at siteIndex. It sends nothing until it is read.
func NewAggregator(backend Backend, siteIndex int) *Aggregator {
<<<<<<< HEAD
	readShards := func(pools []string) totals {
		cluster := backend.GetCluster()
		sum := sumPages(backend, siteTimeout, makeRequests(protocol.OperationReadPools, listSiteShards(cluster, siteIndex), protocol.Query{Pools: pools}))
		sum.dropPoolsWithoutOrigin(func(pool string) bool {
			return sum.originPools[pool] || cluster.GetOrigin(pool).GetSiteIndex() != siteIndex
		})
		return sum
	}
	return &Aggregator{
		backend: backend, siteIndex: siteIndex, id: rand.Text(), startedAt: time.Now(),
		auditLimit: newAuditLimit(aggregatorPageCount, aggregatorQueueTimeout),
		pools:      newSiteCache(aggregatorRefreshInterval, readShards),
		list:       listCache{maxAge: maxAggregatorAge, scan: func(bool) totals { return readShards(nil) }},
	}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	readShards := func(pools []string) totals {
		shards := listSiteShards(backend.GetCluster(), siteIndex)
		return sumPages(backend, siteTimeout, makeRequests(protocol.OperationReadPools, shards, protocol.Query{Pools: pools}))
	}
	return &Aggregator{
		backend: backend, siteIndex: siteIndex,
		pools: newSiteCache(aggregatorRefreshInterval, readShards),
		list:  listCache{maxAge: maxAggregatorAge, scan: func(bool) totals { return readShards(nil) }},
	}
=======
	aggregator := &Aggregator{backend: NewMapTracker(backend, backend.GetCluster().Sites[siteIndex].MapVersion), siteIndex: siteIndex}
	aggregator.pools = newSiteCache(aggregatorRefreshInterval, aggregator.sumPools)
	aggregator.list = listCache{maxAge: maxAggregatorAge, scan: aggregator.scanShards}
	return aggregator
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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
<<<<<<< HEAD
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditSite(query), nil })
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		report, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) {
			return &protocol.Report{Audits: sumShards(aggregator.backend, siteTimeout, aggregator.siteIndex, query.Pools)}, nil
		})
		return protocol.Response{Code: protocol.CodeOK, Report: report.(*protocol.Report)}
=======
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditPools(query.Pools), nil })
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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

func (aggregator *Aggregator) auditSite(query *protocol.Query) protocol.Response {
	poolCount := cmp.Or(len(query.Pools), MaxAuditPageSize)
	if !aggregator.auditLimit.admitAudit(poolCount) {
		return protocol.Response{Code: protocol.CodeOverloaded}
	}
	defer aggregator.auditLimit.finishAudit(poolCount)
	return protocol.Response{Code: protocol.CodeOK, Report: auditShards(aggregator.backend, siteTimeout, aggregator.siteIndex, query)}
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

// listPage keeps no state for a reader. Each cursor holds the time of the first page's request, and any scan that was
// recent enough then can serve the page.
func (aggregator *Aggregator) listPage(query *protocol.Query) *protocol.Report {
<<<<<<< HEAD
	calledAt, firstName := aggregator.parseCursor(query.Cursor)
	var invalidatedAt time.Time
	if query.Force {
		invalidatedAt = calledAt
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	if query.Force && query.Cursor == "" {
		aggregator.list.invalidate()
=======
	if query.Force {
		aggregator.list.invalidate()
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
<<<<<<< HEAD
	list := aggregator.list.waitForList(calledAt, invalidatedAt, time.After(scanWaitTimeout))
	if list == nil {
		return &protocol.Report{NextCursor: aggregator.formatCursor(calledAt, firstName)}
	}
	report := &protocol.Report{Pools: list.listFrom(firstName), Incomplete: !list.complete}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	now := time.Now()
	list := aggregator.list.getListForPage(query.Cursor == "")
	report := &protocol.Report{Pools: list.listFrom(query.Cursor), Incomplete: !list.complete}
=======
	now := time.Now()
	list := aggregator.list.getList(nameRange{query.Prefix, query.Cursor, min(max(query.PageSize, 1), sitePageSize), query.SelectsBusiest})
	report := &protocol.Report{Pools: list.pools, NextCursor: list.nextCursor, Incomplete: !list.complete}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	if list.complete {
		report.AgeMillis = getAgeMillis(list.readAt, calledAt)
	}
<<<<<<< HEAD
	if len(report.Pools) > sitePageSize {
		report.Pools, report.NextCursor = report.Pools[:sitePageSize], aggregator.formatCursor(calledAt, report.Pools[sitePageSize].Pool)
	}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	if len(report.Pools) > sitePageSize {
		report.Pools, report.NextCursor = report.Pools[:sitePageSize], report.Pools[sitePageSize].Pool
	}
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	return report
}

func (aggregator *Aggregator) formatCursor(calledAt time.Time, firstName string) string {
	return fmt.Sprintf("%s %d %s", aggregator.id, calledAt.Sub(aggregator.startedAt), firstName)
}

// parseCursor returns the current time for a first page, and for the cursor of another aggregator, as after a failover.
func (aggregator *Aggregator) parseCursor(cursor string) (calledAt time.Time, firstName string) {
	id, rest, _ := strings.Cut(cursor, " ")
	encodedTime, firstName, _ := strings.Cut(rest, " ")
	if elapsed, err := strconv.ParseInt(encodedTime, 10, 64); err == nil && id == aggregator.id {
		return aggregator.startedAt.Add(time.Duration(elapsed)), firstName
	}
	return time.Now(), firstName
}

// getAgeMillis returns the age of a reading when its request arrived, rounded up. The requester
// subtracts it from its own send time, so no clocks are compared.
func getAgeMillis(readAt, receivedAt time.Time) int64 {
	return max(receivedAt.Sub(readAt).Milliseconds()+1, 0)
}
