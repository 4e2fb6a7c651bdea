package main

import (
	"errors"
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

var errCrashed = errors.New("the shop has crashed")

// crashingDatabase fails every write after writeLimit.
type crashingDatabase struct {
	directoryDatabase
	writeLimit int
}

func (database *crashingDatabase) writeRow(table, key string, value any) error {
	if database.writeLimit--; database.writeLimit < 0 {
		return errCrashed
	}
	return database.directoryDatabase.writeRow(table, key, value)
}

func TestShopRecoversFromACrashAtEachWrite(t *testing.T) {
	longtest.SkipByDefault(t)
	url := startCluster(t)
	for writeLimit := 0; ; writeLimit++ {
		database := directoryDatabase(t.TempDir())
		firstErr := runShop(url, &crashingDatabase{database, writeLimit})
		if firstErr != nil && !errors.Is(firstErr, errCrashed) {
			t.Fatalf("writeLimit=%d: %v", writeLimit, firstErr)
		}
		if err := runShop(url, database); err != nil {
			t.Fatalf("after writeLimit=%d: %v", writeLimit, err)
		}
		checkOneOrderIsPaidAndCharged(t, database)
		if firstErr == nil {
			return
		}
	}
}

func checkOneOrderIsPaidAndCharged(t *testing.T, database database) {
	t.Helper()
	orders, err := (&shop{database: database}).listOrders()
	paidCount := 0
	for _, order := range orders {
		var isCharged bool
		if err = errors.Join(err, database.readRow("charges", order.Number, &isCharged)); isCharged != (order.State == statePaid) {
			t.Errorf("order=%+v has isCharged=%t", order, isCharged)
		} else if isCharged {
			paidCount++
		}
	}
	if err != nil || paidCount != 1 {
		t.Errorf("got paidCount=%d and err=%v, expected 1", paidCount, err)
	}
}

func startCluster(t *testing.T) (url string) {
	executable := filepath.Join(t.TempDir(), "escrowd")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "../../cmd/escrowd").CombinedOutput(); err != nil {
		t.Fatalf("build: %v: %s", err, output)
	}
	basePort, err := devcluster.FindFreePorts(t.Context(), 12)
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Directory: t.TempDir(), IsTemporary: true, SiteCount: 2, NodesPerSite: 3, BasePort: basePort, Logger: slog.New(slog.DiscardHandler),
		Executable: executable,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	if err := cluster.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster.GetManifest().Sites[0].Nodes[0].URL
}
