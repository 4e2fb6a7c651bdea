package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/rawio"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

var (
	firstAddress  = netip.MustParseAddr("127.0.0.1")
	secondAddress = netip.MustParseAddr("127.0.0.2")
)

// floodedListener has a connection from firstAddress every interval, in an unbounded queue.
type floodedListener struct {
	net.Listener
	interval    time.Duration
	lastArrival time.Time
	closedCount int
}

// emulatedHandshakeRate is what the CPU of a newFloodedListener sustains, per second.
const emulatedHandshakeRate = 250

func newFloodedListener(pacer *connectionPacer, interval time.Duration) (*pacedListener, *floodedListener) {
	source := &floodedListener{interval: interval, lastArrival: time.Now()}
	return newTestListener(source, pacer, func() { time.Sleep(time.Second / emulatedHandshakeRate) }), source
}

// newTestListener accepts one connection after each call of waitForPoller.
func newTestListener(source net.Listener, pacer *connectionPacer, waitForPoller func()) *pacedListener {
	pacer.coreCount = 1
	return &pacedListener{
		Listener: source, pacer: pacer, waitForPoller: waitForPoller, policy: acceptPolicy{acceptCount: 1}, shedCounts: new(shedCounts),
		isOverloaded: func() bool { return false }, setBacklog: func(int) error { return nil },
	}
}

// newOneCoreListener returns a flooded listener that is paced by the real scheduler.
func newOneCoreListener(t *testing.T) *pacedListener {
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
	barrier, err := rawio.NewPollBarrier(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	listener, _ := newFloodedListener(newTestPacer(), 0)
	listener.waitForPoller, listener.policy = barrier.WaitForPoller, tlsPolicy
	return listener
}

func consumeCPU(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
		continue
	}
}

func (listener *floodedListener) Accept() (net.Conn, error) {
	if listener.interval == 0 {
		listener.lastArrival = time.Now()
	}
	listener.lastArrival = listener.lastArrival.Add(listener.interval)
	time.Sleep(time.Until(listener.lastArrival))
	return queuedSocket{listener: listener, arrival: listener.lastArrival}, nil
}

type queuedSocket struct {
	net.Conn
	listener *floodedListener
	arrival  time.Time
}

func (queuedSocket) HasPeerClosed() bool               { return false }
func (socket queuedSocket) GetIdleTime() time.Duration { return time.Since(socket.arrival) }
func (queuedSocket) RemoteAddr() net.Addr              { return &net.TCPAddr{IP: firstAddress.AsSlice()} }

func (socket queuedSocket) Close() error {
	socket.listener.closedCount++
	return nil
}

// newTestPacer returns the pacer of a node whose CPU is saturated.
func newTestPacer() *connectionPacer { return markSaturated(newConnectionPacer()) }

func markSaturated(pacer *connectionPacer) *connectionPacer {
	pacer.queuedAt.Store(new(time.Now().Add(time.Hour)))
	return pacer
}

func measureAccepts(t *testing.T, listener net.Listener, count int) time.Duration {
	start := time.Now()
	for range count {
		if _, err := listener.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	return time.Since(start).Round(time.Millisecond)
}

func TestIdleCoreAcceptsWithoutARateLimit(t *testing.T) {
	const connectionCount, timeout = 5000, 5 * time.Second
	if elapsed := measureAccepts(t, newOneCoreListener(t), connectionCount); elapsed > timeout {
		t.Errorf("connectionCount=%d took elapsed=%v, expected under %v", connectionCount, elapsed, timeout)
	}
}

func TestAcceptRateFollowsTheLoad(t *testing.T) {
	for _, test := range []struct {
		passDuration  time.Duration
		isOverloaded  bool
		expectedCount int
	}{{10 * time.Millisecond, false, 3200}, {10 * time.Millisecond, true, 100}, {500 * time.Millisecond, true, 52}} {
		fakeclock.RunTest(t, func(t *testing.T) {
			listener := newTestListener(&floodedListener{}, newTestPacer(), func() { time.Sleep(test.passDuration) })
			listener.policy, listener.isOverloaded = plaintextPolicy, func() bool { return test.isOverloaded }
			if elapsed := measureAccepts(t, listener, test.expectedCount); elapsed != time.Second {
				t.Errorf("test=%+v took elapsed=%v, expected 1s", test, elapsed)
			}
		})
	}
}

func TestBacklogIsShortOnlyWhileTheQueueIsStanding(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		listener, source := newFloodedListener(newTestPacer(), time.Millisecond)
		var backlogs []int
		listener.policy.burstBacklog, listener.setBacklog = 4096, func(count int) error { backlogs = append(backlogs, count); return nil }
		measureAccepts(t, listener, 2*emulatedHandshakeRate)
		source.interval = time.Second
		if measureAccepts(t, listener, 2); !slices.Equal(backlogs, []int{backlogPerCore, 4096}) {
			t.Errorf("backlogs=%v, expected %d and then 4096", backlogs, backlogPerCore)
		}
	})
}

func TestStandingQueueIsKeptShort(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		pacer := newTestPacer()
		perSecondCount := emulatedHandshakeRate
		listener, source := newFloodedListener(pacer, time.Second/time.Duration(4*perSecondCount))
		if measureAccepts(t, listener, perSecondCount); source.closedCount != 0 {
			t.Errorf("closedCount=%d in the first second, expected 0", source.closedCount)
		}
		measureAccepts(t, listener, perSecondCount)
		for range 5 * perSecondCount {
			if conn, _ := listener.Accept(); conn.(clientSocket).GetIdleTime() > maxQueueWait {
				t.Fatalf("a connection got its handshake after wait=%v", conn.(clientSocket).GetIdleTime())
			}
		}
		if shedCount := listener.shedCounts[shedQueueTimeout].Load(); shedCount != uint64(source.closedCount) {
			t.Errorf("shedCount=%d differs from closedCount=%d", shedCount, source.closedCount)
		}
	})
}

// A request's class is unknown before its handshake, so a confirm is among them. See journal/admission-queue.md.
func TestKnownBugConnectionsBeyondTheHandshakeRateGetNoResponse(t *testing.T) {
	knownbug.ExpectFailure(t, "without a response", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			listener, source := newFloodedListener(newTestPacer(), time.Second/(4*emulatedHandshakeRate))
			if measureAccepts(t, listener, 2*emulatedHandshakeRate); source.closedCount > 0 {
				t.Errorf("the listener closed closedCount=%d connections without a response", source.closedCount)
			}
		})
	})
}

func TestStallOfAnIdleListenerClosesNothing(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		listener, source := newFloodedListener(newTestPacer(), time.Minute)
		for _, stall := range []time.Duration{0, 2 * maxQueueWait, 2 * maxQueueWait, 20 * time.Second} {
			time.Sleep(time.Until(source.lastArrival.Add(source.interval + stall)))
			if measureAccepts(t, listener, 1); source.closedCount != 0 {
				t.Fatalf("a lone connection was closed after stall=%v", stall)
			}
		}
	})
}

func TestOnlyManyStaleRequestsShedTheirAddress(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		pacer := newTestPacer()
		listener, source := newFloodedListener(pacer, time.Millisecond)
		for range pacer.staleRequests.Burst() {
			pacer.recordStaleRequest(firstAddress)
		}
		pacer.recordStaleRequest(secondAddress)
		if measureAccepts(t, listener, 1); source.closedCount != 0 {
			t.Errorf("closedCount=%d for an address that was below the limit, expected 0", source.closedCount)
		}
		for range pacer.staleRequests.Burst() {
			pacer.recordStaleRequest(firstAddress)
		}
		if elapsed := measureAccepts(t, listener, 1); elapsed < sheddingPeriod || elapsed > sheddingPeriod+source.interval || listener.shedCounts[shedStaleRequests].Load() == 0 {
			t.Errorf("elapsed=%v closedCount=%d, expected every connection to be closed for period=%v", elapsed, source.closedCount, sheddingPeriod)
		}
	})
}

// Behind TCP passthrough, all callers and the health checks have the balancer's address.
func TestKnownBugStaleRequestsShedOtherCallersOfTheirAddress(t *testing.T) {
	knownbug.ExpectFailure(t, "of a caller without stale requests", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			pacer := newTestPacer()
			listener, _ := newFloodedListener(pacer, sheddingPeriod/10)
			for range 2 * pacer.staleRequests.Burst() {
				pacer.recordStaleRequest(firstAddress)
			}
			measureAccepts(t, listener, 1)
			if shedCount := listener.shedCounts[shedStaleRequests].Load(); shedCount > 0 {
				t.Errorf("the listener closed shedCount=%d connections of a caller without stale requests", shedCount)
			}
		})
	})
}

func TestAddressIsShedOnlyWhileConnectionsWait(t *testing.T) {
	for interval, shouldShed := range map[time.Duration]bool{time.Millisecond: true, 100 * time.Millisecond: false} {
		fakeclock.RunTest(t, func(t *testing.T) {
			pacer := newConnectionPacer()
			listener, _ := newFloodedListener(pacer, interval)
			measureAccepts(t, listener, 50)
			for range 2 * pacer.staleRequests.Burst() {
				pacer.recordStaleRequest(firstAddress)
			}
			if _, isShed := pacer.shedAddresses.Load(firstAddress); isShed != shouldShed {
				t.Errorf("interval=%v: isShed=%t, expected %t", interval, isShed, shouldShed)
			}
		})
	}
}

func TestStaleRequestIsRecognized(t *testing.T) {
	created := apitest.CreateCredentials(t)
	sellToken := created.ReadToken(t, credentials.RoleSell)
	for _, test := range []struct {
		name              string
		token             string
		earlierCount      int
		responseTime      time.Duration
		isClosed, isStale bool
	}{
		{name: "closed at once", token: sellToken, isClosed: true, isStale: true},
		{name: "still open", token: sellToken},
		{name: "slow response", token: sellToken, responseTime: promptResponseTime, isClosed: true},
		{name: "old connection", token: sellToken, earlierCount: initialRequestCount, isClosed: true},
		{name: "anonymous", token: "wrong", isClosed: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			isSent := make(chan struct{})
			fixture := startConfiguredFixture(t, func(request protocol.Request) protocol.Response {
				<-isSent
				time.Sleep(test.responseTime)
				return respondWithSuccess(request)
			}, Config{Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
			conn, err := tls.Dial("tcp", fixture.address, created.TLS)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			markSaturated(fixture.server.pacer)
			staleRequests := fixture.server.pacer.staleRequests
			staleRequests.SetLimit(1e-9) // Keeps the count from being forgotten.
			for range test.earlierCount {
				fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
			fmt.Fprintf(conn, "POST /v1/grants HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				test.token, len(validGrant), validGrant)
			if test.isClosed {
				_ = conn.NetConn().(*net.TCPConn).CloseWrite() // The end of the response then shows that the handler has returned.
			}
			close(isSent)
			_, _ = io.Copy(io.Discard, conn)
			if isStale := int(staleRequests.Tokens()) < staleRequests.Burst(); isStale != test.isStale {
				t.Errorf("isStale=%t, expected %t", isStale, test.isStale)
			}
		})
	}
}

func TestHandshakesDoNotStarveOpenConnections(t *testing.T) {
	const maxHandshakeCount = 4
	listener := newOneCoreListener(t)
	socket := listenOnLoopback(t)
	sender := dialAndSend(t, socket.Addr().String(), "")
	receiver, err := socket.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	var isReceived atomic.Bool
	go func() {
		_, _ = receiver.Read(make([]byte, 1))
		isReceived.Store(true)
	}()
	runtime.Gosched()

	_, _ = sender.Write([]byte{0})
	handshakeCount := 0
	for ; handshakeCount < maxHandshakeCount && !isReceived.Load(); handshakeCount++ {
		measureAccepts(t, listener, 1)
		go consumeCPU(5 * time.Millisecond)
	}
	if handshakeCount == maxHandshakeCount {
		t.Errorf("handshakeCount=%d started before an open connection was read", handshakeCount)
	}
}

func TestAbandonedConnectionGetsNoHandshake(t *testing.T) {
	socket := listenOnLoopback(t)
	_ = dialAndSend(t, socket.Addr().String(), "hello").Close()
	waiting := dialAndSend(t, socket.Addr().String(), "hello")

	conn, err := newTestListener(socket, newTestPacer(), func() {}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Errorf("accepted address=%s, expected the waiting client at %s", conn.RemoteAddr(), waiting.LocalAddr())
	}
}

func TestOverdueAndDroppedConnectionsAreCounted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a connection's wait")
	}
	const backlog = 8
	socket, logger := &backlogMonitor{Listener: listenOnLoopback(t)}, slog.New(slog.DiscardHandler)
	if err := socket.SetBacklog(backlog); err != nil {
		t.Fatal(err)
	}
	for range 2 * backlog {
		conn, err := net.DialTimeout("tcp", socket.Addr().String(), 500*time.Millisecond)
		if err != nil {
			break
		}
		defer conn.Close()
	}
	front := NewFrontend(nil, func(*Problem) {}, logger)
	listener := newTestListener(socket, newTestPacer(), func() {})
	// All connections arrived before lastAcceptAt, so the queue is standing.
	listener.shedCounts, listener.lastAcceptAt = &front.shedCounts, time.Now()
	go func() { _ = front.serveListener(listener, socket, logger) }() // Ends when socket closes.
	waitUntil(t, "both kinds of shedding are counted", func() bool {
		return front.shedCounts[shedBacklogFull].Load() > 0 && front.shedCounts[shedQueueTimeout].Load() >= backlog-2
	})
}

func TestConnectionsLeaveDescriptorsForTheDisk(t *testing.T) {
	const descriptorCount = 200
	var original syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original),
		syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: original.Max})); err != nil {
		t.Fatal(err)
	}
	fixture := startFixture(t, respondWithSuccess)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original); err != nil { // The clients need descriptors too.
		t.Fatal(err)
	}
	statusCounts := map[string]int{}
	for range descriptorCount * 3 / 4 {
		conn := dialAndSend(t, fixture.address, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
		statusLine, _ := bufio.NewReader(conn).ReadString('\n')
		statusCounts[strings.TrimSpace(statusLine)]++
	}
	if statusCounts["HTTP/1.1 200 OK"] < descriptorCount/2 || statusCounts["HTTP/1.1 503 Service Unavailable"] == 0 {
		t.Errorf("statusCounts=%v with descriptorCount=%d, expected refusals before three quarters are used", statusCounts, descriptorCount)
	}
	if shedCount := fixture.server.shedCounts[shedConnectionLimit].Load(); shedCount != uint64(statusCounts["HTTP/1.1 503 Service Unavailable"]) {
		t.Errorf("shedCount=%d with statusCounts=%v", shedCount, statusCounts)
	}
}

func listenOnLoopback(t *testing.T) rawio.Listener {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return rawio.Listener{TCPListener: socket}
}

func dialAndSend(t *testing.T, address, text string) net.Conn {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, text)
	return conn
}
