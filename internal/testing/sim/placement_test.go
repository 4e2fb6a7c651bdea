package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// placementTimeout is the documented time in which units follow a placement call.
const placementTimeout = 5 * time.Second

func (scenario *scenario) listSiteUnits() []int64 {
	units := make([]int64, len(scenario.cluster.Sites))
	for _, shard := range scenario.cluster.ListShards() {
		units[shard.GetSiteIndex()] += scenario.GetFreeUnits(shard, showPool)
	}
	return units
}

// expectSitePercents allows each site's share of the free units an error of 2 percentage points.
func (scenario *scenario) expectSitePercents(expected ...int64) {
	scenario.t.Helper()
	units, total := scenario.listSiteUnits(), scenario.GetTotals(showPool).GetUnallocated()
	scenario.require(slices.EqualFunc(units, expected, func(units, percent int64) bool {
		return 100*units >= (percent-2)*total && 100*units <= (percent+2)*total
	}), "siteUnits=%v, expected percents=%v", units, expected)
}

func (scenario *scenario) makeSitePlacement(id string, siteIndex int, siteWeights ...int64) protocol.Request {
	return makePlacement(showPool, id, scenario.cluster.GetBroker(showPool, siteIndex), siteWeights...)
}

func (scenario *scenario) sellAtSite(siteIndex int, interval, duration time.Duration) {
	scenario.runArrivals(interval, duration, func() *Call {
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), 2), nil)
	})
}

func (scenario *scenario) expectNoMessagesWhileIdle() {
	scenario.t.Helper()
	const counter = "event: rebalance message"
	scenario.RunFor(placementTimeout)
	before := scenario.GetStatistics()[counter]
	scenario.RunFor(placementTimeout)
	messageCount := scenario.GetStatistics()[counter] - before
	scenario.require(messageCount == 0, "an idle pool caused messageCount=%d", messageCount)
}

func TestRightsFollowSustainedDemandAndLeaveAReserve(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
	scenario.sellAtSite(1, 10*time.Millisecond, 15*time.Second)
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(3, 93, 3)
	scenario.finish()
}

func TestNewLeaderOfABrokerKeepsItsSitesShare(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 12000)
	scenario.sellAtSite(1, 20*time.Millisecond, 20*time.Second)
	leader := scenario.GetLeader(scenario.cluster.GetBroker(showPool, 1))
	scenario.Crash(leader)
	scenario.RunFor(2 * time.Second)
	scenario.Start(leader)
	scenario.sellAtSite(0, 200*time.Millisecond, 20*time.Second)
	units := scenario.listSiteUnits()
	scenario.require(units[1] > 4*units[0], "siteUnits=%v, expected most at site 1, which had ten times the demand", units)
	scenario.finish()
}

func TestPlacementMovesRightsAndOutranksDemand(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
	scenario.expectCode(protocol.CodeOK, 2, scenario.makeSitePlacement("first", 2, 1, 0, 1))
	scenario.RunFor(placementTimeout)
	scenario.expectSitePercents(50, 0, 50)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("second", 0, 9, 1, 0))
	scenario.expectCode(protocol.CodeIDConflict, 1, scenario.makeSitePlacement("second", 1, 1, 9, 0))
	scenario.expectCode(protocol.CodeIDConflict, 1, scenario.makeSiteSaleCall(protocol.OperationClosePool, "second", 1))
	repeat := scenario.expectCode(protocol.CodeOK, 1, scenario.makeSitePlacement("first", 1, 1, 0, 1))
	scenario.require(repeat.Response.Replayed, "%v, expected a replay", repeat)
	scenario.RunFor(placementTimeout)
	scenario.expectSitePercents(90, 10, 0)

	scenario.sellAtSite(1, 20*time.Millisecond, 12*time.Second)
	scenario.expectCode(protocol.CodeOK, 2, makeGrant(scenario.MakeID(2), 4))
	scenario.expectCode(protocol.CodeOK, 2, makeAdjustment(scenario.MakeID(2), 60000))
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(90, 10, 0)

	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("automatic", 0))
	scenario.expectNoMessagesWhileIdle()
	units := scenario.listSiteUnits()
	scenario.require(units[1] > 2*units[0] && units[2] > 3000, "siteUnits=%v, expected most at site 1, and a reserve at site 2", units)
	scenario.finish()
}

// The shares are checked while the sale runs, so no restore has corrected them yet.
func TestPrefetchesOfASiteWithoutWeightKeepThePlacement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("placement", 0, 1))
	scenario.RunFor(placementTimeout)
	for range 4 {
		scenario.sellAtSite(2, 20*time.Millisecond, time.Second)
		scenario.expectSitePercents(100, 0, 0)
	}
	scenario.finish()
}

func TestPlacementDuringACutFinishesAfterTheHeal(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
	scenario.waitForQuiescence()
	heal := scenario.Partition(scenario.ListSiteNodes(2))
	scenario.expectPendingSites(scenario.makeSitePlacement("placement", 0, 1), 2)
	scenario.RunFor(4 * placementTimeout)
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(67, 0, 33)
	heal()
	scenario.RunFor(placementTimeout)
	scenario.expectSitePercents(100, 0, 0)
	scenario.finish()
}

func TestSalesDuringCuts(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for minPercent, options := range map[float64]replayOptions{
		85: {name: "single-site-cut"}, 99: {name: "regional-tour"}, 80: {name: "moving-into-cut"},
		95: {name: "opening-during-cut", siteWeights: []int64{36, 1, 1, 1, 1}},
	} {
		t.Run(options.name, func(t *testing.T) {
			t.Parallel()
			if sales := replayWithCuts(t, options).cutSales; sales.GetPercentOfIdeal() < minPercent {
				t.Errorf("%v, expected minPercent=%v", sales, minPercent)
			}
		})
	}
}

func TestPlacementMovesRightsToAnAddedSite(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 60000)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("before", 0, 3, 1))
	scenario.RunFor(placementTimeout)
	scenario.AddSite(3)
	scenario.finishGrowth()
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("before", 0, 3, 1, 0))
	scenario.expectCode(protocol.CodeOK, 2, makeGrant(scenario.MakeID(2), 4))
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(75, 25, 0)
	scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("after", 0, 0, 1, 9))
	scenario.expectNoMessagesWhileIdle()
	scenario.expectSitePercents(0, 10, 90)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeID(0), 59996))
	scenario.finish()
}
