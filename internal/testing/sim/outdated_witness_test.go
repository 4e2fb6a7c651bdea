package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A replica stores its first watermark after its recovery, so only the other voters can reveal an earlier rollback.
// The lagging voter then outdates its records, and shard 3 has no other witness.
func TestRollbackBeforeFirstWatermarkRequiresVouchForWitnessedShard(t *testing.T) {
	t.Parallel()
	const restoredNode, laggingNode topology.NodeID = 0, 2
	scenario := newScenario(t, Config{ShardCounts: []int{4}}, 1000)
	scenario.RunFor(3 * time.Second)
	restoreDisk := scenario.BackUpDisk(restoredNode)
	scenario.Crash(laggingNode)
	scenario.grantAtShard(0, 5)
	scenario.RunFor(witnessDelay)
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.Crash(id)
	}
	scenario.Start(restoredNode)
	scenario.RunFor(100 * time.Millisecond)
	restoreDisk()
	scenario.startNodes(initialVoters) // Shard 3 waits for node 3 meanwhile.
	scenario.RunFor(time.Second)
	scenario.Heal()
	scenario.RunFor(progressDelay/2 - time.Millisecond)
	scenario.require(!scenario.hasLeadership(3), "shard=3 has a leader before the vouch, although its witness=%d has an outdated record", laggingNode)
	scenario.RunFor(progressDelay)
	scenario.grantAtShard(3, 1)
	scenario.finish()
}
