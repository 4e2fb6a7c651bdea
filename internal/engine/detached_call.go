package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Outages" in spec/expiry.md. A leader cannot distinguish the repeat of a timely confirm from a late confirm. The router
// therefore keeps sending the original, with its time of receipt, after its caller has got a retryable response.

// maxDetachedCalls and MaxCalls together fit in slotBits.
const maxDetachedCalls = 32768

// detachedCalls counts the calls without a caller, by shard.
type detachedCalls struct {
	slots *quota.Table[*route]
	// keys keeps a caller's repeats from taking further slots.
	keys map[protocol.CompletionKey]bool
}

func newDetachedCalls() detachedCalls {
	return detachedCalls{slots: quota.NewTable[*route](maxDetachedCalls), keys: map[protocol.CompletionKey]bool{}}
}

// abandonCall responds with code to a call that its shard has not responded to, and detaches it.
func (router *router) abandonCall(current *call, code protocol.Code) {
	original := current.copyForDetaching()
	router.respond(current, &protocol.Response{Code: code})
	router.detachCall(current, &original)
}

// copyForDetaching must precede the response, after which the group may reuse the request.
func (current *call) copyForDetaching() call {
	original := *current
	original.request = new(*current.request)
	return original
}

// detachCall continues a confirm or an extension with the same id. It must directly follow the response that has freed current, the slot of original.
func (router *router) detachCall(current, original *call) {
	key, detached := original.request.MakeCompletionKey(), &router.detached
	if original.isDetached || !original.request.Operation.PreventsExpiry() || detached.keys[key] || !detached.slots.HasRoom(original.home) {
		return
	}
	detached.keys[key] = true
	detached.slots.TakeSlot(original.home)
	router.freeSlots = router.freeSlots[:len(router.freeSlots)-1]
	*current = call{
		id: original.id, state: callUnsent, request: original.request, route: original.route, home: original.home, startedAt: original.startedAt, isDetached: true,
	}
}

// updateDetachedAge must precede each send.
func (current *call) updateDetachedAge(now time.Duration) {
	if current.isDetached {
		current.request.DetachedAge = max(now-current.startedAt, time.Nanosecond)
	}
}

func (detached *detachedCalls) releaseSlot(current *call) {
	delete(detached.keys, current.request.MakeCompletionKey())
	detached.slots.ReleaseSlot(current.home)
}
