package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// Both ends of spec/handoff.md.

// foreignRelease is the target's view of a handoff.
type foreignRelease struct {
	home    topology.ShardID
	request protocol.Handoff
}

// handOff moves a release to target. A foreign one gets there through its home shard.
func (releaser *releaser) handOff(pool *pool, current *decrement, target topology.ShardID) {
	request := &current.call.request
	if current.foreign != nil {
		releaser.rejectHandoff(request.ID, current.foreign, target)
		releaser.calls.completeWithCode(current.call, protocol.CodeOK)
		return
	}
	current.stage, current.isCombining, current.searchStartedAt, current.handoffTimer = stageHandedOff, false, 0, retry.Timer{}
	current.handoff = &ledger.HandoffRow{
		ID: releaser.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
		Operation: request.Operation, ReleaseID: request.ReleaseID, Quantity: request.Quantity,
	}
	if current.cart != nil {
		releaser.ledger.BeginItemHandoff(request.ID, &current.cart.record, current.handoff)
	} else {
		releaser.ledger.BeginHandoff(request.ID, current.handoff)
	}
	releaser.Counters.HandedOffReleases++
}

// takeHandoffID returns a number that no leader of this shard has used before.
func (releaser *releaser) takeHandoffID() uint64 {
	const termShift = 40
	releaser.handoffCount++
	return releaser.Log.GetTerm()<<termShift | releaser.handoffCount
}

// repeatHandoff sends a handoff's request if it is due. A handoff never times out.
func (releaser *releaser) repeatHandoff(pool *pool, current *decrement) {
	row, target, now := current.handoff, topology.ShardID(current.handoff.Target), releaser.now.Monotonic
	targetTerm := releaser.outbox.GetLeaderTerm(target)
	if current.handoffTimer.GetDueTime(now, timing.RetryInterval, releaser.outbox, target) <= now && releaser.outbox.IsReachable(target) {
		current.handoffTimer.RecordSend(now, targetTerm)
		releaser.sendHandoff(target, protocol.Handoff{
			Pool: row.Pool, Kind: protocol.HandoffRequest, ID: row.ID, Units: row.Units, IsCartItem: current.cart != nil,
			CreatedLimit: pool.rights.Account.GetCreatedLimit(), Sale: pool.rights.Account.GetSaleForPeer(target), Age: now - current.call.arrivedAt,
		})
	}
}

func (releaser *releaser) sendHandoff(to topology.ShardID, message protocol.Handoff) {
	envelope := releaser.outbox.GetDurableEnvelope(to)
	envelope.Handoffs = append(envelope.Handoffs, message)
}

func (releaser *releaser) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := releaser.pools.touchPool(message.Pool)
	if message.Kind != protocol.HandoffRequest {
		releaser.endHandoff(pool, message)
		return
	}
	key, foreign := ledger.GetHandoffKey(from, message.ID), &foreignRelease{from, *message}
	isApplied, isDecided, err := releaser.ledger.GetHandoffDecision(key)
	if failpoint.IsEnabled("handoff_applied_twice") {
		isDecided = isDecided && !isApplied
	}
	switch {
	case releaser.recordError(err) || releaser.calls.parkedByID[key] != nil:
	case isDecided && isApplied:
		releaser.respondToHandoff(foreign, protocol.HandoffApplied, 0)
	case isDecided:
		releaser.respondToHandoff(foreign, protocol.HandoffRejected, releaser.Cluster.GetBroker(pool.name, from.GetSiteIndex()))
	default:
		releaser.pools.openAccount(pool, message.CreatedLimit)
		parked := releaser.calls.parkCall(pool, &call{
			isInternal: true, arrivedAt: releaser.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
		})
		if parked != nil {
			releaser.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign})
		}
	}
}

func (releaser *releaser) applyHandoff(pool *pool, current *decrement) {
	pool.rights.Account.ApplyHandoff(current.call.request.ID, current.units)
	if home := current.foreign.home; !releaser.isInOwnSite(home) {
		pool.rights.Account.SetLender(home)
	}
	releaser.respondToHandoff(current.foreign, protocol.HandoffApplied, 0)
	releaser.calls.completeWithCode(current.call, protocol.CodeOK)
}

func (releaser *releaser) rejectHandoff(key string, foreign *foreignRelease, nextTarget topology.ShardID) {
	if !failpoint.IsEnabled("rejection_not_saved") {
		releaser.ledger.RejectHandoff(key, foreign.request.Pool)
	}
	releaser.respondToHandoff(foreign, protocol.HandoffRejected, nextTarget)
}

func (releaser *releaser) respondToHandoff(foreign *foreignRelease, kind protocol.HandoffKind, nextTarget topology.ShardID) {
	releaser.sendHandoff(foreign.home, protocol.Handoff{Pool: foreign.request.Pool, Kind: kind, ID: foreign.request.ID, NextTarget: nextTarget})
}

func (releaser *releaser) endHandoff(pool *pool, response *protocol.Handoff) {
	index := slices.IndexFunc(pool.decrements, func(current *decrement) bool {
		return current.stage == stageHandedOff && current.handoff.ID == response.ID
	})
	if index < 0 {
		return
	}
	ended := pool.decrements[index]
	releaser.ledger.EndHandoff(ended.call.request.ID, ended.handoff)
	if response.Kind == protocol.HandoffRejected {
		if ended.stage = stageSearching; releaser.outbox.IsSuspected(response.NextTarget) {
			ended.nextHandoffAt = releaser.now.Monotonic + timing.RetryInterval
		} else if response.NextTarget != releaser.shard {
			releaser.handOff(pool, ended, response.NextTarget)
		}
		return
	}
	releaser.applyToRecordOnly(pool, ended)
	pool.decrements = slices.Delete(pool.decrements, index, index+1)
}

// handOffShortfall passes on a release that this shard's count cannot cover: from a member to its broker, from there
// to the site whose units it last resold, and in the end to the origin, which has no limit. A handoff cannot be
// withdrawn, so the release stays here while its target is suspected.
func (releaser *releaser) handOffShortfall(pool *pool, current *decrement) {
	origin := releaser.Cluster.GetOrigin(pool.name)
	target := origin
	switch lender, hasLender := pool.rights.Account.GetLender(); {
	case !pool.rights.IsPrimary():
		target = pool.rights.GetPrimary()
	case hasLender && releaser.Cluster.HasShard(lender) && !releaser.isInOwnSite(lender) && (current.foreign == nil || releaser.isInOwnSite(current.foreign.home)):
		target = releaser.Cluster.GetBroker(pool.name, lender.GetSiteIndex())
	}
	if !releaser.outbox.IsReachable(target) {
		target = origin
	}
	if current.stage = stageSearching; releaser.outbox.IsSuspected(target) || releaser.now.Monotonic < current.nextHandoffAt {
		return
	}
	if target == pool.rights.GetPrimary() {
		pool.rights.ReportCount()
	}
	releaser.handOff(pool, current, target)
}
