package client

import (
	"context"
	"sync/atomic"
	"time"
)

// The reasons for these values are in journal/bug-client-collapse-in-overload.md.
const (
	// The detector is active for saturationPeriod after a tick in which minExpiriesPerTick calls expired.
	minExpiriesPerTick = 256
	saturationPeriod   = 2 * time.Second
	// A call waits for a CPU several times: for the stream's writer, for its reader, and to return.
	minTimeoutPerSchedulingDelay = 16
)

var errProcessSaturated = makeUnavailableError(ErrOverloaded.Reason, "the client's process lacks the CPU to complete the call before its deadline")

// saturationDetector refuses calls that would expire while they wait for a CPU. A process that starts its calls ever
// later otherwise spends all of its time on those with a few milliseconds left. Only expired calls activate it, and
// not its own refusals, so callers that repeat a refusal at once cannot keep it active.
type saturationDetector struct {
	expiredCount atomic.Int64
	// These are durations. activeUntil is not counted in ticks, because such callers also delay the ticker.
	activeUntil, minTimeout atomic.Int64

	// Only handleTick uses these. yieldProcessor is runtime.Gosched, except in virtual time.
	yieldProcessor func()
	previousDelay  time.Duration
}

func (detector *saturationDetector) isActive() bool {
	activeUntil := time.Duration(detector.activeUntil.Load())
	return activeUntil != 0 && readClock() < activeUntil
}

func (detector *saturationDetector) handleTick() {
	if detector.expiredCount.Swap(0) >= minExpiriesPerTick {
		detector.activeUntil.Store(int64(readClock() + saturationPeriod))
	}
	var delay time.Duration
	if detector.isActive() {
		start := time.Now()
		detector.yieldProcessor()
		delay = time.Since(start)
	}
	// One long delay may be a pause or a garbage collection.
	detector.minTimeout.Store(int64(minTimeoutPerSchedulingDelay * min(delay, detector.previousDelay)))
	detector.previousDelay = delay
}

func (detector *saturationDetector) shouldShed(ctx context.Context) bool {
	minTimeout := time.Duration(detector.minTimeout.Load())
	if minTimeout == 0 {
		return false
	}
	deadline, hasDeadline := ctx.Deadline()
	return hasDeadline && time.Until(deadline) < minTimeout && detector.isActive()
}
