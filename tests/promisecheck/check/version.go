package check

import (
	"net/http"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// changeEventTypes has the event of each operation that can change a grant.
var changeEventTypes = map[record.Operation]string{
	record.Confirm: "confirmed", record.Extend: "extended", record.Amend: "amended", record.Release: "released",
}

// listVersionedCalls returns the responses that must have a version. It omits an id that an earlier release may have decided.
func (checker *checker) listVersionedCalls(id string) callList {
	calls := checker.idCalls[id]
	if !checker.options.HasVersions || slices.ContainsFunc(calls, func(call *call) bool { return call.isBeforeUpgrade }) {
		return nil
	}
	return calls.filterCalls(func(call *call) bool { return call.IsSuccess() || call.Status == http.StatusConflict })
}

// isChange reports whether the response proves that its request has changed the grant.
func (call *call) isChange() bool {
	return call.IsSuccess() && (call.Operation == record.Extend || call.Operation == record.Amend || call.body.Released > 0)
}

// showsWholeState reports whether the body is the grant at the call's version. An export line shows one pool.
func (call *call) showsWholeState() bool { return call.body.State != "" && call.Driver != "export" }

func (checker *checker) checkVersions() {
	for id := range checker.idCalls {
		calls := checker.listVersionedCalls(id)
		for index, call := range calls {
			if call.GrantVersion == 0 || call.Operation == record.Grant && call.GrantVersion != 1 {
				checker.addViolation(Versions, "unexpected version=%d: %v", call.GrantVersion, call)
				break
			}
			if earlier := calls[:index].findFirst(call.contradictsVersionOf); earlier != nil {
				checker.addViolation(Versions, "version=%d of %v contradicts version=%d of %v", call.GrantVersion, call, earlier.GrantVersion, earlier)
				break
			}
		}
	}
}

// contradictsVersionOf takes a call on the same id that ended no later.
func (call *call) contradictsVersionOf(earlier *call) bool {
	isEqual, isLater := call.GrantVersion == earlier.GrantVersion, !call.IsReplayed && call.Start > earlier.End
	switch {
	case call.Request == earlier.Request && !call.Operation.IsRead():
		return !isEqual
	case call.isChange() && (isEqual && earlier.isChange() || isLater && isEqual):
		return true
	case isEqual && call.showsWholeState() && earlier.showsWholeState():
		return call.body != earlier.body
	case isEqual && call.getState() != "" && earlier.getState() != "":
		return call.getState() != earlier.getState()
	default:
		return isLater && call.GrantVersion < earlier.GrantVersion
	}
}

// checkEventVersions checks that a grant's events have rising versions, one for each change, and that the responses have the same.
func (checker *checker) checkEventVersions(events eventsBySubject) {
	for subject, sequence := range events {
		calls := checker.listVersionedCalls(subject.grantID)
		if len(calls) == 0 {
			continue
		}
		for index := 1; index < len(sequence); index++ {
			previous, event := sequence[index-1], sequence[index]
			// A settlement restores an exchange as an addition and a release.
			isSameChange, isSameVersion := event.ChangeID == previous.ChangeID, event.Version == previous.Version
			if event.Version < previous.Version || isSameChange != isSameVersion && !checker.restoredIDs[subject.grantID] {
				checker.addViolation(Versions, "event=%+v follows event=%+v", event, previous)
			}
		}
		for _, call := range calls {
			if call.Operation == record.Grant || !checker.isLostWrite(call.Request) {
				checker.compareVersionWithEvents(call, sequence)
			}
		}
	}
}

func (checker *checker) compareVersionWithEvents(call *call, events []record.FeedEvent) {
	for _, event := range events {
		isOfCall := call.Operation == record.Grant && event.PreviousState == "none" ||
			call.IsSuccess() && event.Type == changeEventTypes[call.Operation] && event.ID == call.ID && (call.ID != "" || call.Operation == record.Confirm)
		isBeforeRead := call.Driver == "export" && checker.isIdle(call)
		if isOfCall && event.Version != call.GrantVersion || isBeforeRead && event.Version > call.GrantVersion {
			checker.addViolation(Versions, "event=%+v contradicts version=%d of %v", event, call.GrantVersion, call)
		}
	}
}
