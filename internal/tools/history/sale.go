package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Interval is [Start, End).
type Interval struct{ Start, End Tick }

// SaleEvidence holds the intervals in which a pool was open, or closed, at some instant in some site.
type SaleEvidence struct{ Open, Closed []Interval }

func (options *Options) makeInterval(start, end time.Duration) Interval {
	return Interval{options.roundDown(start), options.roundUp(end)}
}

func (call *Call) isSaleCall() bool {
	return call.Operation == OperationOpen || call.Operation == OperationClose || call.Operation == OperationSchedule
}

func (evidence *SaleEvidence) merge(other SaleEvidence) {
	evidence.Open, evidence.Closed = append(evidence.Open, other.Open...), append(evidence.Closed, other.Closed...)
}

// compact rounds intervals outward to multiples of tickCount, and drops each one that contains another. The first
// and the last stay exact, since they are the ones next to an opening.
func (evidence *SaleEvidence) compact(tickCount Tick) {
	for _, intervals := range []*[]Interval{&evidence.Open, &evidence.Closed} {
		if *intervals = selectInnermost(*intervals); tickCount == 1 {
			continue
		}
		for index := 1; index < len(*intervals)-1; index++ {
			interval := &(*intervals)[index]
			interval.Start -= (interval.Start%tickCount + tickCount) % tickCount
			interval.End += (tickCount - interval.End%tickCount) % tickCount
		}
		*intervals = selectInnermost(*intervals)
	}
}

func selectInnermost(intervals []Interval) []Interval {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(b.Start, a.Start)) })
	kept := intervals[:0]
	for _, interval := range intervals {
		if len(kept) == 0 || kept[len(kept)-1].Start < interval.Start {
			kept = append(kept, interval)
		}
	}
	return kept
}

// checkSale compares the evidence with the intervals in which the calls leave only one state possible.
func (checker *poolChecker) checkSale() {
	options := checker.options
	// spans holds, by id, the time from the first send of an open or close call to its first success.
	spans, closedUntil, openFrom := map[uint32]Interval{}, Tick(math.MinInt64), Tick(math.MinInt64)
	for _, call := range checker.pool.Lifecycle {
		switch {
		case call.isSaleCall():
			span := cmp.Or(spans[call.ReleaseID], Interval{lastTick, lastTick})
			if span.Start = min(span.Start, options.roundDown(call.Start)); call.Result == ResultOK {
				span.End = min(span.End, options.roundUp(call.End))
			}
			spans[call.ReleaseID] = span
		case call.OpensAt != 0 && call.Result <= ResultOK:
			if openFrom = max(openFrom, options.roundUp(call.OpensAt+options.OpeningError)); call.Result == ResultOK {
				closedUntil = options.roundDown(call.OpensAt - options.OpeningError)
			}
		}
	}
	// findEnd returns when a call of operation, or a schedule, was first sent that had not succeeded by start.
	findEnd := func(operation Operation, start Tick) Tick {
		end := lastTick
		for _, call := range checker.pool.Lifecycle {
			if span := spans[call.ReleaseID]; (call.Operation == operation || call.Operation == OperationSchedule) && span.End > start {
				end = min(end, span.Start)
			}
		}
		return end
	}
	evidence := checker.pool.Sale
	checker.rejectEvidence(evidence.Open, Interval{math.MinInt64, min(closedUntil, findEnd(OperationOpen, math.MinInt64))}, "an id was decided before opens_at")
	checker.rejectEvidence(evidence.Closed, Interval{openFrom, findEnd(OperationClose, math.MinInt64)}, "pool_closed without a close")
	for _, call := range checker.pool.Lifecycle {
		switch span := spans[call.ReleaseID]; {
		case call.Result != ResultOK:
		case call.Operation == OperationClose:
			checker.rejectEvidence(evidence.Open, Interval{span.End, findEnd(OperationOpen, span.Start)}, "an id was decided after a close")
		case call.Operation == OperationOpen:
			checker.rejectEvidence(evidence.Closed, Interval{span.End, findEnd(OperationClose, span.Start)}, "pool_closed after an open")
		}
	}
}

func (checker *poolChecker) rejectEvidence(evidence []Interval, forbidden Interval, description string) {
	if index := slices.IndexFunc(evidence, func(interval Interval) bool {
		return interval.Start >= forbidden.Start && interval.End <= forbidden.End
	}); index >= 0 {
		checker.reportViolation(SoldOnlyWhileOpen, "%s, in [%v, %v)", description, checker.options.convertTick(evidence[index].Start), checker.options.convertTick(evidence[index].End))
	}
}

// mayHaveOtherOpening reports whether the pool may have been created without the opens_at of creation.
func (checker *poolChecker) mayHaveOtherOpening(creation *Call) bool {
	return creation.OpensAt != 0 && !slices.ContainsFunc(checker.pool.Lifecycle, func(call Call) bool {
		return call.Result == ResultOK && call.OpensAt == creation.OpensAt
	})
}
