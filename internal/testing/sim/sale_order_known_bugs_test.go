package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugListedPendingCloseMissesTheSurvivingSite(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the pool sells", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		originSite := scenario.cluster.GetOrigin(showPool).GetSiteIndex()
		scenario.RunFor(witnessDelay)
		scenario.replaceSite(originSite)
		// No shard has this close, as if the site had saved it during a cut.
		scenario.settle(makeFile(makeLine(scenario.makeSiteSaleCall(protocol.OperationClosePool, "pending", originSite), &protocol.Response{Code: protocol.CodeOK})))
		scenario.RunFor(witnessDelay)
		grant := scenario.submitAtHome(makeGrant(scenario.MakeID(1-originSite), 1), nil)
		scenario.WaitForResponses(grant)
		scenario.require(grant.Response.Code != protocol.CodeOK, "the pool sells")
	})
}

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugCloseThatAnEarlierSettlementOmittedUndoesALaterOpen(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the pool is closed", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		scenario.rollBackSite(restoreDisks)
		scenario.settle(makeFile())
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		scenario.RunFor(witnessDelay)
		scenario.rollBackSite(scenario.BackUpDisks(scenario.ListSiteNodes(0)))
		scenario.settle(makeFile(closing, open))
		scenario.require(scenario.submitOnce(0, makeGrant(scenario.MakeID(0), 1)).Response.Code != protocol.CodePoolClosed, "the pool is closed")
	})
}
