//go:build balancers

package balancertest

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// writeRSACertificate returns the path of a trusted certificate and key for the balancer.
// With 4,096 bits, the balancer's signature is nearly all of a handshake's CPU time.
func (fixture *fixture) writeRSACertificate() string {
	t := fixture.t
	key, err := rsa.GenerateKey(rand.Reader, 4096)
	requireNoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(terminationHost)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	requireNoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	fixture.tlsConfig.RootCAs.AppendCertsFromPEM(content)
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})...)
	path := filepath.Join(t.TempDir(), "balancer.pem")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// measureHandshakeTime returns the shortest of many handshakes with the balancer, which excludes waits for a core.
func (fixture *fixture) measureHandshakeTime() time.Duration {
	minTime := callTimeout
	for range 100 {
		startTime := time.Now()
		conn, err := tls.Dial("tcp", net.JoinHostPort(terminationHost, fixture.port), fixture.tlsConfig)
		requireNoError(fixture.t, err)
		minTime = min(minTime, time.Since(startTime))
		_ = conn.Close()
	}
	return minTime
}

// HAProxy interleaves all handshakes, so none ends before its caller's timeout, and each is started again.
// The number of callers follows the CPU's speed, so that one handshake for each takes burstCPUTime on any machine.
func TestKnownBugOneThreadOfHAProxyServesNoBurstOfCallers(t *testing.T) {
	knownbug.ExpectFailure(t, "callers got a grant", func(t *testing.T) {
		const attemptTimeout, burstCPUTime, duration = 500 * time.Millisecond, 2500 * time.Millisecond, 6 * time.Second
		fixture, path := startNodes(t), filepath.Join(t.TempDir(), "haproxy.cfg")
		fixture.balancerURL = fixture.deployment.ListNodes()[0].URL // The CLI does not trust the RSA certificate.
		requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
		changes := strings.NewReplacer("\nglobal\n", "\nglobal\nnbthread 1\n", "/etc/escrowd/balancer.pem", fixture.writeRSACertificate())
		requireNoError(t, os.WriteFile(path, []byte(changes.Replace(readFile(t, "../../deploy/haproxy.cfg"))), 0o600))
		fixture.startBalancer(path, terminationHost)
		callerCount := int64(burstCPUTime / fixture.measureHandshakeTime())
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
		// HAProxy first signs every abandoned handshake, perhaps on a tenth of a core.
		const backlogCPUTime = burstCPUTime * (duration / attemptTimeout)
		if !requestGrant("after", time.Now().Add(10*backlogCPUTime)) {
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

// delayedWriter waits for delay before each write.
type delayedWriter struct {
	io.Writer
	delay time.Duration
}

func (writer delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(writer.delay)
	return writer.Writer.Write(data)
}

// startPacedRelay makes the node at target a small one on any CPU: timers set its rate of handshakes and its response time.
func startPacedRelay(t *testing.T, address, target string) {
	const handshakesPerSecond, responseDelay = 32, 200 * time.Millisecond
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardBytes := func(to, from net.Conn, delay time.Duration) {
		_, _ = io.Copy(delayedWriter{to, delay}, from)
		_ = to.Close()
	}
	go func() {
		for limiter := rate.NewLimiter(handshakesPerSecond, 4); limiter.Wait(t.Context()) == nil; {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer accepted.Close()
				if dialed, err := net.Dial("tcp", target); err == nil {
					go forwardBytes(dialed, accepted, 0)
					forwardBytes(accepted, dialed, responseDelay)
				}
			}()
		}
	}()
}

// checkBurstOnOpenConnections sends one grant from each of 750 connected callers at once.
// A connection for each fills the relays' queues for 8 s, and three health checks fail within 6 s.
// The callers and the rate of handshakes are scaled to a quarter, so that no CPU is saturated.
func checkBurstOnOpenConnections(t *testing.T, config string) {
	// Single grants follow, since HAProxy's retries can finish the burst before it marks the nodes down.
	const burstSize, probeCount, probeInterval = 750, 36, 250 * time.Millisecond
	fixture, path := startNodes(t), filepath.Join(t.TempDir(), "haproxy.cfg")
	for index := range fixture.deployment.ListNodes() {
		startPacedRelay(t, fmt.Sprintf("127.0.3.%d:%s", index+1, fixture.port), fmt.Sprintf("127.0.1.%d:%s", index+1, fixture.port))
	}
	// With monitor-uri, the callers connect without a request to a relay.
	changes := strings.NewReplacer("127.0.1.", "127.0.3.", "mode http\n", "mode http\nmonitor-uri /healthz\n")
	requireNoError(t, os.WriteFile(path, []byte(changes.Replace(config)), 0o600))
	fixture.startBalancer(path, terminationHost)
	requireNoError(t, fixture.runCLI(t.Context(), "pool", "create", "show", "1000000"))
	var calls sync.WaitGroup
	var burstFailureCount, probeFailureCount atomic.Int64
	for index, caller := range fixture.connectCallers(burstSize + probeCount) {
		failureCount := &burstFailureCount
		if index >= burstSize {
			failureCount = &probeFailureCount
			time.Sleep(probeInterval)
		}
		calls.Go(func() {
			_, body, err := caller.sendRequest(http.MethodPost, caller.balancerURL+"/v1/grants", fmt.Sprintf(`{"id":"@fra:%d","pool":"show","quantity":1}`, index))
			if err != nil || !strings.HasPrefix(body, "{") {
				failureCount.Add(1)
			}
		})
	}
	if calls.Wait(); burstFailureCount.Load()+probeFailureCount.Load() > 0 {
		t.Errorf("burstFailureCount=%d and probeFailureCount=%d callers got no response from a node", burstFailureCount.Load(), probeFailureCount.Load())
	}
}

// Each concurrent request opens a connection to a node, and the health checks wait behind those handshakes.
func TestKnownBugHAProxyFailsABurstOnOpenConnections(t *testing.T) {
	knownbug.ExpectFailure(t, "got no response from a node", func(t *testing.T) {
		checkBurstOnOpenConnections(t, readFile(t, "../../deploy/haproxy.cfg"))
	})
}

// This is the remedy of docs/load-balancers.md, with its limit of 128 scaled alike.
func TestHAProxyWithAConnectionLimitServesABurst(t *testing.T) {
	remedy := strings.NewReplacer(":7400 ssl\n", ":7400 ssl maxconn 32\n", "\ndefaults\n", "\ndefaults\ntimeout queue 6s\n")
	checkBurstOnOpenConnections(t, remedy.Replace(readFile(t, "../../deploy/haproxy.cfg")))
}
