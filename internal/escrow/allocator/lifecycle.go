package allocator

import (
	"cmp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// executeOnGrant runs an operation on an id that should already have an outcome.
func (allocator *Allocator) executeOnGrant(current *call) {
	id, operation := current.request.ID, current.request.Operation
	record, found, err := allocator.ledger.GetRecord(id)
	if allocator.failOn(err) {
		return
	}
	isHeld := record.State == protocol.StateHeld
	switch {
	case !found && operation == protocol.OperationCancel && !protocol.IsPathSafe(id):
		allocator.completeWithCode(current, protocol.CodeUnsafeName)
	case !found && operation == protocol.OperationCancel:
		record.Outcome = protocol.OutcomeCancelled
		allocator.executeCancel(current, &record)
	case record.IsAdjustment && operation == protocol.OperationCancel:
		allocator.completeWithCode(current, protocol.CodeIDConflict)
	case !found || record.IsAdjustment:
		allocator.completeWithCode(current, protocol.CodeGrantNotFound)
	case allocator.ledger.GetPool(record.Pool).IsDeleted():
		if isHeld {
			allocator.ledger.RemoveHold(id, &record)
		}
		allocator.completeWithCode(current, protocol.CodePoolNotFound)
	case operation == protocol.OperationExpire:
		if isHeld {
			allocator.executeExpiry(current, &record)
		}
	case isHeld && allocator.now.Monotonic+allocator.getTimeToExpiry(&record) <= current.arrivedAt: // It may have waited behind a release.
		allocator.expireOnDemand(current)
	case operation == protocol.OperationConfirm:
		allocator.executeConfirm(current, &record)
	case operation == protocol.OperationRelease:
		allocator.executeRelease(current, &record)
	case operation == protocol.OperationCancel:
		allocator.executeCancel(current, &record)
	default:
		allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(id)})
	}
}

func (allocator *Allocator) executeConfirm(current *call, record *ledger.Record) {
	id, isReplay := current.request.ID, record.ConfirmedUnits > 0
	if !isReplay && record.Remaining > 0 {
		allocator.ledger.GetPool(record.Pool).Confirm(id, record)
	}
	response := protocol.Response{Code: protocol.CodeOK, Replayed: isReplay, Grant: record.Describe(id)}
	switch {
	case record.ConfirmedUnits > 0:
		response.Grant.State, response.Grant.Remaining = protocol.StateConfirmed, record.ConfirmedUnits
	case record.Outcome != protocol.OutcomeGranted:
		response.Code = getOutcomeCode(record.Outcome)
	case record.State == protocol.StateExpired:
		response.Code = protocol.CodeExpired
	case record.IsCancelled:
		response.Code = protocol.CodeCancelled
	default:
		response.Code = protocol.CodeReleased
	}
	if response.Code != protocol.CodeOK {
		var err error
		if response.Replayed, err = allocator.ledger.SaveConfirmRefusal(id); allocator.failOn(err) {
			return
		}
	}
	allocator.completeCall(current, &response)
}

func (allocator *Allocator) executeRelease(current *call, record *ledger.Record) {
	request := &current.request
	saved, found, err := allocator.ledger.GetRelease(request.ID, request.ReleaseID)
	if allocator.failOn(err) {
		return
	}
	switch {
	case found && saved.Quantity != request.Quantity:
		allocator.completeWithCode(current, protocol.CodeIDConflict)
	case found:
		allocator.finishRelease(current, saved, true)
	case request.Quantity > record.Remaining:
		allocator.completeWithCode(current, protocol.CodeReleaseExceedsGrant)
	case record.Remaining == 0:
		allocator.saveRelease(current, 0, record)
	default:
		allocator.releaseUnits(current, record, cmp.Or(request.Quantity, record.Remaining))
	}
}

func (allocator *Allocator) saveRelease(current *call, units int64, record *ledger.Record) {
	request := &current.request
	release := ledger.ReleaseRecord{Quantity: request.Quantity, Released: units, Remaining: record.Remaining}
	if !failpoint.IsEnabled("release_applied_twice") {
		allocator.ledger.PutRelease(request.ID, request.ReleaseID, release)
	}
	allocator.finishRelease(current, release, false)
}

func (allocator *Allocator) finishRelease(current *call, release ledger.ReleaseRecord, isReplay bool) {
	allocator.completeCall(current, &protocol.Response{
		Code: protocol.CodeOK, Replayed: isReplay, Released: release.Released, Grant: protocol.Grant{Remaining: release.Remaining},
	})
}

func (allocator *Allocator) executeCancel(current *call, record *ledger.Record) {
	if record.Remaining > 0 {
		allocator.releaseUnits(current, record, record.Remaining)
		return
	}
	isReplay := record.HasCancelAnswer
	if !isReplay {
		record.HasCancelAnswer = true
		allocator.ledger.PutRecord(current.request.ID, record)
	}
	allocator.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Replayed: isReplay, Grant: record.Describe(current.request.ID)})
}
