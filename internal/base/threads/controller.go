package threads

import "time"

const (
	// interval is the period of the mean load, from which the count follows.
	interval = 250 * time.Millisecond
	// A burst gets all threads once it has reached saturatedUtilization of the present ones for burstDuration.
	burstDuration        = interval / 5
	saturatedUtilization = 0.8
	// maxUtilization of each thread keeps the run queue short.
	maxUtilization = 0.4
	// loadDecay per interval halves a past load in 3 s. Each change of the count stops the process briefly.
	loadDecay = 0.94
	// heapBytesPerThread keeps a garbage collection below one interval, since the count cannot change during one.
	heapBytesPerThread = 64 << 20
	// Below minDedicatedLoad, the runtime's preemptions of a dedicated thread cost more than that saves.
	minDedicatedLoad = 0.05
	// From maxDedicatedUtilization, no thread would be free to take the goroutines that are queued behind a dedicated one.
	maxDedicatedUtilization = 0.7
)

// controller derives the thread count from the load, which is in cores.
type controller struct {
	Policy
	// count excludes the dedicated thread.
	count, maxCount    int
	hasDedicatedThread bool
	peakLoad           float64
	// intervalLoad is the contribution of the samples of sampledTime to the mean of the current interval.
	intervalLoad float64
	sampledTime  time.Duration
}

func newController(policy Policy, maxCount int) *controller {
	return &controller{Policy: policy, count: maxCount, maxCount: maxCount}
}

// getSampleDuration returns the time that the next addSample must cover.
func (controller *controller) getSampleDuration() time.Duration {
	if controller.count < controller.maxCount {
		return burstDuration
	}
	return interval
}

// addSample takes the part of the heap that has pointers. totalCount includes the dedicated thread, and may then exceed maxCount by 1.
func (controller *controller) addSample(load float64, scannedHeapBytes uint64) (totalCount int, hasDedicatedThread bool) {
	duration := controller.getSampleDuration()
	controller.sampledTime += duration
	controller.intervalLoad += load * float64(duration) / float64(interval)
	if controller.count < controller.maxCount && load >= saturatedUtilization*float64(controller.count) {
		controller.count, controller.hasDedicatedThread = controller.maxCount, false
		controller.intervalLoad, controller.sampledTime = 0, 0
	} else if controller.sampledTime >= interval {
		controller.finishInterval(scannedHeapBytes)
	}
	if controller.hasDedicatedThread {
		return controller.count + 1, true
	}
	return controller.count, false
}

func (controller *controller) finishInterval(scannedHeapBytes uint64) {
	peakLoad := max(controller.intervalLoad, controller.peakLoad*loadDecay)
	controller.peakLoad, controller.intervalLoad, controller.sampledTime = peakLoad, 0, 0
	controller.count = min(max(controller.MinCount, 1+int(peakLoad/maxUtilization), 1+int(scannedHeapBytes/heapBytesPerThread)), controller.maxCount)
	controller.hasDedicatedThread = controller.UsesDedicatedThread && peakLoad >= minDedicatedLoad && peakLoad < maxDedicatedUtilization*float64(controller.count)
}
