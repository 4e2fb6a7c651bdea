package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// Two unanswered carts of one id share the pool "a". The confirm's response shows that the second took effect.
func TestResponseSelectsAmongUnansweredCartsWithACommonPool(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		t.Run(fmt.Sprint("is_reused=", isReused), func(t *testing.T) {
			scenario, _, _ := newFridayOrder(t, 2)
			for _, pool := range []string{"a", "b", "c", "d", "e"} {
				scenario.createPoolAt(0, pool, 10)
			}
			scenario.RunFor(witnessDelay)
			scenario.dropCopyMessages(0)
			id := scenario.MakeID(0)
			cart := makeCart(id, 0, 1, "a", "c")
			scenario.expectCode(protocol.CodeOK, 0, cart)
			lines := []disaster.RecordedCall{makeUnansweredCall(makeCart(id, 0, 1, "a", "b")), makeUnansweredCall(cart)}
			requests, expectedRemaining := []protocol.Request{{Operation: protocol.OperationConfirm, ID: id}}, int64(2)
			if isReused {
				requests, expectedRemaining = append(requests, makeForcedDeletion("a"), makeForcedDeletion("c"), makeChoice(id, 2, 2, "d", "e"),
					makeAmendment(id, "addition", map[string]int64{"b": 1}), makeForcedDeletion("d"), makeForcedDeletion("b")), 3
			}
			for _, request := range requests {
				lines = append(lines, scenario.recordWrite(0, request))
			}
			scenario.network.observePacket = nil
			scenario.replaceSite(0)
			scenario.settle(makeFile(lines...))
			grant := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
			scenario.require(grant.Cart != nil && len(grant.Cart.Items) == 2, "grant=%+v, expected item_count=2", grant)
			remaining := grant.Cart.Items[0].Remaining + grant.Cart.Items[1].Remaining
			scenario.require(remaining == expectedRemaining, "remaining=%d, expected %d", remaining, expectedRemaining)
		})
	}
}

// The release's response fits both carts. See journal/bug-settlement-of-overlapping-unanswered-carts.md.
func TestKnownBugSettlementGuessesAmongUnansweredCarts(t *testing.T) {
	knownbug.ExpectFailure(t, "has the other cart's pools", func(t *testing.T) {
		scenario, _, _ := newFridayOrder(t, 2)
		for _, pool := range []string{"a", "b", "c"} {
			scenario.createPoolAt(0, pool, 10)
		}
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		id := scenario.MakeID(0)
		cart, release := makeCart(id, 0, 3, "a", "b"), makeRelease(id, "refund", 1)
		release.Pool = "a"
		scenario.expectCode(protocol.CodeOK, 0, cart)
		refund := scenario.recordWrite(0, release)
		refund.Response.Grant = protocol.Grant{Remaining: refund.Response.Grant.Remaining} // The API's body has no items.
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		if _, err := scenario.Settle(makeFile(makeUnansweredCall(makeCart(id, 0, 3, "a", "c")), makeUnansweredCall(cart), refund)); err != nil {
			return // The file is ambiguous, so a refusal is right.
		}
		grant := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
		scenario.require(grant.Cart.Items[1].Pool == "b", "cart=%+v has the other cart's pools", grant.Cart)
	})
}
