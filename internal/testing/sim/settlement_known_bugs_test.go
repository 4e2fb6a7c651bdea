package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-assumed-sale-of-resold-hold.md.
func TestKnownBugReleaseThatIsResentAfterAnAssumedSaleOversells(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected allocated=90", func(t *testing.T) {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		order := makeGrant(scenario.MakeID(0), 90)
		scenario.expectCode(protocol.CodeOK, 0, order)
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(0)
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(order.ID, "refund", 4))
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeShardID(scenario.getHome(order.ID)), 4))
		scenario.network.observePacket = nil
		scenario.replaceSite(0)
		scenario.settle(disaster.SettleOptions{AssumesSold: true})
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(order.ID, "refund", 4))
		scenario.expectUnits(90, 0)
	})
}
