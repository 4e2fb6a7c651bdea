package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// newDistanceScenario has sites 0 and 1 in one region, and site 2 at thirdRoundTrip. Site 0 has elected its leaders during a
// cut from cutSites, whose nodes therefore owe responses to old queries.
func newDistanceScenario(t *testing.T, seed uint64, thirdRoundTrip time.Duration, cutSites ...int) (scenario *scenario, heals []func()) {
	scenario = newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 4, 4}, MinRoundTrip: thirdRoundTrip, MaxRoundTrip: thirdRoundTrip, SkipsStateChecks: true}, 1000)
	scenario.network.roundTrips[0][1], scenario.network.roundTrips[1][0] = 2*time.Millisecond, 2*time.Millisecond
	for _, siteIndex := range cutSites {
		heals = append(heals, scenario.Cut(scenario.ListSiteNodes(0), scenario.ListSiteNodes(siteIndex)))
	}
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Kill(node)
		scenario.RunFor(2 * time.Second)
		scenario.Start(node)
		scenario.RunFor(2 * time.Second)
	}
	scenario.RunFor(10 * time.Second)
	return scenario, heals
}

func TestLateResponsesAfterACutDoNotKeepACopyInItsRegion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		scenario, heals := newDistanceScenario(t, seed, 60*time.Millisecond, 1, 2)
		for _, heal := range heals {
			heal()
			scenario.RunFor(2 * time.Second)
		}
		scenario.RunFor(70 * time.Second)
		for _, shard := range scenario.listSiteShards(0) {
			holder := scenario.getHolder(shard)
			scenario.require(holder.GetSiteIndex() == 2, "seed=%d: shard=%v has holder=%v in its own region", seed, shard, holder)
		}
	}
}

func TestLateResponsesAfterACutMoveNoCopyInsideARegion(t *testing.T) {
	t.Parallel()
	scenario, heals := newDistanceScenario(t, 1, 2*time.Millisecond, 2)
	holders := map[topology.ShardID]topology.NodeID{}
	for _, shard := range scenario.listSiteShards(0) {
		holders[shard] = scenario.GetCopyStatus(shard).Holder
	}
	heals[0]()
	scenario.RunFor(200 * time.Second)
	for shard, expectedHolder := range holders {
		holder := scenario.getHolder(shard)
		scenario.require(holder == expectedHolder, "shard=%v has holder=%v, expected %v", shard, holder, expectedHolder)
	}
}
