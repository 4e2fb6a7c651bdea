package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// distributionTimeout ends a creation's wait for links that sales keep busy.
const distributionTimeout = 2 * time.Second

func (allocator *Allocator) executeCreate(current *call) {
	request := &current.request
	pool := allocator.touchPool(request.Pool)
	switch {
	case pool.rights.Account == nil && !protocol.IsPathSafe(request.Pool):
		allocator.completeWithCode(current, protocol.CodeUnsafeName)
		return
	case pool.rights.Account == nil:
		var weights []int64
		if request.Query != nil {
			weights = request.Query.SiteWeights
		}
		allocator.openAccount(pool, request.Quantity)
		pool.rights.Account.AdjustLimit(request.Quantity)
		pool.rights.Distribute(request.Quantity, weights)
		allocator.ledger.SaveAnswer(current.caller, protocol.CodeOK)
	case pool.rights.Account.IsDeleted():
		// An earlier copy of this call may be what created the pool.
		allocator.completeWithCode(current, cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolDeleted))
		return
	case pool.rights.Account.GetCreatedLimit() != request.Quantity:
		allocator.completeWithCode(current, protocol.CodePoolExists)
		return
	}
	if parked := allocator.parkCall(pool, current); parked != nil {
		pool.creators = append(pool.creators, creator{parked, allocator.ledger.GetAnswer(current.caller) == 0})
	}
}

// creator is a call that waits until every reachable site has its part of a new pool.
type creator struct {
	call     *call
	isReplay bool
}

func (allocator *Allocator) advanceCreation(pool *pool) time.Duration {
	if len(pool.creators) == 0 {
		return deadline.Never
	}
	now := allocator.now.Monotonic
	if !pool.rights.IsDistributed() && now-pool.creators[0].call.arrivedAt < distributionTimeout {
		return deadline.AlignUp(now+1, retry.UrgentInterval)
	}
	for _, creator := range pool.creators {
		allocator.completeCall(creator.call, &protocol.Response{Code: protocol.CodeOK, Replayed: creator.isReplay})
	}
	pool.creators = nil
	return deadline.Never
}

func (allocator *Allocator) executeDelete(current *call) {
	pool := allocator.touchPool(current.request.Pool)
	switch account := pool.rights.Account; {
	case slices.ContainsFunc(pool.waiters, func(waiter *call) bool { return waiter.caller == current.caller }):
		// An earlier copy of this call is waiting, and its answer serves both.
	case account == nil || (account.IsDeleted() && !account.GetRow().IsDeleting):
		// An earlier copy of this call may be what deleted the pool.
		code := cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolNotFound)
		allocator.completeCall(current, &protocol.Response{Code: code, Replayed: account != nil && code == protocol.CodePoolNotFound})
	case account.IsDeleted() || current.request.Query.Force:
		allocator.startDeletion(pool, current)
	default:
		// Holding the whole limit in one place proves that no unit is allocated, or can be.
		current.deletedAccount = account
		allocator.acquireUnits(pool, current)
	}
}

func (allocator *Allocator) startDeletion(pool *pool, current *call) {
	pool.rights.Account.SetDeleted(true)
	allocator.ledger.SaveAnswer(current.caller, protocol.CodeOK)
	if parked := allocator.parkCall(pool, current); parked != nil {
		pool.deleters = append(pool.deleters, parked)
	}
}

// advanceDeletion spreads the tombstone to every shard, since a transfer in flight could give
// rights to one that has none yet. It returns the next deadline.
func (allocator *Allocator) advanceDeletion(pool *pool) time.Duration {
	now := allocator.now.Monotonic
	if !pool.rights.Account.GetRow().IsDeleting {
		return deadline.Never
	}
	if pool.tombstone == nil {
		pool.tombstone = new(allocator.newBroadcast())
	}
	isFinished := pool.tombstone.isFinished()
	pool.deleters = slices.DeleteFunc(pool.deleters, func(deleter *call) bool {
		if isFinished {
			allocator.completeWithCode(deleter, protocol.CodeOK)
		} else if now-deleter.arrivedAt >= callTimeout {
			report := &protocol.Report{PendingSites: pool.tombstone.listPendingSites(allocator.Cluster)}
			allocator.completeCall(deleter, &protocol.Response{Code: protocol.CodeRightsUnreachable, Report: report})
		}
		return !deleter.isParked
	})
	if isFinished {
		pool.rights.Account.SetDeleted(false)
		return deadline.Never
	}
	return allocator.repeatBroadcast(pool.tombstone, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
}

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
		pool.rights.Account.SetDeleted(false)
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
	}
}
