package history

import (
	"testing"
	"time"
)

// At 5 s one grant of 2 units is acknowledged and another is released, so the two steps cancel in a compact series.
func TestStatusMayLackOnlyTheChangesOfItsLastSecond(t *testing.T) {
	for _, test := range []struct {
		startMillis, limit, allocated int64
		isValid                       bool
	}{
		{1900, 10, 0, true}, {2100, 10, 0, false}, {2100, 10, 2, true}, {2100, 11, 2, false}, {2100, 10, 4, false},
		{5500, 10, 0, true}, {5500, 10, 4, true}, {6100, 10, 0, false}, {6100, 10, 4, false},
	} {
		summarizer := NewSummarizer(Options{Resolution: time.Millisecond, ChecksStatuses: true})
		summarizer.Add([]Call{
			{Operation: OperationCreate, Quantity: 10, Result: ResultOK},
			{ID: 1, Operation: OperationGrant, Quantity: 2, Start: time.Second, End: time.Second, Result: ResultOK},
			{ID: 2, Operation: OperationGrant, Quantity: 2, Start: 4 * time.Second, End: 5*time.Second - 1, Result: ResultOK},
			{ID: 1, Operation: OperationRelease, Released: 2, Start: 5 * time.Second, End: 5 * time.Second, Result: ResultOK},
		})
		start := time.Duration(test.startMillis) * time.Millisecond
		summarizer.AddStatus(Status{Start: start, End: start, Limit: test.limit, Allocated: test.allocated, Available: test.limit - test.allocated})
		if verdict := summarizer.Finish().Check(nil); (verdict.Violations[NoStaleStatus].Count == 0) != test.isValid {
			t.Errorf("test=%+v: got err=%v", test, verdict.GetError())
		}
	}
}

func TestStatusWithAnOverdueHoldIsALateExpiry(t *testing.T) {
	for allocated, expected := range map[int64]Promise{2: ExpiryOnTime, 3: NoStaleStatus} {
		summarizer := NewSummarizer(Options{LateExpiry: time.Second, ChecksStatuses: true})
		summarizer.Add([]Call{createCall, {ID: 1, Operation: OperationGrant, Quantity: 2, TTL: time.Second, Start: 5, End: 6, Result: ResultOK}})
		summarizer.AddStatus(Status{Start: 4 * time.Second, End: 4 * time.Second, Limit: 10, Allocated: allocated, Available: 10 - allocated})
		if verdict := summarizer.Finish().Check(nil); len(verdict.Violations) != 1 || verdict.Violations[expected].Count != 1 {
			t.Errorf("allocated=%d: got err=%v, expected a violation of %q", allocated, verdict.GetError(), expected)
		}
	}
}
