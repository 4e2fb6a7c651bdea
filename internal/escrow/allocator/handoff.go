package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// Both ends of spec/handoff.md.

// probePollInterval is short because no event reports the response to a probe.
const probePollInterval = 5 * time.Millisecond

// foreignRelease is the target's view of a handoff.
type foreignRelease struct {
	home    topology.ShardID
	request protocol.Handoff
}

// handOff moves a release to target. A foreign one gets there through its home shard.
func (allocator *Allocator) handOff(pool *pool, current *decrement, target topology.ShardID) {
	request := &current.call.request
	if current.foreign != nil {
		allocator.rejectHandoff(request.ID, current.foreign, target)
		allocator.completeWithCode(current.call, protocol.CodeOK)
		return
	}
	current.stage, current.isCombining, current.searchStartedAt, current.handoffTimer = stageHandedOff, false, 0, retry.Timer{}
	row := &ledger.HandoffRow{
		ID: allocator.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
		Operation: request.Operation, ReleaseID: request.ReleaseID, Quantity: request.Quantity,
	}
	if previous := current.handoff; previous != nil {
		row.PreviousID, row.PreviousTarget = previous.ID, previous.Target
	}
	current.handoff = row
	allocator.ledger.BeginHandoff(request.ID, row)
	allocator.Counters.HandedOffReleases++
}

// takeHandoffID returns a number that no leader of this shard has used before. Each term starts at a random one,
// because a term's number can repeat after a restore or a vouch.
func (allocator *Allocator) takeHandoffID() uint64 {
	if allocator.lastHandoffID == 0 {
		allocator.lastHandoffID = allocator.Random.Uint64()
	}
	allocator.lastHandoffID++
	return allocator.lastHandoffID
}

// resumeHandoffs locks the ids of an earlier leader's handoffs. Their callers' retries queue behind them.
func (allocator *Allocator) resumeHandoffs() {
	if failpoint.IsEnabled("handoff_lost_at_failover") {
		return
	}
	for _, loaded := range allocator.ledger.GetLoadedHandoffs() {
		row, pool := loaded.Row, allocator.touchPool(loaded.Row.Pool)
		if row.IsDetached() {
			pool.detachedHandoffs = append(pool.detachedHandoffs, &detachedHandoff{row: row})
			continue
		}
		record, _, err := allocator.ledger.GetRecord(loaded.GrantID)
		if allocator.failOn(err) {
			return
		}
		resumed := allocator.parkWithoutLimit(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic,
			request: protocol.Request{Operation: row.Operation, ID: loaded.GrantID, ReleaseID: row.ReleaseID, Quantity: row.Quantity},
		})
		allocator.addDecrement(pool, &decrement{call: resumed, units: row.Units, record: record, stage: stageHandedOff, handoff: &row})
	}
}

// repeatHandoff completes message from row, and sends it if timer is due. A handoff never times out.
func (allocator *Allocator) repeatHandoff(pool *pool, row *ledger.HandoffRow, timer *retry.Timer, message protocol.Handoff) {
	target, now := topology.ShardID(row.Target), allocator.now.Monotonic
	targetTerm := allocator.outbox.GetLeaderTerm(target)
	if timer.GetDueTime(now, retry.Interval, allocator.outbox, target) <= now && allocator.outbox.IsReachable(target) {
		timer.RecordSend(now, targetTerm)
		message.Pool, message.ID, message.Units, message.IsCountOnly = row.Pool, row.ID, row.Units, row.IsCountOnly()
		message.CreatedLimit = pool.rights.Account.GetCreatedLimit()
		allocator.sendHandoff(target, message)
	}
}

func (allocator *Allocator) sendHandoff(to topology.ShardID, message protocol.Handoff) {
	envelope := allocator.outbox.GetDurableEnvelope(to)
	envelope.Handoffs = append(envelope.Handoffs, message)
}

func (allocator *Allocator) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := allocator.touchPool(message.Pool)
	if message.Kind == protocol.HandoffApplied || message.Kind == protocol.HandoffRejected {
		allocator.endHandoff(pool, from, message)
		return
	}
	key, foreign := ledger.GetHandoffKey(from, message.ID), &foreignRelease{from, *message}
	isApplied, isDecided, err := allocator.ledger.GetHandoffDecision(key)
	if failpoint.IsEnabled("handoff_applied_twice") {
		isDecided = isDecided && !isApplied
	}
	switch {
	case allocator.failOn(err):
	case !isDecided && message.Kind == protocol.HandoffCancel:
		allocator.rejectHandoff(key, foreign, from)
		if parked := allocator.parkedByID[key]; parked != nil {
			allocator.completeWithCode(parked, protocol.CodeOK)
			pool.dropFinishedCalls()
		}
	case allocator.parkedByID[key] != nil:
	case isDecided && isApplied:
		allocator.respondToHandoff(foreign, protocol.HandoffApplied, 0)
	case isDecided:
		allocator.respondToHandoff(foreign, protocol.HandoffRejected, from) // Only a first rejection has evidence about a target.
	case pool.rights.Account.IsDeleted():
		allocator.rejectHandoff(key, foreign, allocator.Cluster.GetOrigin(pool.name))
	default:
		allocator.openAccount(pool, message.CreatedLimit)
		if !allocator.isInOwnSite(from) {
			allocator.recordOverdraftNeed(pool)
		}
		parked := allocator.parkCall(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
		})
		if parked != nil {
			allocator.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign, lateness: message.Lateness + message.Age})
		}
	}
}

func (allocator *Allocator) applyHandoff(pool *pool, current *decrement) {
	pool.rights.Account.ApplyHandoff(current.call.request.ID, current.units, current.isCountOnly())
	if home := current.foreign.home; !allocator.isInOwnSite(home) {
		pool.rights.Account.SetLender(home)
	}
	allocator.respondToHandoff(current.foreign, protocol.HandoffApplied, 0)
	allocator.completeWithCode(current.call, protocol.CodeOK)
}

func (allocator *Allocator) rejectHandoff(key string, foreign *foreignRelease, nextTarget topology.ShardID) {
	if !failpoint.IsEnabled("rejection_not_saved") {
		allocator.ledger.RejectHandoff(key)
	}
	allocator.respondToHandoff(foreign, protocol.HandoffRejected, nextTarget)
}

func (allocator *Allocator) respondToHandoff(foreign *foreignRelease, kind protocol.HandoffKind, nextTarget topology.ShardID) {
	allocator.sendHandoff(foreign.home, protocol.Handoff{Pool: foreign.request.Pool, Kind: kind, ID: foreign.request.ID, NextTarget: nextTarget})
}

func (allocator *Allocator) endHandoff(pool *pool, from topology.ShardID, response *protocol.Handoff) {
	index := slices.IndexFunc(pool.decrements, func(current *decrement) bool {
		return current.handoff != nil && current.handoff.ID == response.ID
	})
	if index < 0 {
		allocator.settleDetachedHandoff(pool, response)
		return
	}
	ended := pool.decrements[index]
	if response.Kind == protocol.HandoffRejected {
		allocator.handleRejection(pool, ended, from, response.NextTarget)
		return
	}
	if ended.handoff.IsCountOnly() {
		allocator.detachHandoff(pool, ended.handoff.GetPrevious())
	}
	allocator.finishHandedOffRelease(pool, ended)
	pool.decrements = slices.Delete(pool.decrements, index, index+1)
}

func (allocator *Allocator) handleRejection(pool *pool, rejected *decrement, from, nextTarget topology.ShardID) {
	id := rejected.call.request.ID
	if rejected.handoff.IsCountOnly() {
		rejected.handoff, rejected.handoffTimer = rejected.handoff.GetPrevious(), retry.Timer{}
		allocator.ledger.BeginHandoff(id, rejected.handoff)
		if !allocator.isCutOff(pool, topology.ShardID(rejected.handoff.Target)) {
			return
		}
	} else {
		rejected.handoff = nil
		allocator.ledger.EndHandoff(id)
	}
	if rejected.stage = stageSearching; allocator.outbox.IsSuspected(nextTarget) {
		rejected.nextHandoffAt = allocator.now.Monotonic + retry.Interval
	} else if nextTarget != allocator.shard && !pool.rights.Account.IsDeleted() && allocator.verifyPath(from, nextTarget) {
		allocator.handOff(pool, rejected, nextTarget)
	}
}

// finishHandedOffRelease updates the grant's record and responds, but frees no units.
func (allocator *Allocator) finishHandedOffRelease(pool *pool, current *decrement) {
	allocator.ledger.EndHandoff(current.call.request.ID)
	allocator.applyDecrement(pool, current, current.call)
	if !failpoint.IsEnabled("home_frees_units_too") {
		pool.rights.Account.RetainUnits(current.units)
	}
}

// verifyPath reports whether the link to the site of a rejection's next target has just worked, and otherwise probes
// it. The evidence of a rejecter in a third site is about another link.
func (allocator *Allocator) verifyPath(rejecter, target topology.ShardID) bool {
	if allocator.isInOwnSite(rejecter) || allocator.isInOwnSite(target) || rejecter.GetSiteIndex() == target.GetSiteIndex() ||
		allocator.outbox.HasResponded(target) {
		return true
	}
	allocator.outbox.ProbeShard(target)
	return false
}

// handOffShortfall passes on a release that this shard's count cannot cover: from a member to its broker, from there
// to the site whose units it last resold, and in the end to the origin, which has no limit. While that is unreachable,
// any broker with enough count will do. A handoff cannot be withdrawn, so the release stays here until its target has
// responded. It returns the next deadline.
func (allocator *Allocator) handOffShortfall(pool *pool, current *decrement) time.Duration {
	origin := allocator.Cluster.GetOrigin(pool.name)
	target := origin
	allocator.recordOverdraftNeed(pool)
	switch lender, hasLender := pool.rights.Account.GetLender(); {
	case !pool.rights.IsPrimary():
		target = pool.rights.GetPrimary()
	case hasLender && !allocator.isInOwnSite(lender) && (current.foreign == nil || allocator.isInOwnSite(current.foreign.home)):
		target = allocator.Cluster.GetBroker(pool.name, lender.GetSiteIndex())
	}
	if !allocator.outbox.IsReachable(target) {
		target = origin
	}
	current.stage = stageSearching
	switch now := allocator.now.Monotonic; {
	case now < current.nextHandoffAt:
		return current.nextHandoffAt
	case !allocator.outbox.IsReachable(target):
		var found bool
		if target, found = allocator.reserveSpareCount(pool, current.units); !found {
			return deadline.Never
		}
	case !allocator.outbox.HasResponded(target):
		if allocator.outbox.ProbeShard(target); allocator.outbox.IsSuspected(target) {
			return deadline.Never
		}
		return now + probePollInterval
	}
	if target == pool.rights.GetPrimary() {
		pool.rights.ReportCount()
	}
	allocator.handOff(pool, current, target)
	return deadline.Never
}
