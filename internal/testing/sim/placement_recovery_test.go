package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestSettledSurplusFollowsThePlacement(t *testing.T) {
	t.Parallel()
	// The offsets are from the origin's site, which has weight 0.
	for lostOffset := range 3 {
		t.Run(fmt.Sprintf("lostOffset=%d", lostOffset), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
			originSite, percents := scenario.cluster.GetOrigin(showPool).GetSiteIndex(), make([]int64, 3)
			percents[(originSite+1)%3], percents[(originSite+2)%3] = 80, 20
			scenario.expectCode(protocol.CodeOK, 0, scenario.makeSitePlacement("placement", 0, percents...))
			scenario.RunFor(placementTimeout)
			scenario.replaceSite((originSite + lostOffset) % 3)
			scenario.RunFor(2 * placementTimeout)
			scenario.settleFromHistory()
			scenario.expectNoMessagesWhileIdle()
			scenario.expectSitePercents(percents...)
			scenario.finish()
		})
	}
}

func TestRecoveredSiteSellsDuringACutWithoutAPlacement(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 60000)
	lostSite := (scenario.cluster.GetOrigin(showPool).GetSiteIndex() + 1) % 3
	scenario.RunFor(placementTimeout)
	scenario.replaceSite(lostSite)
	scenario.settleFromHistory()
	scenario.expectNoMessagesWhileIdle()
	heal := scenario.Partition(scenario.ListSiteNodes(lostSite))
	scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.MakeID(lostSite), 2000))
	heal()
	scenario.finish()
}
