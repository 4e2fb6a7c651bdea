package client

import (
	"context"
	"sync/atomic"
	"time"
)

// The reasons for these values are in journal/bug-client-collapse-in-overload.md.
const (
	// The detector is active for saturationPeriod after minBacklogTickCount consecutive ticks, in each of which
	// minExpiriesPerTick calls had expired before their first attempt. One such tick suffices for another period after that.
	minBacklogTickCount = 5
	minExpiriesPerTick  = 256
	saturationPeriod    = 2 * time.Second
	// A call waits for a CPU several times: for the stream's writer, for its reader, and to return.
	minTimeoutPerSchedulingDelay = 16
)

var errProcessSaturated = makeUnavailableError(ErrOverloaded.Reason, "the client's process lacks the CPU to complete the call before its deadline")

// saturationDetector refuses calls that would expire while they wait for a CPU. A process that starts its calls ever
// later otherwise spends all of its time on those with a few milliseconds left. Only calls that start after their
// deadline activate it, so neither an outage nor callers that repeat a refusal at once can keep it active.
type saturationDetector struct {
	expiredCount atomic.Int64
	// These are durations. activeUntil is not counted in ticks, because such callers also delay the ticker.
	activeUntil, minTimeout atomic.Int64
	// refusedDeadline is the latest deadline of any refused call, or nil.
	refusedDeadline atomic.Pointer[time.Time]

	// Only handleTick uses these. yieldProcessor is runtime.Gosched, except in virtual time.
	yieldProcessor   func()
	previousDelay    time.Duration
	backlogTickCount int
}

func (detector *saturationDetector) wasActiveWithin(period time.Duration) bool {
	activeUntil := time.Duration(detector.activeUntil.Load())
	return activeUntil != 0 && readClock() < activeUntil+period
}

// recordLateStart counts a call whose deadline preceded its first attempt, unless it may be the repeat of a refused one.
func (detector *saturationDetector) recordLateStart(ctx context.Context) {
	deadline, _ := ctx.Deadline()
	if refused := detector.refusedDeadline.Load(); refused == nil || deadline.After(*refused) {
		detector.expiredCount.Add(1)
	}
}

func (detector *saturationDetector) recordRefusal(deadline time.Time) {
	for {
		refused := detector.refusedDeadline.Load()
		if refused != nil && !deadline.After(*refused) || detector.refusedDeadline.CompareAndSwap(refused, &deadline) {
			return
		}
	}
}

func (detector *saturationDetector) handleTick() {
	if detector.expiredCount.Swap(0) < minExpiriesPerTick {
		detector.backlogTickCount = 0
	} else if detector.backlogTickCount++; detector.backlogTickCount >= minBacklogTickCount || detector.wasActiveWithin(saturationPeriod) {
		detector.activeUntil.Store(int64(readClock() + saturationPeriod))
	}
	var delay time.Duration
	if detector.wasActiveWithin(0) {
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
	if !hasDeadline || time.Until(deadline) >= minTimeout || !detector.wasActiveWithin(0) {
		return false
	}
	detector.recordRefusal(deadline)
	return true
}
