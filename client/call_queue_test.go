package client

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// Each caller waits for its call, so one lost signal stops the test.
func TestWriterMissesNoConcurrentCall(t *testing.T) {
	const callerCount, callsPerCaller = 3, 20_000
	link, random := newLink(nil, "", false), rand.New(rand.NewPCG(1, 1))
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			call := &itemCall{ticket: latencyTicket{startedAt: 1}, done: make(chan struct{}, 1)}
			for range callsPerCaller {
				if link.queue.pushCall(call) {
					link.wakeup.Signal()
				}
				<-call.done
			}
		})
	}
	for takenCount, isBlocked := 0, false; takenCount < callerCount*callsPerCaller; link.recordBacklog(isBlocked) {
		if !isBlocked {
			select {
			case <-link.wakeup:
			case <-time.After(10 * time.Second):
				t.Fatalf("the writer got no signal for queueLength=%d", link.queue.length.Load())
			}
		}
		if call := link.queue.popCall(); call != nil {
			takenCount++
			call.endAttempt(nil)
		}
		isBlocked = random.IntN(2) == 0
	}
	callers.Wait()
}

func TestCallQueueKeepsTheOrderOfArrival(t *testing.T) {
	var queue callQueue
	random, pushedCount, poppedCount := rand.New(rand.NewPCG(1, 1)), 0, 0
	for range 10_000 {
		if random.IntN(2) == 0 {
			queue.pushCall(&itemCall{attemptCount: pushedCount})
			pushedCount++
		} else if call := queue.popCall(); call != nil && call.attemptCount == poppedCount {
			poppedCount++
		} else if call != nil || poppedCount < pushedCount {
			t.Fatalf("got call=%+v after poppedCount=%d of pushedCount=%d", call, poppedCount, pushedCount)
		}
		if length := queue.length.Load(); length != int64(pushedCount-poppedCount) {
			t.Fatalf("got length=%d, expected %d", length, pushedCount-poppedCount)
		}
	}
}
