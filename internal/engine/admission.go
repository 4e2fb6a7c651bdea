package engine

import "time"

const (
	// NodeTargetLatency is the queueing delay inside the site above which this node counts as overloaded.
	NodeTargetLatency = 100 * time.Millisecond
	// shardTargetLatency is the same for one shard. It allows for a relayed link, and is below
	// timing.CallResendInterval, since resends add to the load.
	shardTargetLatency = 400 * time.Millisecond
	admissionWindow    = 100 * time.Millisecond
	// minAdmissionLimit keeps a slow disk or a scheduling stall from shedding moderate load.
	minAdmissionLimit = 256
	// admissionResetDelay is the time without overload after which the limit is lifted.
	admissionResetDelay = 3 * time.Second
)

// admission derives a limit on the calls in progress from their latency, so that the excess is refused
// at once and not queued until it times out. Like CoDel, it uses the shortest wait in a window:
// failovers and transfers delay some calls, but only a standing queue delays all of them.
// The zero value has no limit. See journal/admission-control.md.
type admission struct {
	limit        int
	limitedUntil time.Duration
	// baseLatency is the shortest wait ever seen, or 0. It keeps a long link from passing for a queue.
	baseLatency time.Duration

	windowStart   time.Duration
	responseCount int
	minLatency    time.Duration
}

// getLimit returns the number of calls that may be in progress.
func (admission *admission) getLimit(now time.Duration) int {
	if now >= admission.limitedUntil {
		return maxActiveCalls
	}
	return admission.limit
}

// observeResponse records the latency of a completed call, and adjusts the limit once per window.
func (admission *admission) observeResponse(now, latency, targetLatency time.Duration, pendingCount int) {
	if admission.baseLatency == 0 || latency < admission.baseLatency {
		admission.baseLatency = max(latency, 1)
	}
	if admission.responseCount == 0 {
		admission.windowStart, admission.minLatency = now, latency
	}
	admission.responseCount++
	admission.minLatency = min(admission.minLatency, latency)
	elapsed := now - admission.windowStart
	if elapsed < admissionWindow {
		return
	}
	// A few slow calls are no queue: under light load, every call in a window may be waiting for a lease.
	if targetLatency += admission.baseLatency; admission.minLatency > targetLatency && pendingCount >= minAdmissionLimit/2 {
		// By Little's law, this many calls in progress wait targetLatency at the measured rate.
		admission.limit = max(minAdmissionLimit, int(time.Duration(admission.responseCount)*targetLatency/elapsed))
		admission.limitedUntil = now + admissionResetDelay
	} else {
		admission.limit = min(maxActiveCalls, admission.limit+admission.limit/8)
	}
	admission.responseCount = 0
}
