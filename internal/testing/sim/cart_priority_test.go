package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// Carts beside large requests, small ones and cuts: see spec/priority.md.

const parkingPool = "parking"

func (scenario *scenario) countSiteUnits(siteIndex int, pool string) (units int64) {
	for _, shard := range scenario.listSiteShards(siteIndex) {
		units += scenario.GetFreeUnits(shard, pool)
	}
	return units
}

// drawOrder returns a grant of showPool, a grant of parkingPool, or a cart of both.
func (scenario *scenario) drawOrder(id string, quantity int64) protocol.Request {
	if drawBool(scenario.GetRandom(), 0.5) {
		return makeCart(id, 0, quantity, showPool, parkingPool)
	}
	request := makeGrant(id, quantity)
	request.Pool = drawElement(scenario.GetRandom(), []string{showPool, parkingPool})
	return request
}

// Small orders must not keep taking what a large cart has gathered, and large orders must not deadlock.
func TestNoCartStarves(t *testing.T) {
	runSeeds(t, longtest.SelectSweep(2, max(4, *seedCount/4)), func(t *testing.T, index uint64) {
		const duration = 5 * time.Second
		scenario := newRandomScenario(t, *firstSeed+index, 2, 40, 60, 600, 6000, 60_000)
		random, limit := scenario.GetRandom(), scenario.GetTotals(showPool).GetUnallocated()
		scenario.createPoolAt(scenario.drawSite(), parkingPool, limit)
		scenario.Heal() // From progressDelay on, the simulator reports every retryable response.
		if drawBool(random, 0.3) {
			for _, node := range scenario.ListSiteNodes(scenario.drawSite()) {
				scenario.SetWallOffset(node, time.Hour)
			}
		}
		scenario.RunFor(progressDelay)

		var calls []*Call
		submit := func(request protocol.Request, releaseProbability float64) {
			calls = append(calls, scenario.submitAtHome(request, func(call *Call) {
				if call.Response.Code == protocol.CodeOK && drawBool(random, releaseProbability) {
					scenario.submitAtHome(makeRelease(request.ID, "", 0), nil)
				}
			}))
		}
		for siteIndex := range scenario.GetCluster().Sites {
			makeID := scenario.drawIDSource(siteIndex)
			scenario.scheduleArrivals(time.Second/drawElement(random, []time.Duration{20, 50, 100}), duration, func() {
				submit(scenario.drawOrder(makeID(), drawUniform[int64](random, 1, 4)), 600/float64(limit))
			})
			// The large carts arrive together, and the pools may cover only one of them.
			if siteIndex == 0 || drawBool(random, 0.5) {
				scenario.Schedule(time.Second, func() {
					submit(makeCart(makeID(), 0, limit*drawUniform[int64](random, 1, 7)/10, showPool, parkingPool), 0.7)
				})
			}
		}
		scenario.scheduleArrivals(2*time.Second, duration-time.Second, func() {
			submit(scenario.drawOrder(scenario.drawIDSource(scenario.drawSite())(), drawUniform(random, 1, limit)), 0.7)
		})
		scenario.RunFor(duration)
		scenario.WaitForResponses(calls...)
		maxWait := broker.EpochMillis*time.Millisecond + 3*scenario.config.MaxRoundTrip
		for _, call := range calls {
			scenario.require(call.IsFinal() && call.GetWait() <= maxWait, "%v, expected a decision within maxWait=%v", call, maxWait)
		}
		scenario.finish()
	})
}

// During a cut, a cart for more than one pool's reachable units must not delay the orders of either pool, however often it
// is repeated, and a large cart that they cover must be granted.
func TestNoCartStarvesDuringCut(t *testing.T) {
	runSeeds(t, longtest.SelectSweep(2, max(4, *seedCount/4)), func(t *testing.T, index uint64) {
		const duration, limit, maxSmallWait = 6 * time.Second, 60_000, 2 * time.Second
		scenario := newRandomScenario(t, *firstSeed+index, 3, limit)
		random, siteCount := scenario.GetRandom(), len(scenario.GetCluster().Sites)
		makeConnectedID := func() string { return scenario.drawIDSource(drawUniform(random, 1, siteCount-1))() }
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: parkingPool, Quantity: limit})
		scenario.RunFor(time.Second)
		scenario.Partition(scenario.ListSiteNodes(0))
		reachableUnits := limit - max(scenario.countSiteUnits(0, showPool), scenario.countSiteUnits(0, parkingPool))

		var smallCalls []*Call
		for siteIndex := 1; siteIndex < siteCount; siteIndex++ {
			makeID := scenario.drawIDSource(siteIndex)
			scenario.scheduleArrivals(time.Second/drawElement(random, []time.Duration{10, 40, 80}), duration, func() {
				smallCalls = append(smallCalls, scenario.submitAtHome(scenario.drawOrder(makeID(), 1), nil))
			})
		}
		excessive, isFinished := makeCart(makeConnectedID(), 0, reachableUnits+1, showPool, parkingPool), false
		var repeatExcessive func(*Call)
		repeatExcessive = func(previous *Call) {
			if !isFinished && !previous.IsFinal() {
				scenario.Schedule(minRetryDelay, func() { scenario.submitAtHome(excessive, repeatExcessive) })
			}
		}
		repeatExcessive(&Call{})

		scenario.RunFor(duration / 2)
		covered := scenario.submitAtHome(makeCart(makeConnectedID(), 0, reachableUnits*drawUniform[int64](random, 1, 6)/10, showPool, parkingPool), nil)
		scenario.RunFor(duration / 2)
		isFinished = true
		scenario.WaitForResponses(append(smallCalls, covered)...)
		scenario.require(covered.Response.Code == protocol.CodeOK, "%v, although reachableUnits=%d", covered, reachableUnits)
		for _, call := range smallCalls {
			scenario.require(call.Response.Code == protocol.CodeOK && call.GetWait() < maxSmallWait, "%v, expected a grant within %v", call, maxSmallWait)
		}
		scenario.finish()
	})
}

// Each cart has one of the pools when its claims become exclusive. With an order for each pool, both could be first.
func TestStarvedCartsDoNotDeadlock(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const quantity, roundTrip = 50, 2 * broker.EpochMillis * time.Millisecond / 3
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, BrokerCount: 1, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 0)
		pools := []string{"first", "second", "third"}
		for siteIndex, pool := range pools {
			scenario.createPoolAt(siteIndex, pool, quantity)
		}
		scenario.Schedule(roundTrip, scenario.Partition(scenario.ListSiteNodes(0)))
		var calls []*Call
		for siteIndex := range 2 {
			id := scenario.MakeShardID(scenario.GetCluster().GetBroker(pools[siteIndex], siteIndex))
			calls = append(calls, scenario.submitAtHome(makeCart(id, 0, quantity, pools...), nil))
		}
		scenario.WaitForResponses(calls...)
		scenario.require(len(selectCalls(calls, protocol.CodeOK)) == 1, "calls=%v, expected one grant", calls)
		scenario.finish()
	})
}

// A pool with so few units is not prefetched, so each delivery is short by the small orders of one round trip.
func TestSmallOrdersLeaveTheUnitsOfAStarvedCart(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const quantity, roundTrip, duration = 20, 150 * time.Millisecond, 5 * time.Second
		scenario := newEmptyScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip})
		donorIndex := scenario.GetCluster().GetOrigin(showPool).GetSiteIndex()
		home := scenario.GetCluster().GetPoolShard(showPool, 1-donorIndex, int(seed%2))
		scenario.createPoolAt(donorIndex, showPool, 3*quantity)
		scenario.createPoolAt(donorIndex, parkingPool, 3*quantity)
		for _, pool := range []string{showPool, parkingPool} {
			scenario.scheduleArrivals(25*time.Millisecond, duration, func() {
				request := protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeShardID(home), Pool: pool, Quantity: 1}
				scenario.submitAtHome(request, func(call *Call) {
					if call.Response.Code == protocol.CodeOK {
						scenario.submitAtHome(protocol.Request{Operation: protocol.OperationAdjust, ID: scenario.MakeID(donorIndex), Pool: pool, Quantity: 1}, nil)
					}
				})
			})
		}
		scenario.RunFor(time.Second)
		cart := scenario.submitAtHome(makeCart(scenario.MakeShardID(home), 0, quantity, showPool, parkingPool), nil)
		scenario.RunFor(duration)
		scenario.require(cart.Response.Code == protocol.CodeOK, "%v, expected a grant", cart)
		scenario.finish()
	})
}

// Only the origin or a transfer proves that a pool exists, but a member's cart must make its claims without either.
func TestCartIsGatheredWhileItsOriginIsCutOff(t *testing.T) {
	t.Parallel()
	const roundTrip, duration = 150 * time.Millisecond, 5 * time.Second
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip})
	cluster := scenario.GetCluster()
	originIndex := cluster.GetOrigin(showPool).GetSiteIndex()
	buyerIndex, donorIndex := (originIndex+1)%3, (originIndex+2)%3
	scenario.createPoolAt(donorIndex, showPool, 60_000)
	scenario.Partition(scenario.ListSiteNodes(originIndex))
	scenario.scheduleArrivals(5*time.Millisecond, duration, func() {
		scenario.submitAtHome(makeGrant(scenario.MakeShardID(cluster.GetBroker(showPool, buyerIndex)), 1), nil)
	})
	scenario.RunFor(time.Second)
	cart := scenario.submitAtHome(makeCart(scenario.MakeShardID(cluster.GetPoolShard(showPool, buyerIndex, 1)), 0, 8000, showPool), nil)
	scenario.RunFor(duration)
	scenario.require(cart.Response.Code == protocol.CodeOK, "%v, expected a grant", cart)
	scenario.finish()
}

func TestLargeCartThatCannotCompleteDrainsNoOtherSite(t *testing.T) {
	t.Parallel()
	const limit, roundTrip = 60_000, 100 * time.Millisecond
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip})
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit, Query: &protocol.Query{SiteWeights: []int64{1, 0, 1}},
	})
	scenario.createPoolAt(1, parkingPool, limit)
	scenario.Partition(scenario.ListSiteNodes(2))
	// A shard detects a cut only when it uses the link. Until then the cart seems able to complete.
	home := scenario.GetCluster().GetBroker(showPool, 0)
	scenario.WaitForResponses(scenario.submitAtHome(makeGrant(scenario.MakeShardID(home), limit), nil))
	// Sales keep changing the estimate, so each attempt waits for a round of gathering.
	scenario.scheduleArrivals(20*time.Millisecond, 2*time.Second, func() { scenario.submitAtHome(makeGrant(scenario.MakeShardID(home), 1), nil) })
	request := makeCart(scenario.MakeShardID(home), 0, limit*3/4, showPool, parkingPool)
	for range 3 {
		call := scenario.submitAtHome(request, nil)
		scenario.WaitForResponses(call)
		scenario.require(call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", call)
	}
	freeUnits := scenario.countSiteUnits(1, parkingPool)
	scenario.require(freeUnits == limit, "the quiet site has freeUnits=%d, expected %d", freeUnits, limit)
	scenario.finish()
}

func TestRejectedRequestsDrawNoRightsFromAQuietSite(t *testing.T) {
	const limit, soldOutPool = 2000, "sold-out"
	for name, test := range map[string]struct {
		pools       []string
		watchedPool string
		expected    protocol.Code
	}{
		"closed pool":               {[]string{scheduledPool}, scheduledPool, protocol.CodePoolClosed},
		"cart with a closed pool":   {[]string{scheduledPool, parkingPool}, parkingPool, protocol.CodePoolClosed},
		"cart with a sold-out pool": {[]string{soldOutPool, parkingPool}, parkingPool, protocol.CodeSoldOut},
		"cart with an unknown pool": {[]string{"unknown", parkingPool}, parkingPool, protocol.CodePoolNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: 100 * time.Millisecond, MaxRoundTrip: 100 * time.Millisecond}, 0)
			for _, pool := range []string{scheduledPool, parkingPool} {
				scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
					Operation: protocol.OperationCreatePool, Pool: pool, Quantity: limit, Query: &protocol.Query{SiteWeights: []int64{1, 9}},
				})
			}
			scenario.expectCode(protocol.CodeOK, 0, makeSaleCall(protocol.OperationClosePool, scheduledPool, "close", scenario.GetCluster().GetBroker(scheduledPool, 0)))
			scenario.createPoolAt(1, soldOutPool, 1)
			scenario.expectCode(protocol.CodeOK, 1, makeCart(scenario.MakeID(1), 0, 1, soldOutPool))
			scenario.RunFor(time.Second)
			previousUnits := scenario.countSiteUnits(1, test.watchedPool)
			calls := scenario.runArrivals(2*time.Millisecond, 2*time.Second, func() *Call {
				request := makeCart(scenario.MakeID(0), 0, 4, test.pools...)
				if len(test.pools) == 1 {
					request.Cart, request.Quantity = nil, 4
				}
				return scenario.submitAtHome(request, nil)
			})
			scenario.require(len(selectCalls(calls, test.expected)) == len(calls), "a call has another code than expected=%v", test.expected)
			// The carts of the first round trips wait for a proof, and gather their own units meanwhile.
			freeUnits := scenario.countSiteUnits(1, test.watchedPool)
			scenario.require(freeUnits >= previousUnits*9/10, "the quiet site has freeUnits=%d, expected about previousUnits=%d", freeUnits, previousUnits)
			scenario.finish()
		})
	}
}
