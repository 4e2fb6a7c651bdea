package history

import (
	"cmp"
	"slices"
	"time"
)

// A grant's remaining units only fall. Each call therefore bounds them from above after its end,
// and from below until its start. addGrant sweeps over those bounds.

type eventKind uint8

const (
	mayReturn   eventKind = iota // From time on, up to units may have been returned.
	hasReturned                  // From time on, units have been returned.
	atMost                       // From time on, at most units remain.
	atLeast                      // Before time, at least units remain.
)

type event struct {
	time  time.Duration
	units int64
	kind  eventKind
	// laterMinimum is the largest atLeast of all later events.
	laterMinimum int64
}

func (summarizer *Summarizer) addEvent(kind eventKind, time time.Duration, units int64) {
	summarizer.events = append(summarizer.events, event{time: time, units: units, kind: kind})
}

// addObservation records that at least before units remained at start, and at most after at end.
func (summarizer *Summarizer) addObservation(start, end time.Duration, after, before int64) {
	summarizer.addEvent(atLeast, start, before)
	summarizer.addEvent(atMost, end+1, after)
}

// addGrant adds to pool the bounds of a request that was granted, or may have been.
func (summarizer *Summarizer) addGrant(pool *PoolSummary, calls []Call, decided decision) {
	options, quantity := &summarizer.summary.Options, decided.claim.Quantity
	possibleFrom := options.roundDown(decided.start)
	pool.MaxAllocated.addStep(possibleFrom, quantity)
	summarizer.events = summarizer.events[:0]
	summarizer.addCancelEvents(calls, quantity)
	if decided.end == never {
		if index := slices.IndexFunc(summarizer.events, func(event event) bool { return event.kind == atMost }); index >= 0 {
			pool.MaxAllocated.addStep(max(possibleFrom, options.roundUp(summarizer.events[index].time-1)), -quantity)
		}
		return
	}
	certainFrom := options.roundUp(decided.end)
	pool.MinAllocated.addStep(certainFrom, quantity)
	pool.noteGrant(decided.claim)
	summarizer.addReleaseEvents(calls, quantity)
	summarizer.addHoldEvents(calls, decided)

	events := summarizer.events
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	var laterMinimum int64
	for index := len(events) - 1; index >= 0; index-- {
		events[index].laterMinimum = laterMinimum
		if events[index].kind == atLeast {
			laterMinimum = max(laterMinimum, events[index].units)
		}
	}
	if laterMinimum > quantity {
		summarizer.reportViolation(ReleaseOnce, "%v: an answer accounts for units=%d", decided.claim, laterMinimum)
		return
	}
	lower, upper, surelyKept, notReturned := quantity, quantity, quantity, quantity
	for index, event := range events {
		newUpper := upper
		switch event.kind {
		case mayReturn:
			surelyKept = max(surelyKept-event.units, 0)
		case hasReturned:
			notReturned -= event.units
			newUpper = min(upper, notReturned)
		case atMost:
			newUpper = min(upper, event.units)
		}
		newLower := max(surelyKept, event.laterMinimum)
		pool.MinAllocated.addStep(max(certainFrom, options.roundDown(event.time)), newLower-lower)
		pool.MaxAllocated.addStep(max(possibleFrom, options.roundUp(event.time-1)), newUpper-upper)
		lower, upper = newLower, newUpper
		if isLastAtTime := index+1 == len(events) || events[index+1].time > event.time; isLastAtTime && lower > upper {
			promise := NothingLost
			if upper < 0 {
				promise = ReleaseOnce
			}
			summarizer.reportViolation(promise, "%v: at %v, some calls imply remaining>=%d and others remaining<=%d", decided.claim, event.time, lower, upper)
			return
		}
	}
}

func (summarizer *Summarizer) addCancelEvents(calls []Call, quantity int64) {
	for index := range calls {
		if call := &calls[index]; call.Operation == OperationCancel {
			summarizer.addEvent(mayReturn, call.Start, quantity)
			if call.Result == ResultOK {
				summarizer.addEvent(atMost, call.End+1, 0)
			}
		}
	}
}

func (summarizer *Summarizer) addReleaseEvents(calls []Call, quantity int64) {
	var answers []*Call
	for retries := range groupByRequest(calls) {
		if retries[0].Operation != OperationRelease {
			continue
		}
		start, answer := retries[0].Start, findFirstAnswer(retries)
		if answer == nil {
			if mayTakeEffect(retries) {
				summarizer.addEvent(mayReturn, start, cmp.Or(retries[0].Quantity, quantity))
			}
			continue
		}
		if answer.Quantity == 0 && answer.Remaining != 0 || answer.Quantity != 0 && answer.Released != answer.Quantity {
			summarizer.reportViolation(ReleaseOnce, "%v has released=%d remaining=%d", answer, answer.Released, answer.Remaining)
		}
		if last := len(answers) - 1; last >= 0 && answers[last].ReleaseID == answer.ReleaseID && answer.Released > 0 {
			summarizer.reportViolation(ReleaseOnce, "%v and %v share release_id=%d", answers[last], answer, answer.ReleaseID)
		}
		summarizer.addEvent(mayReturn, start, answer.Released)
		summarizer.addEvent(hasReturned, answer.End+1, answer.Released)
		summarizer.addObservation(start, answer.End, answer.Remaining, answer.Remaining+answer.Released)
		if answer.Released > 0 {
			answers = append(answers, answer)
		}
	}
	// Each release returns the units from Remaining up to Remaining+Released, so none may overlap.
	slices.SortFunc(answers, func(a, b *Call) int { return cmp.Compare(a.Remaining, b.Remaining) })
	for index := 1; index < len(answers); index++ {
		if previous := answers[index-1]; previous.Remaining+previous.Released > answers[index].Remaining {
			summarizer.reportViolation(ReleaseOnce, "%v and %v returned the same units", previous, answers[index])
		}
	}
}

// addHoldEvents adds what reads, denials and the expiry of a hold imply.
func (summarizer *Summarizer) addHoldEvents(calls []Call, decided decision) {
	claim, options := decided.claim, &summarizer.summary.Options
	confirmedBy, confirmSentAt, lastHeldAt, isExpired := never, never, -never, false
	if claim.TTL == 0 {
		confirmedBy, confirmSentAt = -never, -never
	}
	for index := range calls {
		call := &calls[index]
		isRead := call.Operation == OperationRead && call.Result == ResultOK
		isConfirm := call.Operation == OperationConfirm
		switch {
		case isRead:
			summarizer.addObservation(call.Start, call.End, call.Remaining, call.Remaining)
		case call.Result == ResultReleaseExceedsGrant:
			summarizer.addEvent(atMost, call.End+1, call.Quantity-1)
		case call.Result == ResultExpired || isConfirm && (call.Result == ResultReleased || call.Result == ResultCancelled):
			summarizer.addEvent(atMost, call.End+1, 0)
		}
		if isConfirm && (call.Result == ResultOK || !call.Result.IsFinal()) {
			confirmSentAt = min(confirmSentAt, call.Start)
		}
		switch {
		case isConfirm && call.Result == ResultOK || isRead && call.State == StateConfirmed:
			confirmedBy = min(confirmedBy, call.End)
		case isRead && call.State == StateHeld:
			lastHeldAt = max(lastHeldAt, call.Start)
		case call.Result == ResultExpired || isRead && call.State == StateExpired:
			isExpired = true
		}
	}
	switch {
	case confirmedBy == never:
		summarizer.addEvent(mayReturn, decided.start+claim.TTL-options.EarlyExpiry, claim.Quantity)
		if options.LateExpiry > 0 && (isExpired || confirmSentAt == never) {
			summarizer.addEvent(atMost, decided.end+claim.TTL+options.LateExpiry+1, 0)
		}
	case isExpired:
		summarizer.reportViolation(OneOutcome, "%v is both confirmed and expired", claim)
		summarizer.addEvent(mayReturn, decided.start, claim.Quantity) // Avoids a second report.
	case confirmSentAt > confirmedBy:
		summarizer.reportViolation(OneOutcome, "%v is confirmed at %v without a confirm call", claim, confirmedBy)
	case lastHeldAt > confirmedBy:
		summarizer.reportViolation(NothingLost, "%v is held at %v, after it was confirmed", claim, lastHeldAt)
	}
}
