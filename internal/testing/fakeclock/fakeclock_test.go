package fakeclock

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A timer that is already due runs on the thread that creates it. With synctest.Test, this crashes the race detector.
func TestDueTimersOfManyGoroutinesAllFire(t *testing.T) {
	const goroutineCount, timerCount = 8, 5000
	RunTest(t, func(t *testing.T) {
		var group sync.WaitGroup
		var firedCount atomic.Int64
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					fired := make(chan struct{})
					time.AfterFunc(0, func() { firedCount.Add(1); close(fired) })
					<-fired
				}
			})
		}
		if group.Wait(); firedCount.Load() != goroutineCount*timerCount {
			t.Errorf("firedCount=%d, expected %d", firedCount.Load(), goroutineCount*timerCount)
		}
	})
}
