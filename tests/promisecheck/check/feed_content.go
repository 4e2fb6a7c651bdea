package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// itemState is a grant's part of one pool, as a consumer of the feed computes it.
type itemState struct {
	isGranted, isHeld bool
	remaining         int64
}

// compareFeedWithCalls checks that every change has its event, that every event has its cause, and that the events
// reproduce each live pool's audit exactly.
func (checker *checker) compareFeedWithCalls(events eventsBySubject) {
	isExplained := map[string]bool{}
	takeEvents := func(subject feedSubject, pool string) []record.FeedEvent {
		taken := slices.DeleteFunc(slices.Clone(events[subject]), func(event record.FeedEvent) bool { return event.Pool != pool })
		for _, event := range taken {
			isExplained[event.EventID] = true
		}
		return taken
	}
	for _, pool := range checker.pools {
		if !pool.isLive() {
			continue
		}
		audit := checker.requireIdleRead(pool, record.Audit)
		if audit == nil {
			return
		}
		checker.checkLifecycleEvents(pool, takeEvents(feedSubject{pool: pool.name}, pool.name))
		limit, allocated, held := pool.initialLimit, int64(0), int64(0)
		for _, attempts := range pool.writes {
			if attempts[0].Operation == record.Adjust {
				limit += checker.replayAdjustment(attempts, takeEvents(feedSubject{adjustmentID: attempts[0].ID}, pool.name))
			}
		}
		for _, grant := range pool.grants {
			if grant.calls[0].getMidpoint() > audit.getMidpoint() { // The read-back's last grants follow the end of the feed.
				continue
			}
			state := checker.replayGrant(grant, takeEvents(feedSubject{grantID: grant.id}, pool.name))
			if allocated += state.remaining; state.isHeld {
				held += state.remaining
			}
		}
		if body := audit.body; body.Limit != limit || body.Allocated != allocated || body.Held != held {
			checker.addViolation(Feed, "the events give limit=%d allocated=%d held=%d: %v", limit, allocated, held, audit)
		}
	}
	for subject, sequence := range events {
		checker.checkReleaseEvents(checker.grants[subject.grantID], sequence)
		for _, event := range sequence {
			if !isExplained[event.EventID] {
				checker.addViolation(Feed, "event=%+v belongs to no request", event)
			}
		}
	}
}

// checkLifecycleEvents expects the creation of a live pool, and then only the events of calls that were sent.
func (checker *checker) checkLifecycleEvents(pool *poolHistory, events []record.FeedEvent) {
	if len(events) == 0 || events[0].Type != "created" || events[0].Quantity != pool.initialLimit {
		checker.addViolation(Feed, "pool=%s lacks the event of its creation with limit=%d: %+v", pool.name, pool.initialLimit, events)
		return
	}
	eventTypes := map[record.Operation]string{record.OpenPool: "opened", record.ClosePool: "closed"}
	for _, event := range events[1:] {
		// A settlement restores opens_at, and after the loss of every site the state of the sale.
		isExplained := slices.ContainsFunc(checker.events[record.Loss], func(loss record.Event) bool {
			isOfSettlement := slices.Contains([]string{"opened", "closed", "scheduled"}, event.Type) && (event.ID == "" || strings.HasPrefix(event.ID, "settlement-")) &&
				record.ConvertTime(event.Time) >= checker.events[record.Destruction][0].End && record.ConvertTime(event.Time) <= loss.End
			return event.Type == "scheduled" && pool.opensAt != 0 || loss.Description == "" && isOfSettlement
		})
		for _, attempts := range pool.writes {
			isExplained = isExplained || eventTypes[attempts[0].Operation] == event.Type && (event.ID == "" || event.ID == attempts[0].ID)
		}
		if !isExplained {
			checker.addViolation(Feed, "event=%+v belongs to no request", event)
		}
	}
}

func (state itemState) getName() string {
	switch {
	case state.isHeld:
		return "held"
	case state.isGranted:
		return "confirmed"
	default:
		return "none"
	}
}

func (checker *checker) replayAdjustment(attempts callList, events []record.FeedEvent) (delta int64) {
	isApplied := len(events) == 1 && events[0].Type == "adjusted" && events[0].Quantity == attempts[0].Quantity
	if isApplied && !attempts.isRejected() {
		return events[0].Quantity
	}
	if len(events) > 0 || attempts.getFirstSuccessEnd() != never {
		checker.addViolation(Feed, "an adjustment has events=%+v: %v", events, attempts[len(attempts)-1])
	}
	return 0
}

func (checker *checker) replayGrant(grant *grantHistory, events []record.FeedEvent) itemState {
	var state itemState
	for index, event := range events {
		if !checker.applyEvent(grant, &state, event) {
			checker.addViolation(Feed, "event index=%d is out of order, or no call explains it: %+v", index, events)
			return state
		}
	}
	last := grant.findLastRead()
	if state.isGranted != (grant.firstGranted != nil) ||
		last != nil && (last.body.Remaining != state.remaining || state.remaining > 0 && state.isHeld != (last.body.State == "held")) {
		checker.addViolation(Feed, "events=%+v do not give the last state of id=%s in pool=%s: %v", events, grant.id, grant.pool, last)
	}
	for _, call := range grant.calls {
		eventType := map[record.Operation]string{record.Confirm: "confirmed", record.Extend: "extended"}[call.Operation]
		if eventType == "" || grant.getTTL() == 0 || call.body.Remaining == 0 || checker.isLostWrite(call.Request) {
			continue
		}
		matching := slices.DeleteFunc(slices.Clone(events), func(event record.FeedEvent) bool { return event.Type != eventType || event.ID != call.ID })
		if len(matching) != 1 || matching[0].Quantity != call.body.Remaining {
			checker.addViolation(Feed, "expected one event with type=%s in pool=%s, got %+v: %v", eventType, grant.pool, matching, call)
		}
	}
	return state
}

// applyEvent reports whether the event is possible in the state, and has a cause in the record.
func (checker *checker) applyEvent(grant *grantHistory, state *itemState, event record.FeedEvent) bool {
	isRestored := checker.restoredIDs[grant.id] && (event.ID == "" || strings.HasPrefix(event.ID, "settlement-"))
	isRequested := func(operation record.Operation) bool {
		return slices.ContainsFunc(grant.calls, func(call *call) bool {
			return call.Operation == operation && (call.ID == event.ID || isRestored && checker.isLostWrite(call.Request)) && !checker.writes[call.Request].isRejected()
		})
	}
	before := *state
	mayLackState := event.Type == "released" && event.Time.Unix() == 0
	if event.Reference != grant.request.Reference || event.PreviousState != before.getName() && (!mayLackState || event.PreviousState != "") {
		return false
	}
	affectsAll := event.Quantity > 0 && event.Quantity == before.remaining
	switch event.Type {
	case "granted", "held":
		*state = itemState{isGranted: true, isHeld: event.Type == "held", remaining: event.Quantity}
		return !before.isGranted && event.Quantity == grant.quantity && state.isHeld == (grant.getTTL() > 0)
	case "confirmed":
		state.isHeld = false
		return affectsAll && before.isHeld && isRequested(record.Confirm)
	case "extended":
		return affectsAll && before.isHeld && isRequested(record.Extend)
	case "released":
		state.remaining -= event.Quantity
		return event.Quantity > 0 && state.remaining >= 0 &&
			(isRequested(record.Release) || isRestored && (isRequested(record.Cancel) || isRequested(record.CancelIfHeld)))
	case "cancelled":
		state.remaining = 0
		return affectsAll && grant.calls.findState("expired") == nil && (isRequested(record.Cancel) || before.isHeld && isRequested(record.CancelIfHeld))
	case "expired":
		state.remaining = 0
		return affectsAll && before.isHeld && grant.calls.findState("expired") != nil && record.ConvertTime(event.Time) >= grant.expiresAt
	}
	return false
}

// checkReleaseEvents compares the units that each release id returned with its events, over all items of the grant.
func (checker *checker) checkReleaseEvents(items []*grantHistory, events []record.FeedEvent) {
	responses := map[record.Request]int64{}
	for _, grant := range items {
		if pool := checker.pools[grant.pool]; pool == nil || !pool.isLive() || checker.restoredIDs[grant.id] {
			return
		}
		for _, call := range grant.calls {
			if call.body.Released > 0 {
				responses[call.Request] = call.body.Released
			}
		}
	}
	expected, actual := map[string]int64{}, map[string]int64{}
	for request, released := range responses {
		expected[request.ID] += released
	}
	for _, event := range events {
		if event.Type == "released" {
			actual[event.ID] += event.Quantity
		}
	}
	if !maps.Equal(expected, actual) {
		checker.addViolation(Feed, "the releases returned units=%v, but have events=%+v", expected, events)
	}
}
