package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestSettlementKeepsGrantWhoseIDAnotherScopeHasCancelled(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	inherited, lost := makeGrant(scenario.MakeID(0), 1), makeGrant(scenario.MakeID(0), 2)
	scenario.recordWrite(0, inherited)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(makeFile(makeCancelledLine(inherited.ID), makeCancelledLine(lost.ID), makeLine(lost)))
	scenario.expectOrder(inherited.ID, protocol.StateConfirmed, 1)
	scenario.expectOrder(lost.ID, protocol.StateConfirmed, 2)
	scenario.expectUnits(3, 0)
}
