package node

import (
	"runtime"
	"time"
)

// A loop that runs on whichever goroutine finds it idle saves a wakeup, but changes its core and so loses its cache. Under large
// groups of calls the cache is worth more. journal/call-groups.md has the measurements.
const (
	minBulkCallCount = 256
	bulkDuration     = 100 * time.Millisecond
	// With fewer threads the loop shares its cache with all other work, and handing them over costs more.
	minBulkThreadCount = 4
)

// loopThread keeps the event loop on one thread while calls arrive in bulk. Only the owner of the loop uses it.
type loopThread struct {
	bulkUntil time.Duration
	// isRequired is set while only the goroutine of Node.Run may run iterations.
	isRequired bool
	isLocked   bool
}

func (thread *loopThread) recordIteration(now time.Duration, callCount int) {
	if callCount >= minBulkCallCount && runtime.GOMAXPROCS(0) >= minBulkThreadCount {
		thread.bulkUntil = now + bulkDuration
	}
	thread.isRequired = now < thread.bulkUntil
}

// setLocked must run on the goroutine of Node.Run.
func (thread *loopThread) setLocked(isLocked bool) {
	switch {
	case isLocked && !thread.isLocked:
		runtime.LockOSThread()
	case !isLocked && thread.isLocked:
		runtime.UnlockOSThread()
	}
	thread.isLocked = isLocked
}
