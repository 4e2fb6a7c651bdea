//go:build upgrade

package upgradetest

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
	"github.com/escrowd/escrowd/tests/promisecheck/scenario"
)

const (
	// previousRelease needs a clone that has it. The simulator's fixtures cover the earlier ones.
	previousRelease = "443e1dfa"
	siteCount       = 3
	nodesPerSite    = 3
)

func buildPreviousRelease(t *testing.T) (binary string) {
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "sh", "-c", `git archive "$0" | tar -xC "$1" && go build -C "$1" -trimpath ./cmd/escrowd`, previousRelease, directory)
	command.Dir = repositoryDirectory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build commit=%s: %v\n%s", previousRelease, err, output)
	}
	return filepath.Join(directory, "escrowd")
}

// startCommand returns a function that signals the process and waits for it. After SIGKILL, the kernel kills the nodes of `dev`.
func startCommand(t *testing.T, binary string, arguments ...string) (stop func(syscall.Signal)) {
	command := exec.Command(binary, arguments...)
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

func TestFullStop(t *testing.T) {
	releasedBinary, binary := buildPreviousRelease(t), sourceOverlay{t: t}.buildBinary()
	t.Run("with kills", func(t *testing.T) { upgradeLoadedDirectories(t, releasedBinary, binary) })
	t.Run("begun as a rolling restart", func(t *testing.T) { upgradeNodeByNode(t, releasedBinary, binary) })
	for _, upgrade := range scenario.Catalog {
		if upgrade.IsUpgrade {
			t.Run(upgrade.Name, func(t *testing.T) {
				options := makeScenarioOptions(binary, "")
				options.OldBinary = releasedBinary
				executeScenario(t, upgrade, options)
			})
		}
	}
}

func upgradeLoadedDirectories(t *testing.T, releasedBinary, binary string) {
	directory := t.TempDir()
	basePort, err := devcluster.FindFreePorts(t.Context(), 2*siteCount*nodesPerSite+1)
	requireNoError(t, err)
	stop := startCommand(t, releasedBinary, "dev", "--dir", directory, "--sites", fmt.Sprint(siteCount), "--rtt", "10ms", "--base-port", fmt.Sprint(basePort))
	shop := newShop(t, waitForManifest(t, directory))
	// The proxy, which has the release's Go client, stays on the release.
	proxyAddress := fmt.Sprint("127.0.0.1:", basePort+2*siteCount*nodesPerSite)
	startCommand(t, releasedBinary, "proxy", "--url", shop.manifest.Sites[0].Nodes[0].URL, "--listen", proxyAddress)
	shop.manifest.Sites[0].Nodes[0].URL = "http://" + proxyAddress
	shop.sellPools()
	pools := shop.waitForBalancedAudits()
	stop(syscall.SIGTERM)

	for delay := 20 * time.Millisecond; delay < time.Second; delay += delay / 4 {
		stop = startCommand(t, binary, "dev", "--dir", directory)
		time.Sleep(delay)
		stop(syscall.SIGKILL)
		waitUntil(t, func() error { return checkNodesHaveExited(directory) })
	}
	requireNoError(t, os.RemoveAll(filepath.Join(directory, "manifest.json")))
	startCommand(t, binary, "dev", "--dir", directory, "--temporary")
	waitForManifest(t, directory)
	shop.checkReplays()
	shop.checkTotals("the audits", shop.waitForBalancedAudits(), pools)
	shop.checkTotals("the feeds", shop.sumFeeds(), pools)
	if status := shop.recordPost(0, "/v1/grants", `{"id": "later", "pool": "large", "quantity": 1}`); status != http.StatusCreated {
		t.Errorf("a new grant through the proxy has status=%d", status)
	}
	if _, pool := shop.sendCall(0, http.MethodGet, "/v1/pools/large", ""); !strings.Contains(string(pool), fmt.Sprintf(`"limit":%d,`, pools["large"].limit)) {
		t.Errorf("the proxy has pool=%s, expected limit=%d", pool, pools["large"].limit)
	}
}

// upgradeNodeByNode follows the previous release's manual for one node, and then upgrades the others.
func upgradeNodeByNode(t *testing.T, releasedBinary, binary string) {
	directory := t.TempDir()
	deployment, err := cluster.CreateDeployment(t.Context(), releasedBinary, filepath.Join(directory, "cluster"), []cluster.Site{{Name: "fra", ShardCount: nodesPerSite}})
	requireNoError(t, err)
	defer func() { requireNoError(t, deployment.Close()) }()
	nodes := deployment.ListNodes()
	for _, node := range nodes {
		requireNoError(t, deployment.StartNode(node))
	}
	requireNoError(t, deployment.Bootstrap())
	restartNode := func(node cluster.Node, binary string) {
		requireNoError(t, errors.Join(deployment.StopNode(node), deployment.SetBinary(binary), deployment.StartNode(node)))
	}
	restartNode(nodes[0], binary)
	waitUntil(t, func() error {
		if !hasLogged(t, directory, "the peer supports versions=8-9") || !hasLogged(t, directory, "the peer supports versions="+protocol.SupportedVersions.String()) {
			return errors.New("the releases have not both logged their refusal of the other")
		}
		return nil
	})
	restartNode(nodes[0], releasedBinary)
	expected := fmt.Sprintf("cluster_version=%d, but this build supports versions=8-9", protocol.SupportedVersions.Min)
	if err := deployment.WaitForExit(nodes[0]); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("err=%v after the rollback, expected %q", err, expected)
	}
	waitUntil(t, func() error { return deployment.RunAdminCommand(nodes[1], "pool", "create", "show", "7") })
	requireNoError(t, errors.Join(deployment.SetBinary(binary), deployment.StartNode(nodes[0])))
	for _, node := range nodes[1:] {
		restartNode(node, binary)
	}
	waitUntil(t, func() error { return deployment.RunAdminCommand(nodes[0], "cluster", "status") })
	waitUntil(t, func() error { return deployment.RunAdminCommand(nodes[0], "pool", "audit", "show") })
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
