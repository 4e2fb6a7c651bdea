//go:build runbook

package runbooktest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/server/transport/emulation"
)

const (
	// stepTimeout only ends a step that hangs. It is no claim about speed, since the machine may be busy.
	stepTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
	exitDegraded = 4
)

var (
	initialHosts = []string{"1.1", "1.2", "1.3", "2.1", "2.2", "2.3", "3.1", "3.2", "3.3"}
	fraNodes     = []string{"fra-0", "fra-1", "fra-2"}
)

// fixture is the example cluster of docs/deployment.md.
type fixture struct {
	t                     *testing.T
	repository, directory string
	// network replaces the prefix "127.0." of the docs' addresses, so that tests run in parallel on the same ports.
	network       string
	supervisorURL string
	processes     sync.Map // By name.
	links         *emulation.Table
	load          *load
	// extraShellSetup follows the documented one.
	extraShellSetup string
}

// newFixture creates the master copy, and starts no node.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, directory: t.TempDir()}
	var err error
	f.repository, err = filepath.Abs("../..")
	f.requireNoError(err)
	f.links, err = emulation.Create(filepath.Join(f.directory, "links"), 4)
	f.requireNoError(err)
	listener, routes := f.reserveNetwork(), http.NewServeMux()
	routes.HandleFunc("POST /{host}/{verb}/{unit}", f.handleSystemctl)
	f.supervisorURL = "http://" + listener.Addr().String()
	go func() { _ = http.Serve(listener, routes) }()
	t.Cleanup(func() {
		for name := range f.processes.Range {
			if f.stopProcesses(syscall.SIGKILL, name.(string)); t.Failed() {
				log := f.readFile(name.(string) + ".log")
				t.Logf("the log of %s ends with:\n%s", name, log[max(0, len(log)-1500):])
			}
		}
		_ = listener.Close()
	})
	f.requireResult(f.runShell(f.getBlock("Create a cluster")), 0)
	return f
}

// startFixture follows the docs up to a healthy cluster under load.
func startFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.prepareHosts(initialHosts...)
	f.runBlock("With systemd 2")
	f.runBlock("First start", `"granted"`)
	f.runBlock("First start 2")
	f.requireResult(f.runAsOperator("run_on_host fra-0 test -s /etc/escrowd/bootstrapped"), 0)
	f.waitUntilHealthy()
	f.startLoad()
	return f
}

const networkCount = 120

// formatNetwork starts above 127.127., whose host 127.127.0.1 contains the prefix that runShell replaces.
func formatNetwork(index int) string { return fmt.Sprintf("127.%d.", 128+index) }

func TestAddressesAreReplacedOnce(t *testing.T) {
	for index := range networkCount {
		if host := formatNetwork(index) + "0.1"; strings.Contains(host, "127.0.") {
			t.Errorf("runShell would replace a part of host=%s", host)
		}
	}
}

// reserveNetwork sets f.network. No other fixture takes it while the listener is open.
func (f *fixture) reserveNetwork() (listener net.Listener) {
	f.waitUntil(func() (err error) {
		f.network = formatNetwork(rand.N(networkCount))
		listener, err = net.Listen("tcp", f.network+"0.1:7398")
		return err
	})
	return listener
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitUntil(check func() error) {
	f.t.Helper()
	err := check()
	for deadline := time.Now().Add(stepTimeout); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(pollInterval)
	}
	f.requireNoError(err)
}

func (f *fixture) readFile(path string) string {
	content, err := os.ReadFile(filepath.Join(f.directory, path))
	f.requireNoError(err)
	return strings.TrimSpace(string(content))
}

func (f *fixture) getBlock(name string) string {
	if blocks[name] == "" {
		f.t.Fatalf("the docs have no block=%q", name)
	}
	executedBlocks.Store(name, true)
	return blocks[name]
}

type shellResult struct {
	script, output string
	exitCode       int
}

// checkOutput counts each run of white space in the output as one space.
func (result shellResult) checkOutput(exitCode int, fragments ...string) error {
	output := strings.Join(strings.Fields(result.output), " ")
	if result.exitCode != exitCode || slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(output, fragment) }) {
		return fmt.Errorf("%s\ngot exit_code=%d, expected %d and fragments=%q in the output:\n%s", result.script, result.exitCode, exitCode, fragments, result.output)
	}
	return nil
}

func (f *fixture) requireResult(result shellResult, exitCode int, fragments ...string) {
	f.t.Helper()
	f.requireNoError(result.checkOutput(exitCode, fragments...))
}

// runShell runs script until its first failing command.
func (f *fixture) runShell(script string) shellResult {
	ctx, cancel := context.WithTimeout(f.t.Context(), stepTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", "source \"$TEST_DOUBLES\"\n"+strings.ReplaceAll(script, "127.0.", f.network))
	command.Dir, command.SysProcAttr = f.directory, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Env = []string{
		"PATH=" + f.repository + "/bin:" + os.Getenv("PATH"), "GOMAXPROCS=2", "HOST_ROOTS=" + f.getHostPath(""),
		"SUPERVISOR_URL=" + f.supervisorURL, "TEST_DOUBLES=" + f.repository + "/tests/runbooktest/testdata/hosts.sh",
	}
	output, _ := command.CombinedOutput() // The exit code is -1 after a timeout or a failed start.
	return shellResult{script, string(output), command.ProcessState.ExitCode()}
}

// runAsOperator runs script in the master copy, after the documented shell setup.
func (f *fixture) runAsOperator(script string) shellResult {
	result := f.runShell("cd cluster\n" + f.getBlock("Shell setup") + f.extraShellSetup + script)
	result.script = script
	return result
}

func (f *fixture) runBlock(name string, fragments ...string) {
	f.t.Helper()
	if err := f.runAsOperator(f.getBlock(name)).checkOutput(0, fragments...); err != nil {
		f.t.Fatalf("%v\nthe status is now:\n%s", err, f.runAsOperator("escrowd cluster status").output)
	}
}

// waitForResult repeats a script that changes nothing, and returns its last output.
func (f *fixture) waitForResult(script string, exitCode int, fragments ...string) string {
	f.t.Helper()
	var result shellResult
	f.waitUntil(func() error {
		result = f.runAsOperator(script)
		return result.checkOutput(exitCode, fragments...)
	})
	return result.output
}

func (f *fixture) waitForSymptom(fragments ...string) string {
	f.t.Helper()
	return f.waitForResult(f.getBlock("Read the status"), exitDegraded, fragments...)
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	f.waitForResult(f.getBlock("Read the status"), 0)
}

func (f *fixture) waitForReadinessStatus(name string, status int) {
	f.t.Helper()
	f.waitForResult(fmt.Sprintf(`curl -s -w 'status=%%{http_code}' --cacert credentials/ca.pem https://$(get_address %s)/readyz`, name), 0, fmt.Sprint("status=", status))
}

// verifyRecovery ends an outage, and requires that the cluster sells through a rolling restart and has lost no grant.
func (f *fixture) verifyRecovery() {
	f.t.Helper()
	f.waitUntilHealthy()
	f.waitForSales(idSources...)
	f.load.isOutage.Store(false)
	f.runBlock("Rolling restart")
	f.waitForSales(idSources...)
	f.waitUntilHealthy()
	f.load.stopWorkers()
	f.waitForResult("escrowd pool export show-1 --json >show-1.jsonl", 0)
	f.requireNoError(f.load.checkExport(f.readFile("cluster/show-1.jsonl"), idSources...))
	f.waitForResult(f.getBlock("Cut-off site"), 0, "true true")
}
