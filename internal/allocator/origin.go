package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/broker"
	"github.com/escrowd/escrowd/internal/deadline"
	"github.com/escrowd/escrowd/internal/ledger"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

// distributionTimeout ends a creation's wait for links that sales keep busy.
const distributionTimeout = 2 * time.Second

func (allocator *Allocator) executeCreate(current *call) {
	request := &current.request
	pool := allocator.touchPool(request.Pool)
	switch {
	case pool.rights.Account == nil && !protocol.IsPathSafe(request.Pool):
		allocator.finishWithCode(current, protocol.CodeUnsafeName)
		return
	case pool.rights.Account == nil:
		var weights []int64
		if request.Query != nil {
			weights = request.Query.SiteWeights
		}
		allocator.openAccount(pool, request.Quantity)
		pool.rights.Account.AdjustLimit(request.Quantity)
		pool.rights.Distribute(allocator.now.Monotonic, request.Quantity, weights)
		allocator.ledger.SaveAnswer(current.caller, protocol.CodeOK)
	case pool.rights.Account.IsDeleted():
		// An earlier copy of this call may be what created the pool.
		allocator.finishWithCode(current, cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolDeleted))
		return
	case pool.rights.Account.GetCreatedLimit() != request.Quantity:
		allocator.finishWithCode(current, protocol.CodePoolExists)
		return
	}
	if parked := allocator.park(pool, current); parked != nil {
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
		return deadline.AlignUp(now+1, broker.UrgentRetryInterval)
	}
	for _, creator := range pool.creators {
		allocator.finish(creator.call, &protocol.Response{Code: protocol.CodeOK, Replayed: creator.isReplay})
	}
	pool.creators = nil
	return deadline.Never
}

// executeMint raises the limit for an adjustment whose id its home shard has claimed.
func (allocator *Allocator) executeMint(current *call) {
	request := &current.request
	isMinted, err := allocator.ledger.IsMinted(request.ID)
	if allocator.failOn(err) {
		return
	}
	switch account := allocator.ledger.GetPool(request.Pool); {
	case account == nil || account.IsDeleted():
		allocator.finishWithCode(current, protocol.CodePoolNotFound)
	case isMinted:
		allocator.finishMint(current, true)
	case exceedsMaxLimit(account, request.Quantity):
		allocator.finishWithCode(current, protocol.CodeLimitTooLarge)
	default:
		allocator.reserveMint(current)
	}
}

// reserveMint starts a raise if the limit has room for it and for every waiting raise, so that their
// sum cannot overflow a floor. Otherwise it runs again when one of those has finished.
func (allocator *Allocator) reserveMint(current *call) {
	request := &current.request
	pool, units := allocator.getPool(request.Pool), request.Quantity
	for _, waiting := range pool.lowerings {
		if !waiting.isMint() {
			continue
		}
		if units += waiting.units; exceedsMaxLimit(pool.rights.Account, units) {
			allocator.addFollower(waiting.call, current)
			return
		}
	}
	allocator.markTouched(pool)
	// Minted units are spread over the sites, so no buyer can be their match.
	allocator.lowerCount(pool, &lowering{units: request.Quantity, stage: stageUnmatched}, current)
}

// exceedsMaxLimit is conservative: the origin does not know of units burned elsewhere.
func exceedsMaxLimit(account *ledger.Pool, delta int64) bool {
	return account.GetRow().Limit+delta > protocol.MaxUnits
}

func (allocator *Allocator) applyMint(pool *pool, current *call) {
	request := &current.request
	pool.rights.Account.Mint(request.ID, request.Quantity)
	pool.rights.Distribute(allocator.now.Monotonic, request.Quantity, nil)
	allocator.finishMint(current, false)
}

func (allocator *Allocator) finishMint(current *call, isReplay bool) {
	record := current.newRecord()
	record.Outcome = protocol.OutcomeGranted
	allocator.finishDecision(current, &record, isReplay)
}

func (allocator *Allocator) executeDelete(current *call) {
	pool := allocator.touchPool(current.request.Pool)
	switch account := pool.rights.Account; {
	case slices.ContainsFunc(pool.waiters, func(waiter *call) bool { return waiter.caller == current.caller }):
		// An earlier copy of this call is waiting, and its answer serves both.
	case account == nil || (account.IsDeleted() && !account.GetRow().IsDeleting):
		// An earlier copy of this call may be what deleted the pool.
		allocator.finishWithCode(current, cmp.Or(allocator.ledger.GetAnswer(current.caller), protocol.CodePoolNotFound))
	case account.IsDeleted() || current.request.Query.Force:
		allocator.startDeletion(pool, current)
	default:
		// Holding the whole limit in one place proves that no unit is allocated, or can be.
		allocator.acquireUnits(pool, current)
	}
}

func (allocator *Allocator) deleteGatheredPool(pool *pool, current *call) {
	if pool.rights.Account.GetRow().Limit != current.request.Query.OriginLimit {
		allocator.finishWithCode(current, protocol.CodeTimeout) // The gathered quantity is no longer the limit.
		return
	}
	allocator.startDeletion(pool, current)
}

func (allocator *Allocator) startDeletion(pool *pool, current *call) {
	pool.rights.Account.SetDeleted(true)
	allocator.ledger.SaveAnswer(current.caller, protocol.CodeOK)
	if parked := allocator.park(pool, current); parked != nil {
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
	if pool.shardsWithoutTombstone == nil {
		pool.shardsWithoutTombstone = allocator.Cluster.ListShards()
		pool.recordTombstone(allocator.shard)
	}
	isFinished := len(pool.shardsWithoutTombstone) == 0
	pool.deleters = slices.DeleteFunc(pool.deleters, func(deleter *call) bool {
		if isFinished {
			allocator.finishWithCode(deleter, protocol.CodeOK)
		} else if now-deleter.arrivedAt >= callTimeout {
			allocator.finishWithCode(deleter, protocol.CodeRightsUnreachable)
		}
		return !deleter.isParked
	})
	if isFinished {
		pool.rights.Account.SetDeleted(false)
		return deadline.Never
	}
	if now >= pool.tombstoneRetryAt {
		pool.tombstoneRetryAt = broker.GetRetryTime(now, broker.RetryInterval)
		for _, shard := range pool.shardsWithoutTombstone {
			if allocator.outbox.IsReachable(shard) {
				allocator.sendPoolNotice(shard, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
			}
		}
	}
	return pool.tombstoneRetryAt
}

func (pool *pool) recordTombstone(shard topology.ShardID) {
	pool.shardsWithoutTombstone = slices.DeleteFunc(pool.shardsWithoutTombstone, func(other topology.ShardID) bool { return other == shard })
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
			allocator.outbox.requireNewEntry()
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
		pool.rights.Account.SetDeleted(false)
		reply.Kind = protocol.PoolNoticeDeleteAck
		allocator.sendPoolNotice(from, reply)
	case protocol.PoolNoticeDeleteAck:
		pool.recordTombstone(from)
	}
}
