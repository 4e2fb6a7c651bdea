package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

func TestReportNamesTheSlowestRecovery(t *testing.T) {
	for endSeconds, expected := range map[float64]string{
		12: "shard_recovery=2s (fra/1 after heal; within 2s)", 12.5: "shard_recovery=2.5s (fra/1 after heal; OVER 2s)",
	} {
		report := VerifyRecord(record.Record{Events: []record.Event{
			{Kind: record.Recovery, Start: convertSeconds(10), End: convertSeconds(endSeconds), Description: "fra/1 after heal"},
			{Kind: record.Recovery, Start: convertSeconds(20), End: convertSeconds(21), Description: "fra/0 after start fra-0"},
		}}, testOptions)
		if !strings.Contains(report.String(), expected) {
			t.Errorf("report=%q, expected %q", report, expected)
		}
	}
}

func TestTwoSecondLimitAppliesUnlessTheMachineStalled(t *testing.T) {
	makeEvent := func(kind record.EventKind, startSeconds, endSeconds float64) record.Event {
		return record.Event{Kind: kind, Start: convertSeconds(startSeconds), End: convertSeconds(endSeconds)}
	}
	insertRefusal := func(startSeconds float64) mutation {
		return insertCall(startSeconds, makeRequest(record.GetGrant, "sale"), 503, `{"code":"unavailable","reason":"timeout"}`)
	}
	insertMasked := func(code string) mutation {
		return insertCall(22.1, makeRequest(record.GetGrant, "sale"), 503, `{"code":"unavailable","reason":"timeout","detail":"its retry failed: escrowd: `+code+`"}`)
	}
	insertStopping := insertCall(22.1, makeRequest(record.GetGrant, "sale"), 503, `{"code":"unavailable","detail":"the node is stopping"}`)
	insertOverload := func(attemptCount int, attemptStartSeconds float64) mutation {
		return func(calls fixture) {
			calls.addCall("shed", 25, makeRequest(record.GetGrant, "sale"), 503, `{"code":"unavailable","reason":"overloaded"}`)
			for index := range attemptCount {
				calls.addCall(fmt.Sprint("attempt ", index), attemptStartSeconds, makeRequest(record.GetGrant, "sale"), 200, saleBody)
			}
		}
	}
	healed := makeEvent(record.Healed, 20, 70)
	for name, test := range map[string]struct {
		mutate   mutation
		events   []record.Event
		expected string
	}{
		"early 503":            {insertRefusal(21.9), nil, ""},
		"late 503":             {insertRefusal(22.1), nil, "got 503"},
		"overload":             {insertOverload(minOverloadAttemptCount, 24), nil, ""},
		"few open attempts":    {insertOverload(minOverloadAttemptCount-2, 25), nil, "got 503"},
		"earlier overload":     {insertOverload(minOverloadAttemptCount, 23), nil, "got 503"},
		"shutdown":             {insertStopping, []record.Event{makeEvent(record.Shutdown, 22, 23)}, ""},
		"earlier shutdown":     {insertStopping, []record.Event{makeEvent(record.Shutdown, 21, 22)}, "got 503"},
		"masked refusal":       {insertMasked("pool_closed"), nil, ""},
		"masked failure":       {insertMasked("unavailable"), nil, "got 503"},
		"503 after a stall":    {insertRefusal(22.1), []record.Event{makeEvent(record.Stall, 20.5, 21)}, ""},
		"503 before a stall":   {insertRefusal(22.1), []record.Event{makeEvent(record.Stall, 23, 24)}, "got 503"},
		"503 long after one":   {insertRefusal(23.1), []record.Event{makeEvent(record.Stall, 20.5, 21)}, "got 503"},
		"quick first grant":    {combineMutations(), []record.Event{makeEvent(record.Recovery, 20, 21.9)}, ""},
		"late first grant":     {combineMutations(), []record.Event{makeEvent(record.Recovery, 20, 22.1)}, "the first grant"},
		"long wait":            {func(calls fixture) { calls["decrease"].RetryLoopStart = convertSeconds(39) }, nil, "undecided for 2.5s"},
		"hold in its grace":    {moveCall("read held", 22.1), []record.Event{makeEvent(record.Recovery, 20, 21.4)}, ""},
		"hold after its grace": {moveCall("read held", 22.1), []record.Event{makeEvent(record.Recovery, 20, 21.3)}, "still held"},
		"hold that is overdue": {moveCall("read held", 22.1), nil, "still held"},
	} {
		calls := makeCorrectFixture()
		test.mutate(calls)
		report := calls.verifyRecord(testOptions, append(test.events, healed)...)
		if len(report.Violations) > 0 != (test.expected != "") || !strings.Contains(report.String(), test.expected) {
			t.Errorf("%s: got %v, expected the violation %q", name, report, test.expected)
		}
	}
}
