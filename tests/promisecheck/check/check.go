// Package check compares a record with the promises of the manual. It does no I/O.
//
// The checks bound what can have been true at each instant, and report only what no order of the concurrent and
// undecided calls can explain.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// Promise names a guarantee.
type Promise string

// Promises.
const (
	NoOversell        Promise = "no oversell"
	Durability        Promise = "acknowledged means saved"
	OneOutcome        Promise = "one id, one outcome"
	Lifecycle         Promise = "a grant changes only as requested"
	TrueSoldOut       Promise = "sold_out is true"
	Progress          Promise = "progress"
	Expiry            Promise = "holds expire on time"
	Reports           Promise = "audits and exports agree"
	FreshStatus       Promise = "a complete status is at most 1 s old"
	KnownResponses    Promise = "responses are documented"
	AtomicCarts       Promise = "a cart is all or nothing"
	Extensions        Promise = "an extension keeps its hold"
	ConditionalCancel Promise = "a conditional cancel takes only holds"
	ReplayState       Promise = "a replay carries the current state"
	SaleWindow        Promise = "a pool sells only while open"
	Deletion          Promise = "a pool is deleted exactly as requested"
	Feed              Promise = "the feed has every change once"
	Versions          Promise = "each change raises the grant's version"
	OrderHistory      Promise = "a tour order has one valid history"
)

// Options holds the limits of a check.
type Options struct {
	// ProgressTimeout is the longest wait for a decision or an expiry while the cluster must be available,
	// even if the machine stalls or nodes are slow.
	ProgressTimeout time.Duration
	// ClockTolerance is the largest difference between the clocks of any two clients or nodes.
	ClockTolerance time.Duration
	// IsPartial accepts a record that ends before its read-back.
	IsPartial bool
	// HasVersions is set unless the record is from a release without grant versions.
	HasVersions bool
}

// Report is the result of a check.
type Report struct {
	Violations                                                        map[Promise][]string
	CallCount, UndecidedCount, GrantedCount, SoldOutCount, StallCount int
	// Coverage counts the cases that the checks have seen, by name.
	Coverage map[string]int
	// LongestWait and LongestExpiryDelay count only the time in which the cluster had to be available.
	LongestWait, LongestExpiryDelay time.Duration
	// SlowestRecovery is zero if the record has no Recovery event.
	SlowestRecovery record.Event
}

// checker holds a parsed record and the findings so far.
type checker struct {
	options Options
	report  Report
	events  map[record.EventKind][]record.Event
	calls   callList
	// openAttempts counts the calls in progress.
	openAttempts series
	// writes holds the attempts of each distinct write.
	writes map[record.Request]callList
	// grants holds one history for each pool of an id.
	grants map[string][]*grantHistory
	// grantItems holds the items of one request for each id. All requests for an id must name the same pools.
	grantItems map[string]record.Items
	pools      map[string]*poolHistory
	// idCalls holds the calls on each grant id, without the responses that a deletion or a loss explains.
	idCalls map[string]callList
	// lostWrites holds an attempt of each write whose commit may be lost, with a response if one has any.
	lostWrites map[record.Request]record.Call
	// restoredIDs holds the ids of those writes. A settlement saves the events of the difference between two states, under ids of its own.
	restoredIDs map[string]bool
	// tour holds the pools and ids that grants, grantItems and pools omit.
	tour *tour
}

// VerifyRecord runs every check. The record must hold all calls that were ever made on its pools.
func VerifyRecord(input record.Record, options Options) Report {
	checker := &checker{options: options, report: Report{Violations: map[Promise][]string{}, Coverage: map[string]int{}, CallCount: len(input.Calls)}}
	checker.indexRecord(input)
	for _, attempts := range checker.writes {
		checker.checkReplays(attempts)
	}
	for _, items := range checker.grants {
		checker.checkCart(items)
		for _, grant := range items {
			checker.checkOutcome(grant)
			checker.checkDurability(grant)
			checker.checkLifecycle(grant)
			checker.checkExpiry(grant)
			checker.checkExtensions(grant)
			checker.checkConditionalCancels(grant)
			checker.checkReplayStates(grant)
		}
	}
	for _, pool := range checker.pools {
		checker.checkOversell(pool)
		checker.checkSoldOut(pool)
		checker.checkSaleWindow(pool)
		checker.checkDeletions(pool)
		checker.checkAudits(pool, pool.sumRemaining(isUnconfirmedHold))
		checker.checkExports(pool)
	}
	checker.checkTour()
	checker.checkVersions()
	checker.checkMissingPools()
	checker.checkLists()
	checker.checkStaleness()
	checker.checkFeeds()
	checker.countCoverage()
	checker.checkProgress()
	checker.checkTimeLimit()
	checker.checkCallsBeforeDestruction(input)
	checker.report.StallCount = len(checker.events[record.Stall])
	checker.findSlowestRecovery()
	if checker.report.GrantedCount == 0 && !options.IsPartial {
		checker.addViolation(Progress, "the record has no granted id")
	}
	return checker.report
}

func (checker *checker) addViolation(promise Promise, format string, arguments ...any) {
	checker.report.Violations[promise] = append(checker.report.Violations[promise], fmt.Sprintf(format, arguments...))
}

// String gives the measurements, and a few violations of each promise.
func (report Report) String() string {
	const exampleCount = 3
	var text strings.Builder
	fmt.Fprintf(&text, "calls=%d undecided=%d granted=%d sold_out=%d longest_wait=%v expiry_delay=%v machine_stalls=%d",
		report.CallCount, report.UndecidedCount, report.GrantedCount, report.SoldOutCount,
		report.LongestWait.Round(time.Millisecond), report.LongestExpiryDelay.Round(time.Millisecond), report.StallCount)
	if report.SlowestRecovery.Kind != "" {
		text.WriteString(" " + describeRecovery(report.SlowestRecovery))
	}
	text.WriteString("\n  covered:")
	for _, name := range slices.Sorted(maps.Keys(report.Coverage)) {
		fmt.Fprintf(&text, " %s=%d", name, report.Coverage[name])
	}
	for _, promise := range slices.Sorted(maps.Keys(report.Violations)) {
		violations := slices.Sorted(slices.Values(report.Violations[promise]))
		fmt.Fprintf(&text, "\n  violated %q, count=%d", promise, len(violations))
		for _, violation := range violations[:min(len(violations), exampleCount)] {
			text.WriteString("\n    " + violation)
		}
	}
	return text.String()
}
