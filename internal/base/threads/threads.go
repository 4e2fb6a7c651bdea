// Package threads keeps a process on as few threads as its load needs.
//
// While the Go scheduler has an idle processor, each hand-off between goroutines wakes a thread, which finds no work and
// sleeps again. At light load that is a third of the CPU time: see journal/thread-count.md.
package threads

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// Policy holds the parameters of FollowLoad.
type Policy struct {
	// MinCount applies unless GOMAXPROCS is lower. A second thread takes requests while the first is blocked or busy.
	MinCount int
	// UsesDedicatedThread adds a thread for StartJob while the load is moderate.
	UsesDedicatedThread bool
}

// maxCount is 0 unless FollowLoad is running. It is global, like GOMAXPROCS.
var maxCount atomic.Int64

// GetMaxCount returns the value that GOMAXPROCS would have without FollowLoad.
func GetMaxCount() int {
	if count := maxCount.Load(); count > 0 {
		return int(count)
	}
	return runtime.GOMAXPROCS(0)
}

// FollowLoad varies GOMAXPROCS up to its present value until ctx ends, and then restores it. It returns at once if that
// value is 1, or if another call is running.
func FollowLoad(ctx context.Context, policy Policy) {
	controller := newController(policy, runtime.GOMAXPROCS(0))
	if controller.maxCount == 1 || !maxCount.CompareAndSwap(0, int64(controller.maxCount)) {
		return
	}
	defer maxCount.Store(0)
	defer runtime.GOMAXPROCS(controller.maxCount)
	var dedicated dedicatedThread
	defer dedicated.setRunning(false)
	heapSize := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	for ctx.Err() == nil {
		load := measureLoad(ctx, controller.getSampleDuration())
		metrics.Read(heapSize)
		count, hasDedicatedThread := controller.addSample(load, heapSize[0].Value.Uint64())
		runtime.GOMAXPROCS(count)
		dedicated.setRunning(hasDedicatedThread)
	}
}

// measureLoad returns the cores that the process uses during duration, or until ctx ends.
func measureLoad(ctx context.Context, duration time.Duration) float64 {
	start, startCPUTime := time.Now(), ReadCPUTime()
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return float64(ReadCPUTime()-startCPUTime) / float64(max(time.Since(start), duration))
}

// ReadCPUTime returns the total of all threads of the process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
