package scenario

import (
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// RollingUpgrade moves a cluster from Options.Binary to Options.NextBinary, which supports a higher cluster version.
var RollingUpgrade = Scenario{Name: "rolling-upgrade", sites: twoSites, script: upgradeWithoutStop}

// SettlementDuringUpgrade loses a site while Options.Binary and Options.NextBinary are mixed, and rolls back after the settlement.
var SettlementDuringUpgrade = Scenario{Name: "settlement-during-upgrade", sites: twoSites, script: settleDuringUpgrade}

func upgradeWithoutStop(run *run) {
	oldBinary, nextBinary := run.options.Binary, run.options.NextBinary
	run.startLoad()
	availableSince := record.GetTime()

	// Each build is the majority of one site. Then fra is rolled back, and reads what the next build has written.
	run.restartOnBinary(nextBinary, "fra-0", "fra-1", "iad-0")
	run.expectProgress()
	run.expectError(run.finalizeUpgrade(), "nodes=fra-2,iad-1,iad-2 do not support cluster_version=")
	run.restartOnBinary(oldBinary, "fra-0", "fra-1")

	// An empty disk must not make the next build assume its highest version.
	run.stopNodes("iad-0")
	run.wipeDisks("iad-0")
	run.startOnBinary(nextBinary, "iad-0")
	run.expectProgress()

	// A rollback is still possible after every node has run the next build.
	run.restartOnBinary(nextBinary, "fra-0", "fra-1", "fra-2", "iad-1", "iad-2")
	run.restartOnBinary(oldBinary, "iad-2")
	run.stopNodes("iad-2")
	run.expectError(run.finalizeUpgrade(), "nodes=iad-2 are unreachable")
	run.startOnBinary(nextBinary, "iad-2")

	run.requireSuccess(run.finalizeUpgrade())
	run.expectProgress()
	run.killNodes("iad-1")
	run.requireSuccess(run.deployment.SetBinary(oldBinary))
	run.startNodes("iad-1")
	run.expectError(run.deployment.WaitForExit(run.getNode("iad-1")), "but this build supports versions=")
	run.startOnBinary(nextBinary, "iad-1")
	run.recorder.AddEvent(record.Available, availableSince, "")
}

func settleDuringUpgrade(run *run) {
	oldBinary, nextBinary := run.options.Binary, run.options.NextBinary
	run.startLoadWithRemoteWrites()
	run.restartOnBinary(nextBinary, "fra-0", "iad-0", "iad-1")
	run.expectProgressFor(saleCycleDuration)

	// The commands and two of the new machines run the next build, on empty disks.
	killedAt := record.GetTime()
	run.killNodes(initialVoters...)
	run.applyToNodes("swap the machine of", run.deployment.SwapMachine, stopped, initialVoters)
	run.requireSuccess(run.deployment.SetBinary(oldBinary))
	run.startNodes("fra-0")
	run.requireSuccess(run.deployment.SetBinary(nextBinary))
	run.prepareSettlement = func(callsPath string) { // Only the recovered site must run the command's build.
		_, err := run.cluster.RunConfigCommand(run.ctx, "cluster", "settle", "--calls", callsPath)
		run.expectError(err, "nodes=fra-0 of a recovered site run another release")
		run.restartOnBinary(nextBinary, "fra-0")
		run.recorder.AddEvent(record.PreviousBuild, killedAt, "fra-0")
	}
	run.recoverAndSettle("fra", "--site", "fra")
	run.recorder.AddEvent(record.PreviousBuild, killedAt, "iad-2")

	run.restartOnBinary(oldBinary, "fra-0", "fra-1", "fra-2", "iad-0", "iad-1")
	run.expectProgress()
	run.restartOnBinary(nextBinary, run.listNodes(running)...)
	run.requireSuccess(run.finalizeUpgrade())
}

func (run *run) restartOnBinary(binary string, names ...string) {
	for _, name := range names {
		run.stopNodes(name)
		run.startOnBinary(binary, name)
	}
}

func (run *run) startOnBinary(binary, name string) {
	run.requireSuccess(run.deployment.SetBinary(binary))
	run.startNodes(name)
	run.waitUntilReady()
}

func (run *run) finalizeUpgrade() error {
	run.logAction("finalize the upgrade")
	startedAt := record.GetTime()
	err := run.deployment.RunAdminCommand(run.getNode("fra-0"), "cluster", "finalize-upgrade")
	if err == nil {
		run.recorder.AddEvent(record.Finalization, startedAt, "")
	}
	return err
}

func (run *run) expectError(err error, fragment string) {
	if message := fmt.Sprint(err); !strings.Contains(message, fragment) {
		run.requireSuccess(fmt.Errorf("got error=%q, expected one with fragment=%q", message, fragment))
	}
}
