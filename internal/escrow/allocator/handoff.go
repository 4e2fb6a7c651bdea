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
	row := &ledger.HandoffRow{
		ID: releaser.takeHandoffID(), Target: uint32(target), Pool: pool.name, Units: current.units,
		Operation: request.Operation, ReleaseID: request.ReleaseID, Quantity: request.Quantity,
	}
	if previous := current.handoff; previous != nil {
		row.PreviousID, row.PreviousTarget = previous.ID, previous.Target
	}
	current.handoff = row
	releaser.saveHandoff(current)
	releaser.Counters.HandedOffReleases++
}

// saveHandoff replaces the decrement's earlier handoff, if it has one.
func (releaser *releaser) saveHandoff(current *decrement) {
	if id := current.call.request.ID; current.cart != nil {
		releaser.ledger.BeginItemHandoff(id, &current.cart.record, current.handoff)
	} else {
		releaser.ledger.BeginHandoff(id, current.handoff)
	}
}

// takeHandoffID returns a number that no leader of this shard has used before. Each term starts at a random one,
// because a term's number can repeat after a restore or a vouch.
func (releaser *releaser) takeHandoffID() uint64 {
	if releaser.lastHandoffID == 0 {
		releaser.lastHandoffID = releaser.Random.Uint64()
	}
	releaser.lastHandoffID++
	return releaser.lastHandoffID
}

// repeatHandoff completes message from row, and sends it if timer is due. A handoff never times out.
func (releaser *releaser) repeatHandoff(pool *pool, row *ledger.HandoffRow, timer *retry.Timer, message protocol.Handoff) {
	target, now := topology.ShardID(row.Target), releaser.now.Monotonic
	targetTerm := releaser.outbox.GetLeaderTerm(target)
	if timer.GetDueTime(now, timing.RetryInterval, releaser.outbox, target) <= now && releaser.outbox.IsReachable(target) {
		timer.RecordSend(now, targetTerm)
		message.Pool, message.ID, message.Units, message.IsCountOnly = row.Pool, row.ID, row.Units, row.IsCountOnly()
		message.CreatedLimit, message.Sale = pool.account.GetCreatedLimit(), pool.account.GetSaleForPeer(target)
		releaser.sendHandoff(target, message)
	}
}

func (releaser *releaser) sendHandoff(to topology.ShardID, message protocol.Handoff) {
	envelope := releaser.outbox.GetDurableEnvelope(to)
	envelope.Handoffs = append(envelope.Handoffs, message)
}

func (releaser *releaser) handleHandoff(from topology.ShardID, message *protocol.Handoff) {
	pool := releaser.pools.touchPool(message.Pool)
	if message.Kind == protocol.HandoffApplied || message.Kind == protocol.HandoffRejected {
		releaser.endHandoff(pool, from, message)
		return
	}
	key, foreign := ledger.GetHandoffKey(from, message.ID), &foreignRelease{from, *message}
	isApplied, isDecided, err := releaser.ledger.GetHandoffDecision(key)
	if failpoint.IsEnabled("handoff_applied_twice") {
		isDecided = isDecided && !isApplied
	}
	switch {
	case releaser.recordError(err):
	case !isDecided && message.Kind == protocol.HandoffCancel:
		releaser.rejectHandoff(key, foreign, from)
		if parked := releaser.calls.parkedByID[key]; parked != nil {
			releaser.calls.completeWithCode(parked, protocol.CodeOK)
			pool.dropCompletedCalls()
		}
	case releaser.calls.parkedByID[key] != nil:
	case isDecided && isApplied:
		releaser.sendHandoff(from, protocol.Handoff{Pool: message.Pool, Kind: protocol.HandoffApplied, ID: message.ID, IsUncounted: releaser.ledger.IsHandoffUncounted(key)})
	case isDecided:
		releaser.respondToHandoff(foreign, protocol.HandoffRejected, from) // Only a first rejection has evidence about a target.
	default:
		releaser.pools.openAccount(pool, message.CreatedLimit)
		if !releaser.isInOwnSite(from) {
			releaser.recordOverdraftNeed(pool)
		}
		parked := releaser.calls.parkCall(pool, &call{
			isInternal: true, arrivedAt: releaser.now.Monotonic, request: protocol.Request{Operation: protocol.OperationHandoff, ID: key},
		})
		if parked != nil {
			releaser.addDecrement(pool, &decrement{call: parked, units: message.Units, foreign: foreign, lateness: message.Lateness + message.Age})
		}
	}
}

func (releaser *releaser) applyHandoff(pool *pool, current *decrement) {
	pool.account.ApplyHandoff(current.call.request.ID, current.units, current.isCountOnly())
	pool.account.CountHandoff(current.foreign.home, -current.units, current.isCountOnly())
	if home := current.foreign.home; !releaser.isInOwnSite(home) {
		pool.account.SetLender(home)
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

func (releaser *releaser) endHandoff(pool *pool, from topology.ShardID, response *protocol.Handoff) {
	index := slices.IndexFunc(pool.decrements, func(current *decrement) bool {
		return current.handoff != nil && current.handoff.ID == response.ID
	})
	if index < 0 {
		releaser.settleDetachedHandoff(pool, response)
		return
	}
	ended := pool.decrements[index]
	if response.Kind == protocol.HandoffRejected {
		releaser.handleRejection(pool, ended, from, response.NextTarget)
		return
	}
	pool.countHandoff(ended.handoff, response)
	if ended.handoff.IsCountOnly() {
		releaser.detachHandoff(pool, ended.handoff.GetPrevious())
	}
	releaser.finishHandedOffRelease(pool, ended)
	pool.decrements = slices.Delete(pool.decrements, index, index+1)
}

// countHandoff keeps the home's totals equal and opposite to the target's.
func (pool *pool) countHandoff(row *ledger.HandoffRow, response *protocol.Handoff) {
	target := topology.ShardID(row.Target)
	if response.IsUncounted {
		target = ledger.UnknownPeer
	}
	if response.Kind == protocol.HandoffApplied {
		pool.account.CountHandoff(target, row.Units, row.IsCountOnly())
	}
}

func (releaser *releaser) handleRejection(pool *pool, rejected *decrement, from, nextTarget topology.ShardID) {
	if rejected.handoff.IsCountOnly() {
		rejected.handoff, rejected.handoffTimer = rejected.handoff.GetPrevious(), retry.Timer{}
		releaser.saveHandoff(rejected)
		if !releaser.isCutOff(pool, topology.ShardID(rejected.handoff.Target)) {
			return
		}
	} else {
		releaser.ledger.EndHandoff(rejected.call.request.ID, rejected.handoff)
		rejected.handoff = nil
	}
	if rejected.stage = stageSearching; releaser.outbox.IsSuspected(nextTarget) {
		rejected.nextHandoffAt = releaser.now.Monotonic + timing.RetryInterval
	} else if nextTarget != releaser.shard && releaser.verifyPath(from, nextTarget) {
		releaser.handOff(pool, rejected, nextTarget)
	}
}

// finishHandedOffRelease updates the grant's record and responds, but frees no units.
func (releaser *releaser) finishHandedOffRelease(pool *pool, current *decrement) {
	releaser.ledger.EndHandoff(current.call.request.ID, current.handoff)
	releaser.applyToRecordOnly(pool, current)
}

// verifyPath reports whether the link to the site of a rejection's next target has just worked, and otherwise probes
// it. The evidence of a rejecter in a third site is about another link.
func (releaser *releaser) verifyPath(rejecter, target topology.ShardID) bool {
	if releaser.isInOwnSite(rejecter) || releaser.isInOwnSite(target) || rejecter.GetSiteIndex() == target.GetSiteIndex() ||
		releaser.outbox.HasResponded(target) {
		return true
	}
	releaser.outbox.ProbeShard(target)
	return false
}

// handOffShortfall passes on a release that this shard's count cannot cover: from a member to its broker, from there
// to the site whose units it last resold, and in the end to the origin, which has no limit. While that is unreachable,
// any broker with enough count will do. A handoff cannot be withdrawn, so the release stays here until its target has
// responded. It returns the next deadline.
func (releaser *releaser) handOffShortfall(pool *pool, current *decrement) time.Duration {
	origin := releaser.Cluster.GetOrigin(pool.name)
	target := origin
	releaser.recordOverdraftNeed(pool)
	switch lender, hasLender := pool.account.GetLender(); {
	case !pool.rights.IsPrimary():
		target = pool.rights.GetPrimary()
	case hasLender && releaser.Cluster.HasShard(lender) && !releaser.isInOwnSite(lender) && (current.foreign == nil || releaser.isInOwnSite(current.foreign.home)):
		target = releaser.Cluster.GetBroker(pool.name, lender.GetSiteIndex())
	}
	if !releaser.outbox.IsReachable(target) {
		target = origin
	}
	current.stage = stageSearching
	switch now := releaser.now.Monotonic; {
	case now < current.nextHandoffAt:
		return current.nextHandoffAt
	case !releaser.outbox.IsReachable(target):
		var found bool
		if target, found = releaser.reserveSpareCount(pool, current.units); !found {
			return deadline.Never
		}
	case !releaser.outbox.HasResponded(target):
		if releaser.outbox.ProbeShard(target); releaser.outbox.IsSuspected(target) {
			return deadline.Never
		}
		return now + probePollInterval
	}
	if target == pool.rights.GetPrimary() {
		pool.rights.ReportCount()
	}
	releaser.handOff(pool, current, target)
	return deadline.Never
}
