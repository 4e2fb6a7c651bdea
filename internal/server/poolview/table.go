package poolview

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	// loadingPageDelay is how long a request for changes waits for a table that is loading. It is below every request's timeout.
	loadingPageDelay = 400 * time.Millisecond
	// maxWaiterCount bounds the reads that wait for a newer reading of a loaded table. The others get incomplete figures at
	// once. Each waiting read occupies a connection, so a lagging table would otherwise make its callers open thousands.
	maxWaiterCount = 64
)

// followerPolicy is that of a node's or a proxy's copy of the cluster's totals. A node tries every aggregator of its
// site, and one of another, before it gives up.
var followerPolicy = pollPolicy{
	interval: 100 * time.Millisecond, idleTimeout: idleTimeout, maxRequestCount: 1,
	failureTimeout: (aggregatorCandidateCount + 1) * siteTimeout, maxLoadAttempts: aggregatorCandidateCount + 1,
}

// Table holds the figures of every pool, and polls its sources for changes while it is being read. It keeps its rows
// while it is idle. It is safe for concurrent use. See spec/availability.md.
type Table struct {
	epoch  uint64
	policy pollPolicy
	gate   *upkeepGate
	// coverSources adds any missing source, and returns the coverage of all of them. It requires the mutex.
	coverSources func() coverage
	// isUsed is set by each read and cleared by each poll. isPolling changes under the mutex.
	isUsed, isPolling atomic.Bool
	isClosed          atomic.Bool
	// deletedPools is the set of the names that read as deleted, whatever their rows say.
	deletedPools  sync.Map
	revision      atomic.Uint64
	waiterCount   atomic.Int64
	longListLimit readLimit

	mutex    sync.RWMutex
	rows     rowSet
	writer   rowWriter
	sources  []*source
	coverage coverage
	// completeAt caches coverage.getCompleteTime.
	completeAt time.Time
	// isLoaded is set if it is for every source.
	isLoaded bool
	// isLagging is set if a responding site was already stale at the last response, so that every read would wait.
	isLagging bool
	// updated is closed and replaced after each response.
	updated chan struct{}
}

func newTable(policy pollPolicy) *Table {
	return &Table{epoch: rand.Uint64() | 1, policy: policy, gate: &clusterUpkeep, updated: make(chan struct{}), longListLimit: newReadLimit(maxLongListCount, viewQueueTimeout)}
}

// NewFollower returns a copy of the table that fetch reads, which must be a sum of all sites.
func NewFollower(fetch FetchChanges) *Table {
	table := newTable(followerPolicy)
	table.writer, table.sources = &rowCopier{rows: &table.rows}, []*source{{fetch: fetch}}
	table.coverSources = func() coverage { return coverSites(table.sources) }
	return table
}

// Close ends the polling as soon as the reads have ended.
func (table *Table) Close() { table.isClosed.Store(true) }

// GetRevision returns a number that changes whenever the table does.
func (table *Table) GetRevision() uint64 { return table.revision.Load() }

// recordDeletion makes a pool read as deleted until its tombstone must have arrived.
func (table *Table) recordDeletion(pool string) {
	table.deletedPools.Store(pool, nil)
	table.revision.Add(1)
	time.AfterFunc(idleTimeout, func() { table.deletedPools.Delete(pool) })
}

// markAsUsed makes the table poll for the idle timeout.
func (table *Table) markAsUsed() {
	if !table.isUsed.Load() {
		table.isUsed.Store(true)
	}
	if table.isPolling.Load() {
		return
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isPolling.Load() {
		for _, source := range table.sources {
			source.isLoaded, source.failureCount = false, 0
		}
		table.updateCoverage()
		table.isPolling.Store(true)
		go table.runPollLoop()
	}
}

func (table *Table) runPollLoop() {
	ticker := time.NewTicker(table.policy.interval)
	defer ticker.Stop()
	for usedAt := time.Now(); time.Since(usedAt) < table.policy.idleTimeout; {
		table.mutex.Lock()
		for _, source := range table.sources {
			table.startPoll(source)
		}
		table.mutex.Unlock()
		if <-ticker.C; table.isUsed.Swap(false) {
			usedAt = time.Now()
		} else if table.isClosed.Load() {
			break
		}
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.isPolling.Store(false)
	table.updateCoverage() // A reader that has just begun to wait starts the next loop.
}

// updateCoverage requires the mutex.
func (table *Table) updateCoverage() {
	table.coverage, table.isLoaded = table.coverSources(), true
	table.completeAt, table.isLagging = table.coverage.getCompleteTime(), table.coverage.isAwaitingReading(GetOldestCompleteTime())
	for _, source := range table.sources {
		table.isLoaded = table.isLoaded && source.isLoaded
	}
	table.revision.Add(1)
	close(table.updated)
	table.updated = make(chan struct{})
}

// waitUntil returns once isReady, which runs under the mutex, is true, or at deadline.
func (table *Table) waitUntil(deadline time.Time, isReady func() bool) (isMet, hasWaited bool) {
	for ; ; hasWaited = true {
		table.markAsUsed()
		table.mutex.RLock()
		ready, updated := isReady(), table.updated
		table.mutex.RUnlock()
		if ready {
			return true, hasWaited
		}
		select {
		case <-updated:
		case <-time.After(time.Until(deadline)):
			return false, true
		}
	}
}

func (table *Table) waitUntilLoaded(deadline time.Time) (isLoaded, hasWaited bool) {
	return table.waitUntil(deadline, func() bool { return table.isLoaded })
}

// waitForReading waits until the table has loaded, and then for up to statusTimeout until every responding site has been
// read since notBefore. It returns by deadline.
func (table *Table) waitForReading(notBefore, deadline time.Time) (hasWaited bool) {
	awaitsOwnWrite := time.Since(notBefore) < maxStaleness
	isLoaded, hasWaited := table.waitUntilLoaded(deadline)
	if !isLoaded {
		return hasWaited
	}
	defer table.waiterCount.Add(-1)
	if table.waiterCount.Add(1) <= table.getWaiterLimit(notBefore) || awaitsOwnWrite {
		_, hasAwaitedReading := table.waitUntil(time.Now().Add(min(statusTimeout, time.Until(deadline))), func() bool { return !table.coverage.isAwaitingReading(notBefore) })
		return hasWaited || hasAwaitedReading
	}
	return hasWaited
}

// getWaiterLimit keeps the lag of the table from becoming the latency of every read.
func (table *Table) getWaiterLimit(notBefore time.Time) int64 {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	switch {
	case table.coverage.isAwaitingReading(notBefore.Add(-statusTimeout)): // The wait would time out.
		return 0
	case table.isLagging: // A lone caller still gets complete figures from distant sites.
		return 1
	default:
		return maxWaiterCount
	}
}

// ReadChanges returns the rows that have changed since a position. It waits briefly for a table that is loading.
func (table *Table) ReadChanges(since protocol.ChangePosition) *protocol.ChangePage {
	return table.readPage(since, time.Now())
}

func (table *Table) readPage(since protocol.ChangePosition, receivedAt time.Time) *protocol.ChangePage {
	table.waitUntilLoaded(receivedAt.Add(loadingPageDelay))
	page := &protocol.ChangePage{}
	table.gate.runTurn(func() {
		table.mutex.RLock()
		defer table.mutex.RUnlock()
		if page.IsLoading = !table.isLoaded; page.IsLoading { // Partial sums would replace the follower's better ones, and would all be sent again.
			return
		}
		if page.Next = since; since.Epoch != table.epoch {
			page.Next = protocol.ChangePosition{Epoch: table.epoch}
		}
		page.Sites, page.HasRecentTerm, page.HasFrozenShard = table.coverage.encodeSites(receivedAt), table.coverage.hasRecentTerm, table.coverage.hasFrozenShard
		table.rows.addChanges(page)
	})
	return page
}
