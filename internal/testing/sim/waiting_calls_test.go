package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func makeFixedLatencyConfig(seed uint64, roundTrip time.Duration) Config {
	return Config{Seed: seed, ShardCounts: []int{3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}
}

func TestChoiceIgnoresEstimatesFromBeforeItsArrival(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, makeFixedLatencyConfig(seed, 80*time.Millisecond), 0)
		scenario.createPoolAt(2, "circle", 100)
		scenario.createPoolAt(0, "stalls", 4)
		scenario.Partition(scenario.ListSiteNodes(2))
		scenario.RunFor(3 * time.Second)
		for _, home := range scenario.cluster.ListShards()[:3] {
			submitChoice := func() *Call {
				return scenario.submitOnce(scenario.GetLeader(home), makeChoice(scenario.MakeShardID(home), 4, 4, "circle", "stalls"))
			}
			order := scenario.expectCode(protocol.CodeOK, 0, makePoolGrant(scenario.MakeShardID(scenario.cluster.GetBroker("stalls", 0)), "stalls", 4))
			for range 2 {
				early := submitChoice()
				scenario.require(early.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", early)
			}
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(order.Request.ID, "", 0))
			late := submitChoice()
			scenario.require(late.Response.Code == protocol.CodeOK, "%v, expected the released units", late)
			scenario.expectCode(protocol.CodeOK, 0, makeRelease(late.Request.ID, "", 0))
			scenario.RunFor(500 * time.Millisecond)
		}
		scenario.finish()
	})
}

func TestChoiceExcludesPartlySoldPoolsConcurrently(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, makeFixedLatencyConfig(seed, 150*time.Millisecond), 0)
		rows := make([]string, protocol.MaxChoices)
		for index := range rows {
			rows[index] = fmt.Sprint("row-", index)
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: rows[index], Quantity: 12})
			for siteIndex := 0; siteIndex < 3 && index < len(rows)-1; siteIndex++ {
				scenario.expectCode(protocol.CodeOK, siteIndex, makePoolGrant(scenario.MakeID(siteIndex), rows[index], 3))
			}
		}
		scenario.RunFor(3 * time.Second)
		call := scenario.submitAtHome(makeChoice(scenario.MakeID(0), 6, 6, rows...), nil)
		scenario.WaitForResponses(call)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected the last row", call)
		scenario.finish()
	})
}

func TestLargeRequestGetsUnitsThatHaveJustMoved(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const reachableUnits = 2000
		scenario := newScenario(t, makeFixedLatencyConfig(seed, 160*time.Millisecond), 3000)
		scenario.RunFor(2 * time.Second)
		scenario.Partition(scenario.ListSiteNodes(2))
		scenario.RunFor(5 * time.Second)
		buyAndRelease := func(siteIndex int, quantity int64) {
			call := scenario.submitAtHome(makeGrant(scenario.MakeShardID(scenario.cluster.ListShards()[3*siteIndex+scenario.random.IntN(3)]), quantity), nil)
			scenario.WaitForResponses(call)
			scenario.require(call.Response.Code == protocol.CodeOK, "%v, although reachableUnits=%d", call, reachableUnits)
			scenario.expectCode(protocol.CodeOK, siteIndex, makeRelease(call.Request.ID, "", 0))
		}
		for range 40 {
			blockSite := scenario.random.IntN(2)
			buyAndRelease(blockSite, reachableUnits)
			buyAndRelease(1-blockSite, []int64{2, 50}[scenario.random.IntN(2)])
			scenario.RunFor(drawUniform(scenario.random, 0, 100*time.Millisecond))
			buyAndRelease(blockSite, reachableUnits)
		}
		scenario.finish()
	})
}

// Over ten times as many calls arrive as may have waiters, and an idle cluster grants them all.
func TestBurstOfCallsOverSeveralPoolsIsQueued(t *testing.T) {
	t.Parallel()
	requireGrantsOfBurst(t, 6000, 150*time.Millisecond)
}

// See journal/bug-waiting-choices-overload.md.
func TestKnownBugBurstOfCartsIsShedOnSlowLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "has grantedCount=", func(t *testing.T) { requireGrantsOfBurst(t, 700, 780*time.Millisecond) })
}

func requireGrantsOfBurst(t *testing.T, callCount int, roundTrip time.Duration) {
	const poolCount = 16
	scenario := newScenario(t, makeFixedLatencyConfig(1, roundTrip), 0)
	pools := make([]string, poolCount)
	for index := range pools {
		pools[index] = fmt.Sprint("row-", index)
		scenario.createPoolAt(1, pools[index], 100_000)
	}
	scenario.createPoolAt(1, "other", 10)
	for _, isChoice := range []bool{false, true} {
		home := scenario.cluster.ListShards()[0]
		if isChoice {
			home = scenario.cluster.ListShards()[6]
		}
		var calls []*Call
		for range callCount {
			request := makeChoice(scenario.MakeShardID(home), 1, 1, pools...)
			if !isChoice {
				request.Cart.MinQuantity = 0
			}
			calls = append(calls, scenario.submitAtHome(request, nil))
		}
		other := scenario.submitAtHome(makeChoice(scenario.MakeShardID(home), 1, 1, "other"), nil)
		scenario.WaitForResponses(append(calls, other)...)
		grantedCount := len(selectCalls(calls, protocol.CodeOK))
		scenario.require(grantedCount == callCount, "isChoice=%t has grantedCount=%d, expected %d", isChoice, grantedCount, callCount)
		scenario.require(other.Response.Code == protocol.CodeOK, "%v, expected a slot for another pool", other)
	}
	scenario.finish()
}

// The stalls stand for saturated CPUs. See journal/bug-waiting-choices-overload.md.
func TestKnownBugWideChoicesAreShedBesideSteadyExpiries(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "has shedCount=", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}, MinRoundTrip: 80 * time.Millisecond, MaxRoundTrip: 80 * time.Millisecond}, 640)
		rows := make([]string, protocol.MaxChoices)
		for index := range rows {
			rows[index] = fmt.Sprint("row-", index)
			scenario.expectCode(protocol.CodeOK, 0, makeChild(rows[index], showPool, 20))
		}
		for _, id := range append(scenario.ListSiteNodes(0), scenario.ListSiteNodes(1)...) {
			scenario.SetCPUStalls(id, 40*time.Millisecond, time.Millisecond)
		}
		calls := scenario.runArrivals(time.Millisecond, 3*time.Second, func() *Call {
			scenario.random.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
			quantity := drawUniform[int64](scenario.random, 1, 4)
			request := makeChoice(scenario.MakeID(scenario.drawSite()), quantity, quantity, rows...)
			request.TTLMillis = drawUniform[int64](scenario.random, 500, 1500)
			return scenario.submitAtHome(request, nil)
		})
		shedCount := len(selectCalls(calls, protocol.CodeOverloaded))
		scenario.require(shedCount < len(calls)/20, "callCount=%d has shedCount=%d, expected under 5%%", len(calls), shedCount)
	})
}
