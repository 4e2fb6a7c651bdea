package affinity

import "sync/atomic"

const (
	// MinWidth leaves a choice of shards when a host is slow.
	MinWidth = 5
	// widthDecay per update halves the excess over MinWidth in about 2 s, at an update every 50 ms.
	widthDecay = 0.983
	// widthGain is the growth per update for each unit of load. A shard that is just too busy adds a quarter.
	widthGain = 0.25
	// Each further shard adds batches and streams, and may share a host. So the load that widens rises by 1 for every
	// shardsPerLoadStep shards, up to maxLoadThreshold.
	shardsPerLoadStep = 10
	maxLoadThreshold  = 5
)

// Width is the number of a site's first shards among which one client chooses. Clients need not agree: those that
// crowd too few shards see the load of those shards, and widen.
type Width struct {
	peakLoad atomic.Uint32
	// excess is the part above MinWidth.
	excess float64
}

// RecordLoad takes the protocol.Routing.Load of a result. It is safe for concurrent use.
func (width *Width) RecordLoad(load uint8) {
	if uint32(load) > width.peakLoad.Load() {
		width.peakLoad.Store(uint32(load))
	}
}

// Update applies the loads since its last call, and returns the width. Only one goroutine may call it.
func (width *Width) Update(shardCount int) int {
	loadThreshold := min(max(uint32(MinWidth+width.excess)/shardsPerLoadStep, 1), maxLoadThreshold)
	width.excess = width.excess*widthDecay + (MinWidth+width.excess)*widthGain*float64(width.peakLoad.Swap(0)/loadThreshold)
	width.excess = min(width.excess, float64(shardCount))
	return min(MinWidth+int(width.excess), shardCount)
}
