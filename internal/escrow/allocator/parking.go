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
	// maxFollowers admits a full batch on one id. Running them costs up to its square.
	maxFollowers = 1024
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

// park returns a heap copy of a call that must wait. Until it finishes, it alone acts on its id. If the pool
// has no slot left, park rejects the call and returns nil.
func (allocator *Allocator) park(pool *pool, current *call) *call {
	if current.isParked {
		allocator.unpark(current)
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
	allocator.finishWithCode(current, protocol.CodeOverloaded)
}

func (allocator *Allocator) unpark(parked *call) {
	parked.isParked = false
	delete(allocator.parkedByID, parked.request.ID)
	allocator.releaseSlot(parked)
	for _, follower := range parked.followers {
		allocator.releaseSlot(follower)
	}
	allocator.resumedCalls = append(allocator.resumedCalls, parked.followers...)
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

// addFollower queues a call until owner has finished. The only internal follower is the one expiry of the id.
func (allocator *Allocator) addFollower(owner, current *call) {
	if !current.isInternal && (len(owner.followers) >= maxFollowers || !allocator.canPark(owner.slotOwner, current)) {
		allocator.rejectCall(owner.slotOwner, current)
		return
	}
	owner.followers = append(owner.followers, allocator.takeSlot(owner.slotOwner, current))
}

// timeOutFollowers answers the followers of a call that has no timeout of its own.
func (allocator *Allocator) timeOutFollowers(owner *call, timeout time.Duration, code protocol.Code) {
	owner.followers = slices.DeleteFunc(owner.followers, func(follower *call) bool {
		isStale := !follower.isInternal && allocator.now.Monotonic-follower.arrivedAt >= timeout
		if isStale {
			allocator.releaseSlot(follower)
			allocator.finishWithCode(follower, code)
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
			calls = append(append(calls, parked), parked.followers...)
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
