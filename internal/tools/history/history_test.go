package history

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func makeGrant(id uint64, quantity int64, start, end time.Duration, result Result) Call {
	return Call{Operation: OperationGrant, ID: id, Quantity: quantity, Start: start, End: end, Result: result}
}

func makeRelease(releaseID uint32, released, remaining int64, start, end time.Duration) Call {
	return Call{Operation: OperationRelease, ID: 1, ReleaseID: releaseID, Quantity: released, Released: released, Remaining: remaining, Start: start, End: end, Result: ResultOK}
}

func makeRead(state State, remaining int64, start time.Duration) Call {
	return Call{Operation: OperationRead, ID: 1, Start: start, End: start + 1, Result: ResultOK, Outcome: ResultOK, State: state, Remaining: remaining}
}

func makeCall(operation Operation, id uint64, quantity int64, start time.Duration, result Result) Call {
	return Call{Operation: operation, ID: id, Quantity: quantity, Start: start, End: start + 1, Result: result}
}

func makeAudit(allocated, free int64) []Audit {
	return []Audit{{Time: 1000, Limit: 10, Allocated: allocated, Free: free, Complete: true, Balanced: true}}
}

var createCall = makeCall(OperationCreate, 0, 10, 0, ResultOK)

func TestCheck(t *testing.T) {
	granted := makeGrant(1, 8, 10, 20, ResultOK)
	hold, hashed, otherBody := granted, granted, makeGrant(1, 8, 30, 40, ResultOK)
	hold.TTL, hashed.BodyHash, otherBody.BodyHash, otherBody.Replayed = 100, 1, 2, true
	rejectedRaise := makeCall(OperationAdjust, 1, maxLimit, 5, ResultLimitTooLarge)
	replayedAbsence := makeGrant(1, 8, 30, 40, ResultPoolNotFound)
	replayedConflict := makeGrant(1, 8, 30, 40, ResultIDConflict)
	replayedAbsence.Replayed, replayedConflict.Replayed = true, true
	testCases := []struct {
		name     string
		calls    []Call
		audits   []Audit
		options  Options
		expected Promise
	}{
		{name: "oversell", calls: []Call{granted, makeGrant(2, 3, 10, 20, ResultOK)}, expected: NoOversell},
		{name: "transient oversell", calls: []Call{granted, makeGrant(2, 3, 30, 40, ResultOK), makeRelease(1, 8, 0, 42, 50)}, expected: NoOversell},
		{name: "grant concurrent with a release", calls: []Call{granted, makeGrant(2, 3, 30, 40, ResultOK), makeRelease(1, 8, 0, 40, 50)}},
		{name: "transient oversell within the clock skew", calls: []Call{granted, makeGrant(2, 3, 30, 40, ResultOK), makeRelease(1, 8, 0, 44, 50)}, options: Options{ClockSkew: 2}},
		{name: "oversell before a hold expires", calls: []Call{hold, makeGrant(2, 3, 90, 100, ResultOK)}, expected: NoOversell},
		{name: "sale after a hold expires", calls: []Call{hold, makeGrant(2, 3, 100, 110, ResultOK)}},
		{name: "oversell after a confirm", calls: []Call{hold, makeCall(OperationConfirm, 1, 0, 30, ResultOK), makeGrant(2, 3, 200, 210, ResultOK)}, expected: NoOversell},
		{name: "oversell after a decrease", calls: []Call{granted, makeCall(OperationAdjust, 2, -3, 30, ResultOK)}, expected: NoOversell},
		{name: "sale after a raise without a response", calls: []Call{granted, makeCall(OperationAdjust, 2, 1, 30, ResultNoResponse), makeGrant(3, 3, 40, 50, ResultOK)}},
		{name: "release without a response that a read rules out", calls: []Call{granted, makeCall(OperationRelease, 1, 0, 30, ResultNoResponse), makeGrant(2, 3, 40, 50, ResultOK), makeRead(StateConfirmed, 8, 60)}, expected: NoOversell},
		{name: "delete of a pool in use", calls: []Call{granted, makeCall(OperationDelete, 0, 0, 30, ResultOK)}, expected: NoOversell},

		{name: "two outcomes", calls: []Call{granted, makeGrant(1, 8, 10, 30, ResultSoldOut)}, expected: OneOutcome},
		{name: "two bodies", calls: []Call{hashed, otherBody}, expected: OneOutcome},
		{name: "two parameter sets", calls: []Call{granted, makeGrant(1, 1, 10, 20, ResultOK)}, expected: OneOutcome},
		{name: "confirmed and expired", calls: []Call{hold, makeCall(OperationConfirm, 1, 0, 30, ResultOK), makeCall(OperationConfirm, 1, 0, 200, ResultExpired)}, expected: OneOutcome},
		{name: "cancelled without a cancel", calls: []Call{makeGrant(1, 1, 10, 20, ResultCancelled)}, expected: OneOutcome},
		{name: "granted without a request", calls: []Call{makeRead(StateConfirmed, 1, 10)}, expected: OneOutcome},

		{name: "granted after its cancel", calls: []Call{makeCall(OperationCancel, 1, 0, 5, ResultOK), granted, makeRead(StateConfirmed, 8, 30)}, expected: NothingLost},
		{name: "grant executed again", calls: []Call{granted, makeGrant(1, 8, 30, 40, ResultOK)}, expected: NothingLost},
		{name: "grant not found", calls: []Call{granted, makeCall(OperationRead, 1, 0, 30, ResultGrantNotFound)}, expected: NothingLost},
		{name: "grant not found after a forced delete", calls: []Call{granted, {Operation: OperationDelete, Force: true, Start: 25}, makeCall(OperationRead, 1, 0, 30, ResultGrantNotFound)}},
		{name: "release undone", calls: []Call{granted, makeRelease(1, 3, 5, 30, 40), makeRead(StateConfirmed, 8, 50)}, expected: NothingLost},
		{name: "units vanish", calls: []Call{granted, makeRead(StateReleased, 0, 50)}, expected: NothingLost},
		{name: "confirm undone", calls: []Call{hold, makeCall(OperationConfirm, 1, 0, 30, ResultOK), makeRead(StateHeld, 8, 50)}, expected: NothingLost},
		{name: "late expiry", calls: []Call{hold, makeRead(StateHeld, 8, 200)}, options: Options{LateExpiry: 50}, expected: ExpiryOnTime},
		{name: "late expiry and a resale", calls: []Call{hold, makeRead(StateHeld, 8, 200), makeRead(StateHeld, 8, 210), makeGrant(2, 9, 300, 310, ResultOK)}, options: Options{LateExpiry: 50}, expected: ExpiryOnTime},
		{name: "sold_out beside an overdue hold", calls: []Call{hold, makeGrant(2, 3, 172, 180, ResultSoldOut), makeRead(StateExpired, 0, 200)}, options: Options{LateExpiry: 50}, expected: ExpiryOnTime},
		{name: "sold_out beside a due hold", calls: []Call{hold, makeGrant(2, 3, 170, 180, ResultSoldOut)}, options: Options{LateExpiry: 50}},
		{name: "sold_out beside a hold that may be late", calls: []Call{hold, makeGrant(2, 3, 172, 180, ResultSoldOut)}},
		{name: "sold_out that no overdue hold explains", calls: []Call{hold, makeGrant(2, 2, 172, 180, ResultSoldOut)}, options: Options{LateExpiry: 50}, expected: NoFalseSoldOut},
		{name: "sold_out after a read of the expiry", calls: []Call{hold, makeRead(StateExpired, 0, 200), makeGrant(2, 3, 202, 210, ResultSoldOut)}, options: Options{LateExpiry: 50}, expected: NoFalseSoldOut},
		{name: "audit with an overdue hold", calls: []Call{hold}, audits: makeAudit(8, 2), options: Options{LateExpiry: 50}, expected: ExpiryOnTime},
		{name: "audit with an expired hold", calls: []Call{hold, makeRead(StateExpired, 0, 200)}, audits: makeAudit(8, 2), options: Options{LateExpiry: 50}, expected: NoLeak},
		{name: "pool not found", calls: []Call{makeGrant(1, 1, 10, 20, ResultPoolNotFound)}, expected: NothingLost},
		{name: "grant after a delete", calls: []Call{makeCall(OperationDelete, 0, 0, 5, ResultOK), granted}, expected: NothingLost},
		{name: "audit below the history", calls: []Call{granted}, audits: makeAudit(7, 3), expected: NothingLost},

		{name: "audit above the history", calls: []Call{granted}, audits: makeAudit(9, 1), expected: NoLeak},
		{name: "audit unbalanced", calls: []Call{granted}, audits: makeAudit(8, 1), expected: NoLeak},
		{name: "audit with a grant without a response", calls: []Call{granted, makeGrant(2, 1, 30, 0, ResultNoResponse)}, audits: makeAudit(9, 1)},

		{name: "released twice", calls: []Call{granted, makeRelease(1, 8, 0, 30, 40), makeRelease(2, 8, 0, 30, 40)}, expected: ReleaseOnce},
		{name: "same units released twice", calls: []Call{granted, makeRelease(1, 3, 5, 30, 40), makeRelease(2, 3, 5, 30, 40)}, expected: ReleaseOnce},

		{name: "false sold_out", calls: []Call{granted, makeGrant(2, 2, 30, 40, ResultSoldOut)}, expected: NoFalseSoldOut},
		{name: "false sold_out of a decrease", calls: []Call{granted, makeCall(OperationAdjust, 2, -2, 30, ResultSoldOut)}, expected: NoFalseSoldOut},
		{name: "sold_out right after a release", calls: []Call{granted, makeRelease(1, 1, 7, 30, 40), makeGrant(2, 3, 41, 50, ResultSoldOut)}, expected: NoFalseSoldOut},
		{name: "sold_out during a release", calls: []Call{granted, makeRelease(1, 1, 7, 30, 40), makeGrant(2, 3, 40, 50, ResultSoldOut)}},
		{name: "sold_out decided by an earlier 503", calls: []Call{granted, makeGrant(2, 3, 25, 26, ResultUnavailable), makeRelease(1, 1, 7, 30, 40), makeGrant(2, 3, 45, 50, ResultSoldOut)}},
		{name: "sold_out explained by a grant without a response", calls: []Call{makeGrant(1, 8, 10, 0, ResultNoResponse), makeGrant(2, 3, 30, 40, ResultSoldOut)}},
		{name: "sold_out not explained by a later grant", calls: []Call{makeGrant(2, 3, 5, 9, ResultSoldOut), granted}, expected: NoFalseSoldOut},
		{name: "refusals that explain only each other", calls: []Call{makeGrant(1, 8, 10, 40, ResultSoldOut), makeGrant(2, 8, 10, 40, ResultSoldOut)}, expected: NoFalseSoldOut},

		{name: "unexpected status", calls: []Call{makeGrant(1, 1, 10, 20, ResultUnexpected)}, expected: NoUnexpectedStatus},
		{name: "conflict without other parameters", calls: []Call{makeGrant(1, 1, 10, 20, ResultIDConflict)}, expected: NoUnexpectedStatus},
		{name: "conflict after a rejected raise", calls: []Call{rejectedRaise, makeGrant(1, 8, 7, 8, ResultIDConflict)}, expected: NoUnexpectedStatus},
		{name: "conflict during a rejected raise", calls: []Call{rejectedRaise, makeGrant(1, 7, 5, 6, ResultIDConflict), granted}},
		{name: "replay of a conflict with a rejected raise", calls: []Call{rejectedRaise, makeGrant(1, 8, 5, 6, ResultIDConflict), replayedConflict}},
		{name: "new conflict long after a rejected raise", calls: []Call{rejectedRaise, makeGrant(1, 8, 5, 6, ResultUnavailable), makeGrant(1, 8, 30, 40, ResultIDConflict)}, expected: NoUnexpectedStatus},
		{name: "granted after its cancel was refused", calls: []Call{rejectedRaise, makeCall(OperationCancel, 1, 0, 5, ResultIDConflict), granted}, expected: OneOutcome},
		{name: "cancelled beside a confirm that found an outcome", calls: []Call{
			makeCall(OperationConfirm, 1, 0, 5, ResultNoResponse), makeGrant(1, 8, 10, 20, ResultCancelled), makeCall(OperationConfirm, 1, 0, 30, ResultCancelled),
		}, expected: OneOutcome},

		{name: "granted after its conflict", calls: []Call{rejectedRaise, makeGrant(1, 8, 5, 6, ResultIDConflict), granted}, expected: OneOutcome},
		{name: "granted after pool_not_found", calls: []Call{makeGrant(1, 8, -9, 0, ResultNoResponse), makeGrant(1, 8, -5, -4, ResultPoolNotFound), makeRead(StateConfirmed, 8, 50)}, expected: NothingLost},
		{name: "first pool_not_found of a close after the creation", calls: []Call{
			{Operation: OperationClose, ReleaseID: 1, Start: -9, End: -8, Result: ResultNoResponse},
			{Operation: OperationClose, ReleaseID: 1, Start: 30, End: 40, Result: ResultPoolNotFound},
		}, expected: NothingLost},
		{name: "replay of pool_not_found", calls: []Call{makeGrant(1, 8, -5, -4, ResultPoolNotFound), replayedAbsence}},
		{name: "replay of pool_not_found without an original", calls: []Call{replayedAbsence}, expected: NothingLost},
		{name: "other parameters after pool_not_found", calls: []Call{makeGrant(1, 7, -5, -4, ResultPoolNotFound), granted}},
		{name: "granted after a release found no grant", calls: []Call{makeCall(OperationRelease, 1, 0, 5, ResultGrantNotFound), granted}, expected: OneOutcome},
		{name: "cancelled after a confirm found no grant", calls: []Call{makeCall(OperationConfirm, 1, 0, 5, ResultGrantNotFound), makeGrant(1, 8, 10, 20, ResultCancelled)}},
		{name: "cancelled after a read found no grant", calls: []Call{makeCall(OperationRead, 1, 0, 5, ResultGrantNotFound), makeGrant(1, 8, 10, 20, ResultCancelled)}, expected: OneOutcome},
		{name: "cancelled after an extension found no grant", calls: []Call{makeCall(OperationExtend, 1, 0, 5, ResultGrantNotFound), makeGrant(1, 8, 10, 20, ResultCancelled)}},
		{name: "granted after an extension found no grant", calls: []Call{makeCall(OperationExtend, 1, 0, 5, ResultGrantNotFound), granted}, expected: OneOutcome},
		{name: "granted by a delayed copy after pool_closed", calls: []Call{
			{Operation: OperationClose, ReleaseID: 1, Start: 2}, makeGrant(1, 8, 5, 6, ResultPoolClosed), makeRead(StateConfirmed, 8, 50),
		}},
		{name: "raise after its refusal", calls: []Call{makeCall(OperationAdjust, 1, 5, 5, ResultLimitTooLarge), makeCall(OperationAdjust, 1, 5, 30, ResultOK)}, expected: OneOutcome},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			calls := append(slices.Clone(testCase.calls), createCall)
			verdict := Check(calls, testCase.audits, testCase.options)
			var expected []Promise
			if testCase.expected != "" {
				expected = append(expected, testCase.expected)
			}
			if actual := slices.Collect(maps.Keys(verdict.Violations)); !slices.Equal(actual, expected) {
				t.Errorf("violations=%v, expected %v: %v", actual, expected, verdict.GetError())
			}
			isCapacityViolation := testCase.expected == NoOversell || testCase.expected == NoFalseSoldOut || testCase.expected == ReleaseOnce
			if isCapacityViolation && len(findLimits(calls)) > 0 && CheckLinearizable(calls, testCase.options, 0) != porcupine.Illegal {
				t.Error("CheckLinearizable accepts the history")
			}
		})
	}
}

// drawHistory executes random requests on the model, then widens their intervals and drops responses.
func drawHistory(t *rapid.T) ([]Call, []Audit) {
	limits := map[uint32]int64{0: 10, 1: 10}
	calls := []Call{createCall, createCall}
	calls[1].Pool = 1
	operations := []Operation{OperationGrant, OperationGrant, OperationGrant, OperationRelease, OperationRelease, OperationRead, OperationConfirm, OperationCancel, OperationExtend, OperationAdjust}
	var state model
	now := time.Duration(100)
	expiries := map[uint64]time.Duration{}
	for range rapid.IntRange(1, 30).Draw(t, "callCount") {
		now += 10
		for _, id := range slices.Sorted(maps.Keys(expiries)) {
			if expiries[id] <= now {
				state, _ = state.apply(limits, Call{ID: id, Operation: operationExpire})
			}
		}
		request := Call{Operation: rapid.SampledFrom(operations).Draw(t, "operation"), ID: rapid.Uint64Range(0, 5).Draw(t, "id")}
		switch request.Operation {
		case OperationGrant:
			request.Pool, request.Quantity = rapid.Uint32Range(0, 1).Draw(t, "pool"), rapid.Int64Range(4, 6).Draw(t, "quantity")
			request.TTL = 50 * time.Duration(request.ID%2)
		case OperationRelease:
			request.ReleaseID, request.Quantity = rapid.Uint32Range(0, 2).Draw(t, "releaseID"), rapid.Int64Range(0, 3).Draw(t, "quantity")
		case OperationExtend:
			request.ReleaseID, request.TTL = rapid.Uint32Range(1, 2).Draw(t, "extensionID"), rapid.SampledFrom([]time.Duration{20, 90}).Draw(t, "ttl")
		case OperationCancel:
			request.IfHeld = rapid.Bool().Draw(t, "ifHeld")
		case OperationAdjust:
			request.ID, request.Quantity = request.ID+10, rapid.SampledFrom([]int64{-4, 3}).Draw(t, "delta")
		}
		call := request
		if fate := rapid.IntRange(0, 9).Draw(t, "fate"); fate < 9 {
			state, call = state.apply(limits, request)
			if call.TTL > 0 && call.Result == ResultOK && !call.Replayed {
				expiries[call.ID] = max(expiries[call.ID], now+call.TTL)
			}
			if fate == 8 {
				call = request
			}
		}
		call.Start = now - time.Duration(rapid.IntRange(0, 25).Draw(t, "startOffset"))
		call.End = now + time.Duration(rapid.IntRange(0, 25).Draw(t, "endOffset"))
		calls = append(calls, call)
	}
	audit := Audit{Time: now + 25, Complete: true, Balanced: true, Free: limits[0] - state.used[0]}
	for _, id := range state.ids {
		if id.claim.pool == 0 {
			audit.Allocated += id.remaining
		}
	}
	audit.Limit = audit.Allocated + audit.Free
	return calls, []Audit{audit}
}

func TestCorrectHistoriesPass(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		calls, audits := drawHistory(t)
		options := Options{ClockSkew: time.Duration(rapid.IntRange(0, 3).Draw(t, "skew")), Resolution: time.Duration(rapid.IntRange(0, 7).Draw(t, "resolution"))}
		summarizer := NewSummarizer(options)
		summarizer.Add(calls)
		summary := summarizer.Finish()
		summary.Coarsen(0, time.Duration(rapid.IntRange(0, 40).Draw(t, "coarseResolution")))
		if err := summary.Check(audits).GetError(); err != nil {
			t.Fatal(err)
		}
		if result := CheckLinearizable(calls, Options{}, 0); result != porcupine.Ok {
			t.Fatalf("CheckLinearizable=%v", result)
		}
	})
}

func TestOnlyExpiryOnTimeDependsOnLateExpiry(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		calls, audits := drawHistory(t)
		calls[0].Quantity = rapid.Int64Range(1, 20).Draw(t, "wrongLimit")
		for index := range calls {
			calls[index].TTL = (calls[index].TTL + 9) / 10 // Makes the holds late.
		}
		actual := Check(calls, audits, Options{LateExpiry: 1})
		delete(actual.Violations, ExpiryOnTime)
		expected := Check(calls, audits, Options{})
		if !maps.EqualFunc(actual.Violations, expected.Violations, func(a, b Violations) bool { return a.Count == b.Count }) {
			t.Fatalf("verdict with LateExpiry: %v; expected: %v", actual.GetError(), expected.GetError())
		}
	})
}

func TestMergedSummariesGiveTheSameVerdict(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		calls, audits := drawHistory(t)
		calls[0].Quantity = rapid.Int64Range(1, 20).Draw(t, "wrongLimit")
		options := Options{LateExpiry: time.Duration(rapid.IntRange(0, 1).Draw(t, "lateExpiry"))}
		merged := NewSummarizer(options).Finish()
		for part := range uint64(3) {
			summarizer := NewSummarizer(options)
			summarizer.Add(slices.DeleteFunc(slices.Clone(calls), func(call Call) bool { return call.ID%3 != part }))
			if err := merged.Merge(summarizer.Finish()); err != nil {
				t.Fatal(err)
			}
		}
		actual, expected := merged.Check(audits), Check(calls, audits, options)
		if !slices.Equal(slices.Sorted(maps.Keys(actual.Violations)), slices.Sorted(maps.Keys(expected.Violations))) {
			t.Fatalf("merged verdict: %v; expected: %v", actual.GetError(), expected.GetError())
		}
	})
}

func TestMinimumScannerMatchesLinearSearch(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var series Series
		for range rapid.IntRange(0, 20).Draw(t, "stepCount") {
			series.addStep(Tick(rapid.IntRange(0, 20).Draw(t, "time")), rapid.Int64Range(-5, 5).Draw(t, "delta"))
		}
		series.compact()
		scanner := minimumScanner{unread: series}
		for end := Tick(1); end < 23; end++ {
			start := Tick(rapid.Int64Range(0, int64(end)-1).Draw(t, "start"))
			expected := series.getValue(start)
			for time := start; time < end; time++ {
				expected = min(expected, series.getValue(time))
			}
			if actual := scanner.findMinimum(start, end); actual != expected {
				t.Fatalf("findMinimum(%d, %d)=%d, expected %d", start, end, actual, expected)
			}
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	calls := []Call{makeCall(OperationCreate, 0, int64(b.N/2), 0, ResultOK)}
	for index, id := range rand.New(rand.NewPCG(1, 1)).Perm(b.N) {
		result := ResultOK
		if index >= b.N/2 {
			result = ResultSoldOut
		}
		calls = append(calls, makeGrant(uint64(id), 1, time.Duration(index), time.Duration(index+100), result))
	}
	b.ReportAllocs()
	b.ResetTimer()
	if err := Check(calls, nil, Options{}).GetError(); err != nil {
		b.Fatal(err)
	}
}
