package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestSettlementImportsTheReleaseOfALostGrantOfTheOperator(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
	order := makeGrant(scenario.MakeShardID(0), 6)
	scenario.expectCode(protocol.CodeOK, 0, order)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(0)
	scenario.settle(disaster.SettleOptions{AssumesSold: true})
	scenario.RunFor(witnessDelay)
	allocated := scenario.GetTotals(showPool).Allocated

	scenario.dropCopyMessages(0)
	lines := []disaster.OrderLine{scenario.recordWrite(0, makeRelease(order.ID, "refund", 3))}
	for index := range 1500 { // These fill more than a request.
		lines = append(lines, makeCancelledLine(fmt.Sprintf("@s0/0:%0200d", index)))
	}
	operatorID := scenario.listOperatorGrants(showPool, order.ID)[0].ID
	withheld, release := makeGrant(operatorID, 3), makeRelease(operatorID, "unsold", 2)
	withheld.Reference = order.ID
	scenario.expectCode(protocol.CodeOK, 0, release)
	lines = append(lines, makeNextLine(makeLine(withheld), release))
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settleWithInterruptions(makeFile(lines...), 0.03)
	scenario.expectOrder(operatorID, protocol.StateConfirmed, 1)
	scenario.expectUnits(allocated-2, 0)
}
