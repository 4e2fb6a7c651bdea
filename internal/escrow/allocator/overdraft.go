package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// Both ends of "Overdrafts" in spec/sold-out.md. A site that resells another site's releases holds more grants than
// its count. Without an overdraft it could not release those during a cut.

// overdraft is a shard's volatile part of the protocol for one pool.
type overdraft struct {
	// timer repeats a broker's request.
	timer retry.Timer
	// grantAt is when no lease of the origin omits a site of PoolRow.OverdraftSites, or 0 if that is unknown.
	grantAt time.Duration
}

// mayOverdraw reports whether the shard's count may be negative.
func (releaser *releaser) mayOverdraw(pool *pool) bool {
	return releaser.isOrigin(pool) || pool.account.HasOverdraft(releaser.shard.GetSiteIndex())
}

// recordOverdraftNeed makes a broker request an overdraft, under later leaders too.
func (releaser *releaser) recordOverdraftNeed(pool *pool) {
	if pool.rights.IsPrimary() && !releaser.mayOverdraw(pool) && protocol.MakeSiteSet(releaser.shard.GetSiteIndex()) != 0 {
		pool.account.SaveOverdraftNeed()
	}
}

// requestOverdraft repeats a broker's request until the origin grants it, and returns the next deadline.
func (releaser *releaser) requestOverdraft(pool *pool) time.Duration {
	if account := pool.account; account == nil || !account.GetRow().NeedsOverdraft {
		return deadline.Never
	}
	now, origin := releaser.now.Monotonic, releaser.Cluster.GetOrigin(pool.name)
	if releaser.outbox.IsReachable(origin) && pool.overdraft.timer.GetDueTime(now, timing.RetryInterval, releaser.outbox, origin) <= now {
		pool.overdraft.timer.RecordSend(now, releaser.outbox.GetLeaderTerm(origin))
		releaser.sendPoolNotice(origin, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeOverdraftRequest})
	}
	return deadline.AlignUp(now+1, timing.RetryInterval)
}

func (releaser *releaser) handleOverdraftRequest(pool *pool, from topology.ShardID) {
	account, now := pool.account, releaser.now.Monotonic
	if account == nil {
		return
	}
	if !account.HasOverdraft(from.GetSiteIndex()) || pool.overdraft.grantAt == 0 {
		account.AddOverdraft(from.GetSiteIndex())
		pool.overdraft.grantAt = now + lease.ConfirmationDuration + timing.LeaseDuration
	}
	if now >= pool.overdraft.grantAt {
		releaser.sendPoolNotice(from, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeOverdraftGrant})
	}
}

func (releaser *releaser) handleOverdraftGrant(pool *pool) {
	if pool.account != nil {
		pool.account.AddOverdraft(releaser.shard.GetSiteIndex())
	}
}
