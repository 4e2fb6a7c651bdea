package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A node that has not started on its old disk is in no quorum, so the oracle must still count the lagging voter's records.
func TestRollbackOfAStoppedNodeOutdatesNoOtherRecord(t *testing.T) {
	t.Parallel()
	const restoredNode, laggingNode topology.NodeID = 0, 2
	scenario := newScenario(t, Config{ShardCounts: []int{4}}, 1000)
	scenario.RunFor(3 * time.Second)
	restoreDisk := scenario.BackUpDisk(restoredNode)
	scenario.Crash(laggingNode)
	scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	scenario.Crash(restoredNode)
	restoreDisk()
	scenario.Start(laggingNode)
	outdatedShards := scenario.nodes[laggingNode].outdatedShards
	scenario.require(len(outdatedShards) == 0, "node=%d has outdatedShards=%v, expected none", laggingNode, outdatedShards)
	scenario.finish()
}
