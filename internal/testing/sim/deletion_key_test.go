package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func makeKeyedDeletion(key string, rejection protocol.Code) protocol.Request {
	request := makeDeletion(false)
	request.Query.DeletionKey, request.Query.Rejection = key, rejection
	return request
}

// The retry is refused by the origin, or by a node's audit. The first attempt arrives once the pool is empty, at a new leader.
func TestDeletionThatArrivesAfterTheRefusalOfItsRetryHasNoEffect(t *testing.T) {
	for _, key := range []string{"", "first"} {
		for _, rejection := range []protocol.Code{0, protocol.CodePoolInUse} {
			t.Run(fmt.Sprintf("key=%s,rejection=%d", key, rejection), func(t *testing.T) {
				scenario := newCheckout(t, 10)
				id := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1)).Request.ID
				scenario.expectCode(protocol.CodePoolInUse, 0, makeKeyedDeletion(key, rejection))
				scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
				scenario.Crash(scenario.GetLeader(scenario.GetCluster().GetOrigin(showPool)))
				scenario.expectCode(protocol.CodePoolInUse, 1, makeKeyedDeletion(key, 0))
				scenario.expectCode(protocol.CodeOK, 0, makeKeyedDeletion("second", 0))
			})
		}
	}
}

func TestDeletionOfAMissingPoolCannotDeleteItLater(t *testing.T) {
	for key, expected := range map[string]protocol.Code{"": protocol.CodePoolExists, "first": protocol.CodePoolNotFound} {
		t.Run("key="+key, func(t *testing.T) {
			scenario := newCheckout(t, 10)
			deletion := protocol.Request{Operation: protocol.OperationDeletePool, Pool: absentPool, Query: &protocol.Query{Force: true, DeletionKey: key}}
			scenario.expectCode(protocol.CodePoolNotFound, 0, deletion)
			scenario.expectCode(protocol.CodePoolNotFound, 1, deletion)
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: absentPool})
			scenario.expectCode(expected, 1, deletion)
		})
	}
}

func TestWaitingDeletionGetsTheRefusalOfItsRetry(t *testing.T) {
	scenario := newCheckout(t, 6000)
	origin := scenario.GetLeader(scenario.GetCluster().GetOrigin(showPool))
	waiting := scenario.Submit(origin, makeKeyedDeletion("first", 0), nil)
	scenario.RunFor(5 * time.Millisecond) // It is gathering the units of the other sites.
	scenario.submitOnce(origin, makeKeyedDeletion("first", protocol.CodePoolNotFound))
	scenario.WaitForResponses(waiting)
	scenario.require(waiting.Response.Code == protocol.CodePoolNotFound, "%v, expected the retry's refusal", waiting)
	scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), 1))
}

func TestDeletionKeysKeepTheirResultsAfterTheDeletion(t *testing.T) {
	scenario := newCheckout(t, 10)
	id := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1)).Request.ID
	scenario.expectCode(protocol.CodePoolInUse, 0, makeKeyedDeletion("", 0))
	scenario.expectCode(protocol.CodePoolInUse, 0, makeKeyedDeletion("first", 0))
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
	scenario.expectCode(protocol.CodeOK, 0, makeKeyedDeletion("second", 0))
	scenario.RunFor(time.Minute) // The replicas compact.
	scenario.expectCode(protocol.CodePoolInUse, 1, makeKeyedDeletion("first", 0))
	repeat := scenario.expectCode(protocol.CodeOK, 1, makeKeyedDeletion("second", protocol.CodePoolNotFound))
	scenario.require(repeat.Response.Replayed, "%v, expected a replay", repeat)
	scenario.expectCode(protocol.CodePoolNotFound, 1, makeKeyedDeletion("third", 0))
	scenario.expectCode(protocol.CodePoolNotFound, 1, makeKeyedDeletion("", 0))
}

func TestRefusalOfAnUnforcedDeletionStopsNoForcedOne(t *testing.T) {
	scenario := newCheckout(t, 10)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 1))
	scenario.expectCode(protocol.CodePoolInUse, 0, makeKeyedDeletion("", 0))
	forced := makeKeyedDeletion("", 0)
	forced.Query.Force = true
	scenario.expectCode(protocol.CodeOK, 0, forced)
}
