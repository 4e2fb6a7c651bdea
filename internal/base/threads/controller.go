package threads

import "time"

const (
	sampleInterval = 250 * time.Millisecond
	// maxUtilization of each thread keeps the run queue short, and triples the count of saturated threads in one interval.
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
	maxCount int
	peakLoad float64
}

// addSample takes the part of the heap that has pointers. count includes the dedicated thread, and may then exceed maxCount by 1.
func (controller *controller) addSample(load float64, scannedHeapBytes uint64) (count int, hasDedicatedThread bool) {
	peakLoad := max(load, controller.peakLoad*loadDecay)
	controller.peakLoad = peakLoad
	count = min(max(controller.MinCount, 1+int(peakLoad/maxUtilization), 1+int(scannedHeapBytes/heapBytesPerThread)), controller.maxCount)
	if controller.UsesDedicatedThread && peakLoad >= minDedicatedLoad && peakLoad < maxDedicatedUtilization*float64(count) {
		return count + 1, true
	}
	return count, false
}
