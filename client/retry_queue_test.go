package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// backlog runs calls through Client.retry against a shard that is 80 ms away, in virtual time.
type backlog struct {
	client                                             *Client
	isHealed                                           atomic.Bool
	attemptCount, endedCount, closedCount, wakeupCount atomic.Int64
}

// observedContext counts each wait of a call.
type observedContext struct {
	context.Context
	wakeupCount *atomic.Int64
}

func (ctx observedContext) Done() <-chan struct{} {
	ctx.wakeupCount.Add(1)
	return ctx.Context.Done()
}

var errHomeUnreachable = makeUnavailableError("home_unreachable", "the link is cut")

func newBacklog(t *testing.T) *backlog {
	client := newClient(Config{}, nil)
	t.Cleanup(client.Close)
	return &backlog{client: client}
}

func (backlog *backlog) startCalls(ctx context.Context, callCount int, canSucceed bool) {
	for range callCount {
		go func() {
			err := backlog.client.retry(observedContext{ctx, &backlog.wakeupCount}, false, backlog.client.httpRetries, func(int) (int, error) {
				if backlog.attemptCount.Add(1); !backlog.isHealed.Load() || !canSucceed {
					return 1, errHomeUnreachable
				}
				time.Sleep(80 * time.Millisecond)
				return 1, nil
			})
			if backlog.endedCount.Add(1); errors.Is(err, ErrClosed) {
				backlog.closedCount.Add(1)
			}
		}()
	}
	time.Sleep(2 * time.Second)
}

func TestWaitingCallsAreNotWokenAndDrainAfterHeal(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const callCount = 5000
		backlog := newBacklog(t)
		backlog.startCalls(t.Context(), callCount, true)
		backlog.attemptCount.Store(0)
		backlog.wakeupCount.Store(0)
		time.Sleep(10 * time.Second)
		if attemptCount, wakeupCount := backlog.attemptCount.Load(), backlog.wakeupCount.Load(); attemptCount > 320 || wakeupCount > 320 {
			t.Errorf("callCount=%d caused attemptCount=%d and wakeupCount=%d in 10 s, expected at most 320", callCount, attemptCount, wakeupCount)
		}
		backlog.isHealed.Store(true)
		if time.Sleep(time.Second); backlog.endedCount.Load() != callCount {
			t.Errorf("endedCount=%d one second after the heal, expected %d", backlog.endedCount.Load(), callCount)
		}
	})
}

func TestFailingAndExpiredCallsBlockNoOther(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		backlog := newBacklog(t)
		backlog.startCalls(t.Context(), 10, true)
		backlog.startCalls(t.Context(), 20, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		backlog.startCalls(ctx, 1000, true)
		backlog.isHealed.Store(true)
		if time.Sleep(2 * time.Second); backlog.endedCount.Load() != 1010 {
			t.Errorf("endedCount=%d, expected 1010", backlog.endedCount.Load())
		}
		backlog.client.Close()
		if synctest.Wait(); backlog.closedCount.Load() != 20 {
			t.Errorf("Close ended closedCount=%d calls, expected 20", backlog.closedCount.Load())
		}
	})
}

func TestCallJoinsOnlyABacklogThatItsDeadlineAllows(t *testing.T) {
	link := newLink(newClient(Config{}, nil), "http://node.invalid", false)
	link.isRunning = true
	link.queue.pushCall(&itemCall{ticket: latencyTicket{startedAt: readClock() - time.Second}})
	link.recordBacklog(true)
	for timeout, expected := range map[time.Duration]error{2 * time.Second: errQueueFull, time.Minute: nil} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		call := takeItemCall().reset("grant", "a")
		call.ctx, call.shard, call.ticket = ctx, &shardRoute{}, latencyTicket{startedAt: readClock()}
		if link.addCall(call); !errors.Is(call.err, expected) {
			t.Errorf("timeout=%v: got err=%v, expected %v", timeout, call.err, expected)
		}
		cancel()
	}
}

func TestOnlyASustainedOverloadShedsCalls(t *testing.T) {
	for name, test := range map[string]struct {
		duration, timeout time.Duration
		// The shard decides other calls from outageDuration on.
		outageDuration time.Duration
		shouldShed     bool
	}{
		"sustained overload":   {1500 * time.Millisecond, 2 * time.Second, 0, true},
		"burst":                {250 * time.Millisecond, 2 * time.Second, 0, false},
		"long deadlines":       {1500 * time.Millisecond, time.Minute, 0, false},
		"outage":               {1500 * time.Millisecond, 2 * time.Second, time.Minute, false},
		"backlog of an outage": {5 * time.Second, 8 * time.Second, 3 * time.Second, false},
	} {
		fakeclock.RunTest(t, func(t *testing.T) {
			const callCount = 3000
			client, queue := newBacklog(t).client, newRetryQueue(8)
			var shedCount atomic.Int64
			start := time.Now()
			for range callCount {
				time.Sleep(test.duration / callCount)
				if time.Since(start) >= test.outageDuration {
					_ = client.retry(t.Context(), false, queue, func(int) (int, error) { return 1, nil })
				}
				go func() {
					ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
					defer cancel()
					if err := client.retry(ctx, false, queue, func(int) (int, error) { return 0, errQueueFull }); ctx.Err() == nil && errors.Is(err, ErrOverloaded) {
						shedCount.Add(1)
					}
				}()
			}
			synctest.Wait()
			// 512 calls fill half of the queue, and 500 more arrive in an eighth of the timeout.
			if waitingCount := callCount - shedCount.Load(); test.shouldShed && waitingCount > 1100 || !test.shouldShed && waitingCount != callCount {
				t.Errorf("%s: waitingCount=%d of callCount=%d, expected shouldShed=%t", name, waitingCount, callCount, test.shouldShed)
			}
		})
	}
}

func TestCompletionJoinsABacklogThatShedsOrders(t *testing.T) {
	var queue callQueue
	shard := &shardRoute{retries: newRetryQueue(1), completionRetries: newRetryQueue(1)}
	queue.length.Store(maxQueuedCallsInOverload)
	shard.retries.overloadTime.Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	for operation, expected := range map[string]bool{"get": true, "grant": true, "confirm": false, "release": false} {
		call := takeItemCall().reset(operation, "a")
		if call.ctx, call.shard = ctx, shard; queue.isFull(call) != expected {
			t.Errorf("operation=%s: isFull=%t, expected %t", operation, !expected, expected)
		}
	}
}
