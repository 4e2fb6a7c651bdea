package allocator

import (
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// One pool gets at most half of each limit. A call that need not wait is subject to none of them.
const (
	maxParkedCalls    = 65536
	maxParkedExpiries = 8192
	maxParkedHandoffs = 16384
	// maxBlockedCalls admits a full batch on one id. Running them costs up to its square.
	maxBlockedCalls = 1024
	// parkingReportDelay is below the latency at which a router would mistake the wait for a queue.
	parkingReportDelay = 50 * time.Millisecond
)

// parkingSlots limits the waiting calls by their source. Expiries must leave room for the requests that they are
// matched with. Handoffs from other shards must not compete with releases that wait for those shards.
type parkingSlots struct {
	calls, expiries, handoffs *quota.Table[*pool]
}

func newParkingSlots() parkingSlots {
	return parkingSlots{quota.NewTable[*pool](maxParkedCalls), quota.NewTable[*pool](maxParkedExpiries), quota.NewTable[*pool](maxParkedHandoffs)}
}

func (slots *parkingSlots) selectTable(current *call) *quota.Table[*pool] {
	switch {
	case current.isScheduledExpiry():
		return slots.expiries
	case current.request.Operation == protocol.OperationHandoff:
		return slots.handoffs
	default:
		return slots.calls
	}
}

// listOwners returns the pools that have waiting calls, sorted by name.
func (slots *parkingSlots) listOwners() (owners []*pool) {
	for _, table := range []*quota.Table[*pool]{slots.calls, slots.expiries, slots.handoffs} {
		owners = slices.AppendSeq(owners, table.RangeOwners())
	}
	slices.SortFunc(owners, func(left, right *pool) int { return strings.Compare(left.name, right.name) })
	return slices.Compact(owners)
}

func (allocator *Allocator) canPark(pool *pool, current *call) bool {
	return allocator.slots.selectTable(current).HasRoom(pool)
}

// parkCall returns a heap copy of a call that must wait. Until it finishes, it alone acts on its id. If the pool
// has no slot left, it rejects the call and returns nil.
func (allocator *Allocator) parkCall(pool *pool, current *call) *call {
	if current.isParked {
		allocator.unparkCall(current)
	} else if !allocator.canPark(pool, current) {
		allocator.rejectCall(pool, current)
		return nil
	}
	return allocator.parkWithoutLimit(pool, current)
}

func (allocator *Allocator) parkWithoutLimit(pool *pool, current *call) *call {
	parked := allocator.takeSlot(pool, current)
	parked.isParked = true
	if parked.request.ID != "" {
		allocator.parkedByID[parked.request.ID] = parked
	}
	return parked
}

// rejectCall leaves a call to be repeated: by its client, by the home shard of a handoff, or by resumeExpiries.
func (allocator *Allocator) rejectCall(pool *pool, current *call) {
	if current.isRejected = true; current.isScheduledExpiry() {
		pool.deferredExpiries = append(pool.deferredExpiries, current.request.ID)
	}
	allocator.completeWithCode(current, protocol.CodeOverloaded)
}

// holdsExcessSlot reports whether a call that can wait for a whole outage should return its slot. Shares become equal
// only where slots turn over.
func (allocator *Allocator) holdsExcessSlot(pool *pool, parked *call) bool {
	return len(parked.blockedCalls) == 0 && allocator.slots.selectTable(parked).ExceedsShare(pool)
}

func (allocator *Allocator) unparkCall(parked *call) {
	parked.isParked = false
	delete(allocator.parkedByID, parked.request.ID)
	allocator.releaseSlot(parked)
	for _, blocked := range parked.blockedCalls {
		allocator.releaseSlot(blocked)
	}
	allocator.resumedCalls = append(allocator.resumedCalls, parked.blockedCalls...)
}

// takeSlot returns a heap copy of a call, which holds a slot of the pool.
func (allocator *Allocator) takeSlot(pool *pool, current *call) *call {
	waiting := new(*current)
	waiting.slotOwner = pool
	allocator.slots.selectTable(waiting).TakeSlot(pool)
	if !waiting.isInternal {
		allocator.unreportedCalls = append(allocator.unreportedCalls, waiting)
	}
	return waiting
}

func (allocator *Allocator) releaseSlot(waiting *call) {
	allocator.slots.selectTable(waiting).ReleaseSlot(waiting.slotOwner)
	waiting.slotOwner = nil
}

// addBlockedCall queues a call until owner has finished. The only internal one is the one expiry of the id.
func (allocator *Allocator) addBlockedCall(owner, current *call) {
	if !current.isInternal && (len(owner.blockedCalls) >= maxBlockedCalls || !allocator.canPark(owner.slotOwner, current)) {
		allocator.rejectCall(owner.slotOwner, current)
		return
	}
	owner.blockedCalls = append(owner.blockedCalls, allocator.takeSlot(owner.slotOwner, current))
}

// timeOutBlockedCalls answers the calls blocked by one that has no timeout of its own.
func (allocator *Allocator) timeOutBlockedCalls(owner *call, timeout time.Duration, code protocol.Code) {
	owner.blockedCalls = slices.DeleteFunc(owner.blockedCalls, func(blocked *call) bool {
		isStale := !blocked.isInternal && allocator.now.Monotonic-blocked.arrivedAt >= timeout
		if isStale {
			allocator.releaseSlot(blocked)
			allocator.completeWithCode(blocked, code)
		}
		return isStale
	})
}

// reportParkedCalls tells routers which pools their slow calls wait for. The timers of those pools drive it.
func (allocator *Allocator) reportParkedCalls() {
	for len(allocator.unreportedCalls) > 0 {
		if oldest := allocator.unreportedCalls[0]; oldest.slotOwner != nil {
			if allocator.now.Monotonic-oldest.arrivedAt < parkingReportDelay {
				return
			}
			allocator.Network.ReportParked(allocator.shard, oldest.caller, oldest.slotOwner.name)
		}
		allocator.unreportedCalls[0] = nil
		allocator.unreportedCalls = allocator.unreportedCalls[1:]
	}
}

// redirectParkedCalls sends every waiting call to the next leader.
func (allocator *Allocator) redirectParkedCalls() {
	calls := allocator.resumedCalls
	for _, pool := range allocator.slots.listOwners() {
		for _, parked := range pool.takeParkedCalls() {
			calls = append(append(calls, parked), parked.blockedCalls...)
		}
	}
	for _, abandoned := range calls {
		if !abandoned.isInternal {
			failpoint.Count("parked_call_redirected")
			allocator.Network.Respond(allocator.shard, abandoned.caller, nil)
		}
	}
	allocator.resumedCalls, allocator.unreportedCalls, allocator.slots = nil, nil, newParkingSlots()
	clear(allocator.parkedByID)
}
