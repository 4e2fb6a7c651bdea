package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Both ends of spec/handoff.md.

// foreignRelease is the target's view of a handoff.
type foreignRelease struct {
	home    topology.ShardID
	request protocol.Handoff
}

func (allocator *Allocator) beginHandoff(pool *pool, lowering *lowering, target topology.ShardID, mayPublish bool) {
	request := &lowering.call.request
	lowering.stage, lowering.handoffRetryAt = stageHandedOff, 0
	lowering.handoff = &ledger.HandoffRow{
		ID: allocator.takeID(), Target: uint32(target), MayPublish: mayPublish, Pool: pool.name, Units: lowering.units,
		Operation: request.Operation, ReleaseID: request.ReleaseID, Quantity: request.Quantity,
	}
	allocator.ledger.BeginHandoff(request.ID, lowering.handoff)
	allocator.Counters.HandedOffReleases++
}

// resumeHandoffs locks the ids of an earlier leader's handoffs. Their callers' retries queue behind them.
func (allocator *Allocator) resumeHandoffs() {
	if failpoint.IsEnabled("handoff_lost_at_failover") {
		return
	}
	for _, loaded := range allocator.ledger.GetLoadedHandoffs() {
		record, _, err := allocator.ledger.GetRecord(loaded.GrantID)
		if allocator.failOn(err) {
			return
		}
		row, pool := loaded.Row, allocator.touchPool(loaded.Row.Pool)
		resumed := allocator.parkWithoutLimit(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic,
			request: protocol.Request{Operation: row.Operation, ID: loaded.GrantID, ReleaseID: row.ReleaseID, Quantity: row.Quantity},
		})
		allocator.addLowering(pool, &lowering{call: resumed, units: row.Units, record: record, stage: stageHandedOff, handoff: &row})
	}
}

// repeatHandoff sends a handoff's request if it is due. A handoff never times out.
func (allocator *Allocator) repeatHandoff(pool *pool, lowering *lowering) {
	row, now := lowering.handoff, allocator.now.Monotonic
	if now < lowering.handoffRetryAt {
		return
	}
	lowering.handoffRetryAt = now + broker.RetryInterval
	request := protocol.Handoff{
		Pool: row.Pool, Kind: protocol.HandoffMatch, ID: row.ID, Units: row.Units, CreatedLimit: pool.rights.Account.GetCreatedLimit(),
	}
	if row.MayPublish {
		request.Kind = protocol.HandoffPublish
	}
	if target := topology.ShardID(row.Target); allocator.outbox.IsReachable(target) {
		allocator.sendHandoff(target, request)
	}
}

func (allocator *Allocator) sendHandoff(to topology.ShardID, message protocol.Handoff) {
	envelope := allocator.outbox.GetDurableEnvelope(to)
	envelope.Handoffs = append(envelope.Handoffs, message)
}

func (allocator *Allocator) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := allocator.touchPool(message.Pool)
	if message.Kind == protocol.HandoffApplied || message.Kind == protocol.HandoffRejected {
		allocator.endHandoff(pool, message)
		return
	}
	key, foreign := ledger.GetHandoffKey(from, message.ID), &foreignRelease{from, *message}
	isApplied, isDecided, err := allocator.ledger.GetHandoffDecision(key)
	switch {
	case allocator.failOn(err) || allocator.parkedByID[key] != nil:
	case isDecided && (!isApplied || !failpoint.IsEnabled("handoff_applied_twice")):
		allocator.answerHandoff(foreign, isApplied)
	case pool.rights.Account.IsDeleted():
		allocator.rejectHandoff(key, foreign)
	default:
		allocator.openAccount(pool, message.CreatedLimit)
		parked := allocator.park(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
		})
		if parked != nil {
			allocator.addLowering(pool, &lowering{call: parked, units: message.Units, foreign: foreign})
		}
	}
}

func (allocator *Allocator) rejectHandoff(key string, foreign *foreignRelease) {
	if !failpoint.IsEnabled("rejection_not_saved") {
		allocator.ledger.RejectHandoff(key)
	}
	allocator.answerHandoff(foreign, false)
}

func (allocator *Allocator) answerHandoff(foreign *foreignRelease, isApplied bool) {
	answer := foreign.request
	if answer.Kind = protocol.HandoffRejected; isApplied {
		answer.Kind = protocol.HandoffApplied
	}
	allocator.sendHandoff(foreign.home, answer)
}

func (allocator *Allocator) endHandoff(pool *pool, answer *protocol.Handoff) {
	index := slices.IndexFunc(pool.lowerings, func(lowering *lowering) bool {
		return lowering.stage == stageHandedOff && lowering.handoff.ID == answer.ID
	})
	if index < 0 {
		return
	}
	ended := pool.lowerings[index]
	allocator.ledger.EndHandoff(ended.call.request.ID)
	if answer.Kind == protocol.HandoffRejected {
		if ended.stage = stageNew; ended.handoff.MayPublish {
			ended.stage = stageUnmatched
		}
		return
	}
	allocator.applyLowering(pool, ended, ended.call)
	if !failpoint.IsEnabled("home_frees_units_too") {
		pool.rights.Account.RetainUnits(ended.units)
	}
	pool.lowerings = slices.Delete(pool.lowerings, index, index+1)
}

// handOffShortfall passes on a release that this shard's count cannot cover: to the shard whose
// units it last resold, which is usually in the same site, and else to the origin, which has no limit.
func (allocator *Allocator) handOffShortfall(pool *pool, lowering *lowering) {
	target, hasLender := pool.rights.Account.GetLender()
	if wasRejected := lowering.handoff != nil && lowering.handoff.MayPublish; !hasLender || wasRejected || !allocator.outbox.IsReachable(target) {
		target = allocator.Cluster.GetOrigin(pool.name)
	}
	if allocator.outbox.IsReachable(target) {
		allocator.beginHandoff(pool, lowering, target, true)
	}
}
