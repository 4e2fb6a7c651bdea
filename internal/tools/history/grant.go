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
	overdue                      // From time on, nothing remains unless the hold expires late.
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
	addMaxSteps := func(time Tick, delta, deltaIfOnTime int64) {
		pool.MaxAllocated.addStep(max(possibleFrom, time), delta)
		if options.LateExpiry > 0 {
			pool.MaxAllocatedIfOnTime.addStep(max(possibleFrom, time), deltaIfOnTime)
		}
	}
	addMaxSteps(possibleFrom, quantity, quantity)
	summarizer.events = summarizer.events[:0]
	summarizer.addCancelEvents(calls, decided.claim)
	if decided.end == never {
		if index := slices.IndexFunc(summarizer.events, func(event event) bool { return event.kind == atMost }); index >= 0 {
			addMaxSteps(options.roundUp(summarizer.events[index].time-1), -quantity, -quantity)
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
		summarizer.reportViolation(ReleaseOnce, "%v: a response accounts for units=%d", decided.claim, laterMinimum)
		return
	}
	lower, upper, upperIfOnTime, surelyKept, notReturned, isLate := quantity, quantity, quantity, quantity, quantity, false
	for index, event := range events {
		newUpper, newUpperIfOnTime := upper, upperIfOnTime
		switch event.kind {
		case mayReturn:
			surelyKept = max(surelyKept-event.units, 0)
		case hasReturned:
			notReturned -= event.units
			newUpper = min(upper, notReturned)
		case atMost:
			newUpper = min(upper, event.units)
		case overdue:
			newUpperIfOnTime = 0
		}
		newUpperIfOnTime = min(newUpperIfOnTime, newUpper)
		newLower := max(surelyKept, event.laterMinimum)
		pool.MinAllocated.addStep(max(certainFrom, options.roundDown(event.time)), newLower-lower)
		addMaxSteps(options.roundUp(event.time-1), newUpper-upper, newUpperIfOnTime-upperIfOnTime)
		lower, upper, upperIfOnTime = newLower, newUpper, newUpperIfOnTime
		switch isLastAtTime := index+1 == len(events) || events[index+1].time > event.time; {
		case !isLastAtTime:
		case lower > upper:
			promise := NothingLost
			if upper < 0 {
				promise = ReleaseOnce
			}
			summarizer.reportViolation(promise, "%v: at %v, some calls imply remaining>=%d and others remaining<=%d", decided.claim, event.time, lower, upper)
			return
		case lower > upperIfOnTime && !isLate:
			isLate = true
			summarizer.reportViolation(ExpiryOnTime, "%v: at %v, over %v after its TTL, calls imply remaining>=%d", decided.claim, event.time, options.LateExpiry, lower)
		}
	}
}

func (summarizer *Summarizer) addCancelEvents(calls []Call, claim *Call) {
	// A conditional cancel returns units only of a hold, which is then never confirmed.
	isConfirmed := claim.TTL == 0 || slices.ContainsFunc(calls, func(call Call) bool { return call.showsConfirmed() })
	for index := range calls {
		if call := &calls[index]; call.Operation == OperationCancel {
			if !call.IfHeld || !isConfirmed {
				summarizer.addEvent(mayReturn, call.Start, claim.Quantity)
			}
			if call.Result == ResultOK {
				summarizer.addEvent(atMost, call.End+1, 0)
			}
		}
	}
}

func (summarizer *Summarizer) addReleaseEvents(calls []Call, quantity int64) {
	var responses []*Call
	for retries := range groupByRequest(calls) {
		if retries[0].Operation != OperationRelease {
			continue
		}
		start, response := retries[0].Start, findFirstResponse(retries)
		if response == nil {
			if mayTakeEffect(retries) {
				summarizer.addEvent(mayReturn, start, cmp.Or(retries[0].Quantity, quantity))
			}
			continue
		}
		if response.Quantity == 0 && response.Remaining != 0 || response.Quantity != 0 && response.Released != response.Quantity {
			summarizer.reportViolation(ReleaseOnce, "%v has released=%d remaining=%d", response, response.Released, response.Remaining)
		}
		if last := len(responses) - 1; last >= 0 && responses[last].ReleaseID == response.ReleaseID && response.Released > 0 {
			summarizer.reportViolation(ReleaseOnce, "%v and %v share release_id=%d", responses[last], response, response.ReleaseID)
		}
		summarizer.addEvent(mayReturn, start, response.Released)
		summarizer.addEvent(hasReturned, response.End+1, response.Released)
		summarizer.addObservation(start, response.End, response.Remaining, response.Remaining+response.Released)
		if response.Released > 0 {
			responses = append(responses, response)
		}
	}
	// Each release returns the units from Remaining up to Remaining+Released, so none may overlap.
	slices.SortFunc(responses, func(a, b *Call) int { return cmp.Compare(a.Remaining, b.Remaining) })
	for index := 1; index < len(responses); index++ {
		if previous := responses[index-1]; previous.Remaining+previous.Released > responses[index].Remaining {
			summarizer.reportViolation(ReleaseOnce, "%v and %v returned the same units", previous, responses[index])
		}
	}
}

// addHoldEvents adds what reads, denials and the expiry of a hold imply.
func (summarizer *Summarizer) addHoldEvents(calls []Call, decided decision) {
	claim, options := decided.claim, &summarizer.summary.Options
	expiry := findExpiry(calls, decided, options)
	confirmedBy, confirmSentAt, lastHeldAt, isExpired := never, never, expiry.lastExtendedAt, false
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
		case call.Result == ResultExpired || call.Result == ResultReleased || isConfirm && call.Result == ResultCancelled:
			summarizer.addEvent(atMost, call.End+1, 0)
		}
		if isConfirm && (call.Result == ResultOK || !call.Result.IsFinal()) {
			confirmSentAt = min(confirmSentAt, call.Start)
		}
		switch {
		case call.showsConfirmed():
			confirmedBy = min(confirmedBy, call.End)
		case isRead && call.State == StateHeld:
			lastHeldAt = max(lastHeldAt, call.Start)
		case call.Result == ResultExpired || isRead && call.State == StateExpired:
			isExpired = true
		}
	}
	switch {
	case confirmedBy == never:
		summarizer.addEvent(mayReturn, expiry.earliest, claim.Quantity)
		if options.LateExpiry > 0 && expiry.latest != never && (isExpired || confirmSentAt == never) {
			summarizer.addEvent(overdue, expiry.latest+options.LateExpiry+1, 0)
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

func (call *Call) showsConfirmed() bool {
	return call.Result == ResultConfirmed || call.Result == ResultOK && (call.Operation == OperationConfirm || call.Operation == OperationRead && call.State == StateConfirmed)
}

// expiryBounds says when a hold that is not confirmed becomes due.
type expiryBounds struct {
	// latest is never if an extension has no response.
	earliest, latest time.Duration
	// lastExtendedAt precedes a successful extension.
	lastExtendedAt time.Duration
}

func findExpiry(calls []Call, decided decision, options *Options) expiryBounds {
	ttl := decided.claim.TTL
	bounds := expiryBounds{decided.start + ttl - options.EarlyExpiry, min(decided.end, never-ttl) + ttl, -never}
	for retries := range groupByRequest(calls) {
		first := &retries[0]
		if first.Operation != OperationExtend {
			continue
		}
		if saved := findFirstResponse(retries); saved != nil && saved.Result == ResultOK {
			bounds = expiryBounds{
				max(bounds.earliest, first.Start+max(0, first.TTL-options.EarlyExpiry)), max(bounds.latest, saved.End+first.TTL), max(bounds.lastExtendedAt, first.Start),
			}
		} else if saved == nil && mayTakeEffect(retries) {
			bounds.latest = never
		}
	}
	return bounds
}
