package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/escrowd/escrowd/internal/apitest"
	"github.com/escrowd/escrowd/internal/credentials"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/rawio"
)

// floodedListener always has another connection, after interval.
type floodedListener struct {
	net.Listener
	interval    time.Duration
	closedCount int
}

func (listener *floodedListener) Accept() (net.Conn, error) {
	time.Sleep(listener.interval)
	return countedConn{listener: listener}, nil
}

type countedConn struct {
	net.Conn
	listener *floodedListener
}

func (conn countedConn) Close() error {
	conn.listener.closedCount++
	return nil
}

func newTestPacer() *connectionPacer { return newConnectionPacer(slog.New(slog.DiscardHandler)) }

func measureAccepts(t *testing.T, listener net.Listener, count int) time.Duration {
	start := time.Now()
	for range count {
		if _, err := listener.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	return time.Since(start).Round(time.Millisecond)
}

func TestConnectionsBeyondTheBurstArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newTestPacer()
		listener := pacedListener{&floodedListener{}, pacer}
		if elapsed := measureAccepts(t, listener, pacer.handshakes.Burst()); elapsed != 0 {
			t.Errorf("the burst took elapsed=%v, expected 0", elapsed)
		}
		if elapsed := measureAccepts(t, listener, int(pacer.handshakes.Limit())); elapsed != time.Second {
			t.Errorf("one second's connections took elapsed=%v", elapsed)
		}
		pacer.requestCount.Store(int64(pacer.coreCount * busyRequestsPerCore))
		if elapsed := measureAccepts(t, listener, int(pacer.handshakes.Limit())); elapsed != busySlowdown*time.Second {
			t.Errorf("one second's connections took elapsed=%v on a busy node", elapsed)
		}
	})
}

func TestOnlyManyStaleRequestsShedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, source := newTestPacer(), &floodedListener{interval: time.Millisecond}
		listener := pacedListener{source, pacer}
		for range pacer.staleRequests.Burst() {
			pacer.recordStaleRequest()
		}
		if measureAccepts(t, listener, 1); source.closedCount != 0 {
			t.Errorf("closedCount=%d below the limit, expected 0", source.closedCount)
		}
		for range 2 {
			pacer.recordStaleRequest()
		}
		if elapsed := measureAccepts(t, listener, 1); elapsed < sheddingPeriod || elapsed > sheddingPeriod+source.interval || source.closedCount == 0 {
			t.Errorf("elapsed=%v closedCount=%d, expected every connection to be closed for period=%v", elapsed, source.closedCount, sheddingPeriod)
		}
	})
}

func TestStaleRequestIsRecognized(t *testing.T) {
	created := apitest.CreateCredentials(t)
	sellToken := created.ReadToken(t, credentials.RoleSell)
	for _, test := range []struct {
		name              string
		token             string
		earlierCount      int
		answerTime        time.Duration
		isClosed, isStale bool
	}{
		{name: "closed at once", token: sellToken, isClosed: true, isStale: true},
		{name: "still open", token: sellToken},
		{name: "slow answer", token: sellToken, answerTime: promptAnswerTime, isClosed: true},
		{name: "old connection", token: sellToken, earlierCount: initialRequestCount, isClosed: true},
		{name: "anonymous", token: "wrong", isClosed: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			isSent := make(chan struct{})
			fixture := startConfiguredFixture(t, func(request protocol.Request) protocol.Response {
				<-isSent
				time.Sleep(test.answerTime)
				return answerSuccess(request)
			}, Config{Logger: slog.New(slog.DiscardHandler), Credentials: created.Store})
			conn, err := tls.Dial("tcp", fixture.address, created.TLS)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			staleRequests := fixture.server.pacer.staleRequests
			staleRequests.SetLimit(1e-9) // Keeps the count from being forgotten.
			for range test.earlierCount {
				fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
			fmt.Fprintf(conn, "POST /v1/grants HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				test.token, len(validGrant), validGrant)
			if test.isClosed {
				_ = conn.NetConn().(*net.TCPConn).CloseWrite() // The end of the answer then shows that the handler has returned.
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
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket := listenOnLoopback(t)
	sender := dialAndSend(t, socket, "")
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

	listener := pacedListener{&floodedListener{}, newTestPacer()}
	_, _ = sender.Write([]byte{0})
	handshakeCount := 0
	for ; handshakeCount < handshakeBurstPerCore && !isReceived.Load(); handshakeCount++ {
		measureAccepts(t, listener, 1)
		go func() {
			for start := time.Now(); time.Since(start) < 5*time.Millisecond; {
				continue
			}
		}()
	}
	if handshakeCount == handshakeBurstPerCore {
		t.Errorf("handshakeCount=%d started before an open connection was read", handshakeCount)
	}
}

func TestAbandonedConnectionGetsNoHandshake(t *testing.T) {
	socket := listenOnLoopback(t)
	_ = dialAndSend(t, socket, "hello").Close()
	waiting := dialAndSend(t, socket, "hello")

	conn, err := pacedListener{socket, newTestPacer()}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != waiting.LocalAddr().String() {
		t.Errorf("accepted address=%s, expected the waiting client at %s", conn.RemoteAddr(), waiting.LocalAddr())
	}
}

func TestBacklogIsBounded(t *testing.T) {
	const backlog = 4
	socket := listenOnLoopback(t)
	if err := socket.SetBacklog(backlog); err != nil {
		t.Fatal(err)
	}
	for range backlog {
		dialAndSend(t, socket, "hello")
	}
	for range backlog { // Kernels allow a few more.
		conn, err := net.DialTimeout("tcp", socket.Addr().String(), 100*time.Millisecond)
		if err != nil {
			return
		}
		defer conn.Close()
	}
	t.Errorf("the kernel queued connectionCount=%d with backlog=%d", 2*backlog, backlog)
}

func listenOnLoopback(t *testing.T) rawio.Listener {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return rawio.Listener{TCPListener: socket}
}

func dialAndSend(t *testing.T, listener net.Listener, text string) net.Conn {
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, text)
	return conn
}
