//go:build upgrade

package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/tests/promisecheck/scenario"
)

// releaseCommits are by disk format. The test needs a clone that has them.
var releaseCommits = map[int]string{1: "0bc6e99", 2: "8ae7aad", 3: "35de010", 5: "ac715e8", 6: previousRelease}

const (
	// previousRelease is the release from which this build promises a rolling upgrade.
	previousRelease = "121a5fa5"
	siteCount       = 3
	nodesPerSite    = 3
)

func buildRelease(t *testing.T, commit string) (binary string) {
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "sh", "-c", `git archive "$0" | tar -xC "$1" && go build -C "$1" -trimpath ./cmd/escrowd`, commit, directory)
	command.Dir = repositoryDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build commit=%s: %v\n%s", commit, err, output)
	}
	return filepath.Join(directory, "escrowd")
}

// startDev returns a function that signals the supervisor and waits for it. After SIGKILL, the kernel kills its nodes.
func startDev(t *testing.T, binary, directory string, arguments ...string) (stop func(syscall.Signal)) {
	command := exec.Command(binary, append([]string{"dev", "--dir", directory}, arguments...)...)
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	stop = func(signal syscall.Signal) { _, _ = command.Process.Signal(signal), command.Wait() } // Both fail on a second call.
	t.Cleanup(func() { stop(syscall.SIGTERM) })
	return stop
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func waitForManifest(t *testing.T, directory string) (manifest devcluster.Manifest) {
	waitUntil(t, func() (err error) {
		manifest, err = devcluster.ReadManifest(directory)
		return err
	})
	return manifest
}

func TestLoadedDirectoriesOfEveryReleaseSurviveKillsDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	binary := sourceOverlay{t: t}.buildBinary()
	for format, commit := range releaseCommits {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			t.Parallel()
			directory, releasedBinary := t.TempDir(), buildRelease(t, commit)
			basePort, err := devcluster.FindFreePorts(t.Context(), 2*siteCount*nodesPerSite)
			requireNoError(t, err)
			stop := startDev(t, releasedBinary, directory, "--sites", fmt.Sprint(siteCount), "--rtt", "10ms", "--base-port", fmt.Sprint(basePort))
			shop := newShop(t, waitForManifest(t, directory))
			shop.sellPools(format)
			pools := shop.waitForBalancedAudits()
			stop(syscall.SIGTERM)

			for delay := 20 * time.Millisecond; delay < time.Second; delay += delay / 4 {
				stop = startDev(t, binary, directory)
				time.Sleep(delay)
				stop(syscall.SIGKILL)
				waitUntil(t, func() error { return checkNodesHaveExited(directory) })
			}
			requireNoError(t, os.RemoveAll(filepath.Join(directory, "manifest.json")))
			startDev(t, binary, directory, "--temporary")
			waitForManifest(t, directory)
			shop.checkReplays()
			shop.checkTotals("the audits", shop.waitForBalancedAudits(), pools)
			shop.checkTotals("the feeds", shop.sumFeeds(), pools)
		})
	}
}

func TestPreviousReleaseUpgradesAndRollsBackUnderLoad(t *testing.T) {
	t.Parallel()
	options := makeScenarioOptions(buildRelease(t, previousRelease), sourceOverlay{t: t}.buildBinary())
	for _, upgrade := range []scenario.Scenario{scenario.RollingUpgrade, scenario.SettlementDuringUpgrade} {
		t.Run(upgrade.Name, func(t *testing.T) {
			t.Parallel()
			executeScenario(t, upgrade, options)
		})
	}
}

// checkNodesHaveExited takes the lock of each data directory.
func checkNodesHaveExited(directory string) error {
	paths, _ := filepath.Glob(filepath.Join(directory, "data", "*"))
	for _, path := range paths {
		opened, err := disk.OpenDirectory(path)
		if err != nil {
			return err
		}
		_ = opened.Close()
	}
	return nil
}
