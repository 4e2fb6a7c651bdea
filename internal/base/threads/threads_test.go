package threads

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	peakLoad := 0.0
	for _, step := range []struct {
		load                       float64
		sampleCount, expectedCount int
	}{{0.3, 100, 1}, {1, 1, 3}, {3, 1, 6}, {0, 4, 6}, {0.1, 40, 1}} {
		count := 0
		for range step.sampleCount {
			peakLoad = updatePeak(peakLoad, step.load)
			count = selectCount(peakLoad, 6)
		}
		if count != step.expectedCount {
			t.Errorf("step=%+v: got count=%d", step, count)
		}
	}
}

func TestIdleProcessHasOneThreadUntilTheContextEnds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	var follower sync.WaitGroup
	follower.Go(func() { FollowLoad(ctx) })
	for time.Sleep(2 * sampleInterval); runtime.GOMAXPROCS(0) != 1 && ctx.Err() == nil; {
		time.Sleep(sampleInterval)
	}
	idleCount := runtime.GOMAXPROCS(0)
	cancel()
	if follower.Wait(); idleCount != 1 || runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("got idleCount=%d and finalCount=%d, expected 1 and 3", idleCount, runtime.GOMAXPROCS(0))
	}
}
