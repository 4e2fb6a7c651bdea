package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// distributionTimeout ends a creation's wait for links that sales keep busy.
const distributionTimeout = 2 * time.Second

// poolLifecycle takes a pool from absent to created, deleting and deleted, and tells the other shards.
type poolLifecycle struct{ *leader }

func (lifecycle *poolLifecycle) executeCreate(current *call) {
	request, query := &current.request, cmp.Or(current.request.Query, &protocol.Query{})
	pool := lifecycle.pools.touchPool(request.Pool)
	switch {
	case pool.account == nil && checkNewPoolName(request.Pool) != protocol.CodeOK:
		lifecycle.calls.completeWithCode(current, checkNewPoolName(request.Pool))
		return
	case pool.account == nil && lifecycle.rejectIfSpaceIsLow(current, protocol.SpaceRefusesRows):
		return
	case pool.account == nil && !current.isInternal && lifecycle.isAnyBrokerSpaceLow(request.Pool):
		lifecycle.calls.completeWithCode(current, protocol.CodeOverloaded)
		return
	case pool.account == nil:
		sale, err := lifecycle.ledger.GetEarlySale(request.Pool)
		if lifecycle.recordError(err) {
			return
		}
		lifecycle.pools.openAccount(pool, request.Quantity)
		if sale.OpensAtMillis, sale.Ancestors = query.OpensAtMillis, query.Ancestors; sale.OpensAtMillis != 0 || len(sale.RefusedIDHashes)+len(sale.Ancestors) > 0 {
			pool.account.MergeSale(&sale)
		}
		pool.account.AdjustLimit(request.Quantity)
		pool.account.SaveLimitRecord()
		pool.account.SaveCreationEvent()
		pool.account.MarkAsLaterPool()
		pool.account.SetCreationWeights(query.SiteWeights)
		lifecycle.core.distributeUnits(pool, request.Quantity, query.SiteWeights)
		lifecycle.ledger.SaveResult(current.caller, ledger.Result{Code: protocol.CodeOK})
	case pool.account.IsDeleted():
		// An earlier copy of this call may be what created the pool.
		lifecycle.calls.completeWithCode(current, cmp.Or(lifecycle.ledger.GetResult(current.caller).Code, protocol.CodePoolDeleted))
		return
	case !slices.Equal(pool.account.GetAncestors(), query.Ancestors):
		lifecycle.calls.completeWithCode(current, protocol.CodeOtherParent)
		return
	case pool.account.GetCreatedLimit() != request.Quantity,
		query.OpensAtMillis != 0 && query.OpensAtMillis != cmp.Or(pool.account.GetSale(), &protocol.Sale{}).OpensAtMillis:
		lifecycle.calls.completeWithCode(current, protocol.CodePoolExists)
		return
	}
	if parked := lifecycle.calls.parkCall(pool, current); parked != nil {
		pool.creators = append(pool.creators, creator{parked, lifecycle.ledger.GetResult(current.caller).Code == 0})
	}
}

func checkNewPoolName(name string) protocol.Code {
	switch {
	case !pathname.IsSafe(name):
		return protocol.CodeUnsafeName
	case pathname.IsReservedPoolName(name):
		return protocol.CodeReservedPoolName
	default:
		return protocol.CodeOK
	}
}

// creator is a call that waits until every reachable site has its part of a new pool.
type creator struct {
	call     *call
	isReplay bool
}

func (lifecycle *poolLifecycle) advanceCreation(pool *pool) time.Duration {
	if len(pool.creators) == 0 {
		return deadline.Never
	}
	now := lifecycle.now.Monotonic
	if !lifecycle.core.isDistributed(pool) && now-pool.creators[0].call.arrivedAt < distributionTimeout {
		return deadline.AlignUp(now+1, timing.UrgentRetryInterval)
	}
	for _, creator := range pool.creators {
		lifecycle.calls.completeCall(creator.call, &protocol.Response{Code: protocol.CodeOK, Replayed: creator.isReplay})
	}
	pool.creators = nil
	return deadline.Never
}
