package check

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// The exemptions of "After a disaster" in docs/guarantees.md. None applies to an order or an adjustment that has succeeded.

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
