package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func makeCart(id string, ttl time.Duration, quantity int64, pools ...string) protocol.Request {
	request := protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pools[0], TTLMillis: ttl.Milliseconds(), Cart: &protocol.Cart{}}
	for _, pool := range slices.Sorted(slices.Values(pools)) {
		request.Cart.Items = append(request.Cart.Items, protocol.Item{Pool: pool, Quantity: quantity})
	}
	return request
}

func makeExtension(id, extensionID string, ttl time.Duration) protocol.Request {
	return protocol.Request{Operation: protocol.OperationExtend, ID: id, ReleaseID: extensionID, TTLMillis: ttl.Milliseconds()}
}

// createPoolAt creates a pool whose units all start in one site.
func (scenario *scenario) createPoolAt(siteIndex int, pool string, limit int64) {
	query := &protocol.Query{SiteWeights: make([]int64, len(scenario.GetCluster().Sites))}
	query.SiteWeights[siteIndex] = 1
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit, Query: query})
}

func TestOneOfCompetingCartsWinsAtItsFirstAttempt(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		const siteCount, roundTrip = 3, 150 * time.Millisecond
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 0)
		pools, quantity := make([]string, []int{2, 3, protocol.MaxCartItems}[seed%3]), []int64{1, 500}[seed%2]
		for index := range pools {
			pools[index] = fmt.Sprint("pool-", index)
			scenario.createPoolAt(index%siteCount, pools[index], quantity)
		}
		var calls []*Call
		for siteIndex := range siteCount {
			calls = append(calls, scenario.submitAtHome(makeCart(scenario.MakeID(siteIndex), 0, quantity, pools...), nil))
		}
		scenario.WaitForResponses(calls...)
		scenario.require(len(selectCalls(calls, protocol.CodeOK)) == 1 && len(selectCalls(calls, protocol.CodeSoldOut)) == siteCount-1, "calls=%v, expected one grant and refusals", calls)
		scenario.finish()
	})
}

func TestCartsThatCannotCompleteLeaveTheLastUnitToOthers(t *testing.T) {
	for _, missingPool := range []string{"sold-out", "unknown", "unreachable"} {
		t.Run(missingPool, func(t *testing.T) {
			scenario := newCheckout(t, 0)
			scenario.createPoolAt(0, "last", 1)
			scenario.createPoolAt(0, "sold-out", 0)
			if scenario.createPoolAt(2, "unreachable", 1); missingPool == "unreachable" {
				scenario.Partition(scenario.ListSiteNodes(2))
			}
			var single *Call
			scenario.Schedule(3*time.Second, func() {
				single = scenario.submitAtHome(protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeID(1), Pool: "last", Quantity: 1}, nil)
			})
			scenario.runArrivals(10*time.Millisecond, 7*time.Second, func() *Call {
				return scenario.submitAtHome(makeCart(scenario.MakeID(0), 0, 1, "last", missingPool), nil)
			})
			scenario.require(single.Response.Code == protocol.CodeOK && single.GetWait() < time.Second, "%v, expected a grant within 1s", single)
			scenario.finish()
		})
	}
}

func TestOverlappingCartsThatWaitForProofsLeaveTheLastUnitToOthers(t *testing.T) {
	const cartCount, roundTrip = 100, 150 * time.Millisecond
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 0)
	scenario.createPoolAt(0, "last", 1)
	// Each cart has its own sold-out pool, so no lease of an earlier one refuses it.
	for index := range cartCount {
		pool := fmt.Sprint("sold-out-", index)
		scenario.createPoolAt(1, pool, 1)
		scenario.expectCode(protocol.CodeOK, 1, makeCart(scenario.MakeID(1), 0, 1, pool))
	}
	scenario.RunFor(5 * time.Second)
	var single *Call
	for index := range cartCount {
		pool := fmt.Sprint("sold-out-", index)
		if scenario.submitAtHome(makeCart(scenario.MakeShardID(scenario.cluster.GetBroker(pool, 0)), 0, 1, "last", pool), nil); index == 10 {
			single = scenario.submitAtHome(protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeID(1), Pool: "last", Quantity: 1}, nil)
		}
		scenario.RunFor(25 * time.Millisecond)
	}
	scenario.WaitForResponses(single)
	scenario.require(single.Response.Code == protocol.CodeOK && single.GetWait() < 1500*time.Millisecond, "%v, expected a grant within 1.5s", single)
	scenario.finish()
}

func TestCancelOfACartIsFinishedAfterAFailover(t *testing.T) {
	scenario := newCheckout(t, 1)
	scenario.createPoolAt(0, "parking", 100_000)
	id := scenario.MakeHomedID(scenario.GetCluster().GetBroker(showPool, 0))
	home := scenario.getHome(id)
	scenario.expectCode(protocol.CodeOK, 0, makeCart(id, time.Minute, 1, showPool, "parking"))
	scenario.RunFor(5 * time.Second)
	// The refusal leaves a lease, which the cut keeps from being invalidated.
	scenario.expectCode(protocol.CodeSoldOut, 1, makeGrant(scenario.MakeID(1), 1))
	scenario.Partition(scenario.ListSiteNodes(1))
	scenario.submitAtHome(protocol.Request{Operation: protocol.OperationCancel, ID: id}, nil)
	scenario.WaitUntil("one item is returned", time.Second, func() bool { return scenario.GetTotals("parking").Allocated == 0 })
	scenario.expectUnits(1, 1)
	scenario.Crash(scenario.GetLeader(home))
	scenario.expectCode(protocol.CodeCancelled, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: id})
	scenario.expectUnits(0, 0)
	scenario.finish()
}

func TestReleasesAreMatchedOnlyWithCartsThatHaveTheirOtherItems(t *testing.T) {
	scenario := newCheckout(t, 2)
	scenario.createPoolAt(0, "parking", 1)
	home := scenario.GetCluster().GetBroker(showPool, 0)
	first := scenario.expectCode(protocol.CodeOK, 0, makeCart(scenario.MakeHomedID(home), 0, 1, "parking")).Request.ID
	second := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(home), 2)).Request.ID
	scenario.RunFor(5 * time.Second)
	scenario.expectCode(protocol.CodeOK, 0, makeRelease(first, "", 0))
	scenario.expectCode(protocol.CodeSoldOut, 1, makeGrant(scenario.MakeID(1), 1))
	scenario.require(scenario.GetFreeUnits(home, "parking") == 1, "the home shard lacks the unit of the other pool")
	calls := []*Call{scenario.submitAtHome(makeRelease(second, "", 0), nil)}
	for range 2 {
		calls = append(calls, scenario.submitAtHome(makeCart(scenario.MakeHomedID(home), 0, 1, showPool, "parking"), nil))
	}
	calls = append(calls, scenario.submitAtHome(makeGrant(scenario.MakeHomedID(home), 1), nil))
	scenario.WaitForResponses(calls...)
	matchedCount := scenario.GetStatus(scenario.GetLeader(home)).Counters.MatchedReleases
	scenario.require(matchedCount == 1 && calls[2].Response.Code == protocol.CodeSoldOut, "matchedCount=%d and calls=%v, expected a match without the second cart", matchedCount, calls)
	scenario.expectUnits(2, 0)
	scenario.finish()
}

func TestCartOutlivesOneOfItsPools(t *testing.T) {
	scenario := newCheckout(t, 2)
	scenario.createPoolAt(1, "parking", 2)
	kept, expired := scenario.MakeID(0), scenario.MakeID(1)
	for _, id := range []string{kept, expired} {
		scenario.expectCode(protocol.CodeOK, 0, makeCart(id, 5*time.Second, 1, showPool, "parking"))
	}
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationDeletePool, Pool: "parking", Query: &protocol.Query{Force: true}})
	refusedConfirm := protocol.Request{Operation: protocol.OperationConfirm, ID: expired}
	scenario.expectCode(protocol.CodePoolNotFound, 0, refusedConfirm)
	for _, id := range []string{kept, expired} {
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: "parking"})
	}
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: kept})
	scenario.expectCode(protocol.CodePoolNotFound, 0, refusedConfirm) // It could be a delayed attempt.
	scenario.RunFor(7 * time.Second)
	scenario.expectUnits(1, 0)
	scenario.require(scenario.readGrant(expired).State == protocol.StateExpired, "the other cart has not expired")
	scenario.finish()
}

func TestConditionalCancelKeepsAConfirmedGrant(t *testing.T) {
	scenario := newCheckout(t, 2)
	for _, expected := range []protocol.Code{protocol.CodeOK, protocol.CodeConfirmed} {
		id := scenario.expectCode(protocol.CodeOK, 0, makeHold(scenario.MakeID(0), 2, time.Minute)).Request.ID
		if expected == protocol.CodeConfirmed {
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationConfirm, ID: id})
		}
		scenario.expectCode(expected, 1, protocol.Request{Operation: protocol.OperationCancel, ID: id, IfHeld: true})
	}
	scenario.expectUnits(2, 0)
	scenario.finish()
}

func TestCartsAndReleasesOfSoldOutPoolsFinishInTime(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	result := replayWorkload(t, loadWorkload(t, "cart-churn"), replayOptions{duration: 7 * time.Second})
	if maxWait := getWaitQuantile(result.calls["releases"], 1); maxWait > 2*time.Second {
		t.Errorf("a release has wait=%v, expected at most 2s: %v", maxWait, result)
	}
	attempts := slices.Concat(result.calls["stream0"], result.calls["refusals"])
	if p99, maxWait := getWaitQuantile(attempts, 0.99), getWaitQuantile(attempts, 1); p99 > 600*time.Millisecond || maxWait > 1500*time.Millisecond {
		t.Errorf("carts have p99=%v and maxWait=%v, expected at most 600ms and 1.5s: %v", p99, maxWait, result)
	}
}

func TestLargestCartsThatExpireTogetherAreOnSaleWithinTheLimit(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const cartCount, roundTrip = 4000, 250 * time.Millisecond
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 0)
	pools := make([]string, protocol.MaxCartItems)
	for index := range pools {
		pools[index] = fmt.Sprint("pool-", index)
		scenario.createPoolAt(0, pools[index], cartCount)
	}
	home, expiresAt := topology.MakeShardID(0, 0), scenario.now+5*time.Second
	for range cartCount / 200 {
		var calls []*Call
		for range 200 {
			calls = append(calls, scenario.submitAtHome(makeCart(scenario.MakeShardID(home), expiresAt-scenario.now, 1, pools...), nil))
		}
		scenario.WaitForResponses(calls...)
	}
	scenario.require(scenario.GetTotals(pools[0]).Allocated == cartCount, "totals=%+v, expected a sold-out pool", scenario.GetTotals(pools[0]))
	// Refusals in the other site keep renewing the leases of every pool.
	for ; scenario.now < expiresAt+1900*time.Millisecond; scenario.RunFor(100 * time.Millisecond) {
		for _, pool := range pools {
			scenario.submitAtHome(protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeID(1), Pool: pool, Quantity: cartCount + 1}, nil)
		}
	}
	for _, pool := range pools {
		allocated := scenario.GetTotals(pool).Allocated
		scenario.require(allocated == 0, "pool=%q has allocated=%d at %v after the expiry, expected 0", pool, allocated, scenario.now-expiresAt)
	}
}

func TestCartThatExceedsALimitDrainsNoOtherSite(t *testing.T) {
	const limit, roundTrip = 100_000, 100 * time.Millisecond
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 0)
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "parking", Quantity: limit})
	home := scenario.GetCluster().GetBroker("parking", 0)
	scenario.expectCode(protocol.CodeOK, 0, makeCart(scenario.MakeHomedID(home), 0, 1, "parking"))
	scenario.RunFor(5 * time.Second)
	previousUnits := scenario.GetFreeUnits(home, "parking")
	scenario.expectCode(protocol.CodeSoldOut, 0, makeCart(scenario.MakeHomedID(home), 0, limit+1, "parking"))
	scenario.RunFor(time.Second)
	freeUnits := scenario.GetFreeUnits(home, "parking")
	scenario.require(freeUnits < previousUnits+limit/8, "the cart's shard has freeUnits=%d, expected about previousUnits=%d", freeUnits, previousUnits)
	scenario.finish()
}
