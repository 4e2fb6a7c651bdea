package allocator

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const busiestPoolCount = 16

// recordActivity lets a read of the busiest pools skip the idle ones, however many there are.
func (reporter *reporter) recordActivity(pool *pool) {
	if !pool.isActive && pool.rights.Account != nil && pool.rights.HasRecentAttempt(reporter.now.Monotonic) {
		if pool.isActive = true; len(reporter.activePools) == cap(reporter.activePools) {
			reporter.dropIdlePools() // Otherwise the list would keep deleted pools in memory until it is read.
		}
		reporter.activePools = append(reporter.activePools, pool)
	}
}

func (reporter *reporter) dropIdlePools() {
	active := slices.DeleteFunc(reporter.activePools, func(pool *pool) bool {
		pool.isActive = pool.rights.HasRecentAttempt(reporter.now.Monotonic)
		return !pool.isActive
	})
	reporter.activePools = slices.Grow(active, len(active))
}

// listBusiestAccounts omits the names below cursor.
func (reporter *reporter) listBusiestAccounts(cursor string) (accounts []*ledger.Pool) {
	now := reporter.now.Monotonic
	reporter.dropIdlePools()
	slices.SortFunc(reporter.activePools, func(left, right *pool) int {
		return cmp.Compare(right.rights.GetAttemptRate(now), left.rights.GetAttemptRate(now))
	})
	for _, pool := range reporter.activePools[:min(len(reporter.activePools), busiestPoolCount)] {
		if pool.name >= cursor {
			accounts = append(accounts, pool.rights.Account)
		}
	}
	return accounts
}
