package threads

import "time"

const (
	// sampleInterval bounds the time for which a burst has too few threads.
	sampleInterval = 50 * time.Millisecond
	// Up to maxUtilization of each thread, a wait in the run queue is shorter than the wake-up of another thread.
	maxUtilization = 0.6
	// At saturatedUtilization the load is unknown, and is assumed to be burstFactor times the sample.
	saturatedUtilization = 0.85
	burstFactor          = 2
	// sampleWeight halves the weight of a past load in 0.3 s.
	sampleWeight = 0.1
	// heapBytesPerThread keeps a garbage collection to about two samples, since the count cannot change during one.
	heapBytesPerThread = 64 << 20
)

// controller derives a thread count from the load, which is in cores.
type controller struct {
	count, maxCount int
	meanLoad        float64
}

func newController(maxCount int) *controller { return &controller{count: maxCount, maxCount: maxCount} }

// addSample updates count. scannedHeapBytes is the part of the heap that has pointers.
func (controller *controller) addSample(load float64, scannedHeapBytes uint64) {
	controller.meanLoad += sampleWeight * (load - controller.meanLoad)
	if load >= saturatedUtilization*float64(controller.count) {
		controller.meanLoad = max(controller.meanLoad, burstFactor*load)
	}
	controller.count = min(1+max(int(controller.meanLoad/maxUtilization), int(scannedHeapBytes/heapBytesPerThread)), controller.maxCount)
}
