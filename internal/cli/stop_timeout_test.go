package cli

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// Opening a FIFO that has no writer blocks like a read from a hung disk.
func TestServeStopsAlthoughItsDiskHangs(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	directory := t.TempDir()
	configPath := filepath.Join(directory, "cluster.toml")
	requireNoError(t, syscall.Mkfifo(configPath, 0o600))
	root := NewRootCommand()
	root.SetArgs([]string{"serve", "--config", configPath, "--node", "fra-0", "--data-dir", directory})
	root.SetErr(io.Discard)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	result := make(chan error, 1)
	go func() { result <- root.ExecuteContext(ctx) }()
	select {
	case err := <-result:
		if err == nil || !strings.Contains(err.Error(), "did not stop") {
			t.Errorf("err=%v, expected the timeout of the stop", err)
		}
	case <-time.After(2 * stopTimeout):
		t.Error("the command has not returned")
	}
}
