package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// decayInterval is how long after its last row a pool counts as changed, if that had a figure that changes with time alone.
	decayInterval = time.Second
	// minAttemptRate ends the exponential decay of a pool's rate.
	minAttemptRate = 0.1
	// maxHeartbeatAge exceeds two ticks: one between heartbeats, and one for which a follower can hold its response.
	maxHeartbeatAge = 220 * time.Millisecond
)

// recordActivity reports attempts that change no counter, such as those on a sold-out pool.
func (reporter *reporter) recordActivity(pool *pool) {
	now := reporter.now.Monotonic
	switch {
	case pool.isRateTracked || !pool.reportedAttempts.IsRecent(now):
	case pool.account != nil:
		pool.isRateTracked = true
		reporter.ledger.RecordChange(pool.name)
	case pool.leasePool != nil && pool.proof != nil && pool.proof.IsExhausted(now): // A pool that does not exist has no bound, and must get no row.
		// A snapshot omits a pool without an account, so its row must be due even if no reader has started yet.
		pool.isRateTracked = true
		reporter.decayingPools.Set(pool.name, now)
	}
}

// executeReadChanges is a shard's part of spec/availability.md.
func (reporter *reporter) executeReadChanges(current *call) {
	if reporter.epoch == 0 {
		reporter.epoch = reporter.Random.Uint64() | 1 // A term's number could recur after a restore.
	}
	page := &protocol.ChangePage{
		Sites:          []protocol.SiteCoverage{{IsComplete: true}},
		HasRecentTerm:  reporter.isRecent(reporter.termStartedAt),
		HasFrozenShard: reporter.ledger.IsFrozen(),
	}
	if since := current.request.Query.Since; since != nil && since.Epoch == reporter.epoch {
		page.Next = *since
		page.HasMore = !reporter.addScannedPools(page) || !reporter.addChangedPools(page)
	} else {
		// The scan sees only committed pools, so it starts after this response, which waits for all earlier changes.
		page.Next, page.HasMore = protocol.ChangePosition{Epoch: reporter.epoch, Version: reporter.ledger.TrackChanges().GetVersion(), IsScanning: true}, true
	}
	page.Sites[0].AgeMillis = reporter.proveLeadership().Milliseconds()
	reporter.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Changes: page}})
}

// proveLeadership returns the age, rounded up, of a proof that this shard had no later leader. If no commit is due anyway
// it uses the heartbeats, so that the polls of an idle shard write nothing.
func (reporter *reporter) proveLeadership() (age time.Duration) {
	if failpoint.IsEnabled("changes_without_leadership_proof") {
		return 0
	}
	provenAt, isProven := reporter.Log.GetHeartbeatQuorumTime()
	if age = reporter.now.Monotonic - provenAt; isProven && age <= maxHeartbeatAge && !reporter.core.precedesSuspend(provenAt) && !reporter.outbox.needsBatch() {
		return age + time.Millisecond
	}
	reporter.outbox.RequireNewEntry()
	return 0
}

func (reporter *reporter) addScannedPools(page *protocol.ChangePage) (isFinished bool) {
	if !page.Next.IsScanning {
		return true
	}
	for account := range reporter.ledger.RangePools(page.Next.NextName) {
		if page.RowCount == poolsPerPage {
			page.Next.NextName = account.Name
			return false
		}
		reporter.addPool(page, account.Name, account)
	}
	page.Next.IsScanning, page.Next.NextName = false, ""
	return true
}

func (reporter *reporter) addChangedPools(page *protocol.ChangePage) (isFinished bool) {
	for reporter.decayingPools.GetEarliest() <= reporter.now.Monotonic {
		name, _ := reporter.decayingPools.PopDue(reporter.now.Monotonic)
		reporter.ledger.RecordChange(name)
	}
	for item := range reporter.ledger.TrackChanges().RangeChanges(page.Next.Version) {
		if page.RowCount == poolsPerPage {
			return false
		}
		reporter.addPool(page, item.Value, reporter.ledger.GetPool(item.Value))
		page.Next.Version = item.GetVersion()
	}
	return true
}

// addPool takes a nil account for a pool that this shard has only refused. That row has only the attempt rate.
func (reporter *reporter) addPool(page *protocol.ChangePage, name string, account *ledger.Pool) {
	attemptRate := reporter.trackAttemptRate(name)
	if account == nil {
		page.AddPool(protocol.PoolFigures{Pool: name, AttemptRate: attemptRate})
		return
	}
	counters := reporter.describePool(account, false)
	counters.AttemptRate = attemptRate
	// HasRecentTerm covers earlier terms. Otherwise every pool would change again after a failover.
	counters.HasRecentCredit = account.CreditedAt != 0 && reporter.isRecent(account.CreditedAt)
	if counters.HasRecentCredit || counters.HadDetachedHandoff && !counters.HasDetachedHandoff {
		reporter.decayingPools.Set(account.Name, reporter.now.Monotonic+decayInterval)
	}
	page.AddPool(protocol.MakePoolFigures(&counters, reporter.Cluster.GetOrigin(account.Name) == reporter.shard))
}

// trackAttemptRate returns the rate for a pool's row, and schedules another row unless that is 0.
func (reporter *reporter) trackAttemptRate(name string) float32 {
	pool := reporter.pools.byName[name]
	if pool == nil {
		return 0
	}
	attemptRate := pool.reportedAttempts.SampleRate(reporter.now.Monotonic, decayInterval)
	if pool.isRateTracked = attemptRate >= minAttemptRate; !pool.isRateTracked {
		return 0
	}
	reporter.decayingPools.Set(name, reporter.now.Monotonic+decayInterval)
	return attemptRate
}

func (reporter *reporter) isRecent(instant time.Duration) bool {
	return reporter.now.Monotonic-instant < protocol.RecentCreditInterval
}
