package allocator

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (core leaseCore) receiveEnvelope(envelope *protocol.Envelope) {
	from, term, monotonic := envelope.From, envelope.Term, core.now.Monotonic
	for index := range envelope.Transfers {
		if core.handleTransfer(from, &envelope.Transfers[index]); !core.IsServing() {
			return
		}
	}
	for index := range envelope.PoolNotices {
		core.handlePoolNotice(from, &envelope.PoolNotices[index])
	}
	for index := range envelope.LeaseRequests {
		request := &envelope.LeaseRequests[index]
		if pool := core.admitMessage(from, request.Pool); pool != nil {
			core.pools.getProof(pool).HandleRequest(monotonic, from, term, request)
			core.lifecycle.reportUnknownPool(pool, from)
		}
	}
	for index := range envelope.Demands {
		demand := &envelope.Demands[index]
		switch pool := core.admitMessage(from, demand.Pool); {
		case pool == nil:
		case demand.LacksAccount && core.mayBeClosed(pool.account.GetSale()):
			core.reportSale(pool, from)
		default:
			pool.rights.HandleDemand(monotonic, from, demand)
		}
	}
	for index := range envelope.Placements {
		message := &envelope.Placements[index]
		if pool := core.admitMessage(from, message.Pool); pool != nil {
			pool.rights.HandlePlacement(monotonic, from, message, len(pool.waiters) > 0)
		}
	}
	for index := range envelope.LeaseGrants {
		grant := &envelope.LeaseGrants[index]
		if pool := core.admitMessage(from, grant.Pool); pool != nil {
			core.pools.getProof(pool).HandleGrant(monotonic, from, term, grant)
			core.sales.observeFloor(pool, grant.Floor)
			pool.expectRelease(grant.RedirectedUnits)
		}
	}
	for index := range envelope.LeaseAcks {
		ack := &envelope.LeaseAcks[index]
		if pool := core.admitMessage(from, ack.Pool); pool != nil {
			core.pools.getProof(pool).HandleAck(monotonic, from, term, ack)
		}
	}
	for index := range envelope.Handoffs {
		handoff := &envelope.Handoffs[index]
		if pool := core.admitMessage(from, handoff.Pool); pool != nil {
			core.sales.mergeSale(pool, handoff.CreatedLimit, handoff.Sale)
			core.releaser.handleHandoff(from, handoff)
		}
	}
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
		pool.account.CreditedAt = allocator.now.Monotonic
		allocator.decider.grantWaiters(pool) // Before newer requests can take the units.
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
		if allocator.lifecycle.reportUnknownPool(pool, from); pool.account != nil {
			allocator.reportSale(pool, from)
		}
	case protocol.PoolNoticeSaleReport:
		allocator.sales.handleSaleReport(pool, notice)
	case protocol.PoolNoticeUnitsQuery:
		allocator.prover.HandleUnitsQuery(pool.name, pool.account, from)
	case protocol.PoolNoticeUnitsReport:
		allocator.pools.getProof(pool).HandleUnitsReport(allocator.now.Monotonic, from, notice.Units)
	default:
	}
}

// admitMessage returns the pool of a peer's message. If that is deleted, the shard has no state from which to
// handle the message. It then returns nil, and responds with the tombstone, which ends the peer's part too.
func (allocator *Allocator) admitMessage(from topology.ShardID, name string) *pool {
	pool := allocator.pools.touchPool(name)
	if failpoint.IsEnabled("deleted_pool_is_leased") {
		return pool
	}
	if pool.account.IsDeleted() {
		allocator.sendPoolNotice(from, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeDelete})
		return nil
	}
	return pool
}
