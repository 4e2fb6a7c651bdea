package engine

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// markParked handles a leader's report that a call waits for a pool. The call then counts against that pool and
// not against its shard, and its latency is no sign of overload.
func (router *router) markParked(id uint64, pool string) {
	switch current := router.findCall(id); {
	case current == nil || current.parkedPool != "" || current.isDetached:
	case router.parkedSlots.HasRoom(pool) && router.parkConnection(current.group, pool):
		router.releaseSlot(current)
		router.parkedSlots.TakeSlot(pool)
		current.parkedPool = pool
		current.group.Observer.ObserveParked(current.index)
	default:
		// Not CodeOverloaded, because the leader may still decide the call.
		original := current.copyForDetaching()
		router.respondUnmeasured(current, &protocol.Response{Code: protocol.CodeTimeout})
		router.detachCall(current, &original)
	}
}

// releaseSlot ends a call's count against the limits of its shard, or of its pool.
func (router *router) releaseSlot(current *call) {
	if current.parkedPool != "" {
		router.parkedSlots.ReleaseSlot(current.parkedPool)
		router.unparkConnection(current.group)
		return
	}
	router.activeCount--
	current.home.activeCount--
	if current.isInBurst {
		current.isInBurst = false
		router.burst.endCall(router.engine.now.Monotonic)
	}
	if current.isMeasured {
		current.isMeasured = false
		current.home.pendingCount--
	}
}
