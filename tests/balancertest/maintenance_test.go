//go:build balancers

package balancertest

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// formatLargeBatch returns a batch of 100 grants whose body has size bytes.
func formatLargeBatch(batchIndex, size int) string {
	var items []string
	for index := range 100 {
		items = append(items, fmt.Sprintf(`{"op":"grant","id":"%d-%d","pool":"show","quantity":1}`, batchIndex, index))
	}
	body := `{"requests":[` + strings.Join(items, ",") + "]}"
	return body + strings.Repeat(" ", size-len(body))
}

func TestLargeBatchesAreRepeatedWhenPausedNodeIsKilled(t *testing.T) {
	for configName, maxSize := range map[string]int{"nginx.conf": 1 << 20, "haproxy.cfg": 125_000} {
		t.Run(configName, func(t *testing.T) { checkBatchesAreRepeated(t, configName, maxSize) })
	}
}

func TestKnownBugHAProxyDoesNotRepeatTheLargestBatches(t *testing.T) {
	knownbug.ExpectFailure(t, "a batch of size=1048576 got", func(t *testing.T) { checkBatchesAreRepeated(t, "haproxy.cfg", 1<<20) })
}

func checkBatchesAreRepeated(t *testing.T, configName string, maxSize int) {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/"+configName, terminationHost)
	requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
	var calls sync.WaitGroup
	startBatches := func() {
		for index := range 30 {
			calls.Go(func() {
				size := []int{20 << 10, 60 << 10, maxSize}[index/10]
				if status, body, err := fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/batch", formatLargeBatch(index, size)); status != http.StatusOK || err != nil {
					t.Errorf("a batch of size=%d got status=%d body=%.80q error=%v", size, status, body, err)
				}
			})
		}
	}
	startBatches() // This opens connections to every node.
	calls.Wait()
	node := fixture.deployment.ListNodes()[0]
	requireNoError(t, fixture.deployment.PauseNode(node))
	startBatches()
	time.Sleep(time.Second)
	err := fixture.deployment.KillNode(node)
	calls.Wait()
	requireNoError(t, err)
}

func TestReloadedBalancerTrustsNewCA(t *testing.T) {
	// These are the signals of "systemctl reload".
	for configName, reloadSignal := range map[string]syscall.Signal{"nginx.conf": syscall.SIGHUP, "haproxy.cfg": syscall.SIGUSR2} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			balancer, deployment := fixture.startBalancer("../../deploy/"+configName, terminationHost), fixture.deployment
			requireNoError(t, deployment.EditConfig("cert", "new-ca"))
			fixture.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(readFile(t, fixture.caPath)))
			requireNoError(t, balancer.Signal(reloadSignal))
			requireNoError(t, deployment.EditConfig("cert", "issue"))
			for _, node := range deployment.ListNodes() {
				requireNoError(t, deployment.KillNode(node))
			}
			for _, node := range deployment.ListNodes() {
				requireNoError(t, deployment.StartNode(node))
			}
			fixture.waitUntilReady(fixture.balancerURL)
		})
	}
}

// A run with real timeouts would take minutes.
func TestBalancersOutlastNodesIdleTimeoutOfStreams(t *testing.T) {
	const nodeIdleTimeout = 2 * time.Minute
	for configName, pattern := range map[string]string{"nginx.conf": `/v1/stream \{[^}]*proxy_read_timeout (\w+)`, "haproxy.cfg": `timeout tunnel (\w+)`} {
		var timeout time.Duration
		if groups := regexp.MustCompile(pattern).FindStringSubmatch(readFile(t, "../../deploy/"+configName)); groups != nil {
			timeout, _ = time.ParseDuration(groups[1]) // A failure gives 0.
		}
		if timeout <= nodeIdleTimeout {
			t.Errorf("file=%s sets timeout=%s for streams, expected more than %s", configName, timeout, nodeIdleTimeout)
		}
	}
}

func TestRejectedRequestsDoNotRemoveNodesFromBalancer(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/"+configName, terminationHost)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
			padding := strings.Repeat("a", 4500)
			for index := range 20 {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, fixture.balancerURL+"/v1/batch", strings.NewReader(formatLargeBatch(index, 1<<20)))
				requireNoError(t, err)
				if index%2 == 0 { // The others lack only a token.
					request.Header = http.Header{"X-First": {padding}, "X-Second": {padding}}
				}
				if response, err := fixture.http.Do(request); err == nil { // A balancer may reset the connection.
					requireNoError(t, response.Body.Close())
				}
				status, body, err := fixture.sendRequest(http.MethodGet, fixture.balancerURL+"/v1/pools/show", "")
				if status != http.StatusOK {
					t.Fatalf("another caller got status=%d body=%.80q error=%v after index=%d", status, body, err, index)
				}
			}
		})
	}
}

func TestBalancerServesDuringQuickRollingRestart(t *testing.T) {
	for _, host := range []string{terminationHost, passthroughHost} {
		t.Run(host, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/nginx.conf", host)
			for _, node := range fixture.deployment.ListNodes() {
				requireNoError(t, fixture.deployment.KillNode(node))
				for range 6 {
					fixture.http.CloseIdleConnections()
					if status, body, err := fixture.sendRequest(http.MethodGet, fixture.balancerURL+"/healthz", ""); status != http.StatusOK {
						t.Fatalf("without node=%s: status=%d body=%.80q error=%v", node.Name, status, body, err)
					}
				}
				requireNoError(t, fixture.deployment.StartNode(node))
				fixture.waitUntilReady(node.URL)
			}
		})
	}
}

func TestRequestsLeaveASilentNode(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/"+configName, terminationHost)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
			sendBatches := func() {
				var calls sync.WaitGroup
				for index := range 30 {
					calls.Go(func() {
						if status, body, err := fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/batch", formatLargeBatch(index, 20<<10)); status != http.StatusOK {
							t.Errorf("a batch got status=%d body=%.80q error=%v", status, body, err)
						}
					})
				}
				calls.Wait()
			}
			sendBatches() // This opens connections to every node.
			requireNoError(t, fixture.deployment.PauseNode(fixture.deployment.ListNodes()[0]))
			sendBatches()

			// Open streams make the silent node the one with the fewest connections.
			for range 6 {
				goClient, err := client.Connect(t.Context(), client.Config{Endpoints: []string{fixture.balancerURL}, Token: fixture.token, TLS: fixture.tlsConfig})
				requireNoError(t, err)
				defer goClient.Close()
				_, err = goClient.Grant(t.Context(), client.GrantRequest{ID: goClient.NewID(), Pool: "show", Quantity: 1})
				requireNoError(t, err)
			}
			const requestCount, connectTimeout = 20, 750 * time.Millisecond
			slowCount := 0
			for range requestCount {
				startTime := time.Now()
				if _, _, err := fixture.sendRequest(http.MethodGet, fixture.balancerURL+"/v1/grants/0-0", ""); err != nil || time.Since(startTime) >= connectTimeout {
					slowCount++
				}
			}
			if slowCount > requestCount/2 {
				t.Errorf("slowCount=%d of %d requests waited for the silent node", slowCount, requestCount)
			}
		})
	}
}

// A deletion has no id. If a repeat were refused, the first copy could still delete the pool later.
func TestBalancersDoNotRepeatADeletion(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/"+configName, terminationHost)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "a/b", "10"))
			requireNoError(t, fixture.runCLI(t.Context(), "grant", "create", "a/b", "1"))
			var calls sync.WaitGroup
			var undecidedCount atomic.Int64
			startDeletions := func() {
				for range 12 {
					calls.Go(func() {
						if status, _, _ := fixture.sendRequest(http.MethodDelete, fixture.balancerURL+"/v1/pools/a%2Fb", ""); status == 0 || status == http.StatusBadGateway || status == http.StatusGatewayTimeout {
							undecidedCount.Add(1)
						} else if status != http.StatusConflict && status != http.StatusServiceUnavailable {
							t.Errorf("a deletion got status=%d", status)
						}
					})
				}
			}
			startDeletions() // This opens connections to every node.
			calls.Wait()
			node := fixture.deployment.ListNodes()[0]
			requireNoError(t, fixture.deployment.PauseNode(node))
			undecidedCount.Store(0)
			startDeletions()
			time.Sleep(time.Second)
			requireNoError(t, fixture.deployment.KillNode(node))
			if calls.Wait(); undecidedCount.Load() == 0 {
				t.Error("every deletion got a node's response, so those at the dead node were repeated")
			}
		})
	}
}
