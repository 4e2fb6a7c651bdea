package sim

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// MaxClockDrift keeps any two clock rates within the 1/16 that spec/sold-out.md assumes.
	MaxClockDrift = 0.03225
	// wallEpoch is the true Unix time at the start of a run: 2027-01-01.
	wallEpoch = 1798761600 * time.Second
)

// clock is a machine's pair of clocks.
type clock struct {
	// The monotonic clock read baseReading at the true time baseTime, and has since run at 1+drift.
	baseTime, baseReading time.Duration
	drift                 float64
	wallOffset            time.Duration
}

func (clock *clock) readMonotonic(now time.Duration) time.Duration {
	return clock.baseReading + time.Duration(float64(now-clock.baseTime)*(1+clock.drift))
}

func (clock *clock) readWallMillis(now time.Duration) int64 {
	return (wallEpoch + now + clock.wallOffset).Milliseconds()
}

// findTrueTime returns a true time at which the monotonic clock has just reached reading.
func (clock *clock) findTrueTime(reading time.Duration) time.Duration {
	return clock.baseTime + time.Duration(math.Ceil(float64(reading-clock.baseReading)/(1+clock.drift))) + 1
}

// SetClockDrift makes a node's monotonic clock run at 1+drift times the true rate.
func (simulator *Simulator) SetClockDrift(id topology.NodeID, drift float64) {
	simulator.recordFault("clock drift", id, drift)
	node := simulator.nodes[id]
	clock := &node.clock
	clock.baseTime, clock.baseReading, clock.drift = simulator.now, clock.readMonotonic(simulator.now), drift
	if node.process != nil {
		node.process.requestIteration()
	}
}

// SetWallOffset makes a node's wall clock jump to the true time plus offset.
func (simulator *Simulator) SetWallOffset(id topology.NodeID, offset time.Duration) {
	simulator.recordFault("wall clock jump", id, offset)
	simulator.nodes[id].clock.wallOffset = offset
	simulator.maxWallOffset = max(simulator.maxWallOffset, offset.Abs())
}
