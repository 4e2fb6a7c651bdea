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
	backend   Backend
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
}

// ReadSite answers OperationReadSite. It blocks while it reads the shards.
func (aggregator *Aggregator) ReadSite(query *protocol.Query) protocol.Response {
	if query.AuditID != "" {
		response, _, _ := aggregator.audits.Do(query.AuditID, func() (any, error) { return aggregator.auditSite(query), nil })
		return response.(protocol.Response)
	}
	if len(query.Pools) == 0 {
		return protocol.Response{Code: protocol.CodeOK, Report: aggregator.listPage(query)}
	}
	return protocol.Response{Code: protocol.CodeOK, Report: aggregator.readPools(query.Pools)}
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
	calledAt, firstName := aggregator.parseCursor(query.Cursor)
	var invalidatedAt time.Time
	if query.Force {
		invalidatedAt = calledAt
	}
	list := aggregator.list.waitForList(calledAt, invalidatedAt, time.After(scanWaitTimeout))
	if list == nil {
		return &protocol.Report{NextCursor: aggregator.formatCursor(calledAt, firstName)}
	}
	report := &protocol.Report{Pools: list.listFrom(firstName), Incomplete: !list.complete}
	if list.complete {
		report.AgeMillis = getAgeMillis(list.readAt, calledAt)
	}
	if len(report.Pools) > sitePageSize {
		report.Pools, report.NextCursor = report.Pools[:sitePageSize], aggregator.formatCursor(calledAt, report.Pools[sitePageSize].Pool)
	}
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
