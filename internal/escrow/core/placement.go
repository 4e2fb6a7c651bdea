package core

import (
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/placement"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// demandBatchDivisor bounds the part of the new demand that the grant path has only summed so far.
const demandBatchDivisor = 32

// placer runs spec/placement.md for a pool. It exists from the pool's first placement call, placement message, restore, or
// placement.MinRoundUnits of demand.
type placer struct {
	// pendingUnits is demand that Pool gets once it reaches batchUnits.
	pendingUnits, batchUnits int64
	// restoreAt is deadline.Never unless the site has given units to another.
	restoreAt time.Duration
	// Before wakeAt, an advance of the pool skips placement. Each event that concerns it sets 0.
	wakeAt time.Duration
	// mayHaveWeights saves a small pool's donations the search for placed descendants.
	mayHaveWeights bool
	placement.Pool
}

func (pool *Pool) getPlacer() *placer {
	if pool.placer == nil {
		pool.placer = &placer{restoreAt: deadline.Never, Pool: placement.NewPool(placementHost{pool}, pool.name, pool.core.Shard, pool.broker, 0)}
		pool.placer.RecordDemand(pool.core.now, float64(pool.earlyDemandUnits))
		pool.earlyDemandUnits = 0
		pool.placer.FollowCall(pool.core.now)
	}
	return pool.placer
}

// touchPlacer makes the pool's next advance run placement.
func (pool *Pool) touchPlacer() *placer {
	pool.touch()
	pool.getPlacer().wakeAt = 0
	return pool.placer
}

// recordDemand counts the units of a request at this shard. Without an account, the request may be for a closed pool.
func (pool *Pool) recordDemand(units int64) {
	if pool.account != nil {
		pool.addDemand(rebalance.LimitDemand(units, pool.account.GetCreatedLimit()))
	}
}

// recordMemberDemand takes protocol.LinkRecord.NewDemandUnits. It also sizes the broker's stock, which refills would misjudge.
func (pool *Pool) recordMemberDemand(units int64) {
	pool.stock.activity.AddUnits(pool.core.now, units)
	pool.addDemand(units)
}

func (pool *Pool) addDemand(units int64) {
	if pool.placer == nil && int64(pool.earlyDemandUnits)+units < placement.MinRoundUnits {
		pool.earlyDemandUnits += uint8(units)
		return
	}
	placer, now := pool.getPlacer(), pool.core.now
	if placer.pendingUnits += units; placer.pendingUnits >= placer.batchUnits {
		placer.RecordDemand(now, float64(placer.pendingUnits))
		placer.pendingUnits, placer.batchUnits = 0, int64(placer.GetNewDemand(now)/demandBatchDivisor)
		pool.touchIfPlacementIsDue()
	}
}

func (pool *Pool) touchIfPlacementIsDue() {
	if pool.placer != nil && pool.placer.IsDue(pool.core.now) {
		pool.touchPlacer()
	}
}

// takeNewDemand returns protocol.LinkRecord.NewDemandUnits. Any record to the broker is a member's report, since it has the balance.
func (link *link) takeNewDemand() (units int64) {
	switch pool := link.pool; {
	case link.session.Peer != pool.broker:
	case pool.placer == nil:
		units, pool.earlyDemandUnits = int64(pool.earlyDemandUnits), 0
	default:
		units = rebalance.RoundUnits(pool.placer.TakeMemberReport(pool.core.now, -link.getBalance(pool.account.GetFree(), 0)))
	}
	return units
}

// ReviewPlacement must follow a change of the pool's sale, its limit or its children.
func (pool *Pool) ReviewPlacement() {
	account := pool.account
	if account == nil || account.IsDeleted() {
		return
	}
	row, isPlaced := account.GetRow(), account.GetSale().FindPlacement() != nil || account.HasPlacedDescendant()
	if pool.placer == nil && !isPlaced && row.RestoreUnits == 0 && !row.HasCallRounds {
		return
	}
	placer := pool.touchPlacer()
	placer.mayHaveWeights = placer.mayHaveWeights || isPlaced
	if placer.ResumeRounds(pool.core.now); row.RestoreUnits > 0 && placer.restoreAt == deadline.Never {
		placer.restoreAt = pool.core.now + placement.RestoreDelay
	}
}

// FollowChildren must follow the registration of a child.
func (pool *Pool) FollowChildren() {
	if pool.ReviewPlacement(); pool.placer != nil {
		pool.placer.FollowChildren(pool.core.now)
	}
}

// PlaceSurplus must follow the Distribute of a settlement's surplus.
func (pool *Pool) PlaceSurplus() {
	if pool.placer != nil {
		pool.touchPlacer().PlaceSurplus(pool.core.now)
	}
}

// HandlePlacement handles a peer's message.
func (pool *Pool) HandlePlacement(from topology.ShardID, message *protocol.PlacementMessage) {
	if pool.touch(); pool.account.IsDeleted() {
		pool.core.Host.ReportDeleted(pool, from)
		return
	}
	hasWaiters := pool.queue.waitingCount > 0 || slices.ContainsFunc(pool.links, func(link *link) bool { return link.getDemandedUnits() > 0 })
	pool.touchPlacer().HandleMessage(pool.core.now, from, message, hasWaiters)
}

// advancePlacement moves no units, so it may run anywhere in an advance.
func (pool *Pool) advancePlacement() {
	placer, now := pool.placer, pool.core.now
	if placer == nil {
		return
	}
	if pool.account.IsDeleted() {
		placer.EndPlacement()
		placer.wakeAt = deadline.Never
	} else if now >= placer.wakeAt {
		placer.FollowCall(now)
		placer.FollowLimit(now)
		pool.advanceRestore()
		placer.wakeAt = min(placer.restoreAt, placer.Advance(now))
	}
	if placer.wakeAt != deadline.Never {
		pool.setTimer(placer.wakeAt)
	}
	if placer.TakeNewCall() {
		for _, name := range pool.account.GetAncestors() { // A cut-off site needs the units of every ancestor too.
			if ancestor := pool.core.Host.GetPool(msgp.UnsafeBytes(name)); ancestor.account != nil {
				ancestor.touchPlacer().FollowDescendant(now, &placer.Pool)
				ancestor.placer.mayHaveWeights = true
			}
		}
	}
}

// scheduleRestore follows a transfer for another site's requests or prefetch. The row keeps the restore for a new leader.
func (pool *Pool) scheduleRestore() {
	const minShareUnits = 8 * rebalance.MinSpreadUnits
	isLarge := pool.account.GetKnownLimit() >= int64(minShareUnits*len(pool.core.Cluster.Sites))
	if pool.IsBroker() && (isLarge || pool.placer != nil && pool.placer.mayHaveWeights) {
		pool.touchPlacer().restoreAt = pool.core.now + placement.RestoreDelay
		pool.account.SetRestoreUnits(protocol.MaxUnits)
	}
}

// advanceRestore starts rounds if weights apply, or the site has under half of an equal share.
func (pool *Pool) advanceRestore() {
	placer := pool.placer
	if pool.core.now < placer.restoreAt {
		return
	}
	placer.restoreAt = deadline.Never
	pool.account.SetRestoreUnits(0)
	if placer.HasWeights() || placer.EstimateSiteUnits() < pool.account.GetKnownLimit()/int64(2*len(pool.core.Cluster.Sites)) {
		placer.StartRestore(pool.core.now)
	}
}
