package allocator

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Deletion" and "Delayed deletions" of spec/adjustments.md.

// executeDelete reports whether the call must acquire all the units of the pool before decideDeletion.
func (lifecycle *poolLifecycle) executeDelete(current *call) (needsAllUnits bool) {
	pool, query := lifecycle.pools.touchPool(current.request.Pool), current.request.Query
	switch account := pool.account; {
	case lifecycle.core.isWaiting(pool, current.caller):
		// An earlier copy of this call is waiting, and its response serves both.
	case lifecycle.replayDeletion(pool, current):
	case account == nil:
		lifecycle.decideDeletion(pool, current, protocol.CodePoolNotFound)
	case account.IsDeleted() && !account.GetRow().IsDeleting:
		// An earlier copy of this call may be what deleted the pool.
		code := cmp.Or(lifecycle.ledger.GetResult(current.caller).Code, protocol.CodePoolNotFound)
		lifecycle.calls.completeCall(current, &protocol.Response{Code: code, Replayed: code == protocol.CodePoolNotFound})
	case query.Rejection != 0 && !account.IsDeleted():
		lifecycle.decideDeletion(pool, current, query.Rejection)
	case account.IsDeleted() || query.Force || lifecycle.ledger.FindChild(pool.name) != "":
		lifecycle.decideDeletion(pool, current, protocol.CodeOK)
	default:
		// Holding the whole limit in one place proves that no unit is allocated, or can be.
		current.deletedAccount = account
		needsAllUnits = true
	}
	return needsAllUnits
}

// decideDeletion saves and applies code, unless the pool has a child, or another attempt with the same key was decided while this one waited.
func (lifecycle *poolLifecycle) decideDeletion(pool *pool, current *call, code protocol.Code) {
	if lifecycle.replayDeletion(pool, current) {
		return
	}
	result := ledger.Result{Code: code}
	if code == protocol.CodeOK && !pool.account.IsDeleted() {
		if child := lifecycle.ledger.FindChild(pool.name); child != "" {
			result = ledger.Result{Code: protocol.CodePoolHasChildren, Pool: child}
		}
	}
	if result.Code != protocol.CodeOK && lifecycle.rejectIfSpaceIsLow(current, getRefusalSpaceLevel(result.Code)) {
		return
	}
	if lifecycle.ledger.SaveDeletionResult(&current.request, result); result.Code != protocol.CodeOK {
		lifecycle.calls.completeCall(current, &protocol.Response{Code: result.Code, Grant: protocol.Grant{Pool: result.Pool}})
		return
	}
	pool.account.SetDeleted(true)
	lifecycle.pools.markTouched(pool)
	lifecycle.core.handleDeletion(pool)
	lifecycle.ledger.SaveResult(current.caller, ledger.Result{Code: protocol.CodeOK})
	lifecycle.addDeleter(pool, current)
}

// replayDeletion reports whether the call's key has a saved result, which the call then gets.
func (lifecycle *poolLifecycle) replayDeletion(pool *pool, current *call) bool {
	account, hasKey := pool.account, current.request.Query.DeletionKey != ""
	saved, err := lifecycle.ledger.GetDeletionResult(&current.request)
	switch code := saved.Code; {
	case lifecycle.recordError(err):
	case code == 0 || !hasKey && account.IsDeleted():
		return false
	case code == protocol.CodeOK && account.GetRow().IsDeleting:
		current.isReplay = true
		lifecycle.addDeleter(pool, current)
	case code == protocol.CodePoolNotFound && !hasKey && account != nil:
		// This may be a new request, whose caller must not take the pool for deleted.
		lifecycle.calls.completeWithCode(current, protocol.CodePoolExists)
	default:
		lifecycle.calls.completeCall(current, &protocol.Response{Code: code, Replayed: true, Grant: protocol.Grant{Pool: saved.Pool}})
	}
	return true
}

func (lifecycle *poolLifecycle) addDeleter(pool *pool, current *call) {
	if parked := lifecycle.calls.parkCall(pool, current); parked != nil {
		pool.deleters = append(pool.deleters, parked)
	}
}

// joinWaitingDeletions gives unforced deletions the response of a forced one. Other shards can sell until that has finished.
func (lifecycle *poolLifecycle) joinWaitingDeletions(pool *pool) {
	for _, waiter := range pool.waiters {
		if waiter.isParked && waiter.request.Operation == protocol.OperationDeletePool {
			lifecycle.decideDeletion(pool, waiter.call, protocol.CodeOK)
		}
	}
}

// advanceDeletion spreads the tombstone to every shard, since a transfer in flight could give
// rights to one that has none yet. It returns the next deadline.
func (lifecycle *poolLifecycle) advanceDeletion(pool *pool) time.Duration {
	now := lifecycle.now.Monotonic
	if !pool.account.GetRow().IsDeleting {
		return deadline.Never
	}
	if pool.tombstone == nil {
		pool.tombstone = new(lifecycle.newBroadcast())
	}
	isFinished := pool.tombstone.isFinished()
	pool.deleters = slices.DeleteFunc(pool.deleters, func(deleter *call) bool {
		if isFinished {
			lifecycle.calls.completeCall(deleter, &protocol.Response{Code: protocol.CodeOK, Replayed: deleter.isReplay})
		} else if now-deleter.arrivedAt >= timing.ShardCallTimeout {
			lifecycle.completeAsPending(deleter, pool.tombstone)
		}
		return !deleter.isParked
	})
	if isFinished {
		pool.account.SetDeleted(false)
		return deadline.Never
	}
	return lifecycle.repeatBroadcast(pool.tombstone, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
}

func (lifecycle *poolLifecycle) handleTombstone(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	lifecycle.pools.saveTombstone(pool)
	notice.Kind = protocol.PoolNoticeDeleteAck
	lifecycle.sendPoolNotice(from, notice)
}
