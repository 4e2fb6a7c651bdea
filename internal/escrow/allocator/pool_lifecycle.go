package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// distributionTimeout ends a creation's wait for links that sales keep busy.
const distributionTimeout = 2 * time.Second

// poolLifecycle takes a pool from absent to created, deleting and deleted, and tells the other shards.
type poolLifecycle struct {
	*leader
	// fenceAdvancedAt holds the time of the last refusal of each deletion that a node has reported since fenceTimesClearedAt.
	fenceAdvancedAt     map[deletionKey]time.Duration
	fenceTimesClearedAt time.Duration
}

func newPoolLifecycle(leader *leader) *poolLifecycle {
	return &poolLifecycle{leader: leader, fenceAdvancedAt: map[deletionKey]time.Duration{}, fenceTimesClearedAt: leader.now.Monotonic}
}

func (lifecycle *poolLifecycle) executeCreate(current *call) {
	request, query := &current.request, cmp.Or(current.request.Query, &protocol.Query{})
	pool := lifecycle.pools.touchPool(request.Pool)
	switch {
	case pool.rights.Account == nil && !pathname.IsSafe(request.Pool):
		lifecycle.calls.completeWithCode(current, protocol.CodeUnsafeName)
		return
	case pool.rights.Account == nil:
		lifecycle.pools.openAccount(pool, request.Quantity)
		if query.OpensAtMillis != 0 {
			pool.rights.Account.MergeSale(&protocol.Sale{OpensAtMillis: query.OpensAtMillis})
		}
		pool.rights.Account.AdjustLimit(request.Quantity)
		pool.rights.Distribute(request.Quantity, query.SiteWeights)
		lifecycle.ledger.SaveResult(current.caller, ledger.Result{Code: protocol.CodeOK})
	case pool.rights.Account.IsDeleted():
		// An earlier copy of this call may be what created the pool.
		lifecycle.calls.completeWithCode(current, cmp.Or(lifecycle.ledger.GetResult(current.caller).Code, protocol.CodePoolDeleted))
		return
	case pool.rights.Account.GetCreatedLimit() != request.Quantity,
		query.OpensAtMillis != 0 && query.OpensAtMillis != cmp.Or(pool.rights.Account.GetSale(), &protocol.Sale{}).OpensAtMillis:
		lifecycle.calls.completeWithCode(current, protocol.CodePoolExists)
		return
	}
	if parked := lifecycle.calls.parkCall(pool, current); parked != nil {
		pool.creators = append(pool.creators, creator{parked, lifecycle.ledger.GetResult(current.caller).Code == 0})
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
	if !pool.rights.IsDistributed() && now-pool.creators[0].call.arrivedAt < distributionTimeout {
		return deadline.AlignUp(now+1, timing.UrgentRetryInterval)
	}
	for _, creator := range pool.creators {
		lifecycle.calls.completeCall(creator.call, &protocol.Response{Code: protocol.CodeOK, Replayed: creator.isReplay})
	}
	pool.creators = nil
	return deadline.Never
}

// executeDelete reports whether the call must acquire all the units of the pool before startDeletion.
func (lifecycle *poolLifecycle) executeDelete(current *call) (_ *pool, needsAllUnits bool) {
	pool := lifecycle.pools.touchPool(current.request.Pool)
	switch account := pool.rights.Account; {
	case lifecycle.rejectFencedDeletion(current):
	case slices.ContainsFunc(pool.waiters, func(waiter *waiter) bool { return waiter.caller == current.caller }):
		// An earlier copy of this call is waiting, and its response serves both.
	case account == nil || (account.IsDeleted() && !account.GetRow().IsDeleting):
		// An earlier copy of this call may be what deleted the pool.
		code := cmp.Or(lifecycle.ledger.GetResult(current.caller).Code, protocol.CodePoolNotFound)
		lifecycle.calls.completeCall(current, &protocol.Response{Code: code, Replayed: account != nil && code == protocol.CodePoolNotFound})
	case account.IsDeleted() || current.request.Query.Force:
		lifecycle.startDeletion(pool, current)
	default:
		// Holding the whole limit in one place proves that no unit is allocated, or can be.
		current.deletedAccount = account
		needsAllUnits = true
	}
	return pool, needsAllUnits
}

func (lifecycle *poolLifecycle) startDeletion(pool *pool, current *call) {
	pool.rights.Account.SetDeleted(true)
	lifecycle.ledger.SaveResult(current.caller, ledger.Result{Code: protocol.CodeOK})
	if parked := lifecycle.calls.parkCall(pool, current); parked != nil {
		pool.deleters = append(pool.deleters, parked)
	}
}

// joinWaitingDeletions gives unforced deletions the response of a forced one. Other shards can sell until that has finished.
func (lifecycle *poolLifecycle) joinWaitingDeletions(pool *pool) {
	for _, waiter := range pool.waiters {
		if waiter.isParked && waiter.request.Operation == protocol.OperationDeletePool {
			lifecycle.startDeletion(pool, waiter.call)
		}
	}
}

// advanceDeletion spreads the tombstone to every shard, since a transfer in flight could give
// rights to one that has none yet. It returns the next deadline.
func (lifecycle *poolLifecycle) advanceDeletion(pool *pool) time.Duration {
	now := lifecycle.now.Monotonic
	if !pool.rights.Account.GetRow().IsDeleting {
		return deadline.Never
	}
	if pool.tombstone == nil {
		pool.tombstone = new(lifecycle.newBroadcast())
	}
	isFinished := pool.tombstone.isFinished()
	pool.deleters = slices.DeleteFunc(pool.deleters, func(deleter *call) bool {
		if isFinished {
			lifecycle.calls.completeWithCode(deleter, protocol.CodeOK)
		} else if now-deleter.arrivedAt >= timing.ShardCallTimeout {
			lifecycle.completeAsPending(deleter, pool.tombstone)
		}
		return !deleter.isParked
	})
	if isFinished {
		pool.rights.Account.SetDeleted(false)
		return deadline.Never
	}
	return lifecycle.repeatBroadcast(pool.tombstone, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
}

func (lifecycle *poolLifecycle) handleTombstone(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	if lifecycle.pools.openAccount(pool, 0); !pool.rights.Account.IsDeleted() { // The origin must keep spreading its own.
		pool.rights.Account.SetDeleted(false)
	}
	notice.Kind = protocol.PoolNoticeDeleteAck
	lifecycle.sendPoolNotice(from, notice)
}
