package broker

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Mint raises the limit at the origin, and shares the new units among the sites.
func (pool *Pool) Mint(now time.Duration, id string, claim uint32, units int64) {
	pool.Account.Mint(id, claim, units)
	pool.Distribute(now, units, nil)
	pool.announceAt = now
}

// Burn lowers the limit by free units of this shard, and starts to announce that.
func (pool *Pool) Burn(now time.Duration, units int64) {
	if origin := pool.tree.Cluster.GetOrigin(pool.name); origin == pool.tree.Shard {
		pool.Account.AdjustAtOrigin(-units)
	} else {
		pool.Account.OpenLink(origin).Burn(units)
	}
	pool.announceAt = now
}

// mergeLimit passes a new version of the limit on to every peer that lacks it.
func (pool *Pool) mergeLimit(now time.Duration, link *ledger.Link, report *protocol.LimitReport) error {
	previousVersion := pool.Account.GetRow().LimitVersion
	if err := link.MergeLimitReport(report); err != nil {
		return err
	}
	if pool.Account.GetRow().LimitVersion > previousVersion {
		pool.announceAt = now
	} else if !link.IsLimitSettled() {
		pool.announceAt = min(pool.announceAt, GetRetryTime(now, RetryInterval))
	}
	return nil
}
