package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// requireHoldSurvivesSettlement settles a lost hold whose TTL has not passed, on nodes whose wall clocks are ahead by wallOffset.
func requireHoldSurvivesSettlement(t *testing.T, wallOffset time.Duration) {
	scenario, lostSite, _ := newCutOffSite(t, 1, false)
	hold := makeHold(scenario.MakeID(lostSite), 4, 10*time.Minute)
	scenario.expectCode(protocol.CodeOK, lostSite, hold)
	scenario.replaceSite(lostSite)
	for _, node := range scenario.ListSiteNodes(lostSite) {
		scenario.SetWallOffset(node, wallOffset)
	}
	scenario.settleFromHistory()
	confirm := scenario.Execute(lostSite, protocol.Request{Operation: protocol.OperationConfirm, ID: hold.ID})
	scenario.require(confirm.Response.Code == protocol.CodeOK, "%v, expected a confirmed hold", confirm)
}

func TestSettlementKeepsAHoldBeforeItsExpiry(t *testing.T) {
	t.Parallel()
	requireHoldSurvivesSettlement(t, 0)
}

// See journal/bug-contradictory-promises.md.
func TestKnownBugSettlementOnAFastWallClockExpiresAHold(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a confirmed hold", func(t *testing.T) { requireHoldSurvivesSettlement(t, time.Hour) })
}
