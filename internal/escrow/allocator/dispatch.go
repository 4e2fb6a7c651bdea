package allocator

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Execute starts a request. The caller gets exactly one Respond. The shard must be serving.
func (allocator *Allocator) Execute(now Time, caller Caller, request *protocol.Request) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxClientBacklog) {
		allocator.Network.Respond(allocator.shard, caller, &protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
	allocator.decider.closeDueWindows()
	allocator.dispatchResumedCalls() // A later call on one of their ids, or its expiry, must not overtake them.
	allocator.expiries.expireLateHolds()
	current := &call{caller: caller, request: *request, arrivedAt: now.Monotonic}
	if !allocator.loader.deferCall(request.ID, current) {
		allocator.dispatch(current)
	}
}

func (allocator *Allocator) dispatch(current *call) {
	if !allocator.calls.admitCall(current) {
		return
	}
	switch current.request.Operation {
	case protocol.OperationGrant, protocol.OperationAdjust:
		if isOverdue := allocator.decider.executeDecision(current); isOverdue && allocator.editor.expireBeforeCall(current) {
			allocator.dispatch(current)
		}
	case protocol.OperationGetGrant, protocol.OperationConfirm, protocol.OperationExtend, protocol.OperationRelease, protocol.OperationCancel, protocol.OperationExpire,
		protocol.OperationAmend:
		allocator.editor.executeOnGrant(current)
	case protocol.OperationIncreaseLimit:
		allocator.raiser.executeIncrease(current)
	case protocol.OperationUnclaim:
		allocator.raiser.executeUnclaim(current)
	case protocol.OperationCreatePool:
		allocator.lifecycle.executeCreate(current)
	case protocol.OperationRegisterChild:
		allocator.lifecycle.executeChildRegistration(current)
	case protocol.OperationRejectChild:
		allocator.lifecycle.executeChildRejection(current)
	case protocol.OperationDeletePool:
		if needsAllUnits := allocator.lifecycle.executeDelete(current); needsAllUnits {
			allocator.core.acquireUnits(current)
		}
	case protocol.OperationOpenPool, protocol.OperationClosePool, protocol.OperationPlacePool, protocol.OperationSchedulePool:
		allocator.sales.executeSaleCall(current)
	case protocol.OperationReadPools:
		allocator.reporter.executeReadPools(current)
	case protocol.OperationRecoverShard:
		allocator.settler.executeStep(current)
	case protocol.OperationReadChanges:
		allocator.reporter.executeReadChanges(current)
	case protocol.OperationListGrants:
		allocator.reporter.executeListGrants(current)
	default:
		allocator.calls.completeWithCode(current, protocol.CodeInvalidRequest)
	}
}

// Receive handles the messages of another shard's leader, or of this one. It drops them if the log is too
// far behind, and the sender repeats them. Config.Cluster must list the sender.
func (allocator *Allocator) Receive(now Time, envelope *protocol.Envelope) {
	allocator.setTime(now)
	if !allocator.outbox.hasRoom(maxPeerBacklog) || !allocator.isOfCurrentIncarnations(envelope) ||
		!allocator.checkIncarnation(envelope) || allocator.GetPhase().IsInheriting() {
		return
	}
	allocator.decider.closeDueWindows()
	if allocator.core.receiveEnvelope(envelope); !allocator.IsServing() {
		return
	}
	allocator.dispatchResumedCalls() // Before a later call on one of their ids, or its expiry, can overtake them.
}

func (allocator *Allocator) handlePoolNotice(from topology.ShardID, notice *protocol.PoolNotice) {
	switch pool := allocator.pools.touchPool(notice.Pool); notice.Kind {
	case protocol.PoolNoticeQuery:
		allocator.lifecycle.handleExistenceQuery(pool, from, *notice)
	case protocol.PoolNoticeExists:
		pool.isKnownToExist = true
	case protocol.PoolNoticeUnknown:
		pool.markUnknownAtBroker()
	case protocol.PoolNoticeAbsent:
		if notice.QueryTerm == allocator.Log.GetTerm() {
			allocator.core.failAbsentWaiters(pool, notice.QueriedAt)
		}
	case protocol.PoolNoticeDelete:
		allocator.lifecycle.handleTombstone(pool, from, *notice)
	case protocol.PoolNoticeDeleteAck:
		if pool.tombstone != nil {
			pool.tombstone.recordReply(from)
		}
	case protocol.PoolNoticeSale, protocol.PoolNoticeSaleAck:
		allocator.sales.handleSaleNotice(pool, from, *notice)
	case protocol.PoolNoticeDecreaseQuery:
		allocator.raiser.handleDecreaseQuery(pool, from, *notice)
	case protocol.PoolNoticeDecreasesConfirmed:
		allocator.raiser.handleDecreasesConfirmed(pool, from, notice)
	default:
		if allocator.admitMessage(from, notice.Pool) != nil {
			allocator.handleCounterNotice(pool, from, *notice)
		}
	}
}
