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
type poolLifecycle struct{ *leader }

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
	case slices.ContainsFunc(pool.waiters, func(waiter *waiter) bool { return waiter.caller == current.caller }):
		// An earlier copy of this call is waiting, and its response serves both.
	case account == nil || (account.IsDeleted() && !account.GetRow().IsDeleting):
		// An earlier copy of this call may be what deleted the pool.
<<<<<<< HEAD:internal/escrow/allocator/origin.go
		code := cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolNotFound)
		allocator.completeCall(current, &protocol.Response{Code: code, Replayed: account != nil && code == protocol.CodePoolNotFound})
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/origin.go
		allocator.completeWithCode(current, cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolNotFound))
=======
		lifecycle.calls.completeWithCode(current, cmp.Or(lifecycle.ledger.GetResult(current.caller).Code, protocol.CodePoolNotFound))
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/pool_lifecycle.go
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

<<<<<<< HEAD:internal/escrow/allocator/origin.go
func (allocator *Allocator) sendPoolNotice(to topology.ShardID, notice protocol.PoolNotice) {
	envelope := allocator.outbox.GetDurableEnvelope(to)
	envelope.PoolNotices = append(envelope.PoolNotices, notice)
}

func (allocator *Allocator) handlePoolNotice(from topology.ShardID, notice *protocol.PoolNotice) {
	pool, reply := allocator.touchPool(notice.Pool), *notice
	switch notice.Kind {
	case protocol.PoolNoticeQuery:
		reply.Kind = protocol.PoolNoticeExists
		if pool.rights.Account == nil || pool.rights.Account.IsDeleted() {
			reply.Kind = protocol.PoolNoticeAbsent
			allocator.outbox.RequireNewEntry()
		}
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeUnknown:
		pool.isUnknownAtBroker = true
	case protocol.PoolNoticeExists:
		pool.isKnownToExist = true
	case protocol.PoolNoticeAbsent:
		if notice.QueryTerm == allocator.Log.GetTerm() {
			allocator.failAbsentWaiters(pool, notice.QueriedAt)
		}
	case protocol.PoolNoticeDelete:
		allocator.openAccount(pool, 0)
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/origin.go
func (allocator *Allocator) sendPoolNotice(to topology.ShardID, notice protocol.PoolNotice) {
	envelope := allocator.outbox.GetDurableEnvelope(to)
	envelope.PoolNotices = append(envelope.PoolNotices, notice)
}

func (allocator *Allocator) handlePoolNotice(from topology.ShardID, notice *protocol.PoolNotice) {
	pool, reply := allocator.touchPool(notice.Pool), *notice
	switch notice.Kind {
	case protocol.PoolNoticeQuery:
		reply.Kind = protocol.PoolNoticeExists
		if pool.rights.Account == nil || pool.rights.Account.IsDeleted() {
			reply.Kind = protocol.PoolNoticeAbsent
			allocator.outbox.RequireNewEntry()
		}
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeExists:
		pool.isKnownToExist = true
	case protocol.PoolNoticeAbsent:
		if notice.QueryTerm == allocator.Log.GetTerm() {
			allocator.failAbsentWaiters(pool, notice.QueriedAt)
		}
	case protocol.PoolNoticeDelete:
		allocator.openAccount(pool, 0)
=======
func (lifecycle *poolLifecycle) handleTombstone(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	if lifecycle.pools.openAccount(pool, 0); !pool.rights.Account.IsDeleted() { // The origin must keep spreading its own.
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/pool_lifecycle.go
		pool.rights.Account.SetDeleted(false)
<<<<<<< HEAD:internal/escrow/allocator/origin.go
		reply.Kind = protocol.PoolNoticeDeleteAck
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeDeleteAck:
		if pool.tombstone != nil {
			pool.tombstone.recordReply(from)
		}
	case protocol.PoolNoticeBurnQuery:
		allocator.handleBurnQuery(pool, from, reply)
	case protocol.PoolNoticeBurnsConfirmed:
		allocator.handleBurnsConfirmed(pool, from, notice)
	case protocol.PoolNoticeOverdraftRequest:
		allocator.handleOverdraftRequest(pool, from)
	case protocol.PoolNoticeOverdraftGrant:
		allocator.handleOverdraftGrant(pool)
	case protocol.PoolNoticeSpareCountQuery:
		reply.Kind, reply.Units = protocol.PoolNoticeSpareCountReport, allocator.getSpareCount(pool)
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeSpareCountReport:
		if pool.countPoll != nil {
			pool.countPoll.spareCounts[from.GetSiteIndex()] = notice.Units
		}
	case protocol.PoolNoticeUnitsQuery:
		allocator.prover.HandleUnitsQuery(pool.name, pool.rights.Account, from)
	case protocol.PoolNoticeUnitsReport:
		allocator.getProof(pool).HandleUnitsReport(allocator.now.Monotonic, from, notice.Units)
||||||| parent of 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/origin.go
		reply.Kind = protocol.PoolNoticeDeleteAck
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeDeleteAck:
		if pool.tombstone != nil {
			pool.tombstone.recordReply(from)
		}
	case protocol.PoolNoticeBurnQuery:
		allocator.handleBurnQuery(pool, from, reply)
	case protocol.PoolNoticeBurnsConfirmed:
		allocator.handleBurnsConfirmed(pool, from, notice)
=======
>>>>>>> 57ca07e (Keep the unreleased feature work in history):internal/escrow/allocator/pool_lifecycle.go
	}
	notice.Kind = protocol.PoolNoticeDeleteAck
	lifecycle.sendPoolNotice(from, notice)
}
