package main

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// memorySystem is a correct counter unless one of its defects is set.
type memorySystem struct {
	forgetsOutcomes, oversells, losesDebits, refusesAll, invertsReplays bool

	mutex          sync.Mutex
	remainingUnits []int64
	outcomes       map[requestID]bool
}

func (memory *memorySystem) decide(_ context.Context, requests []buyRequest, outcomes []bool) error {
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for index, request := range requests {
		if isGranted, found := memory.outcomes[request.id]; found && !memory.forgetsOutcomes {
			outcomes[index] = isGranted != memory.invertsReplays
			continue
		}
		isGranted := !memory.refusesAll && (memory.oversells || memory.remainingUnits[request.poolIndex] >= request.quantity)
		if isGranted && !memory.losesDebits {
			memory.remainingUnits[request.poolIndex] -= request.quantity
		}
		outcomes[index], memory.outcomes[request.id] = isGranted, isGranted
	}
	return nil
}

// openSession uses a combiner, so that the checks cover it too.
func (memory *memorySystem) openSession(ctx context.Context) (decideFunc, error) {
	return startCombiner(ctx, len(memory.remainingUnits), memory.decide), nil
}

func (memory *memorySystem) readRemainingUnits(context.Context) ([]int64, error) {
	return memory.remainingUnits, nil
}

func TestChecksDetectEachDefect(t *testing.T) {
	const smallCapacity, largeCapacity = 50, 1_000_000
	for _, test := range []struct {
		name          string
		system        *memorySystem
		capacity      int64
		expectedError string
	}{
		{"correct", &memorySystem{}, smallCapacity, ""},
		{"forgets outcomes", &memorySystem{forgetsOutcomes: true}, largeCapacity, "has remaining="},
		{"oversells", &memorySystem{oversells: true}, smallCapacity, "is oversold"},
		{"loses debits", &memorySystem{losesDebits: true}, largeCapacity, "has remaining="},
		{"refuses all", &memorySystem{refusesAll: true}, smallCapacity, "refused quantity="},
		{"inverts replays", &memorySystem{invertsReplays: true}, smallCapacity, "the replay of id="},
	} {
		t.Run(test.name, func(t *testing.T) {
			options := &options{callerCount: 4, batchSize: 8, poolCount: 3, hotShare: 0.4}
			limits := slices.Repeat([]int64{test.capacity}, options.poolCount)
			test.system.remainingUnits, test.system.outcomes = slices.Clone(limits), map[requestID]bool{}
			loop, err := newClosedLoop(t.Context(), options, test.system, limits)
			if err != nil {
				t.Fatal(err)
			}
			if err := loop.preload(t.Context(), 1000); err != nil {
				t.Fatal(err)
			}
			err = loop.checkResponses(t.Context())
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Fatalf("error=%v: expected %q", err, test.expectedError)
			}
		})
	}
}

func TestSalesDuringCutNeedAResponseBeforeTheHeal(t *testing.T) {
	makeAttempt := func(siteIndex int, arrival, end time.Duration, quantity int64, isGranted bool) siteAttempt {
		return siteAttempt{decidedBatch{[]buyRequest{{quantity: quantity}}, []bool{isGranted}}, siteIndex, arrival * time.Second, end * time.Second}
	}
	metrics, err := summarizeAttempts([]siteAttempt{
		makeAttempt(0, 0, 1, 1, true), makeAttempt(1, 0, 2, 1, true),
		makeAttempt(0, 11, 12, 9, true), // The peer's own site does not count.
		makeAttempt(1, 11, 12, 1, true), makeAttempt(1, 11, 12, 1, false), makeAttempt(1, 11, 21, 2, true),
	}, 2, 5*time.Second, interval{10 * time.Second, 20 * time.Second})
	expected := []metric{{"p50_s0", 1000, false}, {"p50_s1", 2000, false}, {"p99_s0", 1000, false}, {"p99_others", 2000, true}, {"cut_sold%", 25, true}}
	if err != nil || !slices.Equal(metrics, expected) {
		t.Fatalf("metrics=%v, error=%v: expected %v", metrics, err, expected)
	}
}

func TestReportShowsMedianAndRange(t *testing.T) {
	var results, report strings.Builder
	for _, value := range []float64{300.4, 1.26, 20} {
		rows := []row{{"a", []metric{{"k/s", value, true}}}, {"a", []metric{{"restart_s", value, false}}}}
		if err := writeRows(&results, rows); err != nil {
			t.Fatal(err)
		}
	}
	err := writeReport(&report, strings.NewReader(results.String()))
	if expected := "  n k/s\na 3 20(1.3-300)\n  n restart_s\na 3 20\n"; err != nil || report.String() != expected {
		t.Fatalf("report=%q, error=%v: expected %q", report.String(), err, expected)
	}
}
