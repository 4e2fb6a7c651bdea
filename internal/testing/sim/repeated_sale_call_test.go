package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-repeated-sale-call-before-settlement.md.
func TestKnownBugRepeatOfALostOpenUndoesALaterClose(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the closed pool sells", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3}}, 90)
		scenario.RunFor(witnessDelay)
		restoreDisks := scenario.BackUpDisks(scenario.ListSiteNodes(0))
		open := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", 0))
		scenario.rollBackSite(restoreDisks)
		scenario.RunFor(witnessDelay)
		closing := scenario.recordWrite(0, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", 0))
		scenario.submitOnce(0, open.Request)
		scenario.settle(makeFile(open, closing))
		grant := scenario.Execute(0, makeGrant(scenario.MakeID(0), 1))
		scenario.require(grant.Response.Code == protocol.CodePoolClosed, "the closed pool sells: %v", grant)
	})
}
