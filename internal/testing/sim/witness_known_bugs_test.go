package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-restored-witnesses-outvote-an-intact-one.md.
func TestKnownBugSiteRebootWaitsForOneStoppedRemoteWitness(t *testing.T) {
	expectScenarioFailure(t, "waiting for witnesses=[s2-0]", []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Kill(topology.MakeNodeID(2, 0))
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("every voter runs on an intact disk, and only one remote node is down", 0)
	})
}

func TestKnownBugSiteRebootWaitsForOneOfTwoWitnessSites(t *testing.T) {
	expectScenarioFailure(t, "waiting for witnesses=[s2-0", []int{3, 3, 3}, func(scenario *scenario) {
		scenario.Partition(scenario.ListSiteNodes(2))
		scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
		scenario.startNodes(initialVoters)
		scenario.WaitForCommits("every voter runs on an intact disk, and site 1 is reachable", 0)
	})
}

func TestKnownBugRebootOfAnOnlyReplicaWaitsForAStoppedWitness(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "waiting for witnesses=[s0-1]", func(t *testing.T) {
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, ReplicaCount: 1}, 9000)
		scenario.grantAndWaitForReports()
		scenario.Kill(1)
		scenario.Crash(0)
		scenario.Start(0)
		scenario.WaitForCommits("the only voter runs on an intact disk", 0)
	})
}

// The next holder starts from an empty log.
func TestKnownBugRemotelyDurableWriteFailsWhileALogIsResent(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "-> copy_unreachable", func(t *testing.T) {
		const bytesPerSecond = 256 << 10
		scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, HasLongNames: true, SkipsStateChecks: true}, 1_000_000)
		scenario.growLog(3000)
		scenario.Kill(scenario.getHolder(0))
		scenario.limitUplink(bytesPerSecond)
		grant := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
		scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected a grant", grant)
	})
}
