package engine

import "time"

// minBurstLimit is about NodeTargetLatency of work for a third of a core.
const minBurstLimit = 4096

// burstLimit bounds the calls at the shards that this node leads before any queue has been measured. A
// stream delivers a second of work in milliseconds, and admission needs several windows to react.
// See journal/stream-protocol.md.
type burstLimit struct {
	pendingCount int
	// lastCount is the number of calls that ended in the window before the one at windowStart.
	lastCount, count int
	windowStart      time.Duration
}

func (burst *burstLimit) advanceWindow(now time.Duration) {
	if elapsed := now - burst.windowStart; elapsed >= NodeTargetLatency {
		burst.lastCount, burst.count, burst.windowStart = int(time.Duration(burst.count)*NodeTargetLatency/elapsed), 0, now
	}
}

func (burst *burstLimit) endCall(now time.Duration) {
	burst.advanceWindow(now)
	burst.pendingCount--
	burst.count++
}

// getRoom returns how many more calls would end within NodeTargetLatency at the recent rate.
func (burst *burstLimit) getRoom(now time.Duration) int {
	burst.advanceWindow(now)
	return max(minBurstLimit, burst.lastCount, burst.count) - burst.pendingCount
}

// GetStreamLimit is GetAdmissionLimit for requests from streams.
func (engine *Engine) GetStreamLimit() int {
	router := engine.router
	return min(engine.GetAdmissionLimit(), len(router.calls)-len(router.freeSlots)+router.burst.getRoom(engine.now.Monotonic))
}
