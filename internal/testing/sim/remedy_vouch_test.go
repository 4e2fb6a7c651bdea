package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// As in TestKnownBugRemedyMarksALaggingDiskBesideAnOldOne, two disks have halted after a reboot. Here the third lacks a grant.
func TestVouchInTheMiddleOfARemedyIsRefused(t *testing.T) {
	t.Parallel()
	const laggingNode topology.NodeID = 2
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true}, 9000)
	nodes := scenario.ListSiteNodes(0)
	scenario.RunFor(3 * time.Second)
	restoreBackups := scenario.stopAndBackUp((*Simulator).Crash, nodes)
	scenario.startNodes(nodes)
	scenario.WaitUntilReady()
	scenario.grantAtShard(0, 1)
	scenario.RunFor(3 * time.Second)
	heal := scenario.Partition(nodes)
	scenario.Crash(laggingNode)
	restoreLatest := scenario.BackUpDisk(laggingNode)
	grant := scenario.grantAtShard(0, 1)
	scenario.Crash(0)
	scenario.Crash(1)
	restoreBackups()
	heal()
	scenario.startNodes(nodes)
	scenario.RunFor(3 * time.Second)
	restoreLatest()
	scenario.Start(laggingNode)
	scenario.RunFor(3 * time.Second)
	acceptedCount := 0
	for _, node := range nodes {
		if scenario.Vouch(node, 0) == nil {
			acceptedCount++
		}
	}
	scenario.requireNoLoss(0, grant)
	scenario.require(acceptedCount == 0, "acceptedCount=%d, expected no accepted vouch", acceptedCount)
}
