package allocator

import (
	"fmt"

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
		if pool, needsAllUnits := allocator.lifecycle.executeDelete(current); needsAllUnits {
			allocator.decider.acquireUnits(pool, current)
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
	from, term, monotonic := envelope.From, envelope.Term, now.Monotonic
	for index := range envelope.Transfers {
		if allocator.handleTransfer(from, &envelope.Transfers[index]); !allocator.IsServing() {
			return
		}
	}
	for index := range envelope.PoolNotices {
		allocator.handlePoolNotice(from, &envelope.PoolNotices[index])
	}
	for index := range envelope.LeaseRequests {
		request := &envelope.LeaseRequests[index]
		if pool := allocator.admitMessage(from, request.Pool); pool != nil {
			allocator.pools.getProof(pool).HandleRequest(monotonic, from, term, request)
			allocator.lifecycle.reportUnknownPool(pool, from)
		}
	}
	for index := range envelope.Demands {
		demand := &envelope.Demands[index]
		switch pool := allocator.admitMessage(from, demand.Pool); {
		case pool == nil:
		case demand.LacksAccount && allocator.mayBeClosed(pool.rights.Account.GetSale()):
			allocator.reportSale(pool, from)
		default:
			pool.rights.HandleDemand(monotonic, from, demand)
		}
	}
	for index := range envelope.Placements {
		message := &envelope.Placements[index]
		if pool := allocator.admitMessage(from, message.Pool); pool != nil {
			pool.rights.HandlePlacement(monotonic, from, message, len(pool.waiters) > 0)
		}
	}
	for index := range envelope.LeaseGrants {
		grant := &envelope.LeaseGrants[index]
		if pool := allocator.admitMessage(from, grant.Pool); pool != nil {
			allocator.pools.getProof(pool).HandleGrant(monotonic, from, term, grant)
			allocator.sales.observeFloor(pool, grant.Floor)
			pool.expectRelease(grant.RedirectedUnits)
		}
	}
	for index := range envelope.LeaseAcks {
		ack := &envelope.LeaseAcks[index]
		if pool := allocator.admitMessage(from, ack.Pool); pool != nil {
			allocator.pools.getProof(pool).HandleAck(monotonic, from, term, ack)
		}
	}
	for index := range envelope.Handoffs {
		handoff := &envelope.Handoffs[index]
		if pool := allocator.admitMessage(from, handoff.Pool); pool != nil {
			allocator.sales.mergeSale(pool, handoff.CreatedLimit, handoff.Sale)
			allocator.releaser.handleHandoff(from, handoff)
		}
	}
	allocator.dispatchResumedCalls() // Before a later call on one of their ids, or its expiry, can overtake them.
}

func (allocator *Allocator) handleTransfer(from topology.ShardID, transfer *protocol.Transfer) {
	pool := allocator.admitMessage(from, transfer.Pool)
	if pool == nil {
		return
	}
	allocator.sales.openAccountWithSale(pool, transfer.CreatedLimit, transfer.Sale)
	credited, err := pool.rights.HandleTransfer(allocator.now.Monotonic, from, transfer)
	if err != nil {
		allocator.haltShard(fmt.Sprintf("transfer from shard=%s: %v", allocator.Cluster.FormatShard(from), err))
	} else if credited > 0 {
		pool.rights.Account.CreditedAt = allocator.now.Monotonic
		allocator.decider.grantWaiters(pool) // Before newer requests can take the units.
	}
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
			allocator.lifecycle.failAbsentWaiters(pool, notice.QueriedAt)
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

// handleCounterNotice handles the notices that need the counters or the sale of a pool, which a deleted one lacks.
func (allocator *Allocator) handleCounterNotice(pool *pool, from topology.ShardID, notice protocol.PoolNotice) {
	switch notice.Kind {
	case protocol.PoolNoticeOverdraftRequest:
		allocator.releaser.handleOverdraftRequest(pool, from)
	case protocol.PoolNoticeOverdraftGrant:
		allocator.releaser.handleOverdraftGrant(pool)
	case protocol.PoolNoticeSpareCountQuery:
		notice.Kind, notice.Units = protocol.PoolNoticeSpareCountReport, allocator.releaser.getSpareCount(pool)
		allocator.sendPoolNotice(from, notice)
	case protocol.PoolNoticeSpareCountReport:
		if pool.countPoll != nil && from.GetSiteIndex() < len(pool.countPoll.spareCounts) {
			pool.countPoll.spareCounts[from.GetSiteIndex()] = notice.Units
		}
	case protocol.PoolNoticeSaleQuery:
		if allocator.lifecycle.reportUnknownPool(pool, from); pool.rights.Account != nil {
			allocator.reportSale(pool, from)
		}
	case protocol.PoolNoticeSaleReport:
		allocator.sales.handleSaleReport(pool, notice)
	case protocol.PoolNoticeUnitsQuery:
		allocator.prover.HandleUnitsQuery(pool.name, pool.rights.Account, from)
	case protocol.PoolNoticeUnitsReport:
		allocator.pools.getProof(pool).HandleUnitsReport(allocator.now.Monotonic, from, notice.Units)
	default:
	}
}
