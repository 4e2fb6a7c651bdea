package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestSettlementKeepsGrantWhoseIDAnotherScopeHasCancelled(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	inherited, lost := makeGrant(scenario.MakeID(0), 1), makeGrant(scenario.MakeID(0), 2)
	inheritedLine := scenario.recordWrite(0, inherited)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	makeCancel := func(id string) protocol.Request { return protocol.Request{Operation: protocol.OperationCancel, ID: id} }
	closure := &protocol.Response{Code: protocol.CodeOK, Grant: protocol.Grant{Outcome: protocol.OutcomeCancelled}}
	scenario.settle(makeFile(makeLine(makeCancel(inherited.ID), closure), inheritedLine, makeLine(makeCancel(lost.ID), closure), makeLine(lost, nil)))
	scenario.expectOrder(inherited.ID, protocol.StateConfirmed, 1)
	scenario.expectOrder(lost.ID, protocol.StateConfirmed, 2)
	scenario.expectUnits(3, 0)
}
