package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

type controllerStep struct {
	load                         float64
	heapBytes                    uint64
	intervalCount, expectedCount int
	expectsDedicatedThread       bool
}

func checkSteps(t *testing.T, controller *controller, steps []controllerStep) {
	t.Helper()
	for _, step := range steps {
		count, hasDedicatedThread := 0, false
		for remaining := time.Duration(step.intervalCount) * interval; remaining > 0; {
			remaining -= controller.getSampleDuration()
			count, hasDedicatedThread = controller.addSample(step.load, step.heapBytes)
		}
		if count != step.expectedCount || hasDedicatedThread != step.expectsDedicatedThread {
			t.Errorf("step=%+v: got count=%d and hasDedicatedThread=%t", step, count, hasDedicatedThread)
		}
	}
}

func TestCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	checkSteps(t, newController(Policy{}, 6), []controllerStep{
		{0.3, 0, 100, 1, false}, {1, 0, 1, 3, false}, {3, 0, 1, 6, false}, {0, 0, 4, 6, false}, {0.1, 0, 40, 1, false},
		{0.1, 3 * heapBytesPerThread, 1, 4, false}, {0.1, 100 * heapBytesPerThread, 1, 6, false},
	})
}

func TestBurstGetsAllThreadsAfterOneShortSample(t *testing.T) {
	controller := newController(Policy{MinCount: 2, UsesDedicatedThread: true}, 32)
	checkSteps(t, controller, []controllerStep{{0.3, 0, 1, 3, true}})
	if duration := controller.getSampleDuration(); duration != burstDuration {
		t.Errorf("got sampleDuration=%v, expected %v", duration, burstDuration)
	}
	if count, hasDedicatedThread := controller.addSample(1.9, 0); count != 32 || hasDedicatedThread {
		t.Errorf("got count=%d and hasDedicatedThread=%t, expected 32 and false", count, hasDedicatedThread)
	}
	checkSteps(t, controller, []controllerStep{{3, 0, 1, 9, true}})
}

func TestNeitherIdleNorSaturatedProcessHasADedicatedThread(t *testing.T) {
	policy := Policy{MinCount: 2, UsesDedicatedThread: true}
	checkSteps(t, newController(policy, 2), []controllerStep{
		{0.02, 0, 1, 2, false}, {0.1, 0, 1, 3, true}, {1.3, 0, 1, 3, true}, {1.9, 0, 1, 2, false}, {0.5, 0, 10, 3, true}, {0.02, 0, 100, 2, false},
	})
	checkSteps(t, newController(policy, 8), []controllerStep{{0.3, 0, 1, 3, true}, {2.1, 0, 1, 7, true}, {6, 0, 1, 8, false}})
}

func TestIdleProcessHasOneThreadUntilTheContextEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	var follower sync.WaitGroup
	follower.Go(func() { FollowLoad(ctx, Policy{}) })
	for runtime.GOMAXPROCS(0) != 1 && ctx.Err() == nil {
		time.Sleep(interval)
	}
	idleCount, idleMaxCount := runtime.GOMAXPROCS(0), GetMaxCount()
	cancel()
	if follower.Wait(); idleCount != 1 || idleMaxCount != 3 || runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("got idleCount=%d, idleMaxCount=%d and finalCount=%d, expected 1, 3 and 3", idleCount, idleMaxCount, runtime.GOMAXPROCS(0))
	}
}
