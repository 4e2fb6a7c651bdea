//go:build upgrade

package upgradetest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// That release would sell the refunds which the settlement keeps off sale.
func TestPreviousReleaseDoesNotStartAfterAnAssumedSale(t *testing.T) {
	t.Parallel()
	directory, releasedBinary, binary := t.TempDir(), buildRelease(t, previousRelease), sourceOverlay{t: t}.buildBinary()
	basePort, err := devcluster.FindFreePorts(t.Context(), 2*nodesPerSite)
	requireNoError(t, err)
	stop := func(syscall.Signal) {}
	restartCluster := func(binary string) *shop {
		stop(syscall.SIGTERM)
		requireNoError(t, os.RemoveAll(filepath.Join(directory, "manifest.json")))
		stop = startDev(t, binary, directory, "--sites", "1", "--base-port", fmt.Sprint(basePort))
		return newShop(t, waitForManifest(t, directory))
	}
	// sellRefund returns the status of a grant that needs the refunded unit.
	sellRefund := func(shop *shop, id string) int {
		if status := shop.recordPost(0, "/v1/grants/order/releases", fmt.Sprintf(`{"id": %q, "quantity": 1}`, id)); status != http.StatusOK {
			t.Fatalf("the release has status=%d", status)
		}
		return shop.recordPost(0, "/v1/grants", fmt.Sprintf(`{"id": %q, "pool": "show", "quantity": 1}`, id))
	}

	shop := restartCluster(releasedBinary)
	shop.sendCall(0, http.MethodPut, "/v1/pools/show", `{"limit": 2}`)
	shop.recordPost(0, "/v1/grants", `{"id": "order", "pool": "show", "quantity": 2}`)
	shop = restartCluster(binary)
	for _, arguments := range [][]string{{"recover", "--site", shop.manifest.Sites[0].Name, "--force"}, {"settle", "--assume-sold"}} {
		command := exec.CommandContext(t.Context(), binary, append([]string{"cluster", "--config", filepath.Join(directory, "cluster.toml")}, arguments...)...)
		command.Stdout, command.Stderr = t.Output(), t.Output()
		requireNoError(t, command.Run())
	}
	if status := sellRefund(shop, "before"); status != http.StatusConflict {
		t.Fatalf("the grant before the rollback has status=%d, expected sold_out", status)
	}
	stop(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, releasedBinary, "dev", "--dir", directory).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), "cluster_version=9") {
		t.Errorf("the previous release has err=%v output=%q, expected it to refuse cluster_version=9", err, output)
	}
	if status := sellRefund(restartCluster(binary), "after"); status != http.StatusConflict {
		t.Errorf("the grant after the refused rollback has status=%d, expected sold_out", status)
	}
}
