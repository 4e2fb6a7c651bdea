package cli

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/tools/bench"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// findWatermarkPath returns the file that the first node of the cluster in directory has mapped.
func findWatermarkPath(t *testing.T, directory string) string {
	t.Helper()
	manifest, err := devcluster.ReadManifest(directory)
	requireNoError(t, err)
	return findMappedWatermark(t, manifest.Sites[0].Nodes[0].PID)
}

func findMappedWatermark(t *testing.T, pid int) string {
	t.Helper()
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	requireNoError(t, err)
	path := string(regexp.MustCompile(`/dev/shm/escrowd-[0-9a-f]{32}`).Find(mappings))
	_, err = os.Stat(path)
	requireNoError(t, err)
	return path
}

func TestBenchClusterRemovesItsWatermarks(t *testing.T) {
	cluster, err := bench.StartCluster(t.Context(), &workload.Cluster{SiteCount: 1, NodesPerSite: 1}, t.TempDir(), devcluster.Options{})
	requireNoError(t, err)
	defer cluster.Stop(false) //nolint:errcheck // It has an effect only if the test fails early.
	path := findWatermarkPath(t, cluster.Directory)
	_, err = cluster.Stop(false)
	requireNoError(t, err)
	if os.Remove(path) == nil {
		t.Errorf("path=%s outlived its cluster", path)
	}
}

func TestResumableClusterKeepsItsWatermarks(t *testing.T) {
	basePort, err := devcluster.FindFreePorts(t.Context(), 2)
	requireNoError(t, err)
	directory := t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: directory, SiteCount: 1, NodesPerSite: 1, BasePort: basePort})
	requireNoError(t, err)
	defer cluster.Stop()
	path := findWatermarkPath(t, directory)
	cluster.Stop()
	requireNoError(t, os.Remove(path))
}

// Without its watermark, the restarted node would wait for the third voter.
func TestNodeRestoresItsDeletedWatermark(t *testing.T) {
	sale := startSale(t, 1, 10*time.Millisecond)
	path := findMappedWatermark(t, sale.getNode(0).PID)
	requireNoError(t, os.Remove(path))
	for deadline := time.Now().Add(saleTimeout); ; time.Sleep(10 * time.Millisecond) {
		if content, _ := os.ReadFile(path); len(bytes.Trim(content, "\x00")) > 0 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("path=%s is missing or empty after timeout=%v", path, saleTimeout)
		}
	}
	requireNoError(t, sale.cluster.KillNode(sale.getNode(1).Name))
	requireNoError(t, sale.cluster.KillNode(sale.getNode(0).Name))
	requireNoError(t, sale.cluster.StartNode(sale.getNode(0).Name))
	sale.buyUnit()
	sale.restartNode(1)
	sale.checkGrants()
}
