package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestOrderSeeds(t *testing.T) {
	t.Parallel()
	for _, variant := range []Variant{orderVariant, orderLossVariant} {
		t.Run(variant.Name, func(t *testing.T) {
			longtest.SkipByDefault(t)
			runSeeds(t, 13, func(t *testing.T, seed uint64) {
				if err := variant.RunSeed(seed, openTrace(t)).GetError(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func makeChild(pool, parent string, limit int64) protocol.Request {
	return protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit, Query: &protocol.Query{Ancestors: []string{parent}}}
}

func makePoolGrant(id, pool string, quantity int64) protocol.Request {
	return protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pool, Quantity: quantity}
}

func makePoolDeletion(pool, key string, isForced bool) protocol.Request {
	return protocol.Request{Operation: protocol.OperationDeletePool, Pool: pool, Query: &protocol.Query{DeletionKey: key, Force: isForced}}
}

// newVenue gives showPool the children "stalls" and "circle".
func newVenue(t *testing.T, venueLimit, sectionLimit int64) *scenario {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, venueLimit)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("stalls", showPool, sectionLimit))
	scenario.expectCode(protocol.CodeOK, 1, makeChild("circle", showPool, sectionLimit))
	return scenario
}

func (scenario *scenario) expectRefusal(code protocol.Code, pool string, request protocol.Request) {
	scenario.t.Helper()
	call := scenario.expectCode(code, 0, request)
	scenario.require(call.Response.Grant.Pool == pool, "%v names pool=%q, expected %q", call, call.Response.Grant.Pool, pool)
}

func (scenario *scenario) expectAllocated(expected map[string]int64) {
	scenario.t.Helper()
	for pool, units := range expected {
		scenario.require(scenario.GetTotals(pool).Allocated == units, "pool=%q has totals=%+v, expected allocated=%d", pool, scenario.GetTotals(pool), units)
	}
}

func TestShardWithoutRightsLearnsTheParentBeforeItSells(t *testing.T) {
	scenario := newVenue(t, 4, 4)
	var calls []*Call
	for index, home := range scenario.cluster.ListShards() {
		calls = append(calls, scenario.SubmitUntilFinal(home.GetSiteIndex(), makePoolGrant(scenario.MakeShardID(home), []string{"stalls", "circle"}[index%2], 1), nil))
	}
	scenario.WaitForResponses(calls...)
	scenario.require(len(selectCalls(calls, protocol.CodeOK)) == 4, "calls=%v, expected 4 grants", calls)
	scenario.expectUnits(4, 0)
	scenario.finish()
}

func TestGrantCountsInEveryAncestorAndShowsOnlyItsOwnPool(t *testing.T) {
	scenario := newVenue(t, 5, 4)
	scenario.expectCode(protocol.CodeOK, 0, makeChild("row", "stalls", 3))
	scenario.expectRefusal(protocol.CodeTooManyLevels, "row", makeChild("seat", "row", 1))
	scenario.expectRefusal(protocol.CodePoolNotFound, "absent", makeChild("seat", "absent", 1))
	for _, home := range scenario.cluster.ListShards() {
		scenario.expectRefusal(protocol.CodeSoldOut, "row", makePoolGrant(scenario.MakeShardID(home), "row", 4))
	}
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "row", 3))
	scenario.expectRefusal(protocol.CodeSoldOut, showPool, makePoolGrant(scenario.MakeID(1), "circle", 3))
	scenario.expectCode(protocol.CodePoolNotInGrant, 0, protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: showPool})
	released := scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "refund", 1)).Response
	grant := scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: id}).Response.Grant
	scenario.require(released.Released == 1 && released.Grant.Remaining == 2 && grant.Cart == nil && grant.Pool == "row" && grant.Quantity == 3 && grant.Remaining == 2,
		"release=%+v and grant=%+v, expected 2 of 3 units of the row alone", released, grant)
	scenario.expectAllocated(map[string]int64{"row": 2, "stalls": 2, showPool: 2, "circle": 0})
	scenario.expectCode(protocol.CodeOK, 0, makeSaleCall(protocol.OperationClosePool, showPool, "close", scenario.cluster.GetOrigin(showPool)))
	scenario.expectRefusal(protocol.CodePoolClosed, showPool, makePoolGrant(scenario.MakeID(1), "row", 1))
	scenario.finish()
}

func TestParentIsDeletedOnlyAfterItsChildren(t *testing.T) {
	scenario := newVenue(t, 4, 4)
	scenario.createPoolAt(0, "other", 1)
	scenario.require(scenario.expectCode(protocol.CodeOK, 1, makeChild("stalls", showPool, 4)).Response.Replayed, "a repeated creation is no replay")
	for _, conflict := range []protocol.Request{makeChild("stalls", "other", 4), makeChild("other", showPool, 1), {Operation: protocol.OperationCreatePool, Pool: "stalls", Quantity: 4}} {
		scenario.expectCode(protocol.CodeOtherParent, 0, conflict)
	}
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("other", "a", false))
	id := scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "stalls", 2))
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("circle", "a", false))
	scenario.expectRefusal(protocol.CodePoolHasChildren, "stalls", makePoolDeletion(showPool, "a", true))
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("stalls", "a", true))
	scenario.expectRefusal(protocol.CodePoolHasChildren, "stalls", makePoolDeletion(showPool, "a", true))
	scenario.expectUnits(2, 0)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(id, "", 0))
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion(showPool, "b", false))
	scenario.finish()
}

// startSplitReturn sends a request on a grant of 2 stalls that returns one of them at once. The sold-out venue's unit waits for a cut-off site.
func (scenario *scenario) startSplitReturn(makeRequest func(id string) protocol.Request) protocol.Request {
	id := scenario.MakeHomedID(scenario.cluster.GetBroker(showPool, 0))
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(id, "stalls", 2))
	scenario.RunFor(5 * time.Second)
	scenario.expectCode(protocol.CodeSoldOut, 1, makeGrant(scenario.MakeID(1), 1))
	request := makeRequest(id)
	scenario.network.observePacket = func(_, _ topology.NodeID, packet *protocol.Packet) {
		if scenario.network.faults = nil; len(packet.Envelopes) > 0 {
			scenario.network.faults = []*LinkFault{{From: scenario.ListSiteNodes(0), To: scenario.ListSiteNodes(1), LossProbability: 1}}
		}
	}
	scenario.submitAtHome(request, nil)
	scenario.WaitUntil("one item is returned", time.Second, func() bool { return scenario.GetTotals("stalls").Allocated == 1 })
	scenario.RunFor(500 * time.Millisecond)
	scenario.network.observePacket, scenario.network.faults = nil, nil
	scenario.expectUnits(2, 0)
	return request
}

func TestPartialReturnIsFinishedAfterAFailoverOrALostSite(t *testing.T) {
	for name, makeRequest := range map[string]func(id string) protocol.Request{
		"release":   func(id string) protocol.Request { return makeRelease(id, "a", 1) },
		"amendment": func(id string) protocol.Request { return makeAmendment(id, "a", map[string]int64{"stalls": -1}) },
	} {
		for _, losesSite := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/losesSite=%t", name, losesSite), func(t *testing.T) {
				scenario := newVenue(t, 2, 1000)
				request := scenario.startSplitReturn(makeRequest)
				if losesSite {
					scenario.replaceSite(0)
					scenario.settle(disaster.SettleOptions{})
				} else {
					scenario.Crash(scenario.GetLeader(scenario.getHome(request.ID)))
				}
				replay := scenario.expectCode(protocol.CodeOK, 0, request)
				scenario.require(replay.Response.Replayed && replay.Response.Grant.Remaining == 1, "%v has grant=%+v, expected a replay with remaining=1", replay, replay.Response.Grant)
				scenario.expectAllocated(map[string]int64{"stalls": 1, showPool: 1})
				scenario.finish()
			})
		}
	}
}

func TestSettlementRestoresParentsAndChildren(t *testing.T) {
	for _, assumesSold := range []bool{false, true} {
		t.Run(fmt.Sprintf("assumesSold=%t", assumesSold), func(t *testing.T) {
			scenario := newVenue(t, 10, 10)
			lostSite := scenario.cluster.GetOrigin(showPool).GetSiteIndex()
			scenario.RunFor(witnessDelay)
			scenario.Partition(scenario.ListSiteNodes(lostSite))
			for _, home := range scenario.listSiteShards(lostSite) {
				scenario.expectCode(protocol.CodeOK, lostSite, makePoolGrant(scenario.MakeShardID(home), "stalls", 1))
			}
			if scenario.replaceSite(lostSite); assumesSold {
				scenario.settle(disaster.SettleOptions{AssumesSold: true})
				scenario.expectAllocated(map[string]int64{"stalls": 5, "circle": 5, showPool: 5})
			} else {
				scenario.settleFromHistory()
				scenario.expectAllocated(map[string]int64{"stalls": 3, "circle": 0, showPool: 3})
			}
			allocated := scenario.GetTotals(showPool).Allocated
			for _, home := range scenario.listSiteShards(lostSite) {
				scenario.expectCode(protocol.CodeOK, lostSite, makePoolGrant(scenario.MakeShardID(home), "stalls", 1))
			}
			scenario.expectUnits(allocated+3, 0)
			scenario.expectRefusal(protocol.CodePoolHasChildren, "circle", makePoolDeletion(showPool, "a", true))
		})
	}
}

func TestSettlementKeepsOnlyTheGrantedIDsOfADeletedChild(t *testing.T) {
	scenario := newVenue(t, 10, 2)
	granted, refused := scenario.MakeID(0), scenario.MakeID(0)
	scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(granted, "stalls", 2))
	scenario.expectCode(protocol.CodeSoldOut, 0, makePoolGrant(refused, "stalls", 1))
	scenario.expectCode(protocol.CodeOK, 0, makePoolDeletion("stalls", "a", true))
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCancel, ID: refused})
	scenario.RunFor(witnessDelay)
	scenario.Partition(scenario.ListSiteNodes(0))
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(granted, "a", 1))
	scenario.replaceSite(0)
	scenario.settleFromHistory()
	scenario.expectUnits(1, 0)
}
