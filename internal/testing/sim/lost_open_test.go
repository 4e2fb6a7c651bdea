package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestRecoveredSiteSellsAPoolWhoseOpenItHasLost(t *testing.T) {
	t.Parallel()
	for lostSite := range 2 {
		scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{3, 3}}, 90)
		scenario.expectCode(protocol.CodeOK, lostSite, scenario.makeSiteSaleCall(protocol.OperationClosePool, "close", lostSite))
		scenario.RunFor(witnessDelay)
		scenario.dropCopyMessages(lostSite)
		scenario.expectCode(protocol.CodeOK, lostSite, scenario.makeSiteSaleCall(protocol.OperationOpenPool, "open", lostSite))
		scenario.network.observePacket = nil
		scenario.replaceSite(lostSite)
		for _, shard := range scenario.listSiteShards(lostSite) {
			scenario.expectCode(protocol.CodeOK, lostSite, makeGrant(scenario.cluster.FormatIDPrefix(shard)+"order", 1))
		}
		scenario.settleFromHistory()
		scenario.finish()
	}
}
