package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// newRandomScenario draws a layout, round trips and site weights. The last site's weight is positive.
func newRandomScenario(t *testing.T, seed uint64, minSiteCount int, limits ...int64) *scenario {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 1))
	roundTrip := drawElement(random, []time.Duration{30, 80, 150, 150, 300}) * time.Millisecond
	config := Config{
		Seed: seed, ShardCounts: slices.Repeat([]int{drawElement(random, []int{3, 3, 4, 8})}, minSiteCount+drawElement(random, []int{0, 0, 0, 1, 2})),
		BrokerCount: drawUniform(random, 1, 3), MinRoundTrip: roundTrip / 2, MaxRoundTrip: roundTrip,
	}
	scenario := newEmptyScenario(t, config)
	// Several donors each send the whole shortfall, and that surplus hides starvation.
	weights, hasOneDonor := make([]int64, len(config.ShardCounts)), drawBool(random, 0.7)
	for siteIndex := range weights {
		if !hasOneDonor {
			weights[siteIndex] = drawElement(random, []int64{0, 1, 10})
		}
	}
	weights[len(weights)-1]++
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: drawElement(random, limits), Query: &protocol.Query{SiteWeights: weights},
	})
	scenario.randomizeTimerPhases()
	scenario.RunFor(time.Second)
	return scenario
}

// drawIDSource returns a function that makes ids at the pool's broker in a site, at one random shard, or at all its shards.
func (scenario *scenario) drawIDSource(siteIndex int) func() string {
	home := scenario.GetCluster().GetBroker(showPool, siteIndex)
	switch scenario.GetRandom().IntN(4) {
	case 0:
		return func() string { return scenario.MakeID(siteIndex) }
	case 1:
		home = drawElement(scenario.GetRandom(), scenario.listSiteShards(siteIndex))
	}
	return func() string { return scenario.MakeShardID(home) }
}

// scheduleArrivals calls send at Poisson times during the next duration.
func (scenario *scenario) scheduleArrivals(meanInterval, duration time.Duration, send func()) {
	random := scenario.GetRandom()
	for delay := drawExponential(random, meanInterval); delay < duration; delay += drawExponential(random, meanInterval) {
		scenario.Schedule(delay, send)
	}
}

// submitAtHome sends a request once, to the leader of its id's shard.
func (scenario *scenario) submitAtHome(request protocol.Request, onDone func(*Call)) *Call {
	return scenario.Submit(scenario.GetLeader(scenario.getHome(request.ID)), request, onDone)
}

// Without a fault, every request is decided at its first attempt, whatever its size, its shard and the other traffic.
// -seed and -seeds select other runs.
func TestNoRequestStarves(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, index uint64) {
		const duration = 5 * time.Second
		scenario := newRandomScenario(t, *firstSeed+index, 2, 40, 60, 600, 6000, 60_000, 60_000, 60_000, protocol.MaxUnits)
		random, limit := scenario.GetRandom(), scenario.GetTotals(showPool).GetUnallocated()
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
				if call.Response.Code == protocol.CodeOK && request.Operation == protocol.OperationGrant && drawBool(random, releaseProbability) {
					scenario.submitAtHome(makeRelease(request.ID, "", 0), nil)
				}
			}))
		}
		for siteIndex := range scenario.GetCluster().Sites {
			makeID, maxQuantity := scenario.drawIDSource(siteIndex), drawElement(random, []int64{1, 2, 8})
			if rate := drawElement(random, []time.Duration{0, 20, 50, 100, 200}); rate > 0 {
				scenario.scheduleArrivals(time.Second/rate, duration, func() {
					// The releases keep a small pool from selling out.
					submit(makeGrant(makeID(), drawUniform(random, 1, maxQuantity)), 600/float64(limit))
				})
			}
		}
		submitLarge := func(siteIndex int) {
			unallocated := scenario.GetTotals(showPool).GetUnallocated()
			quantity := max(1, drawElement(random, []int64{4, unallocated / 10, unallocated / 5, unallocated / 3, drawUniform(random, 0, unallocated), unallocated * 9 / 10, unallocated}))
			request := makeGrant(scenario.drawIDSource(siteIndex)(), quantity)
			if drawBool(random, 0.2) {
				request = makeAdjustment(request.ID, -max(1, quantity/2))
			}
			submit(request, 0.7)
		}
		scenario.Schedule(time.Second, func() { submitLarge(0) })
		scenario.scheduleArrivals(drawElement(random, []time.Duration{200, 1000, 5000, 5000})*time.Millisecond, duration-time.Second, func() {
			submitLarge(scenario.drawSite())
		})
		scenario.RunFor(duration)
		scenario.WaitForResponses(calls...)
		maxWait := 600*time.Millisecond + 2*scenario.config.MaxRoundTrip
		for _, call := range calls {
			scenario.require(call.GetWait() <= maxWait, "%v, expected a response within maxWait=%v", call, maxWait)
		}
		scenario.finish()
	})
}

// Orders of any size sell a pool out, also on one side of a cut. A shard that keeps the last units for an order which
// they cannot cover must not hide the shortage, or it blocks every other order.
func TestGatheringDoesNotHideShortage(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, index uint64) {
		const duration, limit = 4 * time.Second, 20_000
		scenario := newRandomScenario(t, *firstSeed+index, 2, limit)
		random, firstSiteIndex := scenario.GetRandom(), 0
		if drawBool(random, 0.3) {
			firstSiteIndex = 1
			scenario.Partition(scenario.ListSiteNodes(0))
		}
		scenario.RunFor(progressDelay)
		// A short outage of the site that has the units lets a backlog get priority.
		lastSiteIndex := len(scenario.GetCluster().Sites) - 1
		scenario.Schedule(drawUniform(random, 200*time.Millisecond, 600*time.Millisecond), func() {
			scenario.Schedule(700*time.Millisecond, scenario.Partition(scenario.ListSiteNodes(lastSiteIndex)))
		})
		var calls []*Call
		for range drawUniform(random, 1, 4) {
			makeID := scenario.drawIDSource(drawUniform(random, firstSiteIndex, max(firstSiteIndex, lastSiteIndex-1)))
			maxQuantity := drawElement(random, []int64{4, 700, 2000, 2000})
			scenario.scheduleArrivals(drawElement(random, []time.Duration{20, 50, 100})*time.Millisecond, duration, func() {
				calls = append(calls, scenario.submitAtHome(makeGrant(makeID(), drawUniform(random, 1+maxQuantity/2, maxQuantity)), nil))
			})
		}
		scenario.RunFor(duration)
		scenario.WaitForResponses(calls...)
		for _, call := range calls {
			scenario.require(call.IsFinal() || call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected a decision", call)
		}
		scenario.finish()
	})
}

// During a cut, a request for more than the reachable units must not delay the others, however often it is repeated,
// and one that they cover must be granted.
func TestNoRequestStarvesDuringCut(t *testing.T) {
	runSeeds(t, *seedCount/2, func(t *testing.T, index uint64) {
		const duration, limit, maxSmallWait = 6 * time.Second, 60_000, 2 * time.Second
		scenario := newRandomScenario(t, *firstSeed+index, 3, limit)
		random, siteCount := scenario.GetRandom(), len(scenario.GetCluster().Sites)
		drawConnectedSite := func() int { return drawUniform(random, 1, siteCount-1) }
		countReachableUnits := func() (units int64) {
			for _, shard := range scenario.GetCluster().ListShards() {
				if shard.GetSiteIndex() != 0 {
					units += scenario.GetFreeUnits(shard, showPool)
				}
			}
			return units
		}
		scenario.Partition(scenario.ListSiteNodes(0))
		reachableUnits := countReachableUnits()

		var smallCalls []*Call
		for siteIndex := 1; siteIndex < siteCount; siteIndex++ {
			makeID := scenario.drawIDSource(siteIndex)
			scenario.scheduleArrivals(time.Second/drawElement(random, []time.Duration{10, 40, 80}), duration, func() {
				smallCalls = append(smallCalls, scenario.submitAtHome(makeGrant(makeID(), 1), nil))
			})
		}
		excessive := makeGrant(scenario.drawIDSource(drawConnectedSite())(), reachableUnits+1)
		isFinished := false
		var repeatExcessive func(*Call)
		repeatExcessive = func(previous *Call) {
			if !isFinished && !previous.IsFinal() {
				scenario.Schedule(minRetryDelay, func() { scenario.submitAtHome(excessive, repeatExcessive) })
			}
		}
		repeatExcessive(&Call{})

		scenario.RunFor(duration / 2)
		covered := scenario.submitAtHome(makeGrant(scenario.drawIDSource(drawConnectedSite())(), reachableUnits*drawUniform[int64](random, 1, 6)/10), nil)
		scenario.RunFor(duration / 2)
		isFinished = true
		scenario.WaitForResponses(append(smallCalls, covered)...)
		scenario.require(covered.Response.Code == protocol.CodeOK, "%v, although reachableUnits=%d", covered, countReachableUnits())
		for _, call := range smallCalls {
			scenario.require(call.Response.Code == protocol.CodeOK && call.GetWait() < maxSmallWait, "%v, expected a grant within %v", call, maxSmallWait)
		}
		scenario.finish()
	})
}

// The broker's own newer requests must not take every delivery that was fetched for a member.
func TestMemberOfQuietSiteIsServed(t *testing.T) {
	t.Parallel()
	const roundTrip, duration = 150 * time.Millisecond, 4 * time.Second
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip})
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
		Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 60_000, Query: &protocol.Query{SiteWeights: []int64{0, 1}},
	})
	submit := func(home topology.ShardID, quantity int64) *Call {
		return scenario.submitAtHome(makeGrant(scenario.MakeShardID(home), quantity), nil)
	}
	cluster := scenario.GetCluster()
	scenario.scheduleArrivals(2*time.Millisecond, duration, func() { submit(cluster.GetBroker(showPool, 1), 8) })
	scenario.RunFor(time.Second / 2)
	scenario.scheduleArrivals(22*time.Millisecond, duration, func() { submit(cluster.GetBroker(showPool, 0), 2) })
	scenario.RunFor(time.Second)
	call := submit(cluster.GetPoolShard(showPool, 0, 1), 4)
	scenario.RunFor(duration)
	scenario.require(call.Response.Code == protocol.CodeOK && call.GetWait() < 2*roundTrip, "%v, expected a grant within two round trips", call)
	scenario.finish()
}

// Small buyers take each released unit, so the estimate alternates between too few units and enough.
func TestShortageDuringCutIsNoTimeout(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		const grantCount, duration = 200, 6 * time.Second
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 3*grantCount)
		scenario.waitForQuiescence()
		scenario.Partition(scenario.ListSiteNodes(0))
		grants := scenario.grantAll(scenario.GetCluster().GetBroker(showPool, 1), 2*grantCount)
		var calls []*Call
		scenario.scheduleArrivals(50*time.Millisecond, duration, func() {
			scenario.submitAtHome(makeRelease(grants[0].Request.ID, "", 0), nil)
			grants = grants[1:]
		})
		scenario.scheduleArrivals(20*time.Millisecond, duration, func() {
			random := scenario.GetRandom()
			calls = append(calls, scenario.submitAtHome(makeGrant(scenario.MakeID(drawUniform(random, 1, 2)), drawUniform[int64](random, 1, 4)), nil))
		})
		scenario.RunFor(duration)
		scenario.WaitForResponses(calls...)
		timeouts := selectCalls(calls, protocol.CodeTimeout)
		scenario.require(len(timeouts) == 0, "timeouts=%v, expected rights_unreachable", timeouts)
		scenario.finish()
	})
}

// countTimeoutsUnderExcessDemand raises a pool ten times a second, while orders at all sites ask for ten times as much
// and are released again.
func countTimeoutsUnderExcessDemand(t *testing.T, seed uint64, minRoundTrip, maxRoundTrip time.Duration) int {
	t.Helper()
	const duration, siteCount = 7 * time.Second, 5
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{3}, siteCount), MinRoundTrip: minRoundTrip, MaxRoundTrip: maxRoundTrip}, 4000)
	random := scenario.GetRandom()
	var calls []*Call
	scenario.scheduleArrivals(100*time.Millisecond, duration, func() {
		scenario.SubmitUntilFinal(1, makeAdjustment(scenario.MakeID(1), 10_000), nil)
	})
	scenario.scheduleArrivals(4*time.Millisecond, duration, func() {
		calls = append(calls, scenario.submitAtHome(makeGrant(scenario.MakeBareID(), drawUniform[int64](random, 1, 8000)), func(call *Call) {
			if call.Response.Code == protocol.CodeOK {
				scenario.Schedule(drawUniform(random, 0, time.Second), func() {
					scenario.SubmitUntilFinal(call.node.GetSiteIndex(), makeRelease(call.Request.ID, "", 0), nil)
				})
			}
		}))
	})
	scenario.RunFor(duration)
	scenario.WaitForResponses(calls...)
	scenario.RunFor(5 * time.Second)
	scenario.finish()
	return len(selectCalls(calls, protocol.CodeTimeout))
}

// Units in flight keep every request from being refused, so they must not keep following the oldest one from site to
// site. See journal/bug-large-request-starvation.md.
func TestUnitsDoNotCirculateUnderExcessDemand(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const runCount, maxFailedCount = 8, 2
	failedCount := 0
	for index := range uint64(runCount) {
		failedCount += min(1, countTimeoutsUnderExcessDemand(t, *firstSeed+index, 65*time.Millisecond, 330*time.Millisecond))
	}
	if failedCount > maxFailedCount {
		t.Errorf("failedCount=%d of runCount=%d had a timeout, expected at most %d", failedCount, runCount, maxFailedCount)
	}
}

// A pause must end all invalidations, and the postponed ones must then run together. Otherwise no request is refused for
// as long as the raises continue, and a run has 80 timeouts on average. See journal/bug-timeouts-under-excess-demand.md.
func TestPauseEndsInvalidationsOnSlowLinks(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const runCount, maxTimeoutCount = 16, 200
	timeoutCount := 0
	for index := range uint64(runCount) {
		timeoutCount += countTimeoutsUnderExcessDemand(t, *firstSeed+index, 330*time.Millisecond, 500*time.Millisecond)
	}
	if timeoutCount > maxTimeoutCount {
		t.Errorf("timeoutCount=%d in runCount=%d, expected at most %d", timeoutCount, runCount, maxTimeoutCount)
	}
}

// See journal/bug-timeouts-under-excess-demand.md.
func TestExcessDemandOnSlowLinksIsDecided(t *testing.T) {
	longtest.SkipByDefault(t)
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		if timeoutCount := countTimeoutsUnderExcessDemand(t, seed, 330*time.Millisecond, 500*time.Millisecond); timeoutCount > 0 {
			t.Errorf("timeoutCount=%d, expected no timeout", timeoutCount)
		}
	})
}

// Decreases keep the supply short, and a backlog of releases must not take the slack of each delivery.
func TestBacklogOfReleasesKeepsNoUnitsInFlight(t *testing.T) {
	longtest.SkipByDefault(t)
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const interval, duration, roundTrip, siteCount = 4 * time.Millisecond, 25 * time.Second, 500 * time.Millisecond, 5
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{3}, siteCount), MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 4000)
		random := scenario.GetRandom()
		var calls []*Call
		for delay := time.Duration(0); delay < duration; delay += interval {
			scenario.Schedule(delay, func() {
				if delay%(200*time.Millisecond) == 0 || delay%(100*time.Millisecond) == 0 && delay < 7*time.Second {
					scenario.SubmitUntilFinal(1, makeAdjustment(scenario.MakeID(1), 10_000), nil)
				} else if delay%(100*time.Millisecond) == 0 {
					scenario.SubmitUntilFinal(1, makeAdjustment(scenario.MakeID(1), -10_000), nil)
				}
				siteIndex := random.IntN(siteCount)
				calls = append(calls, scenario.Submit(scenario.drawSiteNode(siteIndex), makeGrant(scenario.MakeID(siteIndex), drawUniform[int64](random, 1, 8000)), func(call *Call) {
					if call.Response.Code == protocol.CodeOK {
						scenario.Schedule(drawUniform(random, 0, time.Second), func() { scenario.SubmitUntilFinal(siteIndex, makeRelease(call.Request.ID, "", 0), nil) })
					}
				}))
			})
		}
		scenario.RunFor(duration + 10*time.Second)
		timeoutCount := len(selectCalls(calls, protocol.CodeTimeout))
		scenario.require(timeoutCount == 0, "timeoutCount=%d of callCount=%d, expected 0", timeoutCount, len(calls))
		scenario.finish()
	})
}

// Each burn gives the origin slack. If the next raise takes that, no floor rises far enough for a refusal.
func TestRaisesDoNotStarveDecreases(t *testing.T) {
	longtest.SkipByDefault(t)
	runSeeds(t, max(9, *seedCount/8), func(t *testing.T, index uint64) {
		const quantity, duration, roundTrip = 6, 15 * time.Second, 80 * time.Millisecond
		scenario := newScenario(t, Config{Seed: *firstSeed + index, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: 2 * roundTrip}, 10*quantity)
		home := scenario.GetCluster().ListShards()[index%9]
		var calls []*Call
		scenario.scheduleArrivals(25*time.Millisecond, duration, func() {
			calls = append(calls, scenario.submitAtHome(makeAdjustment(scenario.MakeHomedID(home), -quantity), func(call *Call) {
				if call.Response.Code == protocol.CodeOK {
					scenario.Schedule(300*time.Millisecond, func() {
						calls = append(calls, scenario.submitAtHome(makeAdjustment(scenario.MakeHomedID(home), quantity), nil))
					})
				}
			}))
		})
		scenario.RunFor(duration + 8*time.Second)
		timeoutCount := len(selectCalls(calls, protocol.CodeTimeout))
		t.Logf("longestWait=%v", getWaitQuantile(calls, 1))
		scenario.require(timeoutCount == 0, "timeoutCount=%d of callCount=%d, expected 0", timeoutCount, len(calls))
		scenario.finish()
	})
}

// The buyers move between two sites. Units keep arriving from the one that they have left, so a request may
// see no shortage of its own although older ones take them all.
func TestExcessDemandDuringCutIsNoTimeout(t *testing.T) {
	runSeeds(t, *seedCount/16, func(t *testing.T, index uint64) {
		const roundTrip, phaseDuration = 60 * time.Millisecond, 4 * time.Second
		scenario := newScenario(t, Config{Seed: *firstSeed + index, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 3000)
		scenario.waitForQuiescence()
		scenario.Partition(scenario.ListSiteNodes(0))
		var calls []*Call
		for phase := range 3 {
			home := scenario.GetCluster().GetPoolShard(showPool, 1+phase%2, scenario.random.IntN(3))
			scenario.scheduleArrivals(2*time.Millisecond, phaseDuration, func() {
				calls = append(calls, scenario.submitAtHome(makeGrant(scenario.MakeHomedID(home), drawUniform[int64](scenario.random, 1, 8)), func(call *Call) {
					if call.Response.Code == protocol.CodeOK {
						scenario.Schedule(drawUniform(scenario.random, 0, 2*phaseDuration), func() { scenario.submitAtHome(makeRelease(call.Request.ID, "", 0), nil) })
					}
				}))
			})
			scenario.RunFor(phaseDuration)
		}
		scenario.WaitForResponses(calls...)
		timeoutCount := len(selectCalls(calls, protocol.CodeTimeout))
		scenario.require(timeoutCount == 0, "timeoutCount=%d, expected rights_unreachable", timeoutCount)
	})
}
