package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Node 0 polls on a rolled-back volume, and learns of the grant from node 1, which then loses its disk. Node 2 has missed the grant.
func TestPollerKeepsALearnedCommitAcrossARestart(t *testing.T) {
	t.Parallel()
	for name, stopNode := range map[string]func(*Simulator, topology.NodeID){"kill": (*Simulator).Kill, "power loss": (*Simulator).Crash} {
		t.Run(name, func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true}, 9000)
			scenario.RunFor(3 * time.Second)
			restoreOld, heal := scenario.BackUpDisk(0), scenario.Partition(initialVoters[2:])
			grant := scenario.grantAtShard(0, 5)
			scenario.RunFor(time.Second)
			scenario.Crash(0)
			restoreOld()
			scenario.Start(0)
			scenario.RunFor(time.Second)
			stopNode(scenario.Simulator, 0)
			restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters[1:2])
			scenario.WipeDisk(1)
			heal()
			scenario.startNodes(initialVoters)
			scenario.requireNoLoss(0, grant)
			scenario.requireHalt(0, 0)
			restoreLatest()
			scenario.Start(1)
			scenario.RunFor(progressDelay)
			scenario.vouchForSite(0)
			scenario.WaitForCommits("the latest disk is back, and an operator has vouched", 0)
			scenario.expectReplay(grant)
		})
	}
}

func TestRemedyElectsNoDiskThatKnewOfALaterCommit(t *testing.T) {
	t.Parallel()
	checkDetectedDisaster(t, "3", "isolate-2,reboot-0,restore-0,REBOOT-AND-WIPE-TWO", 0, 1)
}
