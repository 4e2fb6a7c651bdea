//go:build runbook

package runbooktest

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// TestContainers runs the image's files as the image's user, with the documented mounts and arguments. Only a manual run
// on a Docker engine shows the base image, the restart policy, the seccomp filter and the node as process 1.
func TestContainers(t *testing.T) {
	f := newFixture(t)
	build, prepare, start := f.getBlock("With Docker"), f.getBlock("With Docker 2"), f.getBlock("With Docker 3")
	f.extraShellSetup = f.getBlock("With Docker 4")
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("a mount namespace needs root: %v: %s", err, output)
	}
	goEnvironment, err := exec.Command("bash", "-c", "go env | grep -E '^GO(CACHE|MODCACHE|PATH|PROXY|SUMDB)='").Output()
	f.requireNoError(err)
	f.requireResult(f.runShell(fmt.Sprintf("set -a\n%s\nmkdir $HOST_ROOTS\ncd %q\n%s", goEnvironment, f.repository, build)), 0)
	for _, suffix := range initialHosts {
		f.createSharedMemory(f.getHostPath(f.network + suffix))
		f.requireResult(f.runShell(fmt.Sprintf("mkdir -p -m 1777 $HOST_ROOTS/127.0.%s/etc; echo %[1]s >$HOST_ROOTS/127.0.%[1]s/etc/machine-id; ssh 127.0.%[1]s '%s'", suffix, prepare)), 0)
	}
	f.requireResult(f.runAsOperator(start), 0)
	f.runBlock("First start", `"granted"`)
	f.waitUntilHealthy()
	f.startLoad()
	f.verifyRecovery()

	f.requireResult(f.runAsOperator("run_on_host fra-0 ls /etc/escrowd/created-shards"), 0, "fra-0.")
	f.requireResult(f.runShell("grep 'counts as a reboot' *.log"), 1)
	f.requireResult(f.runShell(fmt.Sprintf("grep Uid /proc/%d/status", f.findProcess("fra-0").Pid)), 0, "Uid: 65532")
	_, err = os.Stat(fmt.Sprintf("/proc/%d/root/etc/ssl/certs/ca-certificates.crt", f.findProcess("fra-0").Pid))
	f.requireNoError(err)                                                                                           // Go reads the system's authorities from this file.
	f.requireResult(f.runShell(fmt.Sprintf("test -s /proc/%d/root/etc/machine-id", f.findProcess("fra-0").Pid)), 0) // It reveals a move.
}
