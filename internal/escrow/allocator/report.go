package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Pages are small enough that building one does not delay buyers.
const (
	poolsPerPage  = 1000
	grantsPerPage = 256
)

func (allocator *Allocator) executeReadPools(current *call) {
	query, report := current.request.Query, &protocol.Report{}
	var accounts []*ledger.Pool
	for _, name := range query.Pools {
		if account := allocator.ledger.GetPool(name); account != nil {
			accounts = append(accounts, account)
		}
	}
	if len(query.Pools) == 0 {
		for account := range allocator.ledger.RangePools(query.Cursor) {
			if len(accounts) == poolsPerPage {
				report.NextCursor = account.Name
				break
			}
			accounts = append(accounts, account)
		}
	}
	report.Pools = make([]protocol.PoolCounters, len(accounts))
	for index, account := range accounts {
		counters := account.GetCounters(query.IncludeLinks)
		counters.KnownLimit = account.DescribeLimit(allocator.shard)
		counters.HasRecentCredit = allocator.now.Monotonic-max(account.CreditedAt, allocator.termStartedAt) < protocol.RecentCreditInterval
		counters.HadDetachedHandoff = counters.HasDetachedHandoff ||
			account.GetRow().DetachedCount > 0 && allocator.now.Monotonic-max(account.SettledAt, allocator.termStartedAt) < protocol.RecentCreditInterval
		report.Pools[index] = counters
	}
	allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: report})
}

// executeListGrants walks the pool's list of granted ids from the newest. Its cost depends on the
// pool alone, however many other outcomes the shard stores.
func (allocator *Allocator) executeListGrants(current *call) {
	report := &protocol.Report{NextCursor: current.request.Query.Cursor}
	if account := allocator.ledger.GetPool(current.request.Pool); account != nil && report.NextCursor == "" {
		report.NextCursor = account.GetRow().LastGrantID
	}
	for report.NextCursor != "" && len(report.Grants) < grantsPerPage {
		record, found, err := allocator.ledger.GetRecord(report.NextCursor)
		if allocator.failOn(err) {
			return
		}
		if !found {
			allocator.completeWithCode(current, protocol.CodeInvalidRequest)
			return
		}
		report.Grants = append(report.Grants, record.Describe(report.NextCursor))
		report.NextCursor = record.PreviousGrantID
	}
	allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Report: report})
}
