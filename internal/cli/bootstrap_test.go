package cli

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

// startInProcessNode runs a `serve` command line until stop is called.
func startInProcessNode(t *testing.T, line string) (stop func()) {
	root := NewRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetErr(io.Discard)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- root.ExecuteContext(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func TestBootstrapCreatesTheShardsOnce(t *testing.T) {
	longtest.SkipByDefault(t)
	clientListener, peerListener := occupyPort(t), occupyPort(t)
	serveLine := writeSingleNodeConfig(t, clientListener.Addr().String(), peerListener.Addr().String())
	urlFlag := " --url http://" + clientListener.Addr().String()
	clientListener.Close()
	peerListener.Close()
	// The record is trimmed when it is read, and a cluster id may end in a space.
	requireNoError(t, os.WriteFile("cluster.toml", []byte(strings.Replace(string(readTestFile(t, "cluster.toml")), `"listen"`, `"listen "`, 1)), 0o600))

	stop := startInProcessNode(t, serveLine)
	checkCommandLine(t, "pool create show 10 --timeout 1s"+urlFlag, true, "")
	checkCommandLine(t, "cluster bootstrap"+urlFlag, false, "Every shard has been created")
	checkCommandLine(t, "pool create show 10"+urlFlag, false, "show")
	checkCommandLine(t, "cluster bootstrap --json"+urlFlag, false, `"complete":true`)
	checkCommandLine(t, "pool create show 11"+urlFlag, true, "pool_exists")
	stop()

	if record := string(readTestFile(t, config.BootstrapRecordName)); record != "listen " {
		t.Errorf("record=%q, expected only the cluster id, which earlier commands compare it with", record)
	}

	requireNoError(t, os.RemoveAll(config.CreationRecordDirectoryName)) // As with a read-only configuration directory.

	// After a reboot, only the command's record shows that this directory is the wrong one.
	stop = startInProcessNode(t, serveLine+" --data-dir unmounted --watermark-dir "+t.TempDir())
	checkCommandLine(t, "cluster bootstrap --timeout 2s"+urlFlag, true, "no shard was created")
	// A command that runs elsewhere has no record, like any other caller of the API, but the node has one.
	checkCommandLine(t, "cluster bootstrap --timeout 2s --config elsewhere/cluster.toml"+urlFlag, true, "shardCount=1 shards are pending")
	// An editor or a deployment tool may have saved the record again.
	requireNoError(t, os.WriteFile(config.BootstrapRecordName, fmt.Appendf(nil, "\ufeff%s\r\n", readTestFile(t, config.BootstrapRecordName)), 0o600))
	checkCommandLine(t, "cluster bootstrap --timeout 2s"+urlFlag, true, "no shard was created")
	for _, damaged := range [][]byte{nil, make([]byte, 16)} {
		requireNoError(t, os.WriteFile(config.BootstrapRecordName, damaged, 0o600))
		checkCommandLine(t, "cluster bootstrap --timeout 2s"+urlFlag, true, "no shard was created")
	}
	checkCommandLine(t, "pool create show 10 --timeout 1s"+urlFlag, true, "")
	stop()

	// Without one, the watermark does.
	requireNoError(t, os.Remove(config.BootstrapRecordName))
	startInProcessNode(t, serveLine+" --data-dir unmounted")
	checkCommandLine(t, "cluster bootstrap --timeout 3s --config elsewhere/cluster.toml"+urlFlag, true, "shardCount=1 shards are pending")
}

func TestOnlyAnIntactRecordOfAnotherClusterPermitsABootstrap(t *testing.T) {
	t.Chdir(t.TempDir())
	const clusterID, intact = "new", "tickets-1"
	requireNoError(t, config.WriteBootstrapRecord(config.BootstrapRecordName, intact))
	expectedByContent := map[string]bool{intact: false, clusterID: true}
	for index := range len(intact) {
		expectedByContent[intact[:index]] = true
		expectedByContent[intact[:index]+strings.Repeat("\x00", len(intact)-index)] = true
		for bitIndex := range 8 {
			flipped := []byte(intact)
			flipped[index] ^= 1 << bitIndex
			expectedByContent[string(flipped)] = true
		}
	}
	for content, expected := range expectedByContent {
		requireNoError(t, os.WriteFile(config.BootstrapRecordName, []byte(content), 0o600))
		if isRecorded, err := config.MayRecordCluster(config.BootstrapRecordName, clusterID); err != nil || isRecorded != expected {
			t.Errorf("content=%q: isRecorded=%t err=%v, expected %t", content, isRecorded, err, expected)
		}
	}
	requireNoError(t, os.Symlink("unmounted", "link"))
	if _, err := config.MayRecordCluster("link", clusterID); err == nil {
		t.Error("a dangling symbolic link has err=nil, expected an error")
	}
}

func TestRecordedBootstrapCreatesOnlyAddedShards(t *testing.T) {
	longtest.SkipByDefault(t)
	basePort, err := devcluster.FindFreePorts(t.Context(), 4)
	requireNoError(t, err)
	firstLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	secondLine := firstLine + " --node fra-1 --data-dir second"
	t.Setenv("ESCROWD_URL", fmt.Sprint("http://127.0.0.1:", basePort))
	stopFirst := startInProcessNode(t, firstLine)
	checkCommandLine(t, "cluster bootstrap", false, "")
	checkCommandLine(t, "pool create show 10", false, "")
	checkCommandLine(t, "node add --shard fra 127.0.0.1", false, "")
	stopFirst()

	stopFirst = startInProcessNode(t, firstLine+" --data-dir unmounted --watermark-dir "+t.TempDir())
	stopSecond := startInProcessNode(t, secondLine+"-unmounted --watermark-dir "+t.TempDir())
	checkCommandLine(t, "cluster bootstrap --timeout 2s", true, "no shard was created")
	checkCommandLine(t, "pool create show 10 --timeout 1s", true, "")
	stopFirst()
	stopSecond()

	startInProcessNode(t, firstLine)
	startInProcessNode(t, secondLine)
	checkCommandLine(t, "cluster bootstrap", false, "Every shard has been created")
	checkCommandLine(t, "grant create show 10 --id @fra/1:a", false, "granted")
}

// A request can wait in an intermediary until the nodes have rebooted on unmounted directories.
func TestDelayedRequestOfARecordedBootstrapCreatesNoInitialShard(t *testing.T) {
	longtest.SkipByDefault(t)
	basePort, err := devcluster.FindFreePorts(t.Context(), 4)
	requireNoError(t, err)
	firstLine := writeSingleNodeConfig(t, fmt.Sprint("127.0.0.1:", basePort), fmt.Sprint("127.0.0.1:", basePort+1))
	secondLine := firstLine + " --node fra-1 --data-dir second"
	nodeURL := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", basePort)}
	t.Setenv("ESCROWD_URL", nodeURL.String())
	stopFirst := startInProcessNode(t, firstLine)
	checkCommandLine(t, "cluster bootstrap", false, "")
	checkCommandLine(t, "node add --shard fra 127.0.0.1", false, "")
	stopFirst()

	var sentURI atomic.Pointer[string]
	intermediary := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(nodeURL); strings.HasSuffix(request.In.URL.Path, "/bootstrap") {
			sentURI.Store(new(request.In.RequestURI))
		}
	}})
	defer intermediary.Close()
	stopFirst, stopSecond := startInProcessNode(t, firstLine), startInProcessNode(t, secondLine)
	checkCommandLine(t, "cluster bootstrap --url "+intermediary.URL, false, "Every shard has been created")
	stopFirst()
	stopSecond()

	startInProcessNode(t, firstLine+" --data-dir unmounted --watermark-dir "+t.TempDir())
	startInProcessNode(t, secondLine+"-unmounted --watermark-dir "+t.TempDir())
	checkCommandLine(t, "cluster bootstrap --timeout 2s", true, "no shard was created")
	for index := range 10 { // The added node passes the request on to the initial one.
		response, err := http.DefaultClient.Do(apitest.MakeRequest(t, fmt.Sprint("http://127.0.0.1:", basePort+index%2*2), "POST "+*sentURI.Load(), nil))
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
			t.Fatalf("status=%d, expected 200", response.StatusCode)
		}
		time.Sleep(bootstrapPollInterval)
	}
	checkCommandLine(t, "pool create show 10 --timeout 2s", true, "")
}
