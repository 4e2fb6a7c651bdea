package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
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

// callTable holds the calls that wait. A running call completes at once, is parked until a pool can serve it, or is blocked
// behind a parked call. A blocked call is resumed, and runs again, when that call completes.
type callTable struct {
	*leader
	// parkedByID holds the call that currently has each id to itself.
	parkedByID   map[string]*call
	slots        parkingSlots
	resumedCalls []*call
	// unreportedCalls took a slot less than parkingReportDelay ago, oldest first.
	unreportedCalls []*call
}

// parkingSlots limits the waiting calls by their source. Expiries must leave room for the requests that they are
// matched with. Handoffs from other shards must not compete with releases that wait for those shards.
type parkingSlots struct {
	calls, expiries, handoffs *quota.Table[*pool]
	// overflow only counts: see moveToOverflow.
	overflow *quota.Table[*pool]
	// cartWaiters applies in addition to calls.
	cartWaiters cartLimit
}

func newParkingSlots() parkingSlots {
	return parkingSlots{
		calls: quota.NewTable[*pool](maxParkedCalls), expiries: quota.NewTable[*pool](maxParkedExpiries), handoffs: quota.NewTable[*pool](maxParkedHandoffs),
		overflow: quota.NewTable[*pool](0), cartWaiters: cartLimit{Table: quota.NewTable[*pool](maxCartWaiters)},
	}
}

func (slots *parkingSlots) selectTable(current *call) *quota.Table[*pool] {
	switch {
	case current.isInOverflow:
		return slots.overflow
	case current.isScheduledExpiry():
		return slots.expiries
	case current.request.Operation == protocol.OperationHandoff:
		return slots.handoffs
	default:
		return slots.calls
	}
}

func (calls *callTable) canPark(pool *pool, current *call) bool {
	return calls.slots.selectTable(current).HasRoom(pool)
}

// parkCall returns a heap copy of a call that must wait. Until it finishes, it alone acts on its id. If the pool
// has no slot left, it rejects the call and returns nil.
func (calls *callTable) parkCall(pool *pool, current *call) *call {
	if current.isParked {
		calls.unparkCall(current)
	} else if !calls.canPark(pool, current) {
		calls.rejectCall(pool, current)
		return nil
	}
	return calls.parkWithoutLimit(pool, current)
}

func (calls *callTable) parkWithoutLimit(pool *pool, current *call) *call {
	parked := calls.takeSlot(pool, current)
	parked.isParked = true
	if parked.request.ID != "" {
		calls.parkedByID[parked.request.ID] = parked
	}
	return parked
}

// rejectCall leaves a call to be repeated: by its client, by the home shard of a handoff, or by resumeExpiries.
func (calls *callTable) rejectCall(pool *pool, current *call) {
	if current.isRejected = true; current.isScheduledExpiry() {
		pool.deferredExpiries = append(pool.deferredExpiries, current.request.ID)
	}
	calls.completeWithCode(current, protocol.CodeOverloaded)
}

// holdsExcessSlot reports whether a call that can wait for a whole outage should return its slot. Shares become equal
// only where slots turn over.
func (calls *callTable) holdsExcessSlot(pool *pool, parked *call) bool {
	return len(parked.blockedCalls) == 0 && calls.slots.selectTable(parked).ExceedsShare(pool)
}

func (calls *callTable) unparkCall(parked *call) {
	parked.isParked = false
	delete(calls.parkedByID, parked.request.ID)
	if parked.cart != nil {
		calls.slots.cartWaiters.ReleaseSlots(parked.slotOwner, parked.cart.waiterCount)
		calls.slots.cartWaiters.optionCount -= parked.cart.optionCount
		parked.cart.waiterCount, parked.cart.optionCount = 0, 0
	}
	calls.releaseSlot(parked)
	calls.pools.touchCart(parked.cart)
	for _, blocked := range parked.blockedCalls {
		calls.releaseSlot(blocked)
	}
	calls.resumedCalls = append(calls.resumedCalls, parked.blockedCalls...)
}

// detachCall ends the wait of a call without a response, and returns a copy that holds no slot.
func (calls *callTable) detachCall(current *call) *call {
	if current.isParked {
		calls.unparkCall(current)
	}
	return &call{caller: current.caller, request: current.request, arrivedAt: current.arrivedAt, choice: current.choice, isRestarted: true}
}

// restartCall runs a parked call again, before those that it has blocked.
func (calls *callTable) restartCall(parked *call) {
	index := len(calls.resumedCalls)
	restarted := calls.detachCall(parked)
	calls.resumedCalls = slices.Insert(calls.resumedCalls, index, restarted)
}

// restartCallLast runs a parked call again as a new one, after those that it has blocked.
func (calls *callTable) restartCallLast(parked *call) {
	restarted := calls.detachCall(parked)
	restarted.arrivedAt, restarted.isRestarted = calls.now.Monotonic, false
	calls.resumedCalls = append(calls.resumedCalls, restarted)
}

// takeSlot returns a heap copy of a call, which holds a slot of the pool.
func (calls *callTable) takeSlot(pool *pool, current *call) *call {
	waiting := new(*current)
	waiting.slotOwner = pool
	calls.slots.selectTable(waiting).TakeSlot(pool)
	if !waiting.isInternal {
		calls.unreportedCalls = append(calls.unreportedCalls, waiting)
	}
	return waiting
}

func (calls *callTable) releaseSlot(waiting *call) {
	calls.slots.selectTable(waiting).ReleaseSlot(waiting.slotOwner)
	waiting.slotOwner = nil
}

// addBlockedCall queues a call until owner has finished. The only internal one is the one expiry of the id. It stays last,
// because it is queued at the hold's deadline, and a confirm is timely until the real expiry.
func (calls *callTable) addBlockedCall(owner, current *call) {
	if !current.isInternal && (len(owner.blockedCalls) >= maxBlockedCalls || !calls.canPark(owner.slotOwner, current)) {
		// The rejection of a copy would end the router's detached call. The earlier copy gets the response.
		isCopy := func(blocked *call) bool { return !blocked.isInternal && blocked.caller == current.caller }
		if !current.request.Operation.PreventsExpiry() || !slices.ContainsFunc(owner.blockedCalls, isCopy) {
			calls.rejectCall(owner.slotOwner, current)
		}
		return
	}
	current.isRestarted = false // The owner may be a copy of it.
	index := len(owner.blockedCalls)
	if index > 0 && owner.blockedCalls[index-1].isInternal {
		index--
	}
	owner.blockedCalls = slices.Insert(owner.blockedCalls, index, calls.takeSlot(owner.slotOwner, current))
}

// timeOutBlockedCalls responds to the calls blocked by one that has no timeout of its own. record is that of the owner's id, or nil.
//
// The first attempt of a timely confirm or extension stays, because a repeat may be late. Its router responds to the caller, and
// detaches it. A response would end a detached call, so that stays also behind a repeat, and its further copies get none.
func (calls *callTable) timeOutBlockedCalls(owner *call, record *ledger.Record, timeout time.Duration, code protocol.Code) {
	keptKeys, keptCallers := map[protocol.CompletionKey]bool{}, map[Caller]bool{}
	owner.blockedCalls = slices.DeleteFunc(owner.blockedCalls, func(blocked *call) bool {
		if blocked.isInternal || calls.now.Monotonic-blocked.arrivedAt < timeout {
			return false
		}
		isCopy := keptCallers[blocked.caller]
		if !isCopy && calls.isTimelyCompletion(blocked, record) {
			if key := blocked.request.MakeCompletionKey(); !keptKeys[key] || blocked.request.DetachedAge != 0 {
				keptKeys[key], keptCallers[blocked.caller] = true, true
				return false
			}
		}
		if calls.releaseSlot(blocked); !isCopy {
			calls.completeWithCode(blocked, code)
		}
		return true
	})
}

// isTimelyCompletion reports whether a waiting call would prevent the expiry of record, which may be nil.
func (calls *callTable) isTimelyCompletion(blocked *call, record *ledger.Record) bool {
	return blocked.request.Operation.PreventsExpiry() && record != nil && record.State == protocol.StateHeld &&
		!calls.isOverdueFor(blocked, record) && !calls.isLateDuringGrace(blocked, record) && calls.getAgeSinceReceipt(blocked) < timing.DetachedCallTimeout
}

// reportParkedCalls tells routers which pools their slow calls wait for. The timers of those pools drive it.
func (calls *callTable) reportParkedCalls() {
	for len(calls.unreportedCalls) > 0 {
		if oldest := calls.unreportedCalls[0]; oldest.slotOwner != nil {
			if calls.now.Monotonic-oldest.arrivedAt < parkingReportDelay {
				return
			}
			calls.Network.ReportParked(calls.shard, oldest.caller, oldest.slotOwner.name)
		}
		calls.unreportedCalls[0] = nil
		calls.unreportedCalls = calls.unreportedCalls[1:]
	}
}

// redirectParkedCalls sends every waiting call to the next leader.
func (calls *callTable) redirectParkedCalls() {
	waiting, parkedCalls := calls.resumedCalls, calls.core.takeWaitingCalls()
	for _, pool := range calls.pools.listBusyPools() {
		parkedCalls = append(parkedCalls, pool.takeParkedCalls()...)
	}
	for _, parked := range parkedCalls {
		if parked.isParked { // A cart is listed in each of its pools.
			parked.isParked = false
			waiting = append(append(waiting, parked), parked.blockedCalls...)
		}
	}
	for _, abandoned := range waiting {
		if !abandoned.isInternal {
			failpoint.Count("parked_call_redirected")
			calls.Network.Respond(calls.shard, abandoned.caller, nil)
		}
	}
	calls.resumedCalls, calls.unreportedCalls, calls.slots = nil, nil, newParkingSlots()
	clear(calls.parkedByID)
}
