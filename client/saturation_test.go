package client

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// processModel is a process that starts its calls in the order of their arrival, on one CPU, in virtual time.
type processModel struct {
	client                                   *Client
	schedulingDelay                          time.Duration
	decidedCount, refusedCount, expiredCount atomic.Int64
}

// The capacity of a processModel is 10,000 calls a second.
const (
	startCPUTime   = 10 * time.Microsecond
	attemptCPUTime = 90 * time.Microsecond
)

func startProcessModel(t *testing.T, schedulingDelay time.Duration) *processModel {
	return &processModel{client: newBacklog(t).client, schedulingDelay: schedulingDelay}
}

// runCalls resets the counts. Each timeout runs from the call's arrival, and latency excludes the waits for the CPU.
func (model *processModel) runCalls(callCount int, duration, timeout, latency time.Duration) {
	model.decidedCount.Store(0)
	model.refusedCount.Store(0)
	model.expiredCount.Store(0)
	var calls sync.WaitGroup
	var cpuTime atomic.Int64
	start := time.Now()
	for index := range callCount {
		arrivedAt := start.Add(duration * time.Duration(index) / time.Duration(callCount))
		time.Sleep(max(time.Until(arrivedAt), time.Duration(cpuTime.Swap(int64(startCPUTime)))))
		calls.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), arrivedAt.Add(timeout))
			defer cancel()
			err := model.client.retry(ctx, false, model.client.httpRetries, func(int) (int, error) {
				cpuTime.Add(int64(attemptCPUTime))
				model.client.sleepUnlessEnded(ctx, latency+3*model.schedulingDelay)
				return 1, ctx.Err()
			})
			switch {
			case err == nil:
				model.decidedCount.Add(1)
			case errors.Is(err, ErrOverloaded):
				model.refusedCount.Add(1)
			default:
				model.expiredCount.Add(1)
			}
		})
		synctest.Wait()
	}
	calls.Wait()
}

func TestKnownBugSaturatedProcessDecidesFewCalls(t *testing.T) {
	knownbug.ExpectFailure(t, "expected at least 35000", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			model := startProcessModel(t, 5*time.Millisecond)
			// Three times the capacity. Starting these calls leaves the CPU for 38,900 attempts.
			model.runCalls(150_000, 5*time.Second, 250*time.Millisecond, time.Millisecond)
			if decidedCount, expiredCount := model.decidedCount.Load(), model.expiredCount.Load(); decidedCount < 35_000 || expiredCount > 15_000 {
				t.Errorf("got decidedCount=%d and expiredCount=%d, expected at least 35000 and at most 15000", decidedCount, expiredCount)
			}
			time.Sleep(2 * time.Second)
			if model.runCalls(1000, time.Second, 20*time.Millisecond, time.Millisecond); model.decidedCount.Load() != 1000 {
				t.Errorf("decidedCount=%d after the overload, expected 1000", model.decidedCount.Load())
			}
		})
	})
}

func TestKnownBugProcessThatCannotStartItsCallsDecidesNone(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a tenth of the capacity", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			model := startProcessModel(t, 5*time.Millisecond)
			if model.runCalls(330_000, 3*time.Second, 100*time.Millisecond, time.Millisecond); model.decidedCount.Load() < 3000 {
				t.Errorf("decidedCount=%d in 3 s, expected a tenth of the capacity", model.decidedCount.Load())
			}
		})
	})
}

// This uses real time, since a rule that refuses calls would measure the real scheduler.
func TestLateCallsCauseNoRefusalOfOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	client := newBacklog(t).client
	client.router = &router{}
	client.router.table.Store(&nodeTable{})
	client.background.Go(func() { client.runTicker(false) })
	sendCall := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return client.retry(ctx, false, client.httpRetries, func(int) (int, error) { return 1, nil })
	}
	var callers sync.WaitGroup
	var refusedCount atomic.Int64
	for range 4 {
		callers.Go(func() {
			for start := time.Now(); time.Since(start) < 1500*time.Millisecond; {
				_ = sendCall(0) // The repeat of a call that expired in another site's outage.
				if errors.Is(sendCall(100*time.Millisecond), ErrOverloaded) {
					refusedCount.Add(1)
				}
			}
		})
	}
	if callers.Wait(); refusedCount.Load() != 0 {
		t.Errorf("refusedCount=%d, expected 0", refusedCount.Load())
	}
}
