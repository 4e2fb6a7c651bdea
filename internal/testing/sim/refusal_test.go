package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The first attempt waits in a paused node, the retry is refused, and then the reason for the refusal ends.
func TestDelayedAttemptGetsTheRefusalOfItsRetry(t *testing.T) {
	const id, latePool = "@s0:order", "late"
	creation := protocol.Request{Operation: protocol.OperationCreatePool, Pool: latePool, Quantity: 10}
	makeLateClaim := func(operation protocol.Operation, quantity int64) protocol.Request {
		return protocol.Request{Operation: operation, ID: id, Pool: latePool, Quantity: quantity}
	}
	for name, test := range map[string]struct {
		write, next       protocol.Request
		refusal, nextCode protocol.Code
	}{
		"grant":            {makeLateClaim(protocol.OperationGrant, 2), creation, protocol.CodePoolNotFound, protocol.CodeOK},
		"raise":            {makeLateClaim(protocol.OperationAdjust, 2), creation, protocol.CodePoolNotFound, protocol.CodeOK},
		"decrease":         {makeLateClaim(protocol.OperationAdjust, -2), creation, protocol.CodePoolNotFound, protocol.CodeOK},
		"corrected pool":   {makeLateClaim(protocol.OperationGrant, 2), makeGrant(id, 2), protocol.CodePoolNotFound, protocol.CodeOK},
		"excessive raise":  {makeAdjustment(id, protocol.MaxUnits-9), makeAdjustment("@s0:other", -1), protocol.CodeLimitTooLarge, protocol.CodeOK},
		"release":          {makeRelease(id, "", 0), makeGrant(id, 2), protocol.CodeGrantNotFound, protocol.CodeCancelled},
		"release with id":  {makeRelease(id, "refund", 1), makeGrant(id, 2), protocol.CodeGrantNotFound, protocol.CodeCancelled},
		"confirm":          {protocol.Request{Operation: protocol.OperationConfirm, ID: id}, makeHold(id, 2, time.Minute), protocol.CodeGrantNotFound, protocol.CodeCancelled},
		"reused refund id": {makeRelease("@s0:sale", "refund", 2), makeRelease("@s0:sale", "refund", 1), protocol.CodeReleaseExceedsGrant, protocol.CodeOK},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newCheckout(t, 10)
			scenario.expectCode(protocol.CodeOK, 0, makeGrant("@s0:sale", 1))
			pausedNode := scenario.ListSiteNodes(1)[0]
			scenario.Pause(pausedNode)
			delayed := scenario.Submit(pausedNode, test.write, nil)
			scenario.expectCode(test.refusal, 0, test.write)
			scenario.expectCode(test.nextCode, 0, test.next)
			scenario.Resume(pausedNode)
			scenario.WaitForResponses(delayed)
			scenario.require(!delayed.IsFinal() || delayed.Response.Code == test.refusal, "%v, expected %s", delayed, codeNames[test.refusal])
			repeat := scenario.expectCode(test.refusal, 1, test.write)
			scenario.require(repeat.Response.Replayed, "%v, expected a replay", repeat)
			scenario.finish()
		})
	}
}

func TestRepeatedDeletionIsAReplayOnlyIfThePoolExisted(t *testing.T) {
	scenario := newCheckout(t, 10)
	deletion := makeDeletion(true)
	scenario.expectCode(protocol.CodeOK, 0, deletion)
	repeat := scenario.expectCode(protocol.CodePoolNotFound, 0, deletion)
	deletion.Pool = absentPool
	unknown := scenario.expectCode(protocol.CodePoolNotFound, 0, deletion)
	scenario.require(repeat.Response.Replayed && !unknown.Response.Replayed, "%v and %v, expected only the first to be a replay", repeat, unknown)
}
