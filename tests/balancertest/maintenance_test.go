//go:build balancers

package balancertest

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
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
		t.Run(configName, func(t *testing.T) { checkBatchesAreRepeated(t, configName, 20<<10, 60<<10, maxSize) })
	}
}

func TestKnownBugHAProxyDoesNotRepeatTheLargestBatches(t *testing.T) {
	for _, size := range []int{256 << 10, 1 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			knownbug.ExpectFailure(t, fmt.Sprintf("a batch of size=%d got", size), func(t *testing.T) {
				// A fix must pass every trial. One can pass by chance, if no batch gets an open connection to the paused node.
				for trialIndex := 0; trialIndex < 5 && !t.Failed(); trialIndex++ {
					t.Run(fmt.Sprint(trialIndex), func(t *testing.T) { checkBatchesAreRepeated(t, "haproxy.cfg", size) })
				}
			})
		})
	}
}

func checkBatchesAreRepeated(t *testing.T, configName string, sizes ...int) {
	fixture := startNodes(t)
	fixture.startBalancer("../../deploy/"+configName, terminationHost)
	requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
	var calls sync.WaitGroup
	startBatches := func() {
		for index := range 30 {
			calls.Go(func() {
				size := sizes[index*len(sizes)/30]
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

// startLargeMachine lists the first node eight times at the balancer, so that it stands for the nodes of one machine.
func startLargeMachine(t *testing.T, configName, host string) *fixture {
	fixture := startNodes(t)
	path := filepath.Join(t.TempDir(), configName)
	content := regexp.MustCompile(`(?m)^ *server .*127\.0\.1\.1:.*\n`).ReplaceAllStringFunc(readFile(t, "../../deploy/"+configName), func(line string) (lines string) {
		for index := range 8 {
			lines += strings.Replace(line, "fra-0", fmt.Sprintf("copy-%d", index), 1)
		}
		return lines
	})
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	fixture.startBalancer(path, host)
	return fixture
}

// Concurrent requests share HAProxy's rotation, so each attempt reaches a dead node with a probability of about 0.8.
func TestHAProxyServesConcurrentCallersWhenAMachineDies(t *testing.T) {
	fixture := startLargeMachine(t, "haproxy.cfg", terminationHost)
	callers := fixture.connectCallers(32)
	requireNoError(t, fixture.deployment.KillNode(fixture.deployment.ListNodes()[0]))
	var calls sync.WaitGroup
	for _, caller := range callers {
		calls.Go(func() {
			for range 30 {
				if status, body, err := caller.sendRequest(http.MethodGet, caller.balancerURL+"/healthz", ""); status != http.StatusOK {
					t.Errorf("got status=%d body=%.80q error=%v", status, body, err)
				}
			}
		})
	}
	calls.Wait()
}

func TestBalancersServeWhenAMachineDies(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		for _, host := range []string{terminationHost, passthroughHost} {
			t.Run(configName+" at "+host, func(t *testing.T) {
				fixture := startLargeMachine(t, configName, host)
				fixture.openStreams(20) // Open connections make the healthy nodes the busiest.
				requireNoError(t, fixture.deployment.KillNode(fixture.deployment.ListNodes()[0]))
				for deadline := time.Now().Add(4 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
					fixture.http.CloseIdleConnections()
					if status, body, err := fixture.sendRequest(http.MethodGet, fixture.balancerURL+"/healthz", ""); status != http.StatusOK {
						t.Fatalf("got status=%d body=%.80q error=%v", status, body, err)
					}
				}
			})
		}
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

// The first copy waits in a paused node until the pool is empty.
func TestDeletionThatABalancerDeliversLateHasNoEffect(t *testing.T) {
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			fixture.startBalancer("../../deploy/"+configName, terminationHost)
			requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "a/b", "10"))
			requireNoError(t, fixture.runCLI(t.Context(), "grant", "create", "a/b", "1", "--id", "order"))
			var calls sync.WaitGroup
			var refusedCount atomic.Int64
			startDeletions := func(target string) {
				for range 12 {
					calls.Go(func() {
						if status, _, _ := fixture.sendRequest(http.MethodDelete, fixture.balancerURL+target, ""); status == http.StatusConflict {
							refusedCount.Add(1)
						}
					})
				}
			}
			startDeletions("/v1/pools/absent") // This opens connections to every node.
			calls.Wait()
			node := fixture.deployment.ListNodes()[0]
			requireNoError(t, fixture.deployment.PauseNode(node))
			for deadline := time.Now().Add(time.Minute); refusedCount.Load() == 0 && time.Now().Before(deadline); time.Sleep(time.Second) {
				startDeletions("/v1/pools/a%2Fb")
			}
			requireNoError(t, fixture.runCLI(t.Context(), "grant", "cancel", "order"))
			requireNoError(t, fixture.deployment.ResumeNode(node))
			calls.Wait()
			requireNoError(t, fixture.runCLI(t.Context(), "grant", "create", "a/b", "1"))
		})
	}
}

// The timeouts are scaled from 130 s to 4 s, and the reader's rate with them. The released files' 60 s are scaled alike.
func TestSteadyReaderGetsAWholeExport(t *testing.T) {
	const grantCount = 40_000
	for _, configName := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(configName, func(t *testing.T) {
			fixture := startNodes(t)
			path := filepath.Join(t.TempDir(), configName)
			content := strings.NewReplacer("send_timeout 130s", "send_timeout 4s", "client 130s", "client 4s", "client 60s", "client 2s").Replace(readFile(t, "../../deploy/"+configName))
			if !strings.Contains(content, " send_timeout") {
				content = strings.Replace(content, "\nhttp {", "\nhttp {\nsend_timeout 2s;", 1)
			}
			requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			fixture.startBalancer(path, terminationHost)
			fixture.fillPool(grantCount)
			fixture.http.CloseIdleConnections()
			fixture.http.Timeout = time.Minute
			fixture.http.Transport.(*http.Transport).DialContext = (&net.Dialer{Control: limitReceiveBuffer}).DialContext
			response, err := fixture.openResponse(http.MethodGet, fixture.balancerURL+"/v1/pools/show/grants", "")
			requireNoError(t, err)
			defer response.Body.Close()
			lines, lineCount := bufio.NewScanner(response.Body), 0
			for slowUntil := time.Now().Add(6 * time.Second); lines.Scan(); lineCount++ {
				if lineCount%10 == 0 && time.Now().Before(slowUntil) {
					time.Sleep(10 * time.Millisecond)
				}
			}
			if lineCount != grantCount || lines.Err() != nil {
				t.Errorf("lineCount=%d error=%v, expected %d lines", lineCount, lines.Err(), grantCount)
			}
		})
	}
}

// fillPool creates the pool "show" with grantCount grants, whose ids have 200 bytes.
func (fixture *fixture) fillPool(grantCount int) {
	const batchSize = 400
	t := fixture.t
	requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
	for first := 0; first < grantCount; {
		var items []string
		for index := range batchSize {
			items = append(items, fmt.Sprintf(`{"op":"grant","id":"%0200d","pool":"show","quantity":1}`, first+index))
		}
		_, body, err := fixture.sendRequest(http.MethodPost, fixture.deployment.ListNodes()[0].URL+"/v1/batch", `{"requests":[`+strings.Join(items, ",")+"]}")
		if requireNoError(t, err); strings.Count(body, `"granted"`) == batchSize {
			first += batchSize
		}
	}
}

// limitReceiveBuffer keeps the reader's kernel from hiding its progress, so that only the balancer's buffer can.
func limitReceiveBuffer(_, _ string, conn syscall.RawConn) (err error) {
	controlErr := conn.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10)
	})
	return errors.Join(controlErr, err)
}

func TestNginxStartsWithALargeSite(t *testing.T) {
	fixture, path := startNodes(t), filepath.Join(t.TempDir(), "nginx.conf")
	content := regexp.MustCompile(`(?m)^ *server 127.*\n`).ReplaceAllString(readFile(t, "../../deploy/nginx.conf"), strings.Repeat("$0", 67))
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	fixture.startBalancer(path, terminationHost)
}
