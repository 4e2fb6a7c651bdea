package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// A published release makes every shard stop refusing until its units are sold again, so a release
// into a sold-out pool first looks for a buyer: at its own shard, then through the broker's market.
// journal/releases-into-sold-out-pools.md has the measurements.
const (
	localMatchTime = 60 * time.Millisecond
	// After exactMatchTime, smaller buyers wait up to reservationTime so that they can add up.
	exactMatchTime  = 120 * time.Millisecond
	reservationTime = 250 * time.Millisecond
	// foreignMatchTime is how long a shard with frequent buyers keeps another shard's release.
	foreignMatchTime = 400 * time.Millisecond
	// maxSearchTime is the age after which a release is not offered again.
	maxSearchTime = 700 * time.Millisecond
	// maxPublicationDelay is the longest that a publication is postponed without a break. It covers two
	// failed holders in a row, because a publication that cannot finish keeps buyers waiting too.
	maxPublicationDelay = 2 * lease.Duration
	// maxWithdrawals lets a publication finish even if every attempt ends in a pause.
	maxWithdrawals = 2
	// maxMatchedLowerings bounds the search. That many without a match outnumber the buyers anyway.
	maxMatchedLowerings = 64
)

type stage uint8

// The stages of a waiting lowering. It can be applied here, by slack or by a match, in the first three.
const (
	stageNew stage = iota
	stageOffered
	stageUnmatched
	stagePublished
	stageHandedOff
)

// lowering is a release, cancel, expiry or mint. It has no effect until it is applied.
type lowering struct {
	call  *call
	units int64
	// record is the grant that the units return from. A mint and a foreign release have none.
	record ledger.Record
	// foreign is set if the grant's id is homed at another shard.
	foreign *foreignRelease

	stage          stage
	offerID        uint64
	offeredAt      time.Duration
	publication    *lease.Publication
	handoff        *ledger.HandoffRow
	handoffRetryAt time.Duration
	// postponedSince is the later of the arrival and the last time at which publications were allowed.
	postponedSince  time.Duration
	withdrawalCount int
}

func (lowering *lowering) isMint() bool {
	return lowering.call.request.Operation == protocol.OperationMint
}

// getCountReserve returns how far the shard's count may fall at all: see spec/handoff.md.
func (allocator *Allocator) getCountReserve(pool *pool) int64 {
	if allocator.isOrigin(pool) || failpoint.IsEnabled("count_below_zero") {
		return protocol.MaxUnits
	}
	return pool.leases.GetUnpublishedCount(pool.rights.Account)
}

// getAllowance returns how far the shard's count may fall at once.
func (allocator *Allocator) getAllowance(pool *pool) int64 {
	return min(pool.leases.GetSlack(allocator.now.Monotonic), allocator.getCountReserve(pool))
}

// releaseUnits starts a release, cancel or expiry of a grant that is homed at this shard.
func (allocator *Allocator) releaseUnits(current *call, record *ledger.Record, units int64) {
	allocator.lowerCount(allocator.touchPool(record.Pool), &lowering{units: units, record: *record}, current)
}

// lowerCount applies a lowering at once if nothing forbids it, and makes it wait otherwise.
func (allocator *Allocator) lowerCount(pool *pool, planned *lowering, current *call) {
	if planned.units <= allocator.getAllowance(pool) ||
		failpoint.IsEnabled("raise_ignores_floor") && current.request.Operation == protocol.OperationMint ||
		failpoint.IsEnabled("release_ignores_floor") && current.request.Operation == protocol.OperationRelease {
		allocator.applyLowering(pool, planned, current)
		return
	}
	if parked := allocator.park(pool, current); parked != nil {
		allocator.addLowering(pool, &lowering{call: parked, units: planned.units, record: planned.record, stage: planned.stage})
	}
}

func (allocator *Allocator) addLowering(pool *pool, added *lowering) {
	allocator.getLeases(pool)
	added.postponedSince = added.call.arrivedAt
	pool.lowerings = append(pool.lowerings, added)
}

func (allocator *Allocator) applyLowering(pool *pool, lowering *lowering, current *call) {
	id, account, record := current.request.ID, pool.rights.Account, &lowering.record
	switch current.request.Operation {
	case protocol.OperationMint:
		allocator.applyMint(pool, current)
	case protocol.OperationRelease:
		account.Release(id, record, lowering.units, protocol.StateReleased)
		allocator.saveRelease(current, lowering.units, record)
	case protocol.OperationCancel:
		record.HasCancelAnswer, record.IsCancelled = true, true
		account.Release(id, record, lowering.units, protocol.StateReleased)
		allocator.finish(current, &protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(id)})
	case protocol.OperationHandoff:
		account.ApplyHandoff(id, lowering.foreign.home, lowering.units)
		allocator.answerHandoff(lowering.foreign, true)
		allocator.finishWithCode(current, protocol.CodeOK)
	default:
		account.Release(id, record, lowering.units, protocol.StateExpired)
		allocator.finishWithCode(current, protocol.CodeOK)
	}
}

// applyLowerings applies those that fit in the slack or whose publication has settled. It reports
// whether there was one.
func (allocator *Allocator) applyLowerings(pool *pool) bool {
	loweringCount := len(pool.lowerings)
	pool.lowerings = slices.DeleteFunc(pool.lowerings, func(lowering *lowering) bool {
		isAllowed := lowering.stage < stagePublished && lowering.units <= allocator.getAllowance(pool) ||
			lowering.stage == stagePublished && pool.leases.FinishPublication(allocator.now.Monotonic, lowering.publication)
		if isAllowed {
			allocator.applyLowering(pool, lowering, lowering.call)
		}
		return isAllowed
	})
	return len(pool.lowerings) < loweringCount
}

// advanceLowerings moves each waiting lowering to its next stage when due, and returns the next deadline.
func (allocator *Allocator) advanceLowerings(pool *pool) time.Duration {
	if len(pool.lowerings) == 0 {
		return deadline.Never
	}
	now, hasBuyers := allocator.now.Monotonic, allocator.hasFrequentBuyers(pool)
	isPostponed := pool.leases.ShouldPostponePublications(now)
	for index, lowering := range pool.lowerings {
		allocator.searchForMatch(pool, lowering, hasBuyers, index >= maxMatchedLowerings)
		if !isPostponed {
			lowering.postponedSince = now
		}
		mayWait := now-lowering.postponedSince < maxPublicationDelay
		mayWithdraw := lowering.stage == stagePublished && mayWait && lowering.withdrawalCount < maxWithdrawals
		if mayWithdraw && pool.leases.WithdrawStalledPublication(now, lowering.publication) {
			lowering.stage, lowering.publication = stageUnmatched, nil
			lowering.withdrawalCount++
		}
		if lowering.stage == stageUnmatched && (!isPostponed || !mayWait) {
			allocator.resolveUnmatched(pool, lowering)
		}
		if lowering.stage == stageHandedOff {
			allocator.repeatHandoff(pool, lowering)
		}
		switch {
		case !lowering.call.isParked:
		case allocator.needsOtherShard(pool, lowering):
			allocator.timeOutFollowers(lowering.call, callTimeout, protocol.CodeRightsUnreachable)
		default:
			allocator.timeOutFollowers(lowering.call, maxPublicationDelay+lease.Duration, protocol.CodeTimeout)
		}
	}
	pool.dropFinishedCalls()
	return deadline.AlignUp(now+1, broker.TimerResolution)
}

// needsOtherShard reports whether a lowering depends on a handoff, which can wait for as long as a cut lasts.
func (allocator *Allocator) needsOtherShard(pool *pool, lowering *lowering) bool {
	return lowering.stage == stageHandedOff || lowering.stage < stagePublished && lowering.units > allocator.getCountReserve(pool)
}

func (allocator *Allocator) searchForMatch(pool *pool, lowering *lowering, hasBuyers, isSurplus bool) {
	now := allocator.now.Monotonic
	switch age := now - lowering.call.arrivedAt; {
	case lowering.stage > stageOffered || (lowering.stage == stageOffered && now-lowering.offeredAt < broker.OfferLifetime):
	case isSurplus || age >= maxSearchTime:
		lowering.stage = stageUnmatched
	case lowering.foreign != nil:
		if !hasBuyers || age >= foreignMatchTime {
			lowering.stage = stageUnmatched
		}
	case !hasBuyers || age >= localMatchTime:
		lowering.stage = stageOffered
		allocator.sendOffer(pool, lowering)
	}
}

func (allocator *Allocator) resolveUnmatched(pool *pool, lowering *lowering) {
	foreign := lowering.foreign
	switch isCovered := lowering.units <= allocator.getCountReserve(pool); {
	case isCovered && (foreign == nil || foreign.request.Kind == protocol.HandoffPublish):
		lowering.stage, lowering.publication = stagePublished, pool.leases.Publish(allocator.now.Monotonic, lowering.units)
		allocator.Counters.PublishedReleases++
	case foreign != nil:
		allocator.rejectHandoff(lowering.call.request.ID, foreign)
		allocator.finishWithCode(lowering.call, protocol.CodeOK)
	default:
		allocator.handOffShortfall(pool, lowering)
	}
}
