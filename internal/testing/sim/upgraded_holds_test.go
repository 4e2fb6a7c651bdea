package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// A hold that is ranked by its Unix time makes each new leader read its record before it expires any later hold.
func TestHoldsOfEarlierFormatsAreRankedByShardTimeAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	scenario, _ := loadDirectories(t, 5, 0)
	scenario.startNodes(scenario.cluster.ListNodes())
	scenario.expectCode(protocol.CodeOK, 0, makeGrant("@s0:after-upgrade", 1))
	scenario.RunFor(2 * time.Second)
	holdCount := 0
	for _, node := range scenario.cluster.ListNodes() {
		for _, leadership := range scenario.nodes[node].process.engine.GetReplicaManager().GetLeaderships() {
			loaded, err := ledger.Load(leadership)
			scenario.require(err == nil, "load shard=%v: %v", leadership.GetShard(), err)
			holdCount += loaded.CountHolds()
			var unobserved ledger.ShardClock
			scenario.require(loaded.GetEarliestExpiry() > unobserved.GetTime(0), "shard=%v has a hold with rank=%v", leadership.GetShard(), loaded.GetEarliestExpiry())
		}
	}
	scenario.require(holdCount > 0, "the fixture has no open hold")
}
