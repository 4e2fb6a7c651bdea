// Package threads keeps a process on as few threads as its load needs.
//
// While the Go scheduler has an idle processor, each hand-off between goroutines wakes a thread, which finds no work and
// sleeps again. At light load that is a third of the CPU time: see journal/proxy.md.
package threads

import (
	"context"
	"runtime"
	"syscall"
	"time"
)

const (
	sampleInterval = 250 * time.Millisecond
	// maxUtilization of each thread keeps the run queue short, and triples the count of saturated threads in one interval.
	maxUtilization = 0.4
	// loadDecay per interval halves a past load in 3 s. Each change of the count stops the process briefly.
	loadDecay = 0.94
)

// FollowLoad varies GOMAXPROCS between 1 and its present value until ctx ends, and then restores it.
func FollowLoad(ctx context.Context) {
	controller := controller{maxCount: runtime.GOMAXPROCS(1)}
	defer runtime.GOMAXPROCS(controller.maxCount)
	for ticks := time.Tick(sampleInterval); ; {
		start, startCPUTime := time.Now(), ReadCPUTime()
		select {
		case <-ticks:
			elapsed := max(time.Since(start), sampleInterval)
			runtime.GOMAXPROCS(controller.updateCount(float64(ReadCPUTime()-startCPUTime) / float64(elapsed)))
		case <-ctx.Done():
			return
		}
	}
}

// ReadCPUTime returns the total of all threads of the process.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type controller struct {
	maxCount int
	// peakLoad is in cores.
	peakLoad float64
}

func (controller *controller) updateCount(load float64) (threadCount int) {
	controller.peakLoad = max(load, controller.peakLoad*loadDecay)
	return min(1+int(controller.peakLoad/maxUtilization), controller.maxCount)
}
