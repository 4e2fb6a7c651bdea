package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/quota"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Outages" in spec/expiry.md. A leader cannot distinguish the repeat of a timely confirm from a late confirm. The router
// therefore keeps sending the original, with its time of receipt, after its caller has got a retryable response.

const (
	// maxDetachedCalls and MaxCalls together fit in slotBits.
	maxDetachedCalls = 32768
	// A settlement's export must begin this much earlier: see "Settle" in docs/runbook.md.
	detachedCallTimeout = 2 * time.Minute
)

// detachedCalls counts the calls without a caller, by shard.
type detachedCalls struct {
	slots *quota.Table[*route]
	// keys keeps a caller's repeats from taking further slots.
	keys map[detachedCallKey]bool
}

type detachedCallKey struct {
	id, releaseID string
	scope         protocol.GrantScope
}

func newDetachedCalls() detachedCalls {
	return detachedCalls{slots: quota.NewTable[*route](maxDetachedCalls), keys: map[detachedCallKey]bool{}}
}

func makeDetachedCallKey(request *protocol.Request) detachedCallKey {
	key := detachedCallKey{id: request.ID, releaseID: request.ReleaseID}
	if request.Scope != nil {
		key.scope = *request.Scope
	}
	return key
}

// abandonCall responds with code to a call that its shard has not responded to. A confirm or an extension then continues as a
// detached call, in the same slot and with the same id.
func (router *router) abandonCall(current *call, code protocol.Code) {
	original, detached := *current, &router.detached
	router.respond(current, &protocol.Response{Code: code})
	key := makeDetachedCallKey(&original.request)
	if original.isDetached || !original.request.Operation.PreventsExpiry() || detached.keys[key] || !detached.slots.HasRoom(original.home) {
		return
	}
	if router.engine.GetClusterVersion() < protocol.Version9 { // An older leader would apply the call to a reused id.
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
	delete(detached.keys, makeDetachedCallKey(&current.request))
	detached.slots.ReleaseSlot(current.home)
}
