package engine

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestEmptyBudgetDoesNotHideAHeal(t *testing.T) {
	engine, _ := newRefusalCounter(t)
	route, queryCount := engine.directory.getRoute(1), 0
	runRounds := func(duration time.Duration) {
		for range duration / probeInterval {
			engine.now.Monotonic += probeInterval
			engine.directory.expectReply(route)
			engine.directory.advance()
			engine.packets.flush(func(topology.NodeID, *protocol.Packet) { queryCount++ })
		}
	}
	runRounds(2 * time.Second)
	engine.budget.siteQueries.spentTokens, engine.budget.leaderQueries.spentTokens, queryCount = packetBurst, packetBurst, 0
	runRounds(unreachableProbeInterval)
	if !route.isUnreachable() || queryCount == 0 {
		t.Errorf("probeCount=%d queryCount=%d, expected a query about an unreachable shard", route.probeCount, queryCount)
	}
}
