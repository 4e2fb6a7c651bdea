package threads

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	futexWaitPrivate = 128
	futexWakePrivate = 129
	// maxFutexWait bounds the delay of a garbage collection if GODEBUG disables the signals that preempt a goroutine.
	maxFutexWait = 20 * time.Millisecond
	// Below minDedicatedLoad, in cores, the runtime's preemptions of the dedicated thread cost more than that saves.
	minDedicatedLoad = 0.05
	// From maxDedicatedUtilization, no thread would be free to take the goroutines that are queued behind the dedicated one.
	maxDedicatedUtilization = 0.7
)

var (
	pendingJob atomic.Pointer[func()]
	// futexWord is always 0. StartJob learns from the kernel whether it has woken the thread.
	futexWord uint32
)

// RunDedicatedThread adds a thread for StartJob to GOMAXPROCS while the process is neither idle nor saturated, until ctx ends.
func RunDedicatedThread(ctx context.Context) {
	var thread dedicatedThread
	defer thread.setRunning(false)
	controlCount(ctx, func(peakLoad float64, count int) {
		isUseful := isDedicatedThreadUseful(peakLoad, count)
		if isUseful {
			count++
		}
		runtime.GOMAXPROCS(count)
		thread.setRunning(isUseful)
	})
}

func isDedicatedThreadUseful(peakLoad float64, threadCount int) bool {
	return peakLoad >= minDedicatedLoad && peakLoad < maxDedicatedUtilization*float64(threadCount)
}

// StartJob is a go statement for a frequent job that makes a brief system call, which may nevertheless block without limit.
//
// A go statement wakes a chain of idle threads, and the system call then wakes the runtime's monitor thread. This wakes only the
// dedicated thread, if that is waiting. Since it keeps its processor meanwhile, the monitor needs no wake-up either.
func StartJob(job func()) {
	if !pendingJob.CompareAndSwap(nil, &job) {
		go job()
	} else if wokenCount, _, _ := unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&futexWord)), futexWakePrivate, 1); wokenCount != 1 {
		go runPendingJob()
	}
}

func runPendingJob() {
	if job := pendingJob.Swap(nil); job != nil {
		(*job)()
	}
}

// dedicatedThread is a goroutine that waits for the jobs of StartJob in a raw system call.
type dedicatedThread struct {
	// isStopped is nil unless the goroutine has been started.
	isStopped *atomic.Bool
}

func (thread *dedicatedThread) setRunning(isRunning bool) {
	switch {
	case isRunning && thread.isStopped == nil:
		thread.isStopped = &atomic.Bool{}
		go func(isStopped *atomic.Bool) {
			for !isStopped.Load() {
				waitForJob()
				runPendingJob()
			}
		}(thread.isStopped)
	case !isRunning && thread.isStopped != nil:
		thread.isStopped.Store(true)
		thread.isStopped = nil
	}
}

// waitForJob also returns at a signal. Its prologue is where the runtime can then preempt the goroutine.
//
//go:noinline
func waitForJob() {
	timeout := unix.NsecToTimespec(int64(maxFutexWait))
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&futexWord)), futexWaitPrivate, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
