package poolview

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// FetchChanges returns the page after a position, or nil after a failure or a timeout. A follower makes one call at a time.
type FetchChanges func(since protocol.ChangePosition) *protocol.ChangePage

// pollPolicy says how a table polls each of its sources.
type pollPolicy struct {
	interval time.Duration
	// idleTimeout is how long the table polls after its last read.
	idleTimeout time.Duration
	// maxRequestCount bounds the requests in progress. With several, a long round trip adds to the age only once.
	maxRequestCount int
	// A source is failing once its requests have failed or been pending for failureTimeout, or have failed maxLoadAttempts times while the table loads.
	failureTimeout  time.Duration
	maxLoadAttempts int
}

// source is a shard or another table that a table follows. The table's mutex guards it.
type source struct {
	index int
	// siteName is set for the table of one site.
	siteName string
	fetch    FetchChanges

	position protocol.ChangePosition
	// passCoverage is that of the pages so far of a table's unfinished pass.
	coverage, passCoverage coverage
	// rowIndexes has the index in this table of each row of the source.
	rowIndexes []int32
	// snapshotCount counts the epochs of position.
	snapshotCount uint32
	isInSnapshot  bool
	// isCurrent is set if the last response left no change unread.
	isCurrent bool
	// isLoaded is set once the source has been current or failing, since the table last started to poll.
	isLoaded bool
	// isFailing stays set until the source is current again.
	isFailing bool

	requestCount int
	// lastSentAt is the send time of the latest request that got a page.
	lastSentAt time.Time
	// failureCount counts the failures since then, of which the first was sent at firstFailureAt.
	failureCount   int
	firstFailureAt time.Time
}

// startPoll requires the mutex. Only small requests overlap, so a slow snapshot creates no more work.
func (table *Table) startPoll(polled *source) {
	if polled.requestCount > 0 && !polled.isCurrent || polled.requestCount == table.policy.maxRequestCount {
		return
	}
	polled.requestCount++
	since, snapshotCount, sentAt := polled.position, polled.snapshotCount, time.Now()
	isPending := true
	failureTimer := time.AfterFunc(table.policy.failureTimeout, func() { // The request continues, and its page still counts.
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if isPending && !sentAt.Before(polled.lastSentAt) {
			table.setLoaded(polled, true)
			table.updateCoverage()
		}
	})
	go func() {
		page := polled.fetch(since)
		failureTimer.Stop()
		table.gate.runTurn(func() {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			isPending = false
			table.finishPoll(polled, page, sentAt, snapshotCount)
		})
	}()
}

// finishPoll takes the source's snapshotCount at sentAt.
func (table *Table) finishPoll(polled *source, page *protocol.ChangePage, sentAt time.Time, snapshotCount uint32) {
	polled.requestCount--
	switch {
	case sentAt.Before(polled.lastSentAt) || snapshotCount != polled.snapshotCount: // Another response has overtaken this one.
	case page == nil:
		table.recordFailure(polled, sentAt)
	case page.IsLoading:
		polled.failureCount, polled.isCurrent = 0, false
		polled.isLoaded = polled.isLoaded && table.rows.rowCount > 0 // Readers of an empty table gain by waiting.
	case page.Next.Epoch != polled.position.Epoch || page.Next.Version >= polled.position.Version:
		if table.applyPage(polled, page, sentAt) != nil {
			page, polled.position, polled.isCurrent = nil, protocol.ChangePosition{}, false
			table.recordFailure(polled, sentAt)
		}
	}
	isOverdue := page == nil && time.Since(sentAt) >= table.policy.interval
	if (isOverdue || page != nil && (!polled.isCurrent || page.IsLongPoll)) && table.isPolling.Load() {
		table.startPoll(polled)
	}
	table.updateCoverage()
}

func (table *Table) recordFailure(failed *source, sentAt time.Time) {
	if failed.failureCount++; failed.failureCount == 1 {
		failed.firstFailureAt = sentAt
	}
	if time.Since(failed.firstFailureAt) >= table.policy.failureTimeout || !failed.isLoaded && failed.failureCount >= table.policy.maxLoadAttempts {
		table.setLoaded(failed, true)
	}
}

func (table *Table) setLoaded(loaded *source, isFailing bool) {
	if loaded.isLoaded = true; loaded.isFailing != isFailing {
		loaded.isFailing = isFailing
		table.writer.handleFailureChange(loaded)
	}
}

func (table *Table) applyPage(from *source, page *protocol.ChangePage, sentAt time.Time) error {
	if page.Next.Epoch != from.position.Epoch {
		from.isInSnapshot = from.snapshotCount > 0 // The first one replaces nothing.
		from.position, from.rowIndexes = protocol.ChangePosition{}, from.rowIndexes[:0]
		from.snapshotCount++
	}
	if err := page.VisitRows(func(changed *protocol.Row) error { return table.applyRow(from, changed) }); err != nil {
		return err
	}
	covered := decodeCoverage(page, sentAt)
	if from.position.NextIndex > 0 && !failpoint.IsEnabled("partial_page_renews_age") { // The rows of earlier pages may have changed again.
		covered.includeOlder(from.passCoverage)
	}
	if page.HasMore && !failpoint.IsEnabled("partial_page_renews_age") {
		from.passCoverage = coverage{slices.Clone(covered.sites), covered.conditions}
		covered.includeOlder(from.coverage)
	}
	from.position, from.coverage, from.isCurrent, from.lastSentAt, from.failureCount = page.Next, covered, !page.HasMore, sentAt, 0
	if page.HasMore {
		return nil
	}
	if from.isInSnapshot && !failpoint.IsEnabled("snapshot_keeps_old_rows") {
		from.isInSnapshot = false
		table.writer.finishSnapshot(from)
	}
	table.setLoaded(from, false)
	table.rows.version++ // A new age also ends the long polls.
	return nil
}

func (table *Table) applyRow(from *source, changed *protocol.Row) error {
	if changed.IsFull && changed.Index == len(from.rowIndexes) {
		from.rowIndexes = append(from.rowIndexes, 0)
	} else if changed.Index >= len(from.rowIndexes) {
		return protocol.ErrMalformedRow
	}
	if changed.IsFull {
		from.rowIndexes[changed.Index] = table.writer.findOrAddRow(changed.Name)
	}
	table.writer.putFigures(from, from.rowIndexes[changed.Index], &changed.Figures, changed.IsFull)
	return nil
}
