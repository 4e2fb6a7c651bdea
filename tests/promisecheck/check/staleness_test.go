package check

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// The fixture grants 6 units from 2 to 2.5 s and 3 from 4 to 4.5 s, and releases 2 from 8 to 8.5 s.
func TestStaleFiguresAreFound(t *testing.T) {
	for _, test := range []struct {
		startSeconds        float64
		limit, allocated    int
		isComplete, isStale bool
	}{
		{3.4, 10, 0, true, false}, {3.6, 10, 0, true, true}, {3.6, 10, 0, false, false}, {3.4, 10, 9, true, true}, {3.6, 10, 9, true, false},
		{9.4, 10, 9, true, false}, {9.6, 10, 9, true, true}, {42.4, 10, 4, true, false}, {42.6, 10, 4, true, true},
		{61.4, 9, 4, true, false}, {61.6, 9, 4, true, true},
	} {
		status := fmt.Sprintf(`{"name":"p","limit":%d,"allocated":%d,"available":%d,"complete":%t}`, test.limit, test.allocated, test.limit-test.allocated, test.isComplete)
		for operation, body := range map[record.Operation]string{record.GetPool: status, record.ListPools: `{"pools":[` + status + `]}`} {
			calls := makeCorrectFixture()
			calls.addCall("delete", 60, forcedDeletion, 204, "")
			calls.addCall("poll", test.startSeconds, record.Request{Operation: operation, Pool: "p"}, 200, body).RetryLoopStart = 0
			report := calls.verifyRecord(testOptions)
			if _, isStale := report.Violations[FreshStatus]; isStale != test.isStale || len(report.Violations[Deletion]) > 0 {
				t.Errorf("operation=%s test=%+v: got %v", operation, test, report)
			}
		}
	}
}

func TestCompleteListHasEveryOlderPool(t *testing.T) {
	for startSeconds, expectedCount := range map[float64]int{2.4: 0, 2.6: 1} {
		calls := makeCorrectFixture()
		calls.addCall("poll", startSeconds, record.Request{Operation: record.ListPools}, 200, `{"pools":[],"complete":true}`)
		if report := calls.verifyRecord(testOptions); len(report.Violations[FreshStatus]) != expectedCount {
			t.Errorf("startSeconds=%v: got %v", startSeconds, report)
		}
	}
}

func TestSitesHaveAtMostTheAvailableUnits(t *testing.T) {
	calls := makeCorrectFixture()
	replaceInBody("status", `"available":5`, `"available":5,"available_by_site":{"a":3,"b":3}`)(calls)
	if report := calls.verifyRecord(testOptions); len(report.Violations[Reports]) != 1 {
		t.Errorf("got %v", report)
	}
}

// The machines are destroyed at 31 s and settled at 35 s.
func TestCompleteStatusMustBeRightBeforeASettlementToo(t *testing.T) {
	for _, startSeconds := range []float64{29, 33, 35.9, 36.2} {
		calls := makeCorrectFixture()
		status := `{"name":"p","limit":20,"allocated":7,"available":13,"complete":true}`
		calls.addCall("poll", startSeconds, record.Request{Operation: record.GetPool, Pool: "p"}, 200, status).RetryLoopStart = 0
		report := calls.verifyRecord(testOptions,
			record.Event{Kind: record.Destruction, Start: convertSeconds(31), End: convertSeconds(31)},
			record.Event{Kind: record.Loss, Start: convertSeconds(28), End: convertSeconds(35)})
		if len(report.Violations[FreshStatus]) == 0 {
			t.Errorf("startSeconds=%v: got %v, expected a violation for the wrong limit", startSeconds, report)
		}
	}
}
