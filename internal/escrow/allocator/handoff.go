package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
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
func (releaser *releaser) handOff(pool *pool, current *decrement, target topology.ShardID) {
	request := &current.call.request
	if current.foreign != nil {
		releaser.rejectHandoff(request.ID, current.foreign, target)
		releaser.calls.completeWithCode(current.call, protocol.CodeOK)
		return
	}
	current.stage, current.isCombining, current.searchStartedAt, current.handoffTimer = stageHandedOff, false, 0, retry.Timer{}
<<<<<<< HEAD
	row := &ledger.HandoffRow{
		ID: allocator.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	current.handoff = &ledger.HandoffRow{
		ID: allocator.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
=======
	current.handoff = &ledger.HandoffRow{
		ID: releaser.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		Operation: request.Operation, ReleaseID: request.ReleaseID, Quantity: request.Quantity,
	}
<<<<<<< HEAD
	if previous := current.handoff; previous != nil {
		row.PreviousID, row.PreviousTarget = previous.ID, previous.Target
	}
	current.handoff = row
	allocator.ledger.BeginHandoff(request.ID, row)
	allocator.Counters.HandedOffReleases++
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator.ledger.BeginHandoff(request.ID, current.handoff)
	allocator.Counters.HandedOffReleases++
=======
	if current.cart != nil {
		releaser.ledger.BeginItemHandoff(request.ID, &current.cart.record, current.handoff)
	} else {
		releaser.ledger.BeginHandoff(request.ID, current.handoff)
	}
	releaser.Counters.HandedOffReleases++
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// takeHandoffID returns a number that no leader of this shard has used before.
func (allocator *Allocator) takeHandoffID() uint64 {
	const termShift = 40
	allocator.handoffCount++
	return allocator.Log.GetTerm()<<termShift | allocator.handoffCount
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
		allocator.addDecrement(pool, &decrement{call: resumed, units: row.Units, record: record, stage: stageHandedOff, handoff: &row})
	}
=======
// takeHandoffID returns a number that no leader of this shard has used before.
func (releaser *releaser) takeHandoffID() uint64 {
	const termShift = 40
	releaser.handoffCount++
	return releaser.Log.GetTerm()<<termShift | releaser.handoffCount
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}

<<<<<<< HEAD
// repeatHandoff completes message from row, and sends it if timer is due. A handoff never times out.
func (allocator *Allocator) repeatHandoff(pool *pool, row *ledger.HandoffRow, timer *retry.Timer, message protocol.Handoff) {
	target, now := topology.ShardID(row.Target), allocator.now.Monotonic
	targetTerm := allocator.outbox.GetLeaderTerm(target)
	if timer.GetDueTime(now, retry.Interval, allocator.outbox, target) <= now && allocator.outbox.IsReachable(target) {
		timer.RecordSend(now, targetTerm)
		message.Pool, message.ID, message.Units, message.IsCountOnly = row.Pool, row.ID, row.Units, row.IsCountOnly()
		message.CreatedLimit = pool.rights.Account.GetCreatedLimit()
		allocator.sendHandoff(target, message)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// repeatHandoff sends a handoff's request if it is due. A handoff never times out.
func (allocator *Allocator) repeatHandoff(pool *pool, current *decrement) {
	row, target, now := current.handoff, topology.ShardID(current.handoff.Target), allocator.now.Monotonic
	targetTerm := allocator.outbox.GetLeaderTerm(target)
	if current.handoffTimer.GetDueTime(retry.Interval, targetTerm) <= now && allocator.outbox.IsReachable(target) {
		current.handoffTimer.RecordSend(now, targetTerm)
		allocator.sendHandoff(target, protocol.Handoff{
			Pool: row.Pool, Kind: protocol.HandoffRequest, ID: row.ID, Units: row.Units,
			CreatedLimit: pool.rights.Account.GetCreatedLimit(), Age: now - current.call.arrivedAt,
		})
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
}

func (releaser *releaser) sendHandoff(to topology.ShardID, message protocol.Handoff) {
	envelope := releaser.outbox.GetDurableEnvelope(to)
	envelope.Handoffs = append(envelope.Handoffs, message)
}

<<<<<<< HEAD
func (allocator *Allocator) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := allocator.touchPool(message.Pool)
	if message.Kind == protocol.HandoffApplied || message.Kind == protocol.HandoffRejected {
		allocator.endHandoff(pool, from, message)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (allocator *Allocator) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := allocator.touchPool(message.Pool)
	if message.Kind != protocol.HandoffRequest {
		allocator.endHandoff(pool, message)
=======
func (releaser *releaser) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := releaser.pools.touchPool(message.Pool)
	if message.Kind != protocol.HandoffRequest {
		releaser.endHandoff(pool, message)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		return
	}
	key, foreign := ledger.GetHandoffKey(from, message.ID), &foreignRelease{from, *message}
	isApplied, isDecided, err := releaser.ledger.GetHandoffDecision(key)
	if failpoint.IsEnabled("handoff_applied_twice") {
		isDecided = isDecided && !isApplied
	}
	switch {
<<<<<<< HEAD
	case allocator.failOn(err):
	case !isDecided && message.Kind == protocol.HandoffCancel:
		allocator.rejectHandoff(key, foreign, from)
		if parked := allocator.parkedByID[key]; parked != nil {
			allocator.completeWithCode(parked, protocol.CodeOK)
			pool.dropFinishedCalls()
		}
	case allocator.parkedByID[key] != nil:
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	case allocator.failOn(err) || allocator.parkedByID[key] != nil:
=======
	case releaser.recordError(err) || releaser.calls.parkedByID[key] != nil:
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	case isDecided && isApplied:
		releaser.respondToHandoff(foreign, protocol.HandoffApplied, 0)
	case isDecided:
<<<<<<< HEAD
		allocator.respondToHandoff(foreign, protocol.HandoffRejected, from) // Only a first rejection has evidence about a target.
	case pool.rights.Account.IsDeleted():
		allocator.rejectHandoff(key, foreign, allocator.Cluster.GetOrigin(pool.name))
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		allocator.respondToHandoff(foreign, protocol.HandoffRejected, allocator.Cluster.GetBroker(pool.name, from.GetSiteIndex()))
	case pool.rights.Account.IsDeleted():
		allocator.rejectHandoff(key, foreign, allocator.Cluster.GetOrigin(pool.name))
=======
		releaser.respondToHandoff(foreign, protocol.HandoffRejected, releaser.Cluster.GetBroker(pool.name, from.GetSiteIndex()))
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	default:
<<<<<<< HEAD
		allocator.openAccount(pool, message.CreatedLimit)
		if !allocator.isInOwnSite(from) {
			allocator.recordOverdraftNeed(pool)
		}
		parked := allocator.parkCall(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		allocator.openAccount(pool, message.CreatedLimit)
		parked := allocator.parkCall(pool, &call{
			isInternal: true, arrivedAt: allocator.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
=======
		releaser.pools.openAccount(pool, message.CreatedLimit)
		parked := releaser.calls.parkCall(pool, &call{
			isInternal: true, arrivedAt: releaser.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		})
		if parked != nil {
<<<<<<< HEAD
			allocator.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign, lateness: message.Lateness + message.Age})
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
			allocator.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign})
=======
			releaser.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign})
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		}
	}
}

<<<<<<< HEAD
func (allocator *Allocator) applyHandoff(pool *pool, current *decrement) {
	pool.rights.Account.ApplyHandoff(current.call.request.ID, current.units, current.isCountOnly())
	if home := current.foreign.home; !allocator.isInOwnSite(home) {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (allocator *Allocator) applyHandoff(pool *pool, current *decrement) {
	pool.rights.Account.ApplyHandoff(current.call.request.ID, current.units)
	if home := current.foreign.home; !allocator.isInOwnSite(home) {
=======
func (releaser *releaser) applyHandoff(pool *pool, current *decrement) {
	pool.rights.Account.ApplyHandoff(current.call.request.ID, current.units)
	if home := current.foreign.home; !releaser.isInOwnSite(home) {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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

<<<<<<< HEAD
func (allocator *Allocator) endHandoff(pool *pool, from topology.ShardID, response *protocol.Handoff) {
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func (allocator *Allocator) endHandoff(pool *pool, response *protocol.Handoff) {
=======
func (releaser *releaser) endHandoff(pool *pool, response *protocol.Handoff) {
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	index := slices.IndexFunc(pool.decrements, func(current *decrement) bool {
		return current.handoff != nil && current.handoff.ID == response.ID
	})
	if index < 0 {
		allocator.settleDetachedHandoff(pool, response)
		return
	}
	ended := pool.decrements[index]
<<<<<<< HEAD
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator.ledger.EndHandoff(ended.call.request.ID)
=======
	releaser.ledger.EndHandoff(ended.call.request.ID, ended.handoff)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	if response.Kind == protocol.HandoffRejected {
<<<<<<< HEAD
		allocator.handleRejection(pool, ended, from, response.NextTarget)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
		if ended.stage = stageSearching; allocator.outbox.IsSuspected(response.NextTarget) {
			ended.nextHandoffAt = allocator.now.Monotonic + retry.Interval
		} else if response.NextTarget != allocator.shard && !pool.rights.Account.IsDeleted() {
			allocator.handOff(pool, ended, response.NextTarget)
		}
=======
		if ended.stage = stageSearching; releaser.outbox.IsSuspected(response.NextTarget) {
			ended.nextHandoffAt = releaser.now.Monotonic + timing.RetryInterval
		} else if response.NextTarget != releaser.shard {
			releaser.handOff(pool, ended, response.NextTarget)
		}
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
		return
	}
<<<<<<< HEAD
	if ended.handoff.IsCountOnly() {
		allocator.detachHandoff(pool, ended.handoff.GetPrevious())
	}
	allocator.finishHandedOffRelease(pool, ended)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator.applyDecrement(pool, ended, ended.call)
	if !failpoint.IsEnabled("home_frees_units_too") {
		pool.rights.Account.RetainUnits(ended.units)
	}
=======
	releaser.applyToRecordOnly(pool, ended)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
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
<<<<<<< HEAD
// to the site whose units it last resold, and in the end to the origin, which has no limit. While that is unreachable,
// any broker with enough count will do. A handoff cannot be withdrawn, so the release stays here until its target has
// responded. It returns the next deadline.
func (allocator *Allocator) handOffShortfall(pool *pool, current *decrement) time.Duration {
	origin := allocator.Cluster.GetOrigin(pool.name)
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// to the site whose units it last resold, and in the end to the origin, which has no limit. A handoff cannot be
// withdrawn, so the release stays here while its target is suspected.
func (allocator *Allocator) handOffShortfall(pool *pool, current *decrement) {
	origin := allocator.Cluster.GetOrigin(pool.name)
=======
// to the site whose units it last resold, and in the end to the origin, which has no limit. A handoff cannot be
// withdrawn, so the release stays here while its target is suspected.
func (releaser *releaser) handOffShortfall(pool *pool, current *decrement) {
	origin := releaser.Cluster.GetOrigin(pool.name)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	target := origin
	allocator.recordOverdraftNeed(pool)
	switch lender, hasLender := pool.rights.Account.GetLender(); {
	case !pool.rights.IsPrimary():
		target = pool.rights.GetPrimary()
	case hasLender && releaser.Cluster.HasShard(lender) && !releaser.isInOwnSite(lender) && (current.foreign == nil || releaser.isInOwnSite(current.foreign.home)):
		target = releaser.Cluster.GetBroker(pool.name, lender.GetSiteIndex())
	}
	if !releaser.outbox.IsReachable(target) {
		target = origin
	}
<<<<<<< HEAD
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
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	if current.stage = stageSearching; allocator.outbox.IsSuspected(target) || allocator.now.Monotonic < current.nextHandoffAt {
		return
=======
	if current.stage = stageSearching; releaser.outbox.IsSuspected(target) || releaser.now.Monotonic < current.nextHandoffAt {
		return
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
	if target == pool.rights.GetPrimary() {
		pool.rights.ReportCount()
	}
<<<<<<< HEAD
	allocator.handOff(pool, current, target)
	return deadline.Never
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
	allocator.handOff(pool, current, target)
=======
	releaser.handOff(pool, current, target)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
}
