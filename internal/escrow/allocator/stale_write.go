package allocator

import (
	"maps"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Freed ids" in spec/adjustments.md.

const (
	// maxStaleWrites bounds the memory of leader.staleWrites. A dropped entry makes a call stale once more, and ends its hold's wait.
	maxStaleWrites = 1 << 16
	// staleRepeatTimeout exceeds the longest usable round trip between sites, and the time for which a stalled router refuses stale writes.
	staleRepeatTimeout = 1500 * time.Millisecond
)

// staleWrite lets the repeat of a stale write pass, however many other pools are deleted during its round trip.
type staleWrite struct {
	// tick is new with the stale response, so a call that carries it began afterwards.
	tick uint64
	// writeTombstoneTick is the tombstone tick at the id's first write since then. The next tombstone may free that write's result.
	writeTombstoneTick uint64
	hasWrite           bool
	// awaitedUntil postpones the expiry of the id's hold, if the stale call was a timely confirm or extension.
	awaitedUntil time.Duration
}

// mayActOnFreedID reports whether a copy of a completed call could take effect once a deletion has freed its id. A grant or an
// adjustment names a pool that is then deleted, or has a saved refusal, unless it got CodeOutOfScope.
func mayActOnFreedID(request *protocol.Request) bool {
	return ledger.IsWriteToGrant(request) ||
		request.Scope != nil && (request.Operation == protocol.OperationGrant || request.Operation == protocol.OperationAdjust)
}

// admitAfterDeletions reports whether no deletion can have freed the result of another copy or attempt of the call. If one can, it
// responds that the call is stale.
func (calls *callTable) admitAfterDeletions(current *call) bool {
	id, nextTick, tombstoneTick := current.request.ID, current.request.NextDeletionTick, calls.ledger.GetTombstoneTick()
	entry, isValid := calls.staleWrites[id]
	isValid = isValid && (!entry.hasWrite || entry.writeTombstoneTick == tombstoneTick)
	// admitDetachedCall has checked a detached call. A leader of an earlier release can lower the clock below a router's reading.
	isAdmitted := nextTick == 0 || current.isRestarted || current.request.DetachedAge != 0 ||
		nextTick <= calls.ledger.GetDeletionTick()+1 && (nextTick > tombstoneTick || isValid && nextTick > entry.tick)
	switch {
	case isAdmitted && isValid:
		entry.hasWrite, entry.writeTombstoneTick = true, tombstoneTick
		calls.putStaleWrite(id, entry)
	case !isAdmitted:
		if !isValid {
			entry = staleWrite{tick: calls.ledger.AdvanceDeletionClock(), awaitedUntil: entry.awaitedUntil}
		}
		if current.request.Operation.PreventsExpiry() && calls.isTimely(current) {
			entry.awaitedUntil = calls.now.Monotonic + staleRepeatTimeout
		}
		calls.putStaleWrite(id, entry)
		calls.completeAsStale(current)
	}
	return isAdmitted
}

func (calls *callTable) putStaleWrite(id string, entry staleWrite) {
	if len(calls.staleWrites) >= maxStaleWrites {
		maps.DeleteFunc(calls.staleWrites, func(_ string, entry staleWrite) bool { return entry.awaitedUntil <= calls.now.Monotonic })
		if len(calls.staleWrites) > maxStaleWrites/2 { // Otherwise each call could scan the map.
			clear(calls.staleWrites)
		}
	}
	calls.staleWrites[strings.Clone(id)] = entry // id may be part of a large request buffer.
}

// isTimely omits staleWrite.awaitedUntil from the hold's lifetime, so that stale calls cannot postpone an expiry forever.
func (calls *callTable) isTimely(current *call) bool {
	record, _, err := calls.ledger.GetRecord(current.request.ID)
	return !calls.recordError(err) && record.State == protocol.StateHeld && calls.now.Monotonic+calls.getTimeToGraceEnd(&record) > current.arrivedAt &&
		!calls.isLateDuringGrace(current, &record)
}
