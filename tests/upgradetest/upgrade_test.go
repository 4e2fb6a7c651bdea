//go:build upgrade

package upgradetest

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/tests/promisecheck/scenario"
)

func buildScenarioOptions(t *testing.T, gateVersion protocol.Version) scenario.Options {
	return makeScenarioOptions(sourceOverlay{t: t}.buildBinary(), buildNextRelease(t, gateVersion))
}

func makeScenarioOptions(binary, nextBinary string) scenario.Options {
	return scenario.Options{Binary: binary, NextBinary: nextBinary, Seed: 1, OrdersPerSecond: 200, ProgressTimeout: 10 * time.Second}
}

// executeScenario fails the test at any violation.
func executeScenario(t *testing.T, upgrade scenario.Scenario, options scenario.Options) (directory string) {
	directory = t.TempDir()
	report, err := upgrade.Execute(t.Context(), directory, options)
	if t.Log(report); err != nil || len(report.Violations) > 0 {
		t.Fatalf("err=%v violation_count=%d", err, len(report.Violations))
	}
	return directory
}

func hasLogged(t *testing.T, directory, fragment string) bool {
	paths, err := filepath.Glob(filepath.Join(directory, "cluster/logs/*.log"))
	requireNoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(readFile(t, path), fragment) })
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	directory := executeScenario(t, scenario.RollingUpgrade, buildScenarioOptions(t, nextVersion))
	if !hasLogged(t, directory, newRowLogLine) {
		t.Error("no node has loaded the gated row, so the finalization did not enable it")
	}
}

func TestRollingUpgradeFailsWithoutTheGate(t *testing.T) {
	directory, options := t.TempDir(), buildScenarioOptions(t, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error)
	go func() {
		_, err := scenario.RollingUpgrade.Execute(ctx, directory, options)
		result <- err
	}()
	for !hasLogged(t, directory, newRowError) {
		select {
		case err := <-result:
			t.Fatalf("the scenario ended with err=%v, and no node has rejected the ungated row", err)
		case <-time.After(100 * time.Millisecond):
		}
	}
	time.AfterFunc(5*time.Second, cancel) // The scenario would wait a minute for the node that is exiting.
	if err := <-result; err == nil || !strings.Contains(err.Error(), "unexpected exit") {
		t.Errorf("err=%v, expected the scenario to report the node's exit", err)
	}
}
