package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	controller := newController(20)
	for _, step := range []struct {
		load                       float64
		heapBytes                  uint64
		sampleCount, expectedCount int
	}{
		{0.4, 0, 100, 1},
		{0.8, 0, 1, 1}, // A garbage collection is no burst.
		{1, 0, 1, 4},
		{4, 0, 1, 14},
		{14, 0, 1, 20},
		{0, 0, 4, 20},
		{1.3, 0, 100, 3},
		{0.1, 0, 20, 1},
		{0.1, 3 * heapBytesPerThread, 1, 4},
		{0.1, 100 * heapBytesPerThread, 1, 20},
	} {
		for range step.sampleCount {
			controller.addSample(step.load, step.heapBytes)
		}
		if controller.count != step.expectedCount {
			t.Errorf("step=%+v: got count=%d", step, controller.count)
		}
	}
}

func TestIdleProcessHasOneThreadExceptDuringAJob(t *testing.T) {
	const initialCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(initialCount))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	waitForCount := func(expected int) {
		t.Helper()
		for runtime.GOMAXPROCS(0) != expected {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("got count=%d, expected %d", runtime.GOMAXPROCS(0), expected)
			}
		}
	}
	var follower sync.WaitGroup
	follower.Go(func() { FollowLoad(ctx) })
	waitForCount(1)
	RunInParallel(func() { waitForCount(2) })
	waitForCount(1)
	if count := GetMaxCount(); count != initialCount {
		t.Errorf("got maxCount=%d, expected %d", count, initialCount)
	}
	cancel()
	if follower.Wait(); runtime.GOMAXPROCS(0) != initialCount {
		t.Errorf("got finalCount=%d, expected %d", runtime.GOMAXPROCS(0), initialCount)
	}
}
