package httpapi

import (
	"os"
	runtimemetrics "runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/base/threads"
)

const (
	// maxIdlePollDelay is far above the cost of an empty poll, and below that of a handshake on a slow machine.
	maxIdlePollDelay = 500 * time.Microsecond
	// utilizationInterval is the shortest time over which CPU utilization is averaged.
	utilizationInterval = 100 * time.Millisecond
)

// idleWaiter gives one goroutine a lower priority than all others, which Go's scheduler does not offer.
type idleWaiter struct {
	coreCount      int
	reader, writer *os.File
	samples        []runtimemetrics.Sample
}

func newIdleWaiter(coreCount int) (*idleWaiter, error) {
	reader, writer, err := os.Pipe()
	return &idleWaiter{coreCount, reader, writer, []runtimemetrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}}, err
}

func (waiter *idleWaiter) close() {
	_, _ = waiter.reader.Close(), waiter.writer.Close()
}

// waitForIdleCore returns once a core has no other work, or after timeout. Either another core is unused, or
// the caller offers its own and gets it back at once.
func (waiter *idleWaiter) waitForIdleCore(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if waiter.countActiveGoroutines() < waiter.coreCount || waiter.measurePollDelay() < maxIdlePollDelay {
			return
		}
	}
}

func (waiter *idleWaiter) countActiveGoroutines() int {
	runtimemetrics.Read(waiter.samples)
	return int(waiter.samples[0].Value.Uint64() + waiter.samples[1].Value.Uint64())
}

// measurePollDelay returns how long a packet that arrives now waits to be read. The scheduler polls the
// network when its run queues are empty, which neither runtime.Gosched nor a timer waits for.
func (waiter *idleWaiter) measurePollDelay() time.Duration {
	// Operations on the pipe fail only after close.
	start, isWritten := time.Now(), false
	var buffer [1]byte
	raw, _ := waiter.reader.SyscallConn()
	_ = raw.Read(func(uintptr) (isDone bool) {
		if isDone, isWritten = isWritten, true; !isDone {
			_, _ = waiter.writer.Write(buffer[:])
		}
		return isDone
	})
	_, _ = waiter.reader.Read(buffer[:])
	return time.Since(start)
}

// utilizationMeter is safe for concurrent use.
type utilizationMeter struct {
	coreCount int
	// waitTime is the time.Duration for which the listener has found no idle core since sampledAt.
	waitTime atomic.Int64

	mutex       sync.Mutex
	sampledAt   time.Time
	cpuTime     time.Duration
	utilization float64
}

// getUtilization returns the busy fraction of the time between the last two samples. CPU time alone would
// understate it for a process that shares its cores or has a quota.
func (meter *utilizationMeter) getUtilization() float64 {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if elapsed := time.Since(meter.sampledAt); elapsed >= utilizationInterval {
		cpuTime := threads.ReadCPUTime()
		busyTime := max((cpuTime-meter.cpuTime)/time.Duration(meter.coreCount), time.Duration(meter.waitTime.Swap(0)))
		meter.sampledAt, meter.cpuTime, meter.utilization = time.Now(), cpuTime, float64(busyTime)/float64(elapsed)
	}
	return meter.utilization
}
