package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

type stage uint8

// The stages of a waiting decrement. It can be applied here, by slack or by a match, unless it is handed off.
const (
	stageSearching stage = iota
	stageInvalidating
	stageHandedOff
)

// decrement is a release, cancel, expiry or mint: see spec/sold-out.md. It has no effect until it is applied.
type decrement struct {
	call  *call
	units int64
	// record is the grant that the units return from. A mint and a foreign release have none.
	record ledger.Record
	// foreign is set if the grant's id is homed at another shard.
	foreign *foreignRelease

	// lateness is how long the decrement had been due when call arrived.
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

func (decrement *decrement) isMint() bool {
	return decrement.call.request.Operation == protocol.OperationMint
}

// isMatchable reports whether a request at this shard can take the decrement's units. Minted ones are spread over the sites.
func (decrement *decrement) isMatchable() bool {
	return !decrement.isMint() && !decrement.isCountOnly()
}

// getNeededSlack returns the units by which the decrement is lowering the floors.
func (decrement *decrement) getNeededSlack() int64 {
	if decrement.stage != stageInvalidating {
		return 0
	}
	return decrement.uncoveredUnits
}

// getMinCount returns how far the shard's count may fall at once.
func (allocator *Allocator) getMinCount(pool *pool) int64 {
	minCount := pool.proof.GetMinCount(allocator.now.Monotonic)
	if failpoint.IsEnabled("count_below_zero") {
		return minCount
	}
	if allocator.mayOverdraw(pool) {
		return minCount
	}
	return max(minCount, 0)
}

// releaseUnits starts a release, cancel or expiry of a grant that is homed at this shard.
func (allocator *Allocator) releaseUnits(current *call, record *ledger.Record, units int64) {
	allocator.startDecrement(allocator.touchPool(record.Pool), &decrement{units: units, record: *record}, current)
}

// startDecrement applies a decrement at once if nothing forbids it, and makes it wait otherwise.
func (allocator *Allocator) startDecrement(pool *pool, planned *decrement, current *call) {
	slack := pool.rights.Account.GetCount() - allocator.getMinCount(pool) - pool.neededSlack
	if current.request.Operation == protocol.OperationMint && pool.proof.AreRaisesPaused(allocator.now.Monotonic) {
		slack = 0
	}
	if failpoint.IsEnabled("raise_ignores_floor") && current.request.Operation == protocol.OperationMint {
		slack = planned.units
	}
	if failpoint.IsEnabled("release_ignores_floor") && current.request.Operation == protocol.OperationRelease {
		slack = planned.units
	}
	if planned.units <= slack {
		allocator.applyDecrement(pool, planned, current)
	} else if parked := allocator.parkCall(pool, current); parked != nil {
		allocator.addDecrement(pool, &decrement{call: parked, units: planned.units, record: planned.record})
	}
}

func (allocator *Allocator) addDecrement(pool *pool, added *decrement) {
	if added.call.request.Operation == protocol.OperationExpire {
		added.lateness = -allocator.getTimeToExpiry(&added.record)
	}
	allocator.getProof(pool)
	pool.decrements = append(pool.decrements, added)
}

func (allocator *Allocator) applyDecrement(pool *pool, decrement *decrement, current *call) {
	id, account, record := current.request.ID, pool.rights.Account, &decrement.record
	switch current.request.Operation {
	case protocol.OperationMint:
		allocator.applyMint(pool, current)
	case protocol.OperationRelease:
		account.Release(id, record, decrement.units, protocol.StateReleased)
		allocator.saveRelease(current, decrement.units, record)
	case protocol.OperationCancel:
		record.HasCancelAnswer, record.IsCancelled = true, true
		account.Release(id, record, decrement.units, protocol.StateReleased)
		allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(id)})
	case protocol.OperationHandoff:
		allocator.applyHandoff(pool, decrement)
	default:
		account.Release(id, record, decrement.units, protocol.StateExpired)
		allocator.completeWithCode(current, protocol.CodeOK)
	}
}
