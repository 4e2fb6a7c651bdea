package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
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

// The first attempt has its fence when it is delayed. The retry is refused, by the origin or after a node's audit.
func TestDelayedDeletionIsFencedByTheRefusalOfItsRetry(t *testing.T) {
	for _, isRefusedByOrigin := range []bool{true, false} {
		t.Run(fmt.Sprint(isRefusedByOrigin), func(t *testing.T) {
			scenario := newCheckout(t, 10)
			executeFence := func(rejection protocol.Code) uint32 {
				request := protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: showPool, Query: &protocol.Query{Rejection: rejection}}
				return scenario.expectCode(protocol.CodeOK, 0, request).Response.Claim
			}
			makeFencedDeletion := func() protocol.Request {
				return protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Claim: executeFence(0)}}
			}
			id := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1)).Request.ID
			delayed := makeFencedDeletion()
			if isRefusedByOrigin {
				scenario.expectCode(protocol.CodePoolInUse, 0, makeFencedDeletion())
			} else {
				executeFence(protocol.CodePoolInUse)
			}
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
			scenario.expectCode(protocol.CodeCancelled, 1, delayed)
			scenario.expectCode(protocol.CodeOK, 0, makeFencedDeletion())
		})
	}
}

func TestDeletionsOfAMissingPoolFenceEachOtherOnlyOnceItExists(t *testing.T) {
	scenario := newCheckout(t, 10)
	deletion := protocol.Request{Operation: protocol.OperationDeletePool, Pool: absentPool, Query: &protocol.Query{Force: true, Claim: 1}}
	scenario.expectCode(protocol.CodePoolNotFound, 0, deletion)
	scenario.expectCode(protocol.CodePoolNotFound, 1, deletion)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: absentPool})
	scenario.expectCode(protocol.CodeCancelled, 1, deletion)
}

func TestWaitingDeletionIsFencedByALaterRefusal(t *testing.T) {
	scenario := newCheckout(t, 6000)
	origin := scenario.GetLeader(scenario.GetCluster().GetOrigin(showPool))
	waiting := scenario.Submit(origin, protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Claim: 1}}, nil)
	scenario.RunFor(5 * time.Millisecond) // It is gathering the units of the other sites.
	scenario.submitOnce(origin, protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: showPool, Query: &protocol.Query{Rejection: protocol.CodePoolInUse}})
	scenario.WaitForResponses(waiting)
	scenario.require(waiting.Response.Code == protocol.CodeCancelled, "%v, expected cancelled", waiting)
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), 1))
}

func TestFenceIsNoOlderThanTheLastRefusalOrTheLeader(t *testing.T) {
	scenario := newCheckout(t, 10)
	expectAge := func(rejection protocol.Code, minAge, maxAge time.Duration) {
		t.Helper()
		request := protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: showPool, Query: &protocol.Query{Rejection: rejection}}
		age := time.Duration(scenario.expectCode(protocol.CodeOK, 0, request).Response.Report.AgeMillis) * time.Millisecond
		scenario.require(minAge <= age && age <= maxAge, "age=%v, expected %v to %v", age, minAge, maxAge)
	}
	scenario.RunFor(time.Minute)
	expectAge(protocol.CodePoolInUse, 0, 0)
	scenario.RunFor(time.Minute)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{ // Another deletion, at the same origin.
		Operation: protocol.OperationFenceDeletion, Pool: showPool, Query: &protocol.Query{Force: true, Rejection: protocol.CodePoolNotFound},
	})
	expectAge(0, time.Minute, time.Minute+time.Second)
	scenario.Crash(scenario.GetLeader(scenario.GetCluster().GetOrigin(showPool)))
	scenario.RunFor(15 * time.Second)
	expectAge(0, 0, 16*time.Second)
}

// The network or an intermediary delivers the first attempt after its retry was refused, and without its caller's close.
func TestKnownBugDeletionThatArrivesAfterTheRefusalOfItsRetry(t *testing.T) {
	knownbug.ExpectFailure(t, "expected the pool to exist", func(t *testing.T) {
		scenario := newCheckout(t, 10)
		id := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1)).Request.ID
		scenario.expectCode(protocol.CodePoolInUse, 0, makeDeletion(false))
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
		fence := scenario.Execute(1, protocol.Request{Operation: protocol.OperationFenceDeletion, Pool: showPool, Query: &protocol.Query{}})
		scenario.Execute(1, protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Claim: fence.Response.Claim}})
		grant := scenario.Execute(0, makeGrant(scenario.MakeID(0), 1))
		scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected the pool to exist", grant)
	})
}
