// Package threads saves a lightly loaded process the wake-ups of threads.
//
// While the Go scheduler has an idle processor, each hand-off between goroutines wakes a thread, which finds no work and
// sleeps again. At light load that is a third of the CPU time: see journal/thread-count.md.
package threads

import (
	"context"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	sampleInterval = 250 * time.Millisecond
	// loadDecay per interval halves a past load in 3 s. Each change of the count stops the process briefly.
	loadDecay = 0.94
)

// isControlled is global, like GOMAXPROCS.
var isControlled atomic.Bool

// controlCount passes the recent peak of the load, in cores, and the initial GOMAXPROCS to adjust. It restores GOMAXPROCS when ctx ends.
// It returns at once if that is 1, or if another call is running.
func controlCount(ctx context.Context, adjust func(peakLoad float64, initialCount int)) {
	if !isControlled.CompareAndSwap(false, true) {
		return
	}
	defer isControlled.Store(false)
	initialCount, peakLoad := runtime.GOMAXPROCS(0), 0.0
	if initialCount == 1 {
		return
	}
	defer runtime.GOMAXPROCS(initialCount)
	for ticks := time.Tick(sampleInterval); ; {
		start, startCPUTime := time.Now(), ReadCPUTime()
		select {
		case <-ticks:
			peakLoad = updatePeak(peakLoad, float64(ReadCPUTime()-startCPUTime)/float64(max(time.Since(start), sampleInterval)))
			adjust(peakLoad, initialCount)
		case <-ctx.Done():
			return
		}
	}
}

func updatePeak(peakLoad, load float64) float64 { return max(load, peakLoad*loadDecay) }

// ReadCPUTime returns the total of all threads of the process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
