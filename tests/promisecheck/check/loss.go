package check

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// The exemptions of "After a disaster" in docs/guarantees.md. None applies to the units of an order or an adjustment that has succeeded.

// getLossEnd returns the end of the Loss event during which a shard of its site may have handled the call, or 0.
func (checker *checker) getLossEnd(call *call) (end record.Time) {
	for _, loss := range checker.events[record.Loss] {
		isOfSite := cmp.Or(call.Site, loss.Description) == loss.Description && canBeHomeSite(loss.Description, call.GrantID)
		if (isOfSite || loss.Description == "") && call.End >= loss.Start && call.Start <= loss.End {
			end = max(end, loss.End)
		}
	}
	return end
}

// mayShowLostCommit reports whether the destroyed machines may have handled the call after the last commit that survived them.
func (checker *checker) mayShowLostCommit(call *call) bool {
	return checker.getLossEnd(call) != 0 && !slices.ContainsFunc(checker.events[record.Destruction], func(event record.Event) bool { return event.End < call.Start })
}

// checkCallsBeforeDestruction checks the record as if it ended at the destruction. Nothing was lost by then, so no exemption applies.
func (checker *checker) checkCallsBeforeDestruction(input record.Record) {
	if len(checker.events[record.Destruction]) == 0 {
		return
	}
	end := checker.events[record.Destruction][0].End
	prefix := record.Record{Events: slices.DeleteFunc(slices.Clone(input.Events), func(event record.Event) bool {
		return event.Kind == record.Loss || event.Kind == record.Destruction
	})}
	for _, call := range input.Calls {
		if call.End > end {
			call.Response = record.Response{Error: "it ended after the destruction"}
		}
		if call.Start <= end {
			prefix.Calls = append(prefix.Calls, call)
		}
	}
	options := checker.options
	options.IsPartial = true
	for promise, violations := range VerifyRecord(prefix, options).Violations {
		for _, violation := range violations {
			if promise != Progress && !slices.Contains(checker.report.Violations[promise], violation) {
				checker.addViolation(promise, "before the destruction: %s", violation)
			}
		}
	}
}

// isLosableResponse reports whether the call is a refusal that no settlement restores, or a successful read, which may show such a refusal
// or an unanswered write. Only checkCallsBeforeDestruction sees those.
func (checker *checker) isLosableResponse(call *call) bool {
	if call.Operation.IsSaleCall() {
		return call.Operation == record.ClosePool && checker.mayShowLostCommit(call) && checker.isRepeatedBeforeSettlement(call)
	}
	isOutcome := call.closesID() || call.getOutcome() != "" && (call.Operation == record.Grant || call.Operation == record.Adjust)
	isLosable := call.IsDecided() && !call.IsSuccess() && !isOutcome
	if call.Operation == record.GetGrant {
		isLosable = call.IsSuccess()
	}
	return isLosable && checker.mayShowLostCommit(call)
}

// indexLostWrites must precede the parsing of the responses.
func (checker *checker) indexLostWrites(calls []record.Call) {
	checker.lostWrites, checker.restoredIDs = map[record.Request]record.Call{}, map[string]bool{}
	hasEarlierSuccess := map[record.Request]bool{}
	for _, recorded := range calls {
		switch known, isLost := checker.lostWrites[recorded.Request], checker.mayShowLostCommit(&call{Call: recorded}); {
		case recorded.Operation.IsRead() || len(checker.events[record.Destruction]) == 0:
		case isLost && (!known.IsDecided() || known.Status == http.StatusLocked):
			checker.lostWrites[recorded.Request], checker.restoredIDs[recorded.GrantID] = recorded, true
		case !isLost && recorded.IsSuccess() && recorded.End < checker.events[record.Destruction][0].End:
			hasEarlierSuccess[recorded.Request] = true
		}
	}
	maps.DeleteFunc(checker.lostWrites, func(request record.Request, _ record.Call) bool { return hasEarlierSuccess[request] })
	delete(checker.restoredIDs, "")
}

func (checker *checker) isLostWrite(request record.Request) bool {
	_, isLost := checker.lostWrites[request]
	return isLost
}

// findLostAttempt returns an attempt of the call's write whose commit may be lost, if the call follows the destruction.
func (checker *checker) findLostAttempt(repeat *call) (lost record.Call, found bool) {
	lost, found = checker.lostWrites[repeat.Request]
	return lost, found && repeat.End > checker.events[record.Destruction][0].End
}

// repeatsLostResult reports whether the response is one that "Settle" in docs/runbook.md allows instead of a lost result.
// Those show the order's present state, so the checks rely on its reads instead.
func (checker *checker) repeatsLostResult(repeat *call) bool {
	lost, found := checker.findLostAttempt(repeat)
	if !found {
		return false
	}
	original, _ := record.ParseBody(lost.Body)
	switch operation, code := repeat.Operation, repeat.body.Code; {
	case operation.IsSaleCall():
		return lost.IsSuccess() && code == "id_conflict" && operation != record.ClosePool && checker.events[record.Loss][0].Description == ""
	case original.Code == "grant_not_found": // The id is restored as cancelled.
		return code == "cancelled" || code == "release_exceeds_grant" || operation == record.Release && repeat.IsSuccess() && repeat.body.Released == 0
	case operation == record.Grant && !lost.IsDecided(): // Another write has shown the outcome, but not the pool that caused it.
		return repeat.IsReplayed && code == "sold_out" && repeat.body.Pool == "" && !repeat.Items.IsEmpty()
	case operation == record.Grant: // An extension has changed its expires_at.
		body := repeat.body
		body.ExpiresAt = original.ExpiresAt
		return repeat.IsReplayed && lost.IsSuccess() && body == original && repeat.body.ExpiresAt.After(original.ExpiresAt)
	case operation == record.Confirm:
		return lost.IsSuccess() && (repeat.IsSuccess() || code == "released" || code == "cancelled")
	case operation == record.Cancel || operation == record.CancelIfHeld:
		return lost.IsSuccess() && repeat.IsSuccess()
	case operation == record.Release && repeat.ID == "" && repeat.Pool == "": // No line can list it.
		return repeat.IsSuccess() && repeat.body.Remaining == 0 && (repeat.body.Released == 0 || repeat.IsReplayed)
	default:
		return repeat.GrantID != "" && repeat.IsSuccess() && repeat.IsReplayed
	}
}

// isRepeatedBeforeSettlement matches an entry of docs/known-issues.md: after the loss of every site, the repeat of a lost close
// executes again until the settlement has imported the original.
func (checker *checker) isRepeatedBeforeSettlement(original *call) bool {
	return checker.events[record.Loss][0].Description == "" && slices.ContainsFunc(checker.calls, func(repeat *call) bool {
		return repeat.Operation == original.Operation && repeat.Request == original.Request &&
			checker.getLossEnd(repeat) != 0 && !checker.mayShowLostCommit(repeat)
	})
}

// addLostUnits adds units, until the settlement, if a lost commit can have given them to an unanswered attempt of a write.
func (checker *checker) addLostUnits(sum seriesSum, attempts callList, units int64) {
	unanswered := attempts.findFirst(func(call *call) bool { return !call.IsDecided() && checker.mayShowLostCommit(call) })
	if unanswered != nil {
		sum[attempts.getFirstStart(unanswered.Operation)] += units
		sum[checker.getLossEnd(unanswered)] -= units
	}
}

// hasLosableState reports whether the state beside a replay is unknown before the settlement, or shows an expiry that may be lost.
// calls are those on the id of replay.
func (checker *checker) hasLosableState(replay *call, calls callList) bool {
	isDue := slices.ContainsFunc(calls, func(call *call) bool {
		return call.Operation == record.Grant && call.TTLMillis > 0 && replay.End >= call.Start+record.Time(call.GetTTL())
	})
	isConfirmed := slices.ContainsFunc(calls, func(call *call) bool {
		return call.Operation == record.Confirm && call.IsSuccess() && call.End < replay.Start
	})
	return replay.GrantState == "unknown" && checker.getLossEnd(replay) != 0 ||
		replay.GrantState == "expired" && isDue && !isConfirmed && checker.mayShowLostCommit(replay)
}

// sumLostGrants bounds the units that lost commits gave to unanswered grants, whose repeats were then refused.
func (checker *checker) sumLostGrants(pool *poolHistory) series {
	units := seriesSum{}
	for _, attempts := range pool.writes {
		if attempts[0].Operation == record.Grant && attempts.findFirst((*call).IsSuccess) == nil {
			checker.addLostUnits(units, attempts, attempts[0].GetItems().FindItem(pool.name).Quantity)
		}
	}
	return units.buildSeries()
}

// sumLostTourUnits also counts a write whose repeat succeeded, since a choice may then have taken other units.
func (checker *checker) sumLostTourUnits(pool string) series {
	units := seriesSum{}
	for _, order := range checker.tour.orders {
		for _, step := range order.steps {
			if step.Operation != record.Grant && step.Operation != record.Amend {
				continue
			}
			var maxUnits int64
			for _, items := range listAlternatives(step.Request) {
				maxUnits = max(maxUnits, checker.tour.sumQuantities(items, pool))
			}
			checker.addLostUnits(units, checker.writes[step.Request], maxUnits)
		}
	}
	return units.buildSeries()
}
