package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const donorSite = 1

// checkDonorRegainsUnits applies a fault between a donation for a large request and the donor's restore.
func checkDonorRegainsUnits(t *testing.T, applyFault func(*scenario)) {
	const limit, quantity, siteCount = 60000, 24000, 5
	scenario := newScenario(t, Config{ShardCounts: slices.Repeat([]int{3}, siteCount)}, limit)
	scenario.RunFor(placementTimeout)
	scenario.expectCode(protocol.CodeOK, 0, makeAdjustment(scenario.MakeID(0), -quantity))
	scenario.RunFor(time.Second)
	applyFault(scenario)
	scenario.RunFor(placementTimeout)
	scenario.Heal()
	scenario.RunFor(2 * placementTimeout)
	units, reserve := scenario.listSiteUnits(), scenario.GetTotals(showPool).GetUnallocated()/siteCount/10
	scenario.require(units[donorSite] >= reserve, "the donor is drained: siteUnits=%v, expected at least reserve=%d at donorSite=%d", units, reserve, donorSite)
}

func TestDonorRegainsUnitsAfterACutFollowsALargeRequest(t *testing.T) {
	t.Parallel()
	checkDonorRegainsUnits(t, func(scenario *scenario) { scenario.Partition(scenario.ListSiteNodes(donorSite)) })
}

func TestDonorRegainsUnitsAfterALeaderChangeFollowsALargeRequest(t *testing.T) {
	t.Parallel()
	checkDonorRegainsUnits(t, func(scenario *scenario) {
		scenario.Kill(scenario.GetLeader(scenario.cluster.GetBroker(showPool, donorSite)))
	})
}

func TestPlacementResumesAfterEverySiteRestarts(t *testing.T) {
	t.Parallel()
	for pool, percents := range map[string][]int64{showPool: {0, 100, 0}, "section": {0, 100, 0}} {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 6000)
		scenario.expectCode(protocol.CodeOK, 0, makeChild("section", showPool, 6000))
		scenario.expectCode(protocol.CodeOK, 0, makePlacement(pool, "placement", scenario.cluster.GetBroker(pool, 0), 0, 1))
		scenario.RunFor(100 * time.Millisecond)
		for siteIndex := range scenario.cluster.Sites {
			scenario.restartSiteWith(siteIndex, nil)
		}
		scenario.RunFor(placementTimeout)
		scenario.expectNoMessagesWhileIdle()
		scenario.expectSitePercents(percents...)
		scenario.finish()
	}
}
