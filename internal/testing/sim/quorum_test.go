package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A former machine's disk matches its watermarks, so its records confirm as they do after a restart.
func TestRevertedMoveOfWitnessesPermitsNoStall(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.runHashedGrantsAtInterval(100*time.Millisecond, 3*time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	for _, id := range scenario.ListSiteNodes(1) {
		moveBack := scenario.MoveToNewMachine(id)
		scenario.Start(id)
		scenario.RunFor(2 * time.Second)
		moveBack()
		scenario.Start(id)
		scenario.RunFor(2 * time.Second)
	}
	scenario.startNodes(initialVoters)
	scenario.require(scenario.canConfirmDisks(0) && !scenario.mayLackRecord(0), "canConfirmDisks=%t mayLackRecord=%t, expected true and false",
		scenario.canConfirmDisks(0), scenario.mayLackRecord(0))
	scenario.WaitForCommits("no witness is behind its watermark", 0)
}

// After process restarts, only a majority of drained voters waits for the site's other nodes.
func TestOneDrainedVoterDoesNotWaitForStoppedSpares(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	scenario.AddSpare(0)
	scenario.runHashedGrantsAtInterval(100*time.Millisecond, 3*time.Second)
	scenario.stopAndBackUp((*Simulator).Kill, scenario.ListSiteNodes(0))
	scenario.Drain(0)
	scenario.startNodes(initialVoters)
	scenario.require(scenario.canConfirmDisks(0), "canConfirmDisks=false, expected true")
	scenario.WaitForCommits("only one voter is drained", 0)
}

func TestRestoredWitnessesConfirmAfterTheNextReport(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 900)
	for _, id := range scenario.ListSiteNodes(1) {
		scenario.RunFor(witnessDelay)
		restore := scenario.BackUpDisk(id)
		scenario.grantAtShard(topology.MakeShardID(1, 0), 1)
		scenario.RunFor(witnessDelay)
		restore()
		scenario.Start(id)
	}
	scenario.runHashedGrantsAtInterval(100*time.Millisecond, 5*time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	scenario.startNodes(initialVoters)
	scenario.require(scenario.canConfirmDisks(0), "canConfirmDisks=false, expected true")
	scenario.WaitForCommits("every witness has had a report since its rollback", 0)
}
