package check

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// maskedRefusalPattern matches the 503 by which a proxy or client passes on a shard's refusal of a retry.
var maskedRefusalPattern = regexp.MustCompile(`its retry failed: escrowd: (pool_closed|pool_not_found|pool_deleted|grant_not_found|id_conflict)\b`)

// showsUnavailability is false if a stopping node sends its caller to another. The limit on retry loops covers that call.
func (call *call) showsUnavailability() bool {
	return call.Status == http.StatusServiceUnavailable && call.body.Reason != "overloaded" &&
		!strings.Contains(call.Body, `"detail":"the node is stopping"`) && !maskedRefusalPattern.MatchString(call.Body)
}

// checkProgress checks, for each interval in which the cluster must be available, that no client retries for longer
// than ProgressTimeout, and that after ProgressTimeout only overload causes a 503.
func (checker *checker) checkProgress() {
	type retryLoop struct {
		request record.Request
		start   record.Time
	}
	finalAttempts := map[retryLoop]*call{}
	for _, call := range checker.calls {
		loop := retryLoop{call.Request, call.RetryLoopStart}
		if previous := finalAttempts[loop]; loop.start != 0 && (previous == nil || !previous.IsDecided()) {
			finalAttempts[loop] = call
		}
		if !call.showsUnavailability() {
			continue
		}
		for _, interval := range checker.events[record.Available] {
			if call.Start > interval.Start.Add(checker.options.ProgressTimeout) && call.End < interval.End {
				checker.addViolation(Progress, "refused %v after %q: %v", call.Start.Sub(interval.Start), interval.Description, call)
			}
		}
	}
	for loop, call := range finalAttempts {
		// Both times are from one clock, so the widening of End does not apply.
		end := call.End.Add(-checker.options.ClockTolerance)
		checker.checkWait(loop.start, end, call)
		wait, description := checker.getAvailableDuration(loop.start, end)
		checker.report.LongestWait = max(checker.report.LongestWait, wait)
		if wait > checker.options.ProgressTimeout+checker.options.ClockTolerance {
			checker.addViolation(Progress, "undecided for %v after %q: %v", wait, description, call)
		}
	}
}

// getAvailableDuration returns the longest overlap of an interval with one Available event, and that event's description.
func (checker *checker) getAvailableDuration(start, end record.Time) (longest time.Duration, description string) {
	for _, interval := range checker.events[record.Available] {
		if overlap := min(end, interval.End).Sub(max(start, interval.Start)); overlap > longest {
			longest, description = overlap, interval.Description
		}
	}
	return longest, description
}

func (checker *checker) findSlowestRecovery() {
	for _, recovery := range checker.events[record.Recovery] {
		if recovery.GetDuration() > checker.report.SlowestRecovery.GetDuration() {
			checker.report.SlowestRecovery = recovery
		}
	}
}

func describeRecovery(recovery record.Event) string {
	verdict := "within"
	if recovery.GetDuration() > documentedLimit {
		verdict = "OVER"
	}
	return fmt.Sprintf("shard_recovery=%v (%s; %s %v)", recovery.GetDuration().Round(time.Millisecond), recovery.Description, verdict, documentedLimit)
}
