package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// Only the releases prove the unanswered amendment, and none has an id.
func TestSettlementDistinguishesTheItemReleasesAfterALostAmendment(t *testing.T) {
	t.Parallel()
	// lostPools are released in order, and "" releases all items.
	for name, test := range map[string]struct {
		hasInheritedRelease bool
		lostPools           []string
	}{
		"added_items":               {false, []string{"circle", "balcony"}},
		"added_item_then_all":       {false, []string{"circle", ""}},
		"first_item_then_all":       {false, []string{"stalls", ""}},
		"inherited_then_added_item": {true, []string{"circle"}},
		"inherited_then_first_item": {true, []string{"stalls", "circle"}},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newVenue(t, 40, 20)
			scenario.createPoolAt(0, "balcony", 10)
			id := scenario.MakeID(0)
			lines := []disaster.RecordedCall{scenario.recordWrite(0, makePoolGrant(id, "stalls", 3))}
			if test.hasInheritedRelease {
				lines = append(lines, scenario.recordWrite(0, makeRelease(id, "", 1)))
			}
			scenario.RunFor(witnessDelay)
			scenario.dropCopyMessages(0)
			for _, pool := range []string{"circle", "balcony"} {
				lines = append(lines, makeUnansweredCall(scenario.recordWrite(0, makeAmendment(id, "add-"+pool, map[string]int64{pool: 2})).Request))
			}
			for _, pool := range test.lostPools {
				lines = append(lines, scenario.recordWrite(0, protocol.Request{Operation: protocol.OperationRelease, ID: id, Pool: pool}))
			}
			scenario.network.observePacket = nil
			scenario.replaceSite(0)
			scenario.settle(makeFile(lines...))
			for _, line := range lines[len(lines)-len(test.lostPools):] {
				replay := scenario.expectCode(protocol.CodeOK, 0, line.Request)
				scenario.require(replay.Response.Replayed && replay.Response.Released == line.Response.Released, "%v, expected a replay with released=%d", replay, line.Response.Released)
			}
		})
	}
}
