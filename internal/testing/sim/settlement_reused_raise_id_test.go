package sim

import (
	"fmt"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// The inherited record of the id is an order of a deleted pool, and only the surviving origin has the later raise.
func TestSettlementReplacesAnErasedOrderByTheRaiseOfADeletedPool(t *testing.T) {
	scenario, id, _ := newFridayOrder(t, 2)
	pool := "raised"
	for index := 0; scenario.cluster.GetOrigin(pool).GetSiteIndex() != 1; index++ {
		pool = fmt.Sprint("raised-", index)
	}
	scenario.createPoolAt(1, pool, 10)
	scenario.RunFor(witnessDelay)
	scenario.dropCopyMessages(0)
	raise := protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: pool, Quantity: 2}
	var lines []disaster.RecordedCall
	for _, request := range []protocol.Request{makeForcedDeletion("friday"), raise, makeForcedDeletion(pool)} {
		lines = append(lines, scenario.recordWrite(0, request))
	}
	scenario.network.observePacket = nil
	scenario.replaceSite(0)
	scenario.settle(makeFile(lines...))
	scenario.expectCode(protocol.CodeIDConflict, 0, makeGrant(id, 1))
}
