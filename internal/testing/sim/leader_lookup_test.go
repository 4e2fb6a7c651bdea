package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// After a rolling restart, only the shard's own replicas know its leader.
func TestLeaderLookupDoesNotGrowWithTheSite(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for _, drainedCount := range []int{1, 3} {
		t.Run(fmt.Sprint("drainedCount=", drainedCount), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{40, 3}}, 100)
			scenario.AddSpare(0)
			moved, nodes := topology.MakeShardID(0, 1), scenario.ListSiteNodes(0)
			for _, id := range nodes[1 : 1+drainedCount] {
				scenario.Drain(id)
				scenario.RunFor(8 * time.Second)
				scenario.Remove(id)
			}
			for _, id := range nodes[1+drainedCount:] {
				if _, found := scenario.nodes[id].findReplica(moved); !found {
					scenario.Crash(id)
					scenario.Start(id)
					scenario.RunFor(500 * time.Millisecond)
				}
			}
			scenario.RunFor(12 * time.Second)
			for _, caller := range []topology.NodeID{nodes[8], topology.MakeNodeID(1, 2)} {
				call := scenario.Submit(caller, protocol.Request{Operation: protocol.OperationGetGrant, ID: scenario.MakeHomedID(moved)}, nil)
				scenario.WaitForResponses(call)
				scenario.require(call.IsFinal(), "%v, expected a final answer", call)
			}
			scenario.finish()
		})
	}
}
