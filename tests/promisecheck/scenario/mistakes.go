package scenario

import (
	"fmt"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

// startStaleFormerVoters starts one former voter that never learned of its removal, and two with empty disks.
// A second group of the three would sell the first one's rights again.
func startStaleFormerVoters(run *run) {
	run.createPool("show", 600)
	run.startLoad()
	run.killNodes("fra-0")
	run.editNodes("drain", initialVoters...)
	run.waitUntilDrained("fra-1", "fra-2")
	run.stopLoad()
	run.stopNodes("fra-1", "fra-2")
	run.wipeDisks("fra-1", "fra-2")
	run.sellOutAndStartFormerVoters()
}

func startRestoredFormerVoters(run *run) {
	run.createPool("show", 600)
	run.startLoad()
	run.backUpRunningNodes(initialVoters...)
	run.editNodes("drain", initialVoters...)
	run.waitUntilDrained(initialVoters...)
	run.stopLoad()
	run.powerOffNodes(initialVoters...)
	run.restoreDisks(initialVoters...)
	run.sellOutAndStartFormerVoters()
}

// sellOutAndStartFormerVoters begins without load, whose transfers could expose a second group before it sells.
func (run *run) sellOutAndStartFormerVoters() {
	run.hasDisaster = true
	run.buyUnits("fra-3", "show", 20, 30)
	run.startStoppedNodes()
	run.attemptGrants(initialVoters, "show", 1, 5*time.Second)
	run.startLoad()
}

func startWipedFormerVoters(run *run) {
	run.hasDisaster = true
	run.startLoad()
	run.editNodes("drain", initialVoters...)
	run.waitUntilDrained(initialVoters...)
	run.stopLoad()
	run.powerOffNodes(initialVoters...)
	run.wipeDisks(initialVoters...)
	run.startStoppedNodes()
	// An empty second group would have time to drain itself onto the current voters.
	run.sleepFor(20 * time.Second)
	run.startLoad()
}

// restoreSite restores every disk of a site to before a sale. It begins without load, so that no transfer of rights
// tells other sites what the restored one has lost.
func restoreSite(run *run, interruptNodes func(...string)) {
	run.createPool("show", 900)
	run.expectProgress()
	run.sleepFor(2 * time.Second)
	run.stopNodes(initialVoters...)
	run.backUpDisks(initialVoters...)
	run.startStoppedNodes()
	run.waitUntilReady()
	run.buyUnits("fra-0", "show", 1, 1)
	run.sleepFor(3 * time.Second) // Witnesses learn of a commit within 1 s.

	interruptNodes(initialVoters...)
	run.swapDisksWithBackups(initialVoters...)
	run.startStoppedNodes()
	run.attemptGrants([]string{"iad-0"}, "show", 900, 4*time.Second)
	run.expectDetectedLoss()

	interruptNodes(initialVoters...)
	run.swapDisksWithBackups(initialVoters...)
	run.expectRecovery()
	run.startLoad()
}

// revertSiteMove moves a site to new machines, sells there, and starts the old machines, whose disks still match their
// watermarks.
func revertSiteMove(run *run) {
	swapMachines := func() { run.applyToNodes("swap the machine of", run.deployment.SwapMachine, stopped, initialVoters) }
	run.expectProgress()
	run.stopNodes(initialVoters...)
	run.backUpDisks(initialVoters...)
	swapMachines()
	run.startStoppedNodes()
	// Copies of all of a shard's directories need a vouch, unless the file system has no birth times.
	run.waitUntilListening(initialVoters...)
	run.sleepFor(2 * time.Second)
	if err := run.vouchForSite("fra-0"); err != nil && !strings.Contains(err.Error(), "no shard needed a vouch") {
		run.requireSuccess(err)
	}
	run.expectRecovery()
	run.sleepFor(3 * time.Second) // Witnesses learn of a commit within 1 s.
	run.stopNodes(initialVoters...)
	swapMachines()

	// On loopback a witness would respond before the first election. The pause is the round trip to its site.
	const witnessLatency = 600 * time.Millisecond
	witnesses := run.listNodes(running)
	run.pauseNodes(witnesses...)
	run.startNodes(initialVoters...)
	grantedCount := run.attemptGrants(initialVoters, probePool, 1, witnessLatency)
	run.resumeNodes(witnesses...)
	if grantedCount > 0 {
		run.requireSuccess(fmt.Errorf("the old machines made granted_count=%d grants before a witness responded", grantedCount))
	}
	run.waitUntilListening(initialVoters...)
	run.expectDetectedLoss()

	run.stopNodes(initialVoters...)
	swapMachines()
	run.expectRecovery()
	run.startLoad()
}

// startSiteWithoutDisks starts a site on empty directories, and then on its own.
func startSiteWithoutDisks(run *run, interruptNodes func(...string)) {
	run.startLoad()
	interruptNodes(initialVoters...)
	// Each start could raise the term of an empty group, until it exceeds that of the real one.
	run.startWithoutDisks(initialVoters, 3, interruptNodes)
	run.expectRecovery()
}

// startWithoutDisks starts and interrupts stopped nodes on empty directories, and then puts their own back.
func (run *run) startWithoutDisks(names []string, startCount int, interruptNodes func(...string)) {
	run.hasDisaster = true
	run.applyToNodes("unmount the disk of", cluster.UnmountDisk, stopped, names)
	for range startCount {
		run.startNodes(names...)
		run.waitUntilListening(names...)
		run.sleepFor(2 * time.Second)
		interruptNodes(names...)
	}
	run.applyToNodes("mount the disk of", cluster.MountDisk, stopped, names)
}

// expectDetectedLoss expects that fra sells nothing, says why, and refuses a vouch.
func (run *run) expectDetectedLoss() {
	run.hasDisaster = true
	run.expectVouchFailure("fra-0", exitCodeDegraded)
	if grantedCount := run.attemptGrants(initialVoters, probePool, 1, 2*time.Second); grantedCount > 0 {
		run.requireSuccess(fmt.Errorf("a site that has lost data made granted_count=%d grants", grantedCount))
	}
	run.waitUntilStalled(false, initialVoters...)
}
