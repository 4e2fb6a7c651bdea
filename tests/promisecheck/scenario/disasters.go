package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

// loseMachines destroys machines of fra under load. After the settlement they return, with their disks and their configuration.
func loseMachines(run *run, names ...string) {
	swapMachines := func() { run.applyToNodes("swap the machine of", run.deployment.SwapMachine, stopped, names) }
	run.startLoadWithRemoteWrites()
	run.requireSuccess(run.deployment.BackUpConfig())
	run.killNodes(names...)
	swapMachines()
	run.recoverAndSettle("fra", "--site", "fra")

	run.stopNodes(names...)
	swapMachines()
	run.applyToNodes("start the former machine of", run.deployment.StartWithOldConfig, running, names)
	if grantedCount := run.attemptGrants(names, probePool, 1, 3*time.Second); grantedCount > 0 {
		run.requireSuccess(fmt.Errorf("the former machines made granted_count=%d grants", grantedCount))
	}
	run.killNodes(names...)
	swapMachines()
	run.expectRecovery()
}

func loseCutOffSite(run *run) {
	run.startLoadWithRemoteWrites()
	run.injectFault("cut", "fra", "iad")
	run.injectFault("cut", "fra", "sfo")
	run.sleepFor(saleCycleDuration)
	run.killNodes(initialVoters...)
	run.wipeDisks(initialVoters...)
	run.injectFault("heal")
	run.recoverAndSettle("fra", "--site", "fra")
}

// restoreCluster loses every disk, and with them the writes since a backup that was made under load.
func restoreCluster(run *run) {
	backupDirectory := filepath.Join(run.directory, "backup")
	run.startLoadWithRemoteWrites()
	run.runWithInterruptions("cluster", "backup", backupDirectory)
	run.sleepFor(saleCycleDuration)
	names := run.listNodes(running)
	run.powerOffNodes(names...)
	run.wipeDisks(names...)
	run.recoverAndSettle("", "--site", "fra,iad", "--from", backupDirectory)
}

// retireRegion follows "Retire a region" in the runbook. The former machines then return by mistake.
func retireRegion(run *run) {
	run.startLoadWithRemoteWrites()
	run.requireSuccess(run.deployment.BackUpConfig())
	formerEndpoints := run.listEndpoints(initialVoters...)
	for _, name := range initialVoters {
		run.stopNodes(name)
		run.applyToNodes("move", run.deployment.MoveNode, stopped, []string{name})
		run.startNodes(name)
		run.waitUntilReady()
		run.waitForNodes([]string{name}, func(string) error { return run.deployment.RunAdminCommand(run.getNode(name), "cluster", "status") })
		run.restartClient()
	}
	run.applyToNodes("start the former machine of", run.deployment.StartFormerMachine, running, initialVoters)
	// The read-back must find any of these that is granted.
	run.attemptGrantsAt(formerEndpoints, probePool, 1, saleCycleDuration)
	run.expectProgressFor(saleCycleDuration)
}

func (run *run) startLoadWithRemoteWrites() {
	run.hasDisaster, run.hasRemoteWrites = true, true
	run.startLoad()
	run.expectProgressFor(saleCycleDuration)
}

// recoverAndSettle follows the runbook, but exports only the writes since KNOWN UNTIL. Unless lostSite is "", for all, it
// also omits sale calls and the acknowledged remotely durable writes, so the read-back finds those only if the other sites had them.
func (run *run) recoverAndSettle(lostSite string, recoverFlags ...string) {
	lostAt := time.Now()
	run.recorder.AddEvent(record.Destruction, record.GetTime(), lostSite)
	run.startStoppedNodes()
	run.waitUntilListening(run.listNodes(running)...)
	arguments := append([]string{"cluster", "recover", "--json"}, recoverFlags...)
	var shards []struct {
		KnownUntil time.Time `json:"known_until"`
	}
	run.requireSuccess(json.Unmarshal([]byte(run.runWithInterruptions(arguments...)), &shards))
	knownUntil := record.GetTime()
	for _, shard := range shards {
		knownUntil = min(knownUntil, max(record.ConvertTime(shard.KnownUntil), 0))
	}

	run.sleepFor(time.Until(lostAt.Add(traffic.AttemptTimeout + time.Second)))
	callsPath := filepath.Join(run.directory, "calls.jsonl")
	content := traffic.EncodeSettlementFile(run.recorder.GetRecord().Calls, func(call record.Call) bool {
		return call.End >= knownUntil && (lostSite == "" || !call.Operation.IsSaleCall() && (call.Durability == "" || !call.IsSuccess()))
	})
	run.requireSuccess(os.WriteFile(callsPath, slices.Concat(content, []byte(`{"op":"grant"`)), 0o600))
	if _, err := run.cluster.RunConfigCommand(run.ctx, "cluster", "settle", "--calls", callsPath); err == nil {
		run.requireSuccess(fmt.Errorf("the settlement accepted path=%q with a truncated line", callsPath))
	}
	run.requireSuccess(os.WriteFile(callsPath, content, 0o600))
	run.runWithInterruptions("cluster", "settle", "--calls", callsPath)
	run.recorder.AddEvent(record.Loss, knownUntil, lostSite)
	run.expectRecovery()
	run.sleepFor(2 * time.Second)
}

// runWithInterruptions kills a command after ever longer times, until it ends by itself. It returns the output.
func (run *run) runWithInterruptions(arguments ...string) string {
	run.logAction("%s", strings.Join(arguments, " "))
	for timeout := 20 * time.Millisecond; ; timeout += timeout / 2 {
		ctx, cancel := context.WithTimeout(run.ctx, timeout)
		output, err := run.cluster.RunConfigCommand(ctx, arguments...)
		isInterrupted := ctx.Err() != nil && run.ctx.Err() == nil && timeout < statusTimeout
		if cancel(); err == nil || !isInterrupted {
			run.requireSuccess(err)
			return output
		}
	}
}
