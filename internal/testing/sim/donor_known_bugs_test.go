package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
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

// See journal/bug-large-request-drained-other-sites.md.
func TestKnownBugDonorStaysDrainedAfterALeaderChangeFollowsALargeRequest(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the donor is drained", func(t *testing.T) {
		checkDonorRegainsUnits(t, func(scenario *scenario) {
			scenario.Kill(scenario.GetLeader(scenario.cluster.GetBroker(showPool, donorSite)))
		})
	})
}
