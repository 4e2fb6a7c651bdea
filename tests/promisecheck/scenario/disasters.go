package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

// recoverAndSettle follows the runbook, but exports only the orders that have changed since KNOWN UNTIL. lostSite is "" for all.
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
	run.settleFromOrders(traffic.SettlementScope{KnownUntil: knownUntil, HasLostEverySite: lostSite == "", LostAt: record.ConvertTime(lostAt)})
	run.recorder.AddEvent(record.Loss, knownUntil, lostSite)
	run.expectRecovery()
	run.sleepFor(2 * time.Second)
}

var deficitPattern = regexp.MustCompile(`pool="([^"]+)" has surplus=-`)

// settleFromOrders lists unanswered writes only as the remedy for a deficit.
func (run *run) settleFromOrders(scope traffic.SettlementScope) {
	path, calls := filepath.Join(run.directory, "orders.jsonl"), run.recorder.ListStartedCalls()
	tryFile := func(content []byte, flags ...string) error {
		run.requireSuccess(os.WriteFile(path, content, 0o600))
		_, err := run.cluster.RunConfigCommand(run.ctx, append([]string{"cluster", "settle", "--orders", path}, flags...)...)
		return err
	}
	content := traffic.EncodeSettlementFile(calls, scope)
	if tryFile(slices.Concat(content, []byte(`{"id":"a"`))) == nil {
		run.requireSuccess(fmt.Errorf("the settlement accepted path=%q with a truncated line", path))
	}
	for _, match := range deficitPattern.FindAllStringSubmatch(fmt.Sprint(tryFile(content, "--dry-run")), -1) {
		run.logAction("list the unanswered writes of pool=%s", match[1])
		scope.ResoldPools = append(scope.ResoldPools, match[1])
	}
	run.requireSuccess(os.WriteFile(path, traffic.EncodeSettlementFile(calls, scope), 0o600))
	run.runWithInterruptions("cluster", "settle", "--orders", path)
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
