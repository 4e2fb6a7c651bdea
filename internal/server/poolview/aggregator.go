package poolview

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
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
	list      *listCache
	// audits joins the copies of a request that is resent while it runs, so that a slow audit starts no more work.
	audits     singleflight.Group
	auditLimit readLimit
	// id and startedAt give the times in this aggregator's cursors a meaning.
	id        string
	startedAt time.Time
}

// NewAggregator returns the aggregator of the site at siteIndex. It sends nothing until it is read.
func NewAggregator(backend Backend, siteIndex int) *Aggregator {
	aggregator := &Aggregator{
		backend: NewMapTracker(backend, backend.GetCluster().Sites[siteIndex].MapVersion), siteIndex: siteIndex,
		auditLimit: newReadLimit(aggregatorPageCount, aggregatorQueueTimeout), id: rand.Text(), startedAt: time.Now(),
	}
	aggregator.pools = newSiteCache(aggregatorRefreshInterval, aggregator.sumPools)
	aggregator.list = newListCache(maxAggregatorAge, aggregator.scanShards)
	return aggregator
}

func (aggregator *Aggregator) sumPools(pools []string) (sum totals) {
	isMapCurrent := aggregator.backend.ReadAllShards(func(cluster *topology.Cluster) {
		partial, lacksOrigin := aggregator.startSum(cluster)
		partial.addPages(makeRequests(protocol.OperationReadPools, listSiteShards(cluster, aggregator.siteIndex), protocol.Query{Pools: pools}))
		maps.DeleteFunc(partial.pools, func(pool string, _ protocol.PoolCounters) bool { return lacksOrigin(pool) })
		sum = *partial
	})
	sum.complete = sum.complete && isMapCurrent
	return sum
}

// scanShards includes deleted pools, since another site may lack the tombstone.
func (aggregator *Aggregator) scanShards(names nameRange, _ bool) (list poolList) {
	isMapCurrent := aggregator.backend.ReadAllShards(func(cluster *topology.Cluster) {
		sum, lacksOrigin := aggregator.startSum(cluster)
		list = scanRange(sum, names.makeShardRequests(cluster, aggregator.siteIndex), names.limit, func(counters *protocol.PoolCounters) bool {
			return names.selectsBusiest || !lacksOrigin(counters.Pool)
		})
	})
	list.complete = list.complete && isMapCurrent
	return list
}

// startSum returns an empty sum of the site's shards. lacksOrigin is that of the sum, for the pools whose origin is in this site.
func (aggregator *Aggregator) startSum(cluster *topology.Cluster) (sum *totals, lacksOrigin func(pool string) bool) {
	sum = newTotals(func(requests []protocol.Request) []protocol.Response {
		return executeWithin(aggregator.backend, siteTimeout, requests...)
	})
	sum.isOrigin = func(source topology.ShardID, pool string) bool { return source == cluster.GetOrigin(pool) }
	return sum, func(pool string) bool {
		return sum.lacksOrigin(pool) && cluster.GetOrigin(pool).GetSiteIndex() == aggregator.siteIndex
	}
}

// ReadSite executes OperationReadSite. It blocks while it reads the shards.
func (aggregator *Aggregator) ReadSite(query *protocol.Query) protocol.Response {
	if query.AuditID != "" {
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditSite(query), nil })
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

// auditSite fails on a node with an old configuration. The View then reads the shards itself.
func (aggregator *Aggregator) auditSite(query *protocol.Query) protocol.Response {
	poolCount := cmp.Or(len(query.Pools), MaxAuditPageSize)
	if !aggregator.auditLimit.admitRead(poolCount) {
		return protocol.Response{Code: protocol.CodeOverloaded}
	}
	defer aggregator.auditLimit.finishRead(poolCount)
	var report *protocol.Report
	if !aggregator.backend.ReadAllShards(func(*topology.Cluster) {
		report = auditShards(aggregator.backend, siteTimeout, aggregator.siteIndex, query)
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

// listPage keeps no state for a reader. Each cursor holds the time of the first page's request, and any scan that was
// recent enough then can serve the page.
func (aggregator *Aggregator) listPage(query *protocol.Query) *protocol.Report {
	calledAt, firstName := aggregator.parseCursor(query.Cursor)
	var invalidatedAt time.Time
	if query.Force {
		invalidatedAt = calledAt
	}
	list := aggregator.list.waitForList(makeSiteRange(query), calledAt, invalidatedAt, time.After(scanWaitTimeout))
	if list == nil {
		return &protocol.Report{NextCursor: aggregator.formatCursor(calledAt, firstName)}
	}
	report := &protocol.Report{Pools: list.pools, Incomplete: !list.complete}
	if list.complete {
		report.AgeMillis = getAgeMillis(list.readAt, calledAt)
	}
	if list.nextCursor != "" {
		report.NextCursor = aggregator.formatCursor(calledAt, list.nextCursor)
	}
	return report
}

func (aggregator *Aggregator) formatCursor(calledAt time.Time, firstName string) string {
	return fmt.Sprintf("%s%s%s %d", firstName, cursorSeparator, aggregator.id, calledAt.Sub(aggregator.startedAt))
}

// parseCursor returns the current time for a first page, and for the cursor of another aggregator, as after a failover.
func (aggregator *Aggregator) parseCursor(cursor string) (calledAt time.Time, firstName string) {
	firstName, suffix, _ := strings.Cut(cursor, cursorSeparator)
	id, encodedTime, _ := strings.Cut(suffix, " ")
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
