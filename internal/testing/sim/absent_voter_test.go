package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Each of these tests lost a grant while a rebooted voter could skip an absent one. See journal/bug-reboot-beside-an-absent-voter.md.

// absenceTime exceeds the time after which a voter that is down counts as lost.
const absenceTime = 20 * time.Second

// For voter 0 and the witnesses, voter 2 never returns, and voter 1 only reboots.
func TestRestoreAfterAVouchWaitsForTheAbsentVoter(t *testing.T) {
	for _, isRestoredBeforeVouch := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestoredBeforeVouch=%v", isRestoredBeforeVouch), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 9000)
			scenario.grantAndWaitForReports()
			scenario.Kill(2)
			restoreOld := scenario.BackUpDisk(1)
			scenario.RunFor(absenceTime)
			heal := scenario.Partition(initialVoters[1:])
			if scenario.Crash(1); isRestoredBeforeVouch {
				restoreOld() // It has every commit, so the vouch is true.
			}
			scenario.startNodes(initialVoters[1:])
			scenario.RunFor(2 * progressDelay)
			scenario.require(scenario.Vouch(1, 0) == nil, "expected an accepted vouch%s", scenario.describeReplicas(0))
			scenario.checkRestoreAfterUnwitnessedGrant([]topology.NodeID{2}, restoreOld, heal)
		})
	}
}

// Two stopped witnesses keep the swap of voter 2 for voter 3 joint. Voter 3 commits with 1 and 2, which neither voter 0 nor the witness 5 learns.
func TestRestoreDuringASwapWaitsForTheAbsentVoters(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{7}}, 9000)
	for _, id := range []topology.NodeID{6, 4} {
		scenario.Kill(id)
		scenario.RunFor(absenceTime)
	}
	scenario.Pause(2)
	scenario.RunFor(absenceTime)
	restoreOld, heal := scenario.BackUpDisk(1), scenario.Partition([]topology.NodeID{0, 5})
	scenario.Resume(2)
	scenario.checkRestoreAfterUnwitnessedGrant([]topology.NodeID{3, 2}, restoreOld, heal)
}

// checkRestoreAfterUnwitnessedGrant restores voter 1, and stops stoppedVoters, which have the only other trace of a grant.
func (scenario *scenario) checkRestoreAfterUnwitnessedGrant(stoppedVoters []topology.NodeID, restoreOld, heal func()) {
	scenario.RunFor(2 * progressDelay)
	grant := scenario.expectSuccess(stoppedVoters[0], makeGrant(scenario.MakeHomedID(0), 5))
	for _, id := range stoppedVoters {
		scenario.Kill(id)
	}
	scenario.Crash(1)
	restoreOld()
	heal()
	scenario.Start(1)
	scenario.requireNoLoss(0, grant)
	scenario.startNodes(stoppedVoters)
	scenario.WaitForCommits("every voter runs", 0)
	scenario.expectReplay(grant)
}

func (scenario *scenario) expectSuccess(node topology.NodeID, request protocol.Request) *Call {
	call := scenario.submitOnce(node, request)
	scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected ok%s", call, scenario.describeReplicas(0))
	return call
}
