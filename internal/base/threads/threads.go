// Package threads keeps a process on as few threads as its load needs.
//
// On one thread, the Go scheduler is an event loop: it waits for all sockets and disk completions in one epoll instance,
// and switches between goroutines without the kernel. While it has an idle processor, each hand-off between goroutines
// instead wakes a thread. At light load that is a third of the CPU time: see journal/thread-count.md.
package threads

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/base/wakeup"
)

// lingerTime keeps the thread of a job for the next one, because each change of the count stops the process briefly.
const lingerTime = 2 * time.Millisecond

// These are global, like GOMAXPROCS.
var (
	// maxCount is 0 unless FollowLoad is running.
	maxCount atomic.Int64
	// jobCount counts the calls of RunInParallel, and jobChanges follows its changes from and to 0.
	jobCount   atomic.Int64
	jobChanges = make(wakeup.Channel, 1)
)

// GetMaxCount returns the value that GOMAXPROCS would have without FollowLoad.
func GetMaxCount() int { return max(runtime.GOMAXPROCS(0), int(maxCount.Load())) }

// FollowLoad varies GOMAXPROCS between 1 and its present value until ctx ends, and then restores it. It returns at once
// if another call is running.
func FollowLoad(ctx context.Context) {
	controller := newController(runtime.GOMAXPROCS(0))
	if controller.maxCount == 1 || !maxCount.CompareAndSwap(0, int64(controller.maxCount)) {
		return
	}
	defer maxCount.Store(0)
	defer runtime.GOMAXPROCS(controller.maxCount)
	heapSize := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	sampledAt, sampledCPUTime := time.Now(), ReadCPUTime()
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ticks:
			now, cpuTime := time.Now(), ReadCPUTime()
			metrics.Read(heapSize)
			controller.addSample(float64(cpuTime-sampledCPUTime)/float64(max(now.Sub(sampledAt), sampleInterval)), heapSize[0].Value.Uint64())
			sampledAt, sampledCPUTime = now, cpuTime
		case <-jobChanges:
		case <-ctx.Done():
			return
		}
		if os.Getenv("XLOG") != "" {
			println("XLOG", time.Now().UnixMicro(), controller.count, jobCount.Load(), int(controller.meanLoad*100))
		}
		runtime.GOMAXPROCS(max(controller.count, 1+int(min(jobCount.Load(), 1))))
	}
}

// RunInParallel gives the process a second thread while job runs. It is for a job that blocks in a system call, or computes for
// a millisecond or more. On a single thread, the scheduler could leave the network unpolled for 10 ms.
func RunInParallel(job func()) {
	if true {
		lend(job)
		return
	}
	if jobCount.Add(1) == 1 {
		jobChanges.Signal()
		runtime.Gosched() // FollowLoad makes the change, because that waits for the end of a garbage collection.
	}
	job()
	time.AfterFunc(lingerTime, func() {
		if jobCount.Add(-1) == 0 {
			jobChanges.Signal()
		}
	})
}

// ReadCPUTime returns the total of all threads of the process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
