package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// processModel is a process that starts its calls in the order of their arrival, on one CPU, in virtual time.
type processModel struct {
	client                                   *Client
	schedulingDelay                          time.Duration
	decidedCount, refusedCount, expiredCount atomic.Int64
	// waitLock serializes synctest.Wait. A mutex would not block durably.
	waitLock chan struct{}
}

// The capacity of a processModel is 10,000 calls a second.
const (
	startCPUTime   = 10 * time.Microsecond
	attemptCPUTime = 90 * time.Microsecond
)

func startProcessModel(t *testing.T, schedulingDelay time.Duration) *processModel {
	client := newBacklog(t).client
	client.router = &router{}
	client.router.table.Store(&nodeTable{})
	client.saturation.yieldProcessor = func() { time.Sleep(schedulingDelay) }
	client.background.Go(func() { client.runTicker(false) })
	return &processModel{client: client, schedulingDelay: schedulingDelay, waitLock: make(chan struct{}, 1)}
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
		model.waitLock <- struct{}{}
		synctest.Wait()
		<-model.waitLock
	}
	calls.Wait()
}

func TestSaturatedProcessKeepsDecidingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := startProcessModel(t, 5*time.Millisecond)
		// Three times the capacity. Starting these calls leaves the CPU for 38,900 attempts.
		model.runCalls(150_000, 5*time.Second, 250*time.Millisecond, time.Millisecond)
		if decidedCount, expiredCount := model.decidedCount.Load(), model.expiredCount.Load(); decidedCount < 35_000 || expiredCount > 15_000 {
			t.Errorf("got decidedCount=%d and expiredCount=%d, expected at least 35000 and at most 15000", decidedCount, expiredCount)
		}
		time.Sleep(saturationPeriod)
		if model.runCalls(1000, time.Second, 20*time.Millisecond, time.Millisecond); model.decidedCount.Load() != 1000 {
			t.Errorf("decidedCount=%d after the overload, expected 1000", model.decidedCount.Load())
		}
	})
}

func TestKnownBugProcessThatCannotStartItsCallsDecidesNone(t *testing.T) {
	knownbug.ExpectFailure(t, "expected a tenth of the capacity", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			model := startProcessModel(t, 5*time.Millisecond)
			if model.runCalls(330_000, 3*time.Second, 100*time.Millisecond, time.Millisecond); model.decidedCount.Load() < 3000 {
				t.Errorf("decidedCount=%d in 3 s, expected a tenth of the capacity", model.decidedCount.Load())
			}
		})
	})
}

func TestNeitherSchedulingDelayNorExpiriesAloneShedCalls(t *testing.T) {
	for name, test := range map[string]struct{ schedulingDelay, latency time.Duration }{
		"busy process whose calls succeed": {50 * time.Millisecond, time.Millisecond},
		"outage in an idle process":        {10 * time.Microsecond, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			model := startProcessModel(t, test.schedulingDelay)
			if model.runCalls(9000, time.Second, 250*time.Millisecond, test.latency); model.refusedCount.Load() != 0 {
				t.Errorf("%s: refusedCount=%d, expected 0", name, model.refusedCount.Load())
			}
		})
	}
}

// Other goroutines keep each of these processes busy, but it has the CPU for all of its calls.
func TestExpiriesWithoutSaturationShedNoOtherCall(t *testing.T) {
	for name, expireCalls := range map[string]func(*processModel){
		"pause":                   func(model *processModel) { model.runCalls(10_000, 0, 0, 0) },
		"burst":                   func(model *processModel) { model.runCalls(10_000, 0, 100*time.Millisecond, 0) },
		"outage of another shard": func(model *processModel) { model.runCalls(16_000, 2*time.Second, time.Second, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				model := startProcessModel(t, 50*time.Millisecond)
				var group sync.WaitGroup
				group.Go(func() {
					expireCalls(&processModel{client: model.client, schedulingDelay: model.schedulingDelay, waitLock: model.waitLock})
				})
				model.runCalls(3000, 3*time.Second, 500*time.Millisecond, time.Millisecond)
				if group.Wait(); model.decidedCount.Load() != 3000 {
					t.Errorf("decidedCount=%d and refusedCount=%d, expected 3000 and 0", model.decidedCount.Load(), model.refusedCount.Load())
				}
			})
		})
	}
}

func TestSheddingEndsWhileTheTickerIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := saturationDetector{backlogTickCount: minBacklogTickCount - 1, yieldProcessor: func() { time.Sleep(500 * time.Millisecond) }}
		detector.expiredCount.Store(minExpiriesPerTick)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for index, expected := range []bool{false, true} {
			if detector.handleTick(); detector.shouldShed(ctx) != expected {
				t.Errorf("tick index=%d: expected shouldShed=%t", index, expected)
			}
		}
		if detector.shouldShed(context.WithoutCancel(ctx)) {
			t.Error("a call without a deadline was shed")
		}
		if time.Sleep(saturationPeriod); detector.shouldShed(ctx) {
			t.Errorf("a call was shed after saturationPeriod=%s", saturationPeriod)
		}
	})
}

// Each caller repeats its refused call until the deadline, so its last repeat starts too late.
func TestRepeatedRefusalsDoNotProlongShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startProcessModel(t, 50*time.Millisecond).client
		client.saturation.activeUntil.Store(int64(readClock() + saturationPeriod))
		var calls sync.WaitGroup
		var lateFailureCount atomic.Int64
		for start := time.Now(); time.Since(start) < 2*saturationPeriod; time.Sleep(100 * time.Microsecond) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
				defer cancel()
				for errors.Is(client.retry(ctx, false, client.httpRetries, func(int) (int, error) { return 1, nil }), ErrOverloaded) {
					time.Sleep(100 * time.Millisecond)
				}
				if ctx.Err() != nil && time.Since(start) > saturationPeriod+time.Second {
					lateFailureCount.Add(1)
				}
			})
		}
		if calls.Wait(); lateFailureCount.Load() != 0 {
			t.Errorf("lateFailureCount=%d after saturationPeriod, expected 0", lateFailureCount.Load())
		}
	})
}
