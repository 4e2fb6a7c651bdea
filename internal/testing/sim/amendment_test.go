package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeAmendment(id, amendmentID string, changes map[string]int64) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationAmend, ID: id, ReleaseID: amendmentID, Cart: &protocol.Cart{}}
	for _, pool := range slices.Sorted(maps.Keys(changes)) {
		request.Cart.Items = append(request.Cart.Items, protocol.Item{Pool: pool, Quantity: changes[pool]})
	}
	return request
}

func (scenario *scenario) expectReplays(originals []*Call) {
	scenario.t.Helper()
	for _, original := range originals {
		replay := scenario.expectCode(original.Response.Code, 0, original.Request)
		scenario.require(replay.Response.Replayed && reflect.DeepEqual(replay.Response.Grant, original.Response.Grant), "%v has grant=%+v, expected a replay of %+v",
			replay, replay.Response.Grant, original.Response.Grant)
	}
}

func TestExchangeNeedsNoUnitOfAFullParent(t *testing.T) {
	scenario := newVenue(t, 2, 2)
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "circle", 2))
	scenario.expectRefusal(protocol.CodeSoldOut, showPool, makeAmendment(id, "a", map[string]int64{"stalls": 2, "circle": -1}))
	scenario.expectRefusal(protocol.CodeReleaseExceedsGrant, "circle", makeAmendment(id, "b", map[string]int64{"stalls": 1, "circle": -3}))
	scenario.expectRefusal(protocol.CodeReleaseExceedsGrant, showPool, makeAmendment(id, "b", map[string]int64{showPool: -1}))
	scenario.expectRefusal(protocol.CodePoolNotFound, "absent", makeAmendment(id, "b", map[string]int64{"absent": 1, "circle": -1}))
	scenario.expectCode(protocol.CodeIDConflict, 0, makeAmendment(id, "a", map[string]int64{"stalls": 1, "circle": -1}))
	scenario.expectAllocated(map[string]int64{"stalls": 0, "circle": 2, showPool: 2})
	grant := scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, "c", map[string]int64{"stalls": 2, "circle": -2})).Response.Grant
	expected := []protocol.Item{{Pool: "circle", Quantity: 2}, {Pool: "stalls", Quantity: 2, Remaining: 2}}
	scenario.require(slices.Equal(listGrantItems(&grant), expected), "items=%v, expected %v", listGrantItems(&grant), expected)
	scenario.expectAllocated(map[string]int64{"stalls": 2, "circle": 0, showPool: 2})
	grant = scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, "d", map[string]int64{"stalls": -2})).Response.Grant
	scenario.require(grant.State == protocol.StateReleased, "grant=%+v, expected a released one", grant)
	scenario.expectCode(protocol.CodeReleased, 0, makeAmendment(id, "e", map[string]int64{"stalls": 1}))
	scenario.finish()
}

// amendAroundOtherWrites returns calls whose replays must not show the later ones.
func (scenario *scenario) amendAroundOtherWrites(id string) (calls []*Call) {
	conditional := func(amendmentID string, state protocol.State) protocol.Request {
		request := makeAmendment(id, amendmentID, map[string]int64{"circle": 1})
		request.Cart.RequiredState = state
		return request
	}
	for _, request := range []protocol.Request{
		makeHold(id, 3, time.Hour), makeRelease(id, "a", 1), makeExtension(id, "a", time.Minute), conditional("a", protocol.StateHeld), makeExtension(id, "b", time.Minute),
		{Operation: protocol.OperationRelease, ID: id, Pool: "circle"}, makeAmendment(id, "b", map[string]int64{"circle": 2, showPool: -1}),
		{Operation: protocol.OperationConfirm, ID: id}, conditional("c", protocol.StateConfirmed), makeAmendment(id, "d", map[string]int64{"stalls": 1, "circle": -2}),
	} {
		calls = append(calls, scenario.expectCode(protocol.CodeOK, 0, request))
	}
	scenario.expectCode(protocol.CodeConfirmed, 0, conditional("e", protocol.StateHeld))
	return calls
}

func TestReplaysIgnoreLaterAmendments(t *testing.T) {
	scenario := newVenue(t, 40, 40)
	id := scenario.MakeID(0)
	calls := scenario.amendAroundOtherWrites(id)
	scenario.expectReplays(calls)
	scenario.expectAllocated(map[string]int64{"stalls": 1, "circle": 1, showPool: 3})
	scenario.finish()
}

func TestRefusedReleaseStaysRefusedAfterAnAmendmentAddsItsPool(t *testing.T) {
	scenario := newVenue(t, 4, 4)
	id := scenario.MakeID(0)
	release := protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: "stalls"}
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "circle", 1))
	scenario.expectCode(protocol.CodePoolNotInGrant, 0, release)
	scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, "a", map[string]int64{"stalls": 1}))
	scenario.expectCode(protocol.CodePoolNotInGrant, 0, release)
	scenario.finish()
}

func TestHoldExpiresWhileItsAmendmentWaits(t *testing.T) {
	scenario := newVenue(t, 4, 4)
	scenario.createPoolAt(1, "remote", 1)
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makeHold(id, 1, 300*time.Millisecond))
	scenario.Partition(scenario.ListSiteNodes(1))
	call := scenario.submitOnce(scenario.GetLeader(scenario.getHome(id)), makeAmendment(id, "a", map[string]int64{"remote": 1}))
	scenario.require(call.Response.Code == protocol.CodeExpired, "%v, expected the expiry to end its wait", call)
	scenario.finish()
}

func TestOrderHasAtMostSixteenPoolsOfThreeLevels(t *testing.T) {
	longtest.SkipByDefault(t)
	scenario, changes := newVenue(t, 4, 4), map[string]int64{}
	id := scenario.MakeID(0)
	for index := range protocol.MaxCartItems {
		tour, venue, section := fmt.Sprint("tour-", index), fmt.Sprint("venue-", index), fmt.Sprint("section-", index)
		scenario.createPoolAt(index%2, tour, 1)
		scenario.expectCode(protocol.CodeOK, 0, makeChild(venue, tour, 1))
		scenario.expectCode(protocol.CodeOK, 0, makeChild(section, venue, 1))
		if changes[section] = -1; index == 0 {
			scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, section, 1))
		} else {
			scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, section, map[string]int64{section: 1}))
		}
	}
	scenario.expectCode(protocol.CodeOrderTooLarge, 0, makeAmendment(id, "a", map[string]int64{"stalls": 1}))
	scenario.expectCode(protocol.CodeOK, 0, makeAmendment(id, "b", changes))
	scenario.expectAllocated(map[string]int64{"tour-0": 0, "tour-15": 0})
	scenario.finish()
}
