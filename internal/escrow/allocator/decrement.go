package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// releaser applies decrements without breaking a floor.
type releaser struct {
	*leader
	decider       *decider
	lastHandoffID uint64
}

type stage uint8

// The stages of a waiting decrement. It can be applied here, by slack or by a match, unless it is handed off.
const (
	stageSearching stage = iota
	stageInvalidating
	stageHandedOff
	stageApplied
)

// decrement is a release, cancel, expiry or limit increase: see spec/sold-out.md. It has no effect until it is applied.
type decrement struct {
	call  *call
	units int64
	// record is the grant that the units return from. A limit increase and a foreign release have none.
	record ledger.Record
	// cart replaces record if the grant has several items.
	cart *cartRelease
	// foreign is set if the grant's id is homed at another shard.
	foreign *foreignRelease

	// lateness is how long an expiry had been due when it started at its home shard.
	lateness time.Duration

	stage stage
	// searchStartedAt is 0 until the decrement is first routed at this shard.
	searchStartedAt time.Duration
	// isCombining is set while smaller requests wait for it. uncoveredUnits is what they would not take.
	isCombining    bool
	uncoveredUnits int64

	// handoff is the saved one that has no response yet, or nil. In a stage other than stageHandedOff, its target is cut off.
	handoff      *ledger.HandoffRow
	handoffTimer retry.Timer
	// nextHandoffAt paces the attempts after a rejection that named a suspected target.
	nextHandoffAt time.Duration
}

// isIncrease reports whether the decrement gives the origin units that no grant returns: those of a raise or a settlement.
func (decrement *decrement) isIncrease() bool {
	operation := decrement.call.request.Operation
	return operation == protocol.OperationIncreaseLimit || operation == protocol.OperationRecoverShard
}

func (decrement *decrement) isCartItem() bool {
	return decrement.cart != nil || decrement.foreign != nil && decrement.foreign.request.IsCartItem
}

// getAge includes a foreign release's wait at its home shard.
func (decrement *decrement) getAge(now time.Duration) time.Duration {
	if decrement.foreign != nil {
		now += decrement.foreign.request.Age
	}
	return now - decrement.call.arrivedAt
}

// getRemainingPause returns how much longer waiting requests may postpone the decrement's invalidation.
func (decrement *decrement) getRemainingPause(now time.Duration) time.Duration {
	return timing.MaxInvalidationPause - decrement.lateness - decrement.getAge(now)
}

func (decrement *decrement) getRecord() *ledger.Record {
	if decrement.cart != nil {
		return &decrement.cart.record
	}
	return &decrement.record
}

// isMatchable reports whether a request at this shard can take the decrement's units. Those of a limit increase are spread over the sites.
func (decrement *decrement) isMatchable() bool {
	return !decrement.isIncrease() && !decrement.isCountOnly()
}

// getNeededSlack returns the units by which the decrement is lowering the floors.
func (decrement *decrement) getNeededSlack() int64 {
	if decrement.stage != stageInvalidating {
		return 0
	}
	return decrement.uncoveredUnits
}

// getMinCount returns how far the shard's count may fall at once.
func (releaser *releaser) getMinCount(pool *pool) int64 {
	minCount := pool.proof.GetMinCount(releaser.now.Monotonic)
	if failpoint.IsEnabled("count_below_zero") {
		return minCount
	}
	if releaser.mayOverdraw(pool) {
		return minCount
	}
	return max(minCount, 0)
}

// releaseUnits starts a release, cancel or expiry of a grant that is homed at this shard, or the removals of an amendment.
func (releaser *releaser) releaseUnits(current *call, record *ledger.Record, units int64) {
	if !releaser.returnToOperator(current, record, units) {
		releaser.core.returnUnits(current, record, units)
	}
}

// returnToOperator reports whether it has completed the call, because its units may belong to a lost order.
func (releaser *releaser) returnToOperator(current *call, record *ledger.Record, units int64) bool {
	mayBeResold := releaser.ledger.MayBeResold(current.request.ID, record)
	if mayBeResold {
		returned := *record // The copies keep every other call and record off the heap.
		releaser.ledger.ReturnToOperator(new(current.request), &returned)
		releaser.completeReturn(current, &returned, units)
	}
	return mayBeResold
}

// fitsInSlack reports whether a new decrement can be applied at once.
func (releaser *releaser) fitsInSlack(pool *pool, units int64, operation protocol.Operation) bool {
	if failpoint.IsEnabled("raise_ignores_floor") {
		if operation == protocol.OperationIncreaseLimit {
			return true
		}
	}
	if failpoint.IsEnabled("release_ignores_floor") {
		if operation == protocol.OperationRelease {
			return true
		}
	}
	if operation == protocol.OperationIncreaseLimit && pool.proof.AreRaisesPaused(releaser.now.Monotonic) || releaser.isSlackPaused(pool) {
		return false
	}
	return units <= pool.account.GetCount()-releaser.getMinCount(pool)-pool.neededSlack
}

// isSlackPaused reports whether a pause also postpones the releases that the slack covers. On slow links each arrival of units would
// otherwise give them slack, and their units would be in flight, which prevents refusals, until the next arrival.
func (releaser *releaser) isSlackPaused(pool *pool) bool {
	now := releaser.now.Monotonic
	return pool.proof.AreRaisesPaused(now) && timing.GetPauseExtension(pool.proof.GetInvalidationTime()) > 0
}

// startDecrement applies a decrement at once if nothing forbids it, and makes it wait otherwise.
func (releaser *releaser) startDecrement(pool *pool, planned *decrement, current *call) {
	if releaser.fitsInSlack(pool, planned.units, current.request.Operation) {
		releaser.applyDecrement(pool, planned, current)
	} else if parked := releaser.calls.parkCall(pool, current); parked != nil {
		releaser.addDecrement(pool, &decrement{call: parked, units: planned.units, record: planned.record})
	}
}

func (releaser *releaser) addDecrement(pool *pool, added *decrement) {
	if added.call.request.Operation == protocol.OperationExpire {
		added.lateness = -releaser.getTimeToDeadline(added.getRecord())
	}
	releaser.pools.getProof(pool)
	if added.cart != nil {
		releaser.addWaitingItem(pool, added)
	}
	pool.decrements = append(pool.decrements, added)
}

func (releaser *releaser) applyDecrement(pool *pool, decrement *decrement, current *call) {
	if decrement.isCartItem() {
		pool.extendBulkRelease(releaser.now.Monotonic)
	}
	switch decrement.stage = stageApplied; {
	case current.request.Operation == protocol.OperationIncreaseLimit:
		releaser.applyIncrease(pool, current)
	case current.request.Operation == protocol.OperationRecoverShard:
		pool.rights.ApplySettlement(releaser.now.Monotonic, &current.request.Query.Recovery.Settlements[0])
		releaser.calls.completeWithCode(current, protocol.CodeOK)
	case decrement.foreign != nil:
		releaser.applyHandoff(pool, decrement)
	case decrement.cart != nil:
		releaser.returnItem(pool, decrement)
	default:
		returnUnits(pool, &current.request, &decrement.record, decrement.units)
		releaser.completeReturn(current, &decrement.record, decrement.units)
	}
}

// applyToRecordOnly ends a decrement whose units another shard has freed, or whose pool is deleted.
func (releaser *releaser) applyToRecordOnly(pool *pool, decrement *decrement) {
	releaser.applyDecrement(pool, decrement, decrement.call)
	if !failpoint.IsEnabled("home_frees_units_too") {
		pool.account.RestoreCounters(decrement.units)
	}
}

func returnUnits(pool *pool, request *protocol.Request, record *ledger.Record, units int64) {
	if request.Operation == protocol.OperationCancel {
		record.HasCancelResult, record.IsCancelled = true, true
	}
	pool.account.Release(request.ID, record, units, ledger.ReturnEventTypes[request.Operation], record.GetChangeID(request))
}

// completeReturn responds to a release, cancel, expiry or amendment that has returned all its units.
func (releaser *releaser) completeReturn(current *call, record *ledger.Record, units int64) {
	if current.request.Operation == protocol.OperationRelease {
		releaser.saveRelease(current, units, record)
	} else {
		releaser.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(current.request.ID)})
	}
}

func (releaser *releaser) applyIncrease(pool *pool, current *call) {
	request := &current.request
	pool.rights.IncreaseLimit(request.ID, request.Query.Claim, request.Quantity)
	releaser.decider.completeIncrease(current, false)
}

func (releaser *releaser) saveRelease(current *call, units int64, record *ledger.Record) {
	releaser.completeRelease(current, releaser.ledger.SaveRelease(&current.request, record, units), false)
}

func (releaser *releaser) completeRelease(current *call, release ledger.ReleaseRecord, isReplay bool) {
	releaser.calls.completeCall(current, &protocol.Response{
		Code: protocol.CodeOK, Replayed: isReplay, Released: release.Released, Grant: protocol.Grant{Remaining: release.Remaining, Version: release.Version},
	})
}

// failDecrements ends the decrements that were waiting when the pool was deleted.
func (releaser *releaser) failDecrements(pool *pool) {
	for _, decrement := range pool.decrements {
		if decrement.handoff != nil {
			releaser.ledger.EndHandoff(decrement.call.request.ID, decrement.handoff)
		}
		// A cart's other items are still returned, and a handoff's target may have resold the units.
		if decrement.cart != nil || decrement.handoff != nil {
			releaser.applyToRecordOnly(pool, decrement)
		} else {
			releaser.calls.completeWithCode(decrement.call, protocol.CodePoolNotFound)
		}
	}
	pool.dropCompletedCalls()
}
