package allocator

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Amendments" in spec/orders.md.

// amendment waits for its additions like a cart.
type amendment struct {
	*ledger.Amendment
	// expiresAt is when the hold is due, or deadline.Never.
	expiresAt time.Duration
	// apply completes a detached call, or starts its removals.
	apply func(*call, *ledger.Amendment)
}

func (editor *grantEditor) executeAmendment(current *call, record *ledger.Record) {
	request, decider := &current.request, editor.releaser.decider
	saved, isReplay, err := editor.ledger.GetAmendment(request, record)
	switch {
	case editor.recordError(err):
	case isReplay && !saved.MatchesRequest(request):
		editor.calls.completeWithCode(current, protocol.CodeIDConflict)
	case isReplay:
		editor.completeWithState(current, &protocol.Response{Code: saved.Code, Replayed: true, Grant: saved.Grant}, record)
	case editor.calls.rejectStaleCall(current, record.Channel), editor.rejectIfSpaceIsLow(current, protocol.SpaceRefusesIDs):
	case record.Remaining == 0 || record.State != cmp.Or(request.Cart.RequiredState, record.State):
		code := getHoldCode(record)
		if record.IsCancelled {
			code = protocol.CodeCancelled
		} else if code == protocol.CodeOK {
			code = protocol.CodeHeld
		}
		decider.refuseAmendment(current, record, code, "")
	case record.FindExcessRemoval(request) != "":
		editor.calls.failForPool(current, editor.pools.touchPool(record.FindExcessRemoval(request)), protocol.CodeReleaseExceedsGrant)
	default:
		editor.startAmendment(current, record)
	}
}

func (editor *grantEditor) startAmendment(current *call, record *ledger.Record) {
	// An exchange from a child into its parent needs no free unit of the parent, so acquireCart would not check it.
	for _, item := range current.request.Cart.Items {
		if item.Quantity > 0 && editor.ledger.GetPool(item.Pool).IsDeleted() {
			editor.calls.failForPool(current, editor.pools.touchPool(item.Pool), protocol.CodePoolNotFound)
			return
		}
	}
	plan, code := ledger.PlanAmendment(&current.request, record, editor.ledger.GetAncestors)
	if code != protocol.CodeOK {
		editor.calls.completeWithCode(current, code)
		return
	}
	// The removals cannot be rejected later, because the additions may be the match of a release.
	for _, removal := range plan.ListRemovals() {
		if !editor.core.admitRemoval(current, editor.pools.touchPool(removal.Pool), removal.Quantity) {
			return
		}
	}
	current.amendment = &amendment{Amendment: plan, expiresAt: deadline.Never, apply: editor.applyAmendment}
	if record.State == protocol.StateHeld {
		current.amendment.expiresAt = editor.now.Monotonic + editor.getTimeToExpiry(record)
	}
	editor.core.acquireUnits(current)
}

func (editor *grantEditor) applyAmendment(current *call, plan *ledger.Amendment) {
	if result := editor.ledger.Amend(&current.request, plan); len(plan.ListRemovals()) == 0 {
		editor.calls.completeCall(current, &protocol.Response{Code: protocol.CodeOK, Grant: result})
	} else {
		editor.releaser.releaseUnits(current, &plan.Record, 0)
	}
}

// refuseAmendment saves code, with the pool that is its reason or "".
func (decider *decider) refuseAmendment(current *call, record *ledger.Record, code protocol.Code, pool string) {
	response := protocol.Response{Code: code, Grant: protocol.Grant{Pool: pool, State: decider.ledger.GetStateBeforeRelease(record), Version: record.Version}}
	decider.ledger.PutAmendment(&current.request, record, code, response.Grant)
	decider.calls.completeCall(current, &response)
}
