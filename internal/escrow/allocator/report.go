package allocator

import (
	"cmp"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Pages are small enough that building one does not delay grant requests.
const (
	poolsPerPage  = 1000
	grantsPerPage = 256
	// grantPageTimeout ends a page that waits for the disk before its router repeats the request.
	grantPageTimeout = 100 * time.Millisecond
)

// reporter serves the pages of reads that span shards.
type reporter struct {
	*leader
	// epoch is that of protocol.ChangePosition, or 0 before the first read of changes.
	epoch uint64
	// decayingPools count as changed at their deadlines.
	decayingPools deadline.Queue[string]
}

func (reporter *reporter) executeReadPools(current *call) {
	query, report := current.request.Query, &protocol.Report{}
	report.Incomplete = reporter.ledger.IsFrozen() && len(query.Pools) == 0 // A creation may be among the lost commits.
	var accounts []*ledger.Pool
	for _, name := range query.Pools {
		if account := reporter.ledger.GetPool(name); account != nil {
			accounts = append(accounts, account)
		} else if reporter.ledger.IsFrozen() && reporter.Cluster.GetOrigin(name) == reporter.shard {
			report.Incomplete = true
		}
	}
	if len(query.Pools) == 0 {
		for account := range reporter.ledger.RangePools(max(query.Cursor, query.Prefix)) {
			if !strings.HasPrefix(account.Name, query.Prefix) {
				break
			}
			if len(accounts) == min(cmp.Or(query.PageSize, poolsPerPage), poolsPerPage) {
				report.NextCursor = account.Name
				break
			}
			accounts = append(accounts, account)
		}
	}
	report.Pools = make([]protocol.PoolCounters, len(accounts))
	for index, account := range accounts {
		report.Pools[index] = reporter.describePool(account, query.IncludeLinks)
	}
	reporter.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: report})
}

func (reporter *reporter) describePool(account *ledger.Pool, includeLinks bool) protocol.PoolCounters {
	now, counters := reporter.now.Monotonic, account.GetCounters(includeLinks)
	counters.KnownLimit, counters.HasFrozenShard = account.DescribeLimit(reporter.shard), account.IsFrozen()
	counters.HasRecentCredit = reporter.isRecent(max(account.CreditedAt, reporter.termStartedAt))
	counters.HadDetachedHandoff = counters.HasDetachedHandoff ||
		account.GetRow().DetachedCount > 0 && reporter.isRecent(max(account.SettledAt, reporter.termStartedAt))
	if pool := reporter.pools.byName[account.Name]; pool != nil {
		counters.AttemptRate = float32(pool.attempts.GetRate(now))
	}
	return counters
}

// executeListGrants walks the pool's list of granted ids from the newest. Its cost depends on the
// pool alone, however many other outcomes the shard stores.
func (reporter *reporter) executeListGrants(current *call) {
	report, isLoaded := cmp.Or(current.partialPage, &protocol.Report{NextCursor: current.request.Query.Cursor}), current.partialPage != nil
	if account := reporter.ledger.GetPool(current.request.Pool); account.IsDeleted() {
		reporter.calls.completeWithCode(current, protocol.CodePoolNotFound)
		return
	} else if account != nil && report.NextCursor == "" {
		report.NextCursor = account.GetRow().LastGrantID
	}
	for current.partialPage = report; report.NextCursor != "" && len(report.Grants) < grantsPerPage; isLoaded = false {
		isPartlyReturned := reporter.ledger.GetCartReleases()[report.NextCursor] != nil
		if isPartlyReturned && !current.request.Query.SkipsUnfinishedReturns {
			if len(report.Grants) > 0 {
				break
			}
			reporter.waitForReturn(current, report.NextCursor)
			return
		}
		if !isLoaded && reporter.loader.deferCall(report.NextCursor, current) {
			return
		}
		record, found, err := reporter.ledger.GetRecord(report.NextCursor)
		if reporter.recordError(err) {
			return
		}
		if !found {
			reporter.calls.completeWithCode(current, protocol.CodeInvalidRequest)
			return
		}
		if !isPartlyReturned {
			report.Grants = append(report.Grants, record.DescribeItem(report.NextCursor, current.request.Pool))
		}
		item, _ := record.FindItem(current.request.Pool)
		report.NextCursor = item.PreviousGrantID
		if reporter.now.Monotonic-current.arrivedAt >= grantPageTimeout {
			break
		}
	}
	reporter.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: report})
}

// waitForReturn blocks a page behind the call that returns the items of id, like a read of that id.
func (reporter *reporter) waitForReturn(current *call, id string) {
	if owner := reporter.calls.parkedByID[id]; owner != nil {
		reporter.calls.addBlockedCall(owner, current)
	} else { // The return waits for a slot.
		reporter.calls.completeWithCode(current, protocol.CodeOverloaded)
	}
}
