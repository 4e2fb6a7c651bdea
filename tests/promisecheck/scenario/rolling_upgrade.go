package scenario

import (
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// RollingUpgrade moves a cluster from Options.Binary to Options.NextBinary, which supports a higher cluster version.
var RollingUpgrade = Scenario{Name: "rolling-upgrade", sites: twoSites, script: upgradeWithoutStop}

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
	return run.deployment.RunAdminCommand(run.getNode("fra-0"), "cluster", "finalize-upgrade")
}

func (run *run) expectError(err error, fragment string) {
	if message := fmt.Sprint(err); !strings.Contains(message, fragment) {
		run.requireSuccess(fmt.Errorf("got error=%q, expected one with fragment=%q", message, fragment))
	}
}
