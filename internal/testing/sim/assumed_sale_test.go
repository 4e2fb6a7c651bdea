package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// listOperatorGrants returns those that hold the units which formerID has returned to pool.
func (scenario *scenario) listOperatorGrants(pool, formerID string) (grants []protocol.Grant) {
	query := &protocol.Query{Shard: scenario.getHome(formerID)}
	for _, grant := range scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationListGrants, Pool: pool, Query: query}).Response.Report.Grants {
		if grant.Reference == formerID {
			grants = append(grants, grant)
		}
	}
	return grants
}

// A lost release may have given an inherited grant's units to a lost order.
func TestAssumedSaleKeepsTheReturnsOfEarlierGrantsOffSale(t *testing.T) {
	scenario := newVenue(t, 40, 20)
	order, cart := makePoolGrant(scenario.MakeID(0), "stalls", 6), makeCart(scenario.MakeID(0), 0, 2, "circle", "stalls")
	scenario.expectCode(protocol.CodeOK, 0, order)
	scenario.expectCode(protocol.CodeOK, 0, cart)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	for _, pool := range scenario.settle(disaster.SettleOptions{AssumesSold: true}).Pools {
		if pool.GrantID != "" {
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(pool.GrantID, "", 0))
		}
	}
	later := makePoolGrant(scenario.MakeID(0), "circle", 3)
	scenario.expectCode(protocol.CodeOK, 0, later)
	var calls []*Call
	for _, request := range []protocol.Request{
		makeRelease(order.ID, "refund", 1), makeAmendment(order.ID, "exchange", map[string]int64{"stalls": -2, "circle": 2}), makeRelease(later.ID, "refund", 1),
	} {
		calls = append(calls, scenario.expectCode(protocol.CodeOK, 0, request))
	}
	scenario.RunFor(witnessDelay)
	scenario.expectAllocated(map[string]int64{"stalls": 8, "circle": 6, showPool: 12})

	// A complete settlement of a later loss keeps the rule, also for its imports.
	scenario.dropCopyMessages(0)
	cancel := scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationCancel, ID: cart.ID})
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(cancel))
	scenario.expectReplays(calls)
	scenario.expectOrder(cart.ID, protocol.StateReleased, 0)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(order.ID, "", 0))
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(later.ID, "", 0))
	scenario.RunFor(witnessDelay)
	scenario.expectAllocated(map[string]int64{"stalls": 8, "circle": 4, showPool: 10})

	for _, pool := range []string{"stalls", "circle", showPool} {
		for _, id := range []string{order.ID, cart.ID} {
			for _, grant := range scenario.listOperatorGrants(pool, id) {
				scenario.expectCode(protocol.CodeOK, 0, makeRelease(grant.ID, "", 0))
			}
		}
	}
	scenario.RunFor(witnessDelay)
	scenario.expectAllocated(map[string]int64{"stalls": 0, "circle": 0, showPool: 0})
	scenario.expectCode(protocol.CodeOK, 1, makeCart(scenario.MakeID(1), 0, 20, "circle", "stalls"))
}

// See journal/bug-assumed-sale-of-returned-units.md.
func TestKnownBugGrantThatIsResentAfterAnAssumedSaleIsDecidedAgain(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a replay", func(t *testing.T) {
		scenario, lostSite, _ := newCutOffSite(t, 2, false)
		order := makeGrant(scenario.MakeID(lostSite), 4)
		scenario.expectCode(protocol.CodeOK, lostSite, order)
		scenario.replaceSite(lostSite)
		scenario.settle(disaster.SettleOptions{AssumesSold: true})
		repeat := scenario.Execute(lostSite, order)
		scenario.require(repeat.Response.Replayed, "%v, expected a replay", repeat)
	})
}

// See journal/bug-assumed-sale-of-returned-units.md.
func TestKnownBugCreationThatIsResentAfterAnAssumedSaleSellsThePoolAgain(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "clients hold units>=20", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.config.SkipsStateChecks = true
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		creation := protocol.Request{Operation: protocol.OperationCreatePool, Pool: "lost", Quantity: 10}
		scenario.expectCode(protocol.CodeOK, 0, creation)
		scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeID(0), "lost", 10))
		scenario.rollBackSite(restoreDisks)
		scenario.settle(disaster.SettleOptions{AssumesSold: true})
		scenario.expectCode(protocol.CodeOK, 0, creation)
		scenario.expectCode(protocol.CodeSoldOut, 0, makePoolGrant(scenario.MakeID(0), "lost", 10))
	})
}
