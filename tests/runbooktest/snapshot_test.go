//go:build runbook

package runbooktest

import (
	"syscall"
	"testing"
)

const exitNotFound = 3

func (f *fixture) signalProcesses(signal syscall.Signal, names ...string) {
	for _, name := range names {
		f.requireNoError(f.findProcess(name).Signal(signal))
	}
}

// The snapshots are from during a cut, so no witness or off-site copy contradicts them.
func TestRestoredSnapshotsThatKeepSelling(t *testing.T) {
	f := startFixture(t)
	runOnSite := func(command string) {
		t.Helper()
		f.requireResult(f.runAsOperator(`for node in $(list_nodes fra); do run_on_host $node "cd /var/lib/escrowd; `+command+`"; done`), 0)
	}
	f.cutOffSite()
	f.signalProcesses(syscall.SIGSTOP, fraNodes...)
	runOnSite("until cp -a $node $node.snapshot; do rm -r $node.snapshot; done")
	f.signalProcesses(syscall.SIGCONT, fraNodes...)
	f.requireResult(f.runAsOperator("ESCROWD_URL=https://127.0.1.1:7400 escrowd grant create show-1 3 --id @fra:lost --timeout 1m"), 0)
	f.waitForSales(proxySource, "fra")

	f.powerOff(fraNodes...)
	f.powerOn(fraNodes...)
	// Like a volume snapshot, this keeps the files' birth times, and leaves no file that reveals the restore.
	runOnSite("command rsync -a --ignore-times --inplace --delete-excluded --exclude='canary*' --exclude=origin $node.snapshot/ $node/")
	f.links.HealAll()
	f.runBlock("Power loss")
	f.waitUntilHealthy()
	f.waitForSales(idSources...)
	f.waitForResult("escrowd grant get @fra:lost", exitNotFound)

	f.runBlock("Restored snapshots", "fra/0 1 true", "fra/1 1 true", "fra/2 1 true")
	f.settleFromRecords(formatOrderLine("@fra:lost", "show-1", 3))
	f.waitForResult("escrowd grant get @fra:lost", 0, "granted confirmed 3")
	f.verifyRecovery()
}
