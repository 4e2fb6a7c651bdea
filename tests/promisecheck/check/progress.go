package check

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// maskedRefusalPattern matches the 503 by which a proxy or client passes on a shard's refusal of a retry.
var maskedRefusalPattern = regexp.MustCompile(`its retry failed: escrowd: (pool_closed|pool_not_found|pool_deleted|grant_not_found|id_conflict)\b`)

// A node sheds no call while it has fewer than 192 in progress. minOverloadAttemptCount is lower, and overloadWindow looks back,
// because a node can still have attempts that their callers have abandoned.
const (
	minOverloadAttemptCount = 128
	overloadWindow          = time.Second
)

// sumOpenAttempts returns the number of attempts that the clients have in progress.
func sumOpenAttempts(calls []record.Call) series {
	counts := seriesSum{}
	for _, call := range calls {
		counts[call.Start]++
		counts[call.End]--
	}
	return counts.buildSeries()
}

// showsUnavailability reports whether the call got a 503 that neither overload nor the shutdown of a node explains, and that
// masks no refusal. The limit on retry loops covers the others.
func (checker *checker) showsUnavailability(call *call) bool {
	switch {
	case call.Status != http.StatusServiceUnavailable:
		return false
	case call.body.Reason == "overloaded":
		return checker.openAttempts.getMaximum(call.Start.Add(-overloadWindow), call.End) < minOverloadAttemptCount
	case strings.Contains(call.Body, `"detail":"the node is stopping"`):
		return !slices.ContainsFunc(checker.events[record.Shutdown], func(event record.Event) bool { return event.Start <= call.End && call.Start <= event.End })
	}
	return !maskedRefusalPattern.MatchString(call.Body)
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
		if !checker.showsUnavailability(call) {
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
