package check

import (
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// documentedLimit is the manual's bound on the time from a heal to progress. ProgressTimeout, which is longer, also applies
// while the manual excuses a delay.
const documentedLimit = 2 * time.Second

// getTimeSinceHeal returns for how long, at instant, the cluster has been in one Healed interval without a Stall.
func (checker *checker) getTimeSinceHeal(instant record.Time) (duration time.Duration, description string) {
	for _, interval := range checker.events[record.Healed] {
		if interval.Start <= instant && instant <= interval.End {
			duration, description = instant.Sub(interval.Start), interval.Description
		}
	}
	for _, stall := range checker.events[record.Stall] {
		if stall.Start <= instant {
			duration = min(duration, max(0, instant.Sub(stall.End)))
		}
	}
	return duration, description
}

// checkTimeLimit checks that from documentedLimit after a heal on, every shard has granted, and only overload causes a 503.
func (checker *checker) checkTimeLimit() {
	for _, recovery := range checker.events[record.Recovery] {
		if duration, _ := checker.getTimeSinceHeal(recovery.End); duration > documentedLimit {
			checker.addViolation(Progress, "the first grant of %s took %v, expected at most %v", recovery.Description, duration, documentedLimit)
		}
	}
	for _, call := range checker.calls {
		if !checker.showsUnavailability(call) {
			continue
		}
		duration, description := checker.getTimeSinceHeal(call.End)
		if duration -= call.End.Sub(call.Start); duration > documentedLimit {
			checker.addViolation(Progress, "an attempt that began %v after %q got 503, expected none after %v: %v", duration, description, documentedLimit, call)
		}
	}
}

// checkWait allows a request documentedLimit for its response, from its start or from the time at which progress is due.
func (checker *checker) checkWait(start, end record.Time, final *call) {
	duration, description := checker.getTimeSinceHeal(end)
	if wait := min(end.Sub(start), duration-documentedLimit); wait > documentedLimit+checker.options.ClockTolerance {
		checker.addViolation(Progress, "undecided for %v although %q was over %v earlier: %v", wait, description, documentedLimit, final)
	}
}
