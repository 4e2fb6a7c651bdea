package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// See journal/bug-settlement-confused-item-releases.md.
func TestSettlementAcceptsAReleaseRepeatedWithoutItsPool(t *testing.T) {
	scenario := newVenue(t, 40, 20)
	id := scenario.MakeID(0)
	grant := scenario.recordWrite(0, makePoolGrant(id, "stalls", 3))
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	addition := makeUnansweredCall(makeAmendment(id, "addition", map[string]int64{"circle": 1}))
	release := scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: "stalls"})
	repeat := scenario.recordWrite(0, makeRelease(id, "", 0))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(grant, addition, release, repeat))
	scenario.expectOrder(id, protocol.StateReleased, 0)
}
