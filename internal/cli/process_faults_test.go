package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	saleNodeCount = 3
	saleTimeout   = time.Minute
)

// sale is one site of real processes with one pool, and callers that retry until they are granted.
type sale struct {
	t          *testing.T
	cluster    *devcluster.Cluster
	client     *client.Client
	callers    sync.WaitGroup
	isEnding   atomic.Bool
	grantedIDs sync.Map
}

func startSale(t *testing.T, callerCount int, requestInterval time.Duration) *sale {
	t.Helper()
	basePort, err := devcluster.FindFreePorts(t.Context(), 2*saleNodeCount)
	requireNoError(t, err)
	sale := &sale{t: t}
	sale.cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), IsTemporary: true, SiteCount: 1, NodesPerSite: saleNodeCount, BasePort: basePort, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	t.Cleanup(sale.cluster.Stop)
	sale.client, err = client.Connect(t.Context(), client.Config{Endpoints: []string{sale.getNode(0).URL}})
	requireNoError(t, err)
	t.Cleanup(sale.client.Close)
	_, err = sale.client.CreatePool(t.Context(), client.PoolRequest{Name: "show", Limit: 1 << 40})
	requireNoError(t, err)
	t.Cleanup(sale.stopRequests)
	for range callerCount {
		sale.callers.Go(func() {
			for !sale.isEnding.Load() {
				sale.buyUnit()
				time.Sleep(requestInterval)
			}
		})
	}
	return sale
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (sale *sale) buyUnit() {
	ctx, cancel := context.WithTimeout(context.Background(), saleTimeout)
	defer cancel()
	id := sale.client.NewID()
	if _, err := sale.client.Grant(ctx, client.GrantRequest{ID: id, Pool: "show", Quantity: 1}); err != nil {
		if !sale.isEnding.Swap(true) {
			sale.t.Errorf("id=%s: %v", id, err)
		}
		return
	}
	sale.grantedIDs.Store(id, true)
}

func (sale *sale) stopRequests() {
	sale.isEnding.Store(true)
	sale.callers.Wait()
}

func (sale *sale) getNode(index int) devcluster.ManifestNode {
	return sale.cluster.GetManifest().Sites[0].Nodes[index]
}

func (sale *sale) restartNode(index int) {
	sale.t.Helper()
	requireNoError(sale.t, sale.cluster.StartNode(sale.getNode(index).Name))
	ctx, cancel := context.WithTimeout(sale.t.Context(), saleTimeout)
	defer cancel()
	requireNoError(sale.t, sale.cluster.WaitUntilReady(ctx))
}

// checkGrants ends the sale, and requires the pool to hold exactly the acknowledged grants.
func (sale *sale) checkGrants() {
	sale.t.Helper()
	sale.stopRequests()
	ctx, cancel := context.WithTimeout(sale.t.Context(), saleTimeout)
	defer cancel()
	var grantCount int64
	for grant, err := range sale.client.ExportGrants(ctx, "show") {
		requireNoError(sale.t, err)
		if _, found := sale.grantedIDs.LoadAndDelete(grant.ID); !found {
			sale.t.Fatalf("id=%s is exported twice, or was never acknowledged", grant.ID)
		}
		grantCount++
	}
	for id := range sale.grantedIDs.Range {
		sale.t.Fatalf("id=%s was acknowledged, but is not exported", id)
	}
	audit, err := sale.client.AuditPool(ctx, "show")
	if err != nil || grantCount == 0 || audit.Allocated != grantCount || !audit.Balanced {
		sale.t.Errorf("audit=%+v err=%v, expected a balanced pool with allocated=%d above 0", audit, err, grantCount)
	}
}

func TestRollingRestartLosesNoRequest(t *testing.T) {
	sale := startSale(t, 8, 10*time.Millisecond)
	for index := range saleNodeCount {
		requireNoError(t, syscall.Kill(sale.getNode(index).PID, syscall.SIGTERM))
		for deadline := time.Now().Add(saleTimeout); sale.getNode(index).Running; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("node=%s still runs after timeout=%v", sale.getNode(index).Name, saleTimeout)
			}
		}
		sale.restartNode(index)
	}
	sale.checkGrants()
}

func TestNodeWithDamagedFilesIsRebuilt(t *testing.T) {
	sale := startSale(t, 8, 10*time.Millisecond)
	overwriteStart := func(path string) error {
		content, err := os.ReadFile(path)
		clear(content[:min(len(content), 16<<10)])
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	}
	truncateFile := func(path string) error { return os.Truncate(path, 100) }
	for index, test := range []struct {
		pattern string
		damage  func(path string) error
	}{{"wal-*.log", overwriteStart}, {"*.checkpoint", overwriteStart}, {"*", truncateFile}} {
		time.Sleep(300 * time.Millisecond)
		node := sale.getNode(index)
		requireNoError(t, sale.cluster.KillNode(node.Name))
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, test.pattern))
		if len(paths) == 0 {
			t.Fatalf("pattern=%q matches no file of node=%s", test.pattern, node.Name)
		}
		for _, path := range paths {
			requireNoError(t, test.damage(path))
		}
		sale.restartNode(index)
	}
	sale.checkGrants()
}

// The simulator has no model of CPU time, so only real processes can be overloaded.
func TestFloodOfGrantRequestsGetsExactResponses(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	sale := startSale(t, 30_000, 0)
	time.Sleep(time.Second)
	sale.checkGrants()
}
