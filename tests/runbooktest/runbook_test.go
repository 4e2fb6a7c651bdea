//go:build runbook

package runbooktest

import (
	"net/http"
	"regexp"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// addSpare adds and starts a node of fra on the host 127.0.SUFFIX.
func (f *fixture) addSpare(name, suffix string) {
	f.prepareHosts(suffix)
	f.requireResult(f.runAsOperator("escrowd node add fra 127.0."+suffix+"; copy_files; control_node start "+name), 0)
}

func (f *fixture) requireRows(output string, patterns ...string) {
	f.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)^" + pattern).MatchString(regexp.MustCompile(" +").ReplaceAllString(output, " ")) {
			f.t.Fatalf("no row matches pattern=%q:\n%s", pattern, output)
		}
	}
}

func TestDeadNodeThenLostDiskThenLostMachine(t *testing.T) {
	f := startFixture(t)
	for _, damage := range []string{"true", "rm -r /var/lib/escrowd/fra-2"} {
		f.stopProcesses(syscall.SIGKILL, "fra-2")
		f.waitForSymptom("shards=fra/0,fra/1,fra/2 degraded", "nodes=fra-2 unreachable", "#dead-node")
		f.waitForSales(idSources...)
		f.requireResult(f.runAsOperator("run_on_host fra-2 "+damage), 0)
		f.runBlock("Dead node")
	}
	f.powerOff("fra-2")
	f.prepareHosts("1.4")
	f.runBlock("Lost machine")
	f.verifyRecovery()
}

func TestRetireDeadNode(t *testing.T) {
	f := startFixture(t)
	f.powerOff("fra-2")
	f.addSpare("fra-3", "1.4")
	f.runBlock("Retire a dead node")
	f.verifyRecovery()
}

func (f *fixture) replaceTwoMachines() {
	f.t.Helper()
	f.prepareHosts("1.4", "1.5")
	f.runBlock("Two dead machines")
	f.waitForSymptom("shards=fra/0,fra/1,fra/2 stopped: most of the voters' disks are empty", "`escrowd cluster recover --site fra`")
	f.requireResult(f.runAsOperator("escrowd cluster vouch --site fra --accept-risk --timeout 3s"), exitDegraded)
	f.runBlock("Recover", "fra/0 1 true 20", "fra/1 1 true 20", "fra/2 1 true 20")
	f.settleFromRecords()
}

func (f *fixture) loseTwoMachines() {
	f.load.isOutage.Store(true)
	f.powerOff("fra-1", "fra-2")
}

func TestTwoDeadMachines(t *testing.T) {
	f := startFixture(t)
	f.loseTwoMachines()
	status := f.waitForResult("escrowd cluster status --url https://127.0.3.2:7400", exitDegraded,
		"shards=fra/0,fra/1,fra/2 stopped: no quorum, because voters=fra-1,fra-2 are unreachable", "#two-dead-machines", "fra 0/3 0/3")
	f.requireRows(status, `fra-1 .* false - \S+ unreachable - -$`, `fra-2 .* false - \S+ unreachable - -$`)
	f.waitForReadinessStatus("fra-0", http.StatusServiceUnavailable)
	f.waitForSales("iad", "sin")
	f.replaceTwoMachines()
	f.startFormerMachines(1, 2)
	f.verifyRecovery()
}

func TestTwoDeadMachinesAfterAnAttemptToRemoveThem(t *testing.T) {
	f := startFixture(t)
	f.loseTwoMachines()
	f.addSpare("fra-3", "1.6")
	f.addSpare("fra-4", "1.7")
	f.requireResult(f.runAsOperator("escrowd node drain fra-1; escrowd node drain fra-2; copy_files; escrowd node remove fra-1 --timeout 8s"),
		exitDegraded, "node=fra-1 was not removed", "to recover shards=fra/0,fra/1,fra/2")
	f.replaceTwoMachines()
	f.verifyRecovery()
}

func TestSpareOfAStoppedSiteIsNotReady(t *testing.T) {
	f := startFixture(t)
	f.addSpare("fra-3", "1.4")
	f.waitForReadinessStatus("fra-3", http.StatusOK)
	f.load.isOutage.Store(true)
	f.stopProcesses(syscall.SIGKILL, fraNodes...)
	f.waitForReadinessStatus("fra-3", http.StatusServiceUnavailable)
	f.waitForSymptom("shards=fra/0,fra/1,fra/2 stopped: no replica responds", "#power-loss")
	f.runBlock("Power loss")
	f.verifyRecovery()
}

func TestPowerLoss(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	f.powerOff(fraNodes...)
	f.waitForSymptom("shards=fra/0,fra/1,fra/2 unreachable", "#unreachable-site")
	f.requireResult(f.runAsOperator(f.getBlock("Unreachable site")), exitDegraded, "connect to url")
	f.waitForSales("iad", "sin")
	f.powerOn(fraNodes...)
	f.runBlock("Power loss")
	f.verifyRecovery()
}

func TestPowerLossWithAVoterThatStaysDown(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	f.powerOff(fraNodes...)
	f.powerOn("fra-0", "fra-1")
	f.requireResult(f.runAsOperator("control_node start fra-0; control_node start fra-1"), 0)
	status := f.waitForSymptom("shards=fra/0,fra/1,fra/2 stopped: nothing confirms", "waiting for voters=[fra-2]", "#stalled-shard")
	f.requireRows(status, `fra/0 fra-1 recovering \d+ [1-9]\d* false [1-9]\w*s `, `fra/0 iad-\d witness \d+ [1-9]\d* - [1-9]\w*s `)
	f.runBlock("Vouch")
	f.waitForSales(idSources...)
	f.powerOn("fra-2")
	f.runBlock("Dead node")
	f.verifyRecovery()
}

func (f *fixture) restoreOldDirectories() {
	f.load.isOutage.Store(true)
	restartSite := func(command string) {
		f.stopProcesses(syscall.SIGKILL, fraNodes...)
		f.requireResult(f.runAsOperator(`for node in $(list_nodes fra); do run_on_host $node "cd /var/lib/escrowd; `+command+`"; control_node start $node; done`), 0)
	}
	restartSite("cp -a $node $node.backup")
	f.waitForSales(idSources...)
	restartSite("mv $node $node.latest; mv $node.backup $node")
	f.waitForSymptom("shards=fra/0,fra/1,fra/2 stopped: the voters' disks lack committed entries", "#halted-shard")
}

func TestHaltedShard(t *testing.T) {
	f := startFixture(t)
	f.restoreOldDirectories()
	f.runBlock("Halted shard")
	f.verifyRecovery()
}

func TestHaltedShardWithoutItsLatestDirectories(t *testing.T) {
	f := startFixture(t)
	f.restoreOldDirectories()
	f.runBlock("Recover", "fra/0 1 true 20")
	f.settleFromRecords()
	f.verifyRecovery()
}

func TestHaltRemedyWaitsForAStoppedNode(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	condition := regexp.MustCompile(`while (.*); do sleep`).FindStringSubmatch(f.getBlock("Halted shard"))[1]
	script := "if " + condition + "; then echo waiting; else echo continuing; fi"
	f.waitForResult(script, 0, "continuing")
	f.stopProcesses(syscall.SIGKILL, "fra-2")
	f.waitForResult(script, 0, "waiting")
	f.waitForResult(`escrowd() { echo "Error: no node responds" >&2; return 4; }; `+script, 0, "waiting")
}

func (f *fixture) cutOffSite() {
	f.load.isOutage.Store(true)
	for _, siteIndex := range []int{1, 2} {
		f.links.SetCut(0, siteIndex, true)
		f.links.SetCut(siteIndex, 0, true)
	}
}

func TestCutOffSite(t *testing.T) {
	f := startFixture(t)
	f.cutOffSite()
	f.waitForResult("escrowd cluster status --url https://127.0.2.1:7400", exitDegraded, "no node of site=fra responds", "iad 3/3 3/3")
	f.waitForResult(f.getBlock("Unreachable site"), exitDegraded, "no node of site=iad responds", "fra 3/3 3/3")
	f.waitForReadinessStatus("fra-0", http.StatusOK)
	f.waitForSales(proxySource, "fra")
	f.links.HealAll()
	f.verifyRecovery()
}

func TestFullDisk(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(unix.Prlimit(f.findProcess("fra-2").Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	f.waitForResult("cat ../fra-2.log", 0, "node failed")
	f.waitForSymptom("nodes=fra-2 unreachable", "#dead-node")
	f.runBlock("Dead node")
	f.verifyRecovery()
}

func TestProxyThatMissedTheNewCA(t *testing.T) {
	f := startFixture(t)
	f.load.isOutage.Store(true)
	f.requireResult(f.runAsOperator("escrowd cert new-ca; copy_files; escrowd cert issue; copy_files"), 0)
	f.runBlock("Rolling restart")
	f.waitForResult(f.getBlock("Proxy"), 0, "unknown authority")
	f.copyCAToProxy()
	f.verifyRecovery()
}
