package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// saleController opens, closes and places pools: see spec/opening.md. Any shard that has a part of the pool can take a call.
type saleController struct {
	*leader
	decider *decider
}

// saleAnnouncement tells every shard of one value of a pool's Sale.
type saleAnnouncement struct {
	broadcast
	sale *protocol.Sale
	// startedAt identifies the announcement within the term.
	startedAt time.Duration
	// calls wait until it has finished.
	calls []*call
}

func (controller *saleController) executeSaleCall(current *call) {
	pool := controller.pools.touchPool(current.request.Pool)
	account, id, requested := pool.account, current.request.Query.SaleCallID, protocol.MakeSaleCall(&current.request)
	saved, found := account.FindSaleCall(id)
	switch {
	case account.IsDeleted() || ledger.IsSaleCallRefused(account.GetSale(), id):
		controller.calls.completeCall(current, &protocol.Response{Code: protocol.CodePoolNotFound, Replayed: !account.IsDeleted()})
		return
	case !found && controller.calls.rejectStaleCall(current, ""):
		return
	case account == nil && controller.isOrigin(pool):
		if response, err := controller.ledger.RefuseSaleCall(pool.name, id, !controller.isSpaceLow(protocol.SpaceRefusesIDs)); !controller.recordError(err) {
			controller.calls.completeCall(current, &response)
		}
		return
	case account == nil || !found && !requested.IsClose() && controller.mayLackFinishedCalls(account):
		controller.calls.completeWithCode(current, protocol.CodeHomeUnreachable)
		return
	}
	switch sale := account.GetSale(); {
	case found && saved.IsApplied:
		current.isReplay = true
		controller.completeSaleCall(pool, current)
		return
	case found: // A conflict waits too, since a lower stamp of the id can still replace the parameters.
		current.isReplay = true
		account.StartSaleAnnouncement()
	case !sale.HasRoomFor(&requested):
		controller.calls.completeWithCode(current, protocol.CodeTooManySaleCalls)
		return
	case controller.rejectIfSpaceIsLow(current, protocol.SpaceRefusesCompletions):
		return
	default:
		// A settlement recognizes the calls since the recovery by their stamps, also if this leader's clock is behind.
		account.AddSaleCall(id, requested, max(controller.now.WallMillis, controller.getFreezeStartMillis()), controller.shard)
		controller.applySaleChange(pool, sale.GetStatus())
	}
	if parked := controller.calls.parkCall(pool, current); parked != nil {
		announcement := pool.getSaleAnnouncement()
		announcement.calls = append(announcement.calls, parked)
	}
}

func (pool *pool) getSaleAnnouncement() *saleAnnouncement {
	if pool.saleAnnouncement == nil {
		pool.saleAnnouncement = &saleAnnouncement{}
	}
	return pool.saleAnnouncement
}

// completeSaleCall reads the saved call again, since another shard may have stamped the id first.
func (controller *saleController) completeSaleCall(pool *pool, current *call) {
	saved, _ := pool.account.FindSaleCall(current.request.Query.SaleCallID)
	switch {
	case pool.account.IsDeleted():
		controller.calls.completeWithCode(current, protocol.CodePoolNotFound)
	case !hasSavedParameters(pool.account, &current.request):
		controller.calls.completeWithCode(current, protocol.CodeIDConflict)
	default:
		controller.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Replayed: current.isReplay || saved.Shard != controller.shard})
	}
}

func hasSavedParameters(account *ledger.Pool, request *protocol.Request) bool {
	saved, _ := account.FindSaleCall(request.Query.SaleCallID)
	return saved.HasSameParameters(protocol.MakeSaleCall(request))
}

// advanceSale returns the next deadline.
func (controller *saleController) advanceSale(pool *pool) time.Duration {
	account, now := pool.account, controller.now.Monotonic
	if pool.saleAnnouncement == nil && !account.IsAnnouncingSale() {
		return deadline.Never
	}
	announcement := pool.getSaleAnnouncement()
	if account.IsAnnouncingSale() {
		if announcement.sale != account.GetSale() {
			*announcement = saleAnnouncement{controller.newBroadcast(), account.GetSale(), max(now, announcement.startedAt+1), announcement.calls}
		}
		if !announcement.isFinished() {
			controller.reportPendingSites(account, announcement)
			return controller.repeatBroadcast(&announcement.broadcast, protocol.PoolNotice{
				Pool: pool.name, Kind: protocol.PoolNoticeSale, QueryTerm: controller.Log.GetTerm(), QueriedAt: announcement.startedAt,
				CreatedLimit: account.GetCreatedLimit(), Sale: announcement.sale,
			})
		}
		account.FinishSaleAnnouncement()
	}
	for _, waiting := range announcement.calls {
		controller.completeSaleCall(pool, waiting)
	}
	announcement.calls = nil
	return deadline.Never
}

// reportPendingSites responds to the calls that have timed out, or wait only for unreachable shards.
func (controller *saleController) reportPendingSites(account *ledger.Pool, announcement *saleAnnouncement) {
	announcement.calls = slices.DeleteFunc(announcement.calls, func(waiting *call) bool {
		if controller.now.Monotonic-waiting.arrivedAt >= timing.ShardCallTimeout || !slices.ContainsFunc(announcement.pendingShards, controller.outbox.IsReachable) {
			if hasSavedParameters(account, &waiting.request) {
				controller.completeAsPending(waiting, &announcement.broadcast)
			} else { // CodeRightsUnreachable would say that it is saved.
				controller.calls.completeWithCode(waiting, protocol.CodeTimeout)
			}
		}
		return !waiting.isParked
	})
}

// mergeSale starts the shard's part of the pool if it has none.
func (controller *saleController) mergeSale(pool *pool, createdLimit int64, sale *protocol.Sale) {
	if sale != nil {
		controller.openAccountWithSale(pool, createdLimit, sale)
	}
}

// applySaleChange leaves the events to the origin, whose log orders them.
func (controller *saleController) applySaleChange(pool *pool, previous protocol.SaleStatus) {
	if controller.isOrigin(pool) && !controller.hasLostCreation(pool) {
		pool.account.SaveSaleEvent(previous)
	}
	controller.core.reviewSale(pool)
}

// hasLostCreation reports whether the settlement has yet to restore the creation, whose event is followed by that of the call in force.
func (controller *saleController) hasLostCreation(pool *pool) bool {
	if !controller.ledger.IsFrozen() {
		return false
	}
	hasCreation, err := controller.ledger.HasCreation(pool.name)
	return !controller.recordError(err) && !hasCreation
}

func (controller *saleController) handleSaleNotice(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	controller.mergeSale(pool, notice.CreatedLimit, notice.Sale)
	controller.endInheritedSaleQuery(pool.name, from)
	if notice.Kind == protocol.PoolNoticeSale {
		notice.Kind, notice.Sale = protocol.PoolNoticeSaleAck, pool.account.GetSale()
		controller.sendPoolNotice(from, notice)
	} else if announcement := pool.saleAnnouncement; announcement != nil && notice.QueryTerm == controller.Log.GetTerm() && notice.QueriedAt == announcement.startedAt {
		announcement.recordReply(from)
	}
}

// observeFloor keeps a shard without a part of the pool from proving sold_out while the pool is closed.
func (controller *saleController) observeFloor(pool *pool, floor protocol.Floor) {
	if failpoint.IsEnabled("sold_out_before_opening") {
		return
	}
	if floor.HasOrigin {
		controller.observeSale(pool, floor.Sale, floor.HasParent)
	}
}
