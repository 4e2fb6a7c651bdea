package cli

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/server/node"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// openFullPipe returns the write end of a pipe that is full, and that nothing reads.
func openFullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if count, err := writer.Write(make([]byte, 4<<20)); count == 0 || !os.IsTimeout(err) {
		t.Fatalf("filling the pipe wrote count=%d bytes with error=%v, expected a timeout", count, err)
	}
	return writer
}

func TestProcessesSellAndStopWhileTheirLogIsBlocked(t *testing.T) {
	longtest.SkipByDefault(t)
	executable, err := os.Executable()
	requireNoError(t, err)
	t.Chdir(t.TempDir())
	port, err := devcluster.FindFreePorts(t.Context(), 3)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile("cluster.toml", fmt.Appendf(nil, `cluster_id = "test"
replicas = 1
sites = [{name = "fra", shards = 1, nodes = [{name = "fra-0", host = "a", client_address = "127.0.0.1:%d", peer_address = "127.0.0.1:%d"}]}]`, port, port+1), 0o600))
	nodeURL, proxyAddress := fmt.Sprintf("http://127.0.0.1:%d", port), fmt.Sprintf("127.0.0.1:%d", port+2)
	watermarkDirectory, err := os.MkdirTemp(node.DefaultWatermarkDirectory, "escrowd-test-") //nolint:usetesting // It must be on a tmpfs.
	requireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(watermarkDirectory) })
	exitErrors := make(chan error, 2)
	var processes []*os.Process
	for url, line := range map[string]string{
		nodeURL:                  "serve --config cluster.toml --node fra-0 --data-dir data --watermark-dir " + watermarkDirectory,
		"http://" + proxyAddress: "proxy --shutdown-delay 0s --url " + nodeURL + " --listen " + proxyAddress,
	} {
		command := exec.CommandContext(t.Context(), executable, strings.Fields(line)...)
		command.Stderr = openFullPipe(t)
		requireNoError(t, command.Start())
		processes = append(processes, command.Process)
		go func() { exitErrors <- command.Wait() }()
		apitest.WaitUntil(t, url+" responds", func() bool {
			response, err := (&http.Client{Timeout: time.Second}).Get(url + "/healthz")
			return err == nil && response.Body.Close() == nil
		})
	}
	checkCommandLine(t, "cluster bootstrap --url "+nodeURL, false, "")
	checkCommandLine(t, "pool create show 10 --url "+nodeURL, false, "")
	checkCommandLine(t, "grant create show 1 --url "+nodeURL, false, "granted")
	for _, process := range processes {
		requireNoError(t, process.Signal(syscall.SIGTERM))
		select {
		case err := <-exitErrors:
			requireNoError(t, err)
		case <-time.After(saleTimeout):
			t.Fatal("a process did not exit after SIGTERM")
		}
	}
}
