package scenario

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

func changeMembership(run *run) {
	run.startLoad()
	run.addNode("fra")
	run.startNodes("fra-3")
	run.editNodes("drain", "fra-0")
	run.waitUntilDrained("fra-0")
	run.expectProgress()

	run.editNodes("undrain", "fra-0")
	run.waitUntilVoter("fra-0")
	run.waitUntilDrained("fra-3")
	run.expectProgress()

	run.editNodes("drain", "fra-1")
	run.waitUntilDrained("fra-1")
	run.stopNodes("fra-1")
	run.editNodes("remove", "fra-1")
	// Every quorum of fra now needs the added node.
	run.killNodes("fra-2")
}

// restartTwiceAfterDrain checks that intact disks stay proven when their logs hold a membership change and a reboot.
func restartTwiceAfterDrain(run *run) {
	run.startLoad()
	run.editNodes("drain", "fra-0")
	run.waitUntilDrained("fra-0")
	run.powerOffNodes("fra-1")
	run.expectRecovery()
	run.killNodes(run.listNodes(running)...)
	run.expectRecovery()
	run.killNodes("fra-2")
	names := run.listNodes(running)
	run.killNodes(names...)
	run.startNodes(names...)
}

// replaceDeadNodes lets spares replace all initial voters, which then return with their stale disks.
func replaceDeadNodes(run *run) {
	run.startLoad()
	for _, name := range initialVoters {
		run.killNodes(name)
		run.expectProgress()
		run.waitUntilReplaced(name)
	}
	run.expectRecovery()
	for _, name := range initialVoters {
		run.waitUntilVoter(name)
	}
}

func vouchForRebootedSite(run *run) {
	run.startLoad()
	run.expectVouchFailure("fra-0", exitCodeRefused)
	run.powerOffNodes(initialVoters...)
	run.startNodes("fra-0")
	run.waitUntilStalled(false, "fra-0")
	run.expectVouchFailure("fra-0", exitCodeDegraded)
	run.startNodes("fra-1")
	run.expectRecoveryByVouch("fra-0", "fra-1")
}

// expectRecoveryByVouch expects that the nodes ask for a vouch, and that one command then makes their site serve.
func (run *run) expectRecoveryByVouch(names ...string) {
	run.waitUntilStalled(true, names...)
	run.requireSuccess(run.vouchForSite(names[0]))
	run.expectProgress()
	run.expectRecovery()
}

// "escrowd cluster vouch" exits with exitCodeRefused if no shard was stalled, and with exitCodeDegraded if one still is.
const (
	exitCodeRefused  = 2
	exitCodeDegraded = 4
)

func (run *run) expectVouchFailure(nodeName string, expectedExitCode int) {
	err := run.vouchForSite(nodeName)
	if err == nil {
		run.requireSuccess(errors.New("the vouch reported success, although it can have no safe effect"))
	}
	if exit, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exit.ExitCode() != expectedExitCode {
		run.requireSuccess(fmt.Errorf("expected exit_code=%d: %w", expectedExitCode, err))
	}
}

func renewCertificates(run *run) {
	run.startLoad()
	reader := run.readCredentials("read")
	run.expectGrantStatus(reader, http.StatusForbidden)
	run.expectGrantStatus(traffic.Credentials{TLS: reader.TLS}, http.StatusUnauthorized)
	run.expectGrantStatus(traffic.Credentials{TLS: reader.TLS, Token: "unknown"}, http.StatusUnauthorized)

	run.logAction("renew the certificates, and revoke a token")
	run.requireSuccess(run.deployment.EditConfig("cert", "issue"))
	run.requireSuccess(run.deployment.EditConfig("token", "revoke", "sell"))
	run.sleepFor(3 * time.Second) // Nodes reload within 2 s.
	run.expectGrantStatus(run.readCredentials("sell"), http.StatusUnauthorized)
	performRollingRestart(run)
}

// expectGrantStatus sends a grant to each node without recording it, so the final audit reports any effect.
func (run *run) expectGrantStatus(credentials traffic.Credentials, expectedStatus int) {
	driver := traffic.NewHTTPDriver(credentials)
	defer driver.Close()
	for _, endpoint := range run.listEndpoints(run.listNodes(running)...) {
		if response := driver.SendRequest(run.ctx, endpoint, run.makeGrant(endpoint.Site, probePool, 1)); response.Status != expectedStatus {
			run.requireSuccess(fmt.Errorf("node=%s: expected status=%d, got response=%+v", endpoint.Name, expectedStatus, response))
		}
	}
}

func upgradeWithMovedReplicas(run *run) {
	run.startLoad()
	run.editNodes("drain", initialVoters...)
	run.waitUntilDrained(initialVoters...)
	run.expectProgress()
	run.upgradeRunningNodes()
	run.expectProgress()
	run.stopLoad()
	run.startLoad() // This load also has the calls that the old binary lacks.
	run.editNodes("undrain", "fra-0")
	run.waitUntilVoter("fra-0")
	run.sleepFor(saleCycleDuration)
}

func upgradeWithDeadVoter(run *run) {
	run.startLoad()
	run.killNodes("fra-2")
	run.sleepFor(8 * time.Second)
	run.upgradeRunningNodes()
	// No vouch is needed: the first version has demoted the dead voter, and later ones have left watermarks.
	run.expectProgress()
	run.expectRecovery()
	run.waitUntilVoter("fra-2")
}

// upgradeRunningNodes performs a full stop. The read-back later replays every response that the old binary stored.
func (run *run) upgradeRunningNodes() {
	names := run.listNodes(running)
	run.stopNodes(names...)
	run.recorder.AddEvent(record.Upgrade, record.GetTime(), "")
	run.requireSuccess(run.deployment.SetBinary(run.options.Binary))
	run.isOnOldBinary = false
	run.startNodes(names...)
}
