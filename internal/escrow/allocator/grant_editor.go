package allocator

import (
	"cmp"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/base/pathname"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// grantEditor takes a grant from held to confirmed, and from either to released or expired.
type grantEditor struct {
	*leader
	releaser *releaser
}

// executeOnGrant runs an operation on an id that should already have an outcome.
func (editor *grantEditor) executeOnGrant(current *call) {
	id, operation := current.request.ID, current.request.Operation
	record, found, isReserved, err := editor.ledger.FindOutcome(id)
	if editor.recordError(err) {
		return
	}
	isHeld := record.State == protocol.StateHeld
	switch {
	case !found && operation == protocol.OperationCancel && !pathname.IsSafe(id):
		editor.calls.completeWithCode(current, protocol.CodeUnsafeName)
	case !found && current.isWriteWithID() && editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesIDs):
	case !found && operation == protocol.OperationCancel:
		record = ledger.NewCancelledRecord(isReserved)
		editor.executeCancel(current, &record)
	case record.IsAdjustment && operation == protocol.OperationCancel:
		editor.calls.completeWithCode(current, protocol.CodeIDConflict)
	case operation == protocol.OperationExpire && !isHeld: // The row may be left from a deleted pool.
		editor.ledger.RemoveHold(id, &record)
	case !found && operation == protocol.OperationAmend && editor.calls.rejectStaleCall(current, ""):
	case !found || record.IsAdjustment:
		editor.calls.completeWithCode(current, protocol.CodeGrantNotFound)
	case operation == protocol.OperationExpire:
		if remaining := editor.getTimeToExpiry(&record); remaining <= 0 {
			editor.releaser.releaseUnits(current, &record, record.Remaining)
		} else if record.DeadlineMillis == 0 {
			editor.ledger.SaveDeadline(id, &record)
		} else {
			editor.postponedExpiries.Set(id, editor.now.Monotonic+remaining)
		}
	case editor.isOverdueFor(current, &record):
		if editor.expireBeforeCall(current) {
			editor.executeOnGrant(current)
		}
	case isHeld && editor.isLateDuringGrace(current, &record):
		editor.Network.Respond(editor.shard, current.caller, nil) // Its router repeats it, until a timely call or the expiry has decided it.
	case editor.conflictsWithLostResult(current, &record):
	case operation == protocol.OperationConfirm:
		editor.executeConfirm(current, &record)
	case operation == protocol.OperationExtend:
		editor.executeExtension(current, &record)
	case operation == protocol.OperationAmend:
		editor.executeAmendment(current, &record)
	case operation == protocol.OperationRelease:
		editor.executeRelease(current, &record)
	case operation == protocol.OperationCancel:
		editor.executeCancel(current, &record)
	default:
		editor.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Grant: record.Describe(id)})
	}
}

// conflictsWithLostResult reports whether it has completed the call.
func (editor *grantEditor) conflictsWithLostResult(current *call, record *ledger.Record) bool {
	isConflict, err := editor.ledger.RestoreLostResult(&current.request, record)
	if isConflict {
		editor.calls.completeWithCode(current, protocol.CodeIDConflict)
	}
	return isConflict || editor.recordError(err)
}

func (editor *grantEditor) executeConfirm(current *call, record *ledger.Record) {
	id, isReplay := current.request.ID, record.ConfirmedUnits > 0
	if !isReplay && record.Remaining > 0 {
		if editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesCompletions) || editor.failIfItemDeleted(current, record) {
			return
		}
		editor.ledger.Confirm(id, record)
	}
	response := protocol.Response{Code: protocol.CodeOK, Replayed: isReplay}
	switch {
	case record.ConfirmedUnits > 0:
		response.Grant = record.DescribeConfirm(id)
	case record.IsCancelled:
		response.Code, response.Grant = protocol.CodeCancelled, record.Describe(id)
	default:
		response.Code, response.Grant = getHoldCode(record), record.Describe(id)
	}
	if response.Code != protocol.CodeOK {
		var err error
		if response.Replayed, err = editor.ledger.HasConfirmRefusal(id, record); editor.recordError(err) {
			return
		}
		if !response.Replayed {
			if editor.rejectIfSpaceIsLow(current, getCompletionSpaceLevel(record)) {
				return
			}
			editor.ledger.SaveConfirmRefusal(id, record)
		}
	}
	editor.completeWithState(current, &response, record)
}

// getHoldCode returns CodeOK for a hold, and otherwise the reason why the id is not one.
func getHoldCode(record *ledger.Record) protocol.Code {
	switch record.State {
	case protocol.StateConfirmed:
		return protocol.CodeConfirmed
	case protocol.StateReleased:
		return protocol.CodeReleased
	case protocol.StateExpired:
		return protocol.CodeExpired
	default:
		return getOutcomeCode(record.Outcome)
	}
}

// completeWithState adds the current state to a replay, whose body describes the past.
func (editor *grantEditor) completeWithState(current *call, response *protocol.Response, record *ledger.Record) {
	if response.Replayed && !editor.isIDFrozen(current.request.ID) {
		response.GrantState = record.State
	}
	editor.calls.completeCall(current, response)
}

// failIfItemDeleted keeps a cart from being confirmed or extended while it has units of a deleted pool.
func (editor *grantEditor) failIfItemDeleted(current *call, record *ledger.Record) (hasFailed bool) {
	for _, item := range record.Items {
		if item.Remaining > 0 && editor.ledger.GetPool(item.Pool).IsDeleted() {
			editor.calls.failForPool(current, editor.pools.touchPool(item.Pool), protocol.CodePoolNotFound)
			return true
		}
	}
	return false
}

func (editor *grantEditor) executeExtension(current *call, record *ledger.Record) {
	request := &current.request
	saved, isReplay, err := editor.ledger.GetExtension(request.ID, request.ReleaseID, record)
	switch {
	case editor.recordError(err):
		return
	case isReplay && saved.TTLMillis != request.TTLMillis:
		editor.calls.completeWithCode(current, protocol.CodeIDConflict)
		return
	case isReplay:
	case editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesIDs), editor.failIfItemDeleted(current, record):
		return
	default:
		saved = editor.decideExtension(request, record)
	}
	response := protocol.Response{Code: saved.Code, Replayed: isReplay, Grant: protocol.Grant{State: saved.StateBeforeRelease, Version: saved.Version}}
	if saved.Code == protocol.CodeOK {
		response.Grant = record.DescribeExtension(request.ID, &saved)
	}
	editor.completeWithState(current, &response, record)
}

func (editor *grantEditor) decideExtension(request *protocol.Request, record *ledger.Record) ledger.ExtensionRecord {
	extension := ledger.ExtensionRecord{
		TTLMillis: request.TTLMillis, Code: getHoldCode(record), StateBeforeRelease: editor.ledger.GetStateBeforeRelease(record), Version: record.Version,
	}
	if extension.Code == protocol.CodeOK {
		if !failpoint.IsEnabled("extension_not_applied") {
			expiresAtMillis := editor.now.WallMillis + 1 + request.TTLMillis // WallMillis is rounded down.
			editor.ledger.Extend(request.ID, request.ReleaseID, record, expiresAtMillis, editor.makeDeadlineMillis(request.TTLMillis))
		}
		extension = record.MakeExtension(request.TTLMillis)
	}
	editor.ledger.PutExtension(request.ID, request.ReleaseID, record, extension)
	return extension
}

func (editor *grantEditor) executeRelease(current *call, record *ledger.Record) {
	request := &current.request
	itemPool, remaining, code := record.SelectReleasedItem(request)
	if code != protocol.CodeOK {
		editor.calls.completeWithCode(current, code)
		return
	}
	saved, found, err := editor.ledger.GetRelease(request.ID, ledger.GetReleaseID(request.ReleaseID, itemPool), record)
	if editor.recordError(err) {
		return
	}
	switch {
	case found && (saved.Quantity != request.Quantity || saved.Pool != itemPool):
		editor.calls.completeWithCode(current, protocol.CodeIDConflict)
	case found:
		editor.releaser.completeRelease(current, saved, true)
	case editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesCompletions):
	case remaining == 0 && editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesIDs): // Each release id adds a record.
	case request.Quantity > remaining:
		editor.calls.completeWithCode(current, protocol.CodeReleaseExceedsGrant)
	case remaining == 0:
		editor.releaser.saveRelease(current, 0, record)
	default:
		editor.releaser.releaseUnits(current, record, cmp.Or(request.Quantity, remaining))
	}
}

func (editor *grantEditor) executeCancel(current *call, record *ledger.Record) {
	if !record.HasCancelResult && editor.rejectIfSpaceIsLow(current, getCompletionSpaceLevel(record)) {
		return
	}
	if current.request.IfHeld && record.State == protocol.StateConfirmed {
		if !failpoint.IsEnabled("cancel_ignores_condition") {
			editor.calls.completeCall(current, &protocol.Response{Code: protocol.CodeConfirmed, Grant: protocol.Grant{Version: record.Version}})
			return
		}
	}
	if record.Remaining > 0 {
		editor.releaser.releaseUnits(current, record, record.Remaining)
		return
	}
	isReplay := record.HasCancelResult
	if !isReplay {
		record.HasCancelResult = true
		editor.ledger.PutRecord(current.request.ID, record)
	}
	editor.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Replayed: isReplay, Grant: record.Describe(current.request.ID)})
}

// expireBeforeCall expires an overdue hold, and reports whether the call may run now. If the expiry has to wait, so does the
// call, which would reveal it.
func (editor *grantEditor) expireBeforeCall(current *call) (isAdmitted bool) {
	if editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesCompletions) {
		return false
	}
	failpoint.Count("expiry_precedes_call")
	if !editor.dispatchExpiry(current.request.ID, true) {
		editor.calls.completeWithCode(current, protocol.CodeOverloaded)
		return false
	}
	return editor.err == nil && editor.calls.admitCall(current)
}

// dispatchExpiry reports false if the expiry had to wait, and found no slot.
func (editor *grantEditor) dispatchExpiry(id string, isOnDemand bool) bool {
	expiry := editor.newExpiry(id, isOnDemand)
	if editor.calls.admitCall(&expiry) {
		editor.executeOnGrant(&expiry)
	}
	return !expiry.isRejected
}
