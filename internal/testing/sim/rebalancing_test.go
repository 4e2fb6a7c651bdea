package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestEndgameSellsEveryScatteredUnit(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const unitCount, unitsPerShard = 600, 3
	scenario := newScenario(t, Config{ShardCounts: slices.Repeat([]int{40}, 5)}, 60_000)
	scenario.waitForQuiescence()
	// Every shard has a part of the pool, and a decrease takes its home shard's units.
	var decreases []*Call
	for _, shard := range scenario.GetCluster().ListShards() {
		decrease := makeAdjustment(scenario.MakeHomedID(shard), unitsPerShard-scenario.GetFreeUnits(shard, showPool))
		decreases = append(decreases, scenario.SubmitUntilFinal(shard.GetSiteIndex(), decrease, nil))
	}
	scenario.WaitForResponses(decreases...)
	for _, shard := range scenario.GetCluster().ListShards() {
		free := scenario.GetFreeUnits(shard, showPool)
		scenario.require(free == unitsPerShard, "shard %s has free=%d, expected %d", formatID(shard), free, unitsPerShard)
	}

	const messageCounter = "event: rebalance message"
	scenario.Heal()
	scenario.RunFor(progressDelay)
	messagesBefore := scenario.GetStatistics()[messageCounter]
	calls := scenario.runArrivals(2*time.Millisecond, time.Second, func() *Call {
		siteIndex := scenario.drawSite()
		return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), drawUniform[int64](scenario.GetRandom(), 1, 6)), nil)
	})
	scenario.expectUnits(unitCount, 0)
	t.Logf("callCount=%d messagesPerUnit=%.1f p50=%v max=%v", len(calls),
		float64(scenario.GetStatistics()[messageCounter]-messagesBefore)/unitCount, getWaitQuantile(calls, 0.5), getWaitQuantile(calls, 1))
	scenario.finish()
}

func TestTwoRequestsForFourShareSixUnits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: slices.Repeat([]int{3}, 2+int(seed%2))}, 6)
		calls := []*Call{
			scenario.Submit(scenario.drawSiteNode(0), makeGrant(scenario.MakeID(0), 4), nil),
			scenario.Submit(scenario.drawSiteNode(1), makeGrant(scenario.MakeID(1), 4), nil),
		}
		scenario.WaitForResponses(calls...)
		scenario.require(len(selectCalls(calls, protocol.CodeOK)) == 1 && len(selectCalls(calls, protocol.CodeSoldOut)) == 1 &&
			getWaitQuantile(calls, 1) < time.Second, "calls=%v, expected one grant and one refusal within 1s", calls)
		scenario.finish()
	}
}

// A seed also draws the round trips. Seeds 14 and 22 put over 130 ms between the releases and the buyers.
func TestSteadyReleasesDoNotStarveRefusals(t *testing.T) {
	runSeeds(t, 24, requirePromptRefusalsBesideReleases)
}

// With this seed, the buyers' broker first reports that most requests are at its members.
func TestOutdatedRateHintDoesNotStarveRefusals(t *testing.T) {
	t.Parallel()
	requirePromptRefusalsBesideReleases(t, 33)
}

func requirePromptRefusalsBesideReleases(t *testing.T, seed uint64) {
	const unitCount, releaseInterval = 200, 20 * time.Millisecond
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{4, 4, 4}}, unitCount)
	var grants, releases []*Call
	for range unitCount {
		grants = append(grants, scenario.SubmitUntilFinal(0, makeGrant(scenario.MakeID(0), 1), nil))
	}
	scenario.WaitForResponses(grants...)
	scenario.Heal()
	scenario.RunFor(progressDelay)

	for index, grant := range grants {
		scenario.Schedule(time.Duration(index)*releaseInterval, func() {
			releases = append(releases, scenario.SubmitUntilFinal(0, makeRelease(grant.Request.ID, "", 0), nil))
		})
	}
	requests := scenario.runArrivals(time.Millisecond, unitCount*releaseInterval+time.Second, func() *Call {
		return scenario.SubmitUntilFinal(1, makeGrant(scenario.MakeID(1), 1), nil)
	})
	scenario.WaitForResponses(releases...)
	scenario.expectUnits(unitCount, 0)
	refusals := selectCalls(requests, protocol.CodeSoldOut)
	t.Logf("refusals: p50=%v p99=%v max=%v; releases: p50=%v max=%v", getWaitQuantile(refusals, 0.5), getWaitQuantile(refusals, 0.99),
		getWaitQuantile(refusals, 1), getWaitQuantile(releases, 0.5), getWaitQuantile(releases, 1))
	refusalP90 := getWaitQuantile(refusals, 0.9)
	scenario.require(refusalP90 < localWait, "refusalP90=%v, expected under %v", refusalP90, localWait)
	scenario.require(getWaitQuantile(refusals, 1) < time.Second, "a refusal waited %v, expected under 1s", getWaitQuantile(refusals, 1))
	scenario.finish()
}
