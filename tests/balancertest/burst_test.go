//go:build balancers

package balancertest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// HAProxy interleaves all handshakes, so none ends before its caller's timeout, and each is started again.
func TestKnownBugOneThreadOfHAProxyServesNoBurstOfCallers(t *testing.T) {
	knownbug.ExpectFailure(t, "callers got a grant", func(t *testing.T) {
		const callerCount, attemptTimeout, duration = 3000, time.Second, 12 * time.Second
		fixture := startNodes(t)
		path := filepath.Join(t.TempDir(), "haproxy.cfg")
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, "../../deploy/haproxy.cfg"), "\nglobal\n", "\nglobal\nnbthread 1\n", 1)), 0o600))
		fixture.startBalancer(path, terminationHost)
		requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
		fixture.http = &http.Client{Timeout: attemptTimeout, Transport: &http.Transport{
			TLSClientConfig: fixture.tlsConfig, TLSHandshakeTimeout: attemptTimeout, DisableKeepAlives: true,
		}}
		var grantCount, timeoutCount atomic.Int64
		requestGrant := func(key string, deadline time.Time) (isGranted bool) {
			body := fmt.Sprintf(`{"id":"@fra:%s","pool":"show","quantity":1}`, key)
			for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				status, _, err := fixture.sendRequest(http.MethodPost, fixture.balancerURL+"/v1/grants", body)
				if status == http.StatusCreated {
					return true
				}
				if os.IsTimeout(err) {
					timeoutCount.Add(1)
				}
			}
			return false
		}
		// The three fatal errors lack the symptom, since they show another cause.
		if !requestGrant("before", time.Now().Add(startTimeout)) {
			t.Fatal("a single caller failed before the burst")
		}
		var callers sync.WaitGroup
		deadline := time.Now().Add(duration)
		for index := range callerCount {
			callers.Go(func() {
				if requestGrant(fmt.Sprint(index), deadline) {
					grantCount.Add(1)
				}
			})
		}
		if callers.Wait(); grantCount.Load() >= callerCount*9/10 {
			return
		}
		if timeoutCount.Load() < callerCount-grantCount.Load() {
			t.Fatalf("timeoutCount=%d does not explain grantCount=%d", timeoutCount.Load(), grantCount.Load())
		}
		if !requestGrant("after", time.Now().Add(startTimeout)) {
			t.Fatal("a single caller failed after the burst")
		}
		t.Errorf("grantCount=%d of %d callers got a grant, with timeoutCount=%d", grantCount.Load(), callerCount, timeoutCount.Load())
	})
}

// connectCallers returns copies of the fixture, each with an open connection of its own to the balancer.
func (fixture *fixture) connectCallers(callerCount int) (callers []*fixture) {
	var group errgroup.Group
	group.SetLimit(16)
	for range callerCount {
		caller := *fixture
		caller.http = &http.Client{Timeout: callTimeout, Transport: &http.Transport{TLSClientConfig: fixture.tlsConfig}}
		fixture.t.Cleanup(caller.http.CloseIdleConnections)
		callers = append(callers, &caller)
		group.Go(func() error {
			_, _, err := caller.sendRequest(http.MethodGet, caller.balancerURL+"/healthz", "")
			return err
		})
	}
	requireNoError(fixture.t, group.Wait())
	return callers
}

// The limit on connections is scaled from 8,000 to 400.
func TestHAProxyReusesConnectionsBesideManyIdleCallers(t *testing.T) {
	const requestCount = 200
	fixture, path := startNodes(t), filepath.Join(t.TempDir(), "haproxy.cfg")
	requireNoError(t, os.WriteFile(path, []byte(strings.Replace(readFile(t, "../../deploy/haproxy.cfg"), "maxconn 8000", "maxconn 400\nnbthread 2", 1)), 0o600))
	fixture.startBalancer(path, terminationHost)
	callers, nodes := fixture.connectCallers(350), fixture.deployment.ListNodes()
	initialCount := fixture.sumMetric(nodes, "escrowd_tls_handshakes_total")
	for _, caller := range callers[:requestCount] {
		caller.waitUntilReady(caller.balancerURL)
	}
	if handshakeCount := fixture.sumMetric(nodes, "escrowd_tls_handshakes_total") - initialCount; handshakeCount > requestCount/4 {
		t.Errorf("handshakeCount=%d for requestCount=%d, expected few", handshakeCount, requestCount)
	}
}

// startNodesOnOneCore relies on a process inheriting the affinity of the thread that starts it.
func startNodesOnOneCore(t *testing.T) *fixture {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, single unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; single.Count() == 0; index++ {
		if allowed.IsSet(index) {
			single.Set(index)
		}
	}
	requireNoError(t, unix.SchedSetaffinity(0, &single))
	defer func() { requireNoError(t, unix.SchedSetaffinity(0, &allowed)) }()
	return startNodes(t)
}

// Each concurrent request opens a connection to a node, and the health checks wait behind those handshakes.
func TestKnownBugHAProxyFailsABurstOnOpenConnections(t *testing.T) {
	knownbug.ExpectFailure(t, "got no response from a node", func(t *testing.T) {
		fixture := startNodesOnOneCore(t)
		fixture.startBalancer("../../deploy/haproxy.cfg", terminationHost)
		requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
		var calls sync.WaitGroup
		var failureCount atomic.Int64
		for index, caller := range fixture.connectCallers(6000) {
			calls.Go(func() {
				_, body, err := caller.sendRequest(http.MethodPost, caller.balancerURL+"/v1/grants", fmt.Sprintf(`{"id":"@fra:%d","pool":"show","quantity":1}`, index))
				if err != nil || !strings.HasPrefix(body, "{") {
					failureCount.Add(1)
				}
			})
		}
		if calls.Wait(); failureCount.Load() > 0 {
			t.Errorf("failureCount=%d callers got no response from a node", failureCount.Load())
		}
	})
}
