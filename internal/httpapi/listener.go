package httpapi

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A TLS handshake costs 1 to 3 ms of CPU, depending on the machine.
	handshakesPerCoreSecond = 250
	handshakeBurstPerCore   = 64
	// With busyRequestsPerCore in progress, the rate falls by busySlowdown: more connections would only
	// bring more requests to wait.
	busyRequestsPerCore = 64
	busySlowdown        = 16
	// The oldest connection is closed beyond maxWaitingConnections, or after maxConnectionWait. A client
	// that queues its requests behind slow dials sends each just before its deadline, and then closes the
	// connection to cancel it. A prompt failure makes it back off instead.
	maxWaitingConnections = 4096
	maxConnectionWait     = time.Second
)

// pacedListener limits the rate of new connections. Clients open more connections when answers are
// late, and without a limit their handshakes make the answers later still, until peers take the node
// for dead.
//
// The newest connection goes first. In a long first-in, first-out queue such as the kernel's, every
// client times out before its turn, and the retries keep it that way. journal/scale-runs.md has a run
// of each failure.
type pacedListener struct {
	net.Listener
	limiter *rate.Limiter
	// requestCount is the number of requests in progress.
	requestCount *atomic.Int64
	busyCount    int64

	// changed guards waiting and err.
	changed *sync.Cond
	waiting []waitingConnection
	err     error
}

type waitingConnection struct {
	net.Conn
	acceptedAt time.Time
}

func newPacedListener(listener net.Listener, requestCount *atomic.Int64) *pacedListener {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	paced := &pacedListener{
		Listener: listener, requestCount: requestCount, busyCount: int64(coreCount * busyRequestsPerCore),
		limiter: rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore),
		changed: sync.NewCond(&sync.Mutex{}),
	}
	go paced.drainBacklog()
	return paced
}

// drainBacklog moves connections from the kernel's backlog to waiting, until the listener fails.
func (listener *pacedListener) drainBacklog() {
	for {
		conn, err := listener.Listener.Accept()
		if err != nil {
			listener.recordFailure(err)
			return
		}
		listener.addConnection(conn)
	}
}

func (listener *pacedListener) addConnection(conn net.Conn) {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	listener.waiting = append(listener.waiting, waitingConnection{conn, time.Now()})
	listener.closeOldConnections(maxWaitingConnections)
	listener.changed.Broadcast()
}

func (listener *pacedListener) recordFailure(err error) {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	listener.err = err
	listener.closeOldConnections(0)
	listener.changed.Broadcast()
}

// closeOldConnections leaves at most limit connections, none of them overdue. It requires the lock.
func (listener *pacedListener) closeOldConnections(limit int) {
	for len(listener.waiting) > limit || len(listener.waiting) > 0 && time.Since(listener.waiting[0].acceptedAt) > maxConnectionWait {
		_ = listener.waiting[0].Close()
		listener.waiting = listener.waiting[1:]
	}
}

func (listener *pacedListener) Accept() (net.Conn, error) {
	cost := 1
	if listener.requestCount.Load() >= listener.busyCount {
		cost = busySlowdown
	}
	if err := listener.limiter.WaitN(context.Background(), cost); err != nil {
		return nil, err
	}
	for {
		conn, err := listener.takeNewestConnection()
		// A client that has left has already sent its hello, which would cost most of a handshake.
		if socket, isSocket := conn.(interface{ HasPeerClosed() bool }); !isSocket || !socket.HasPeerClosed() {
			return conn, err
		}
		_ = conn.Close()
	}
}

func (listener *pacedListener) takeNewestConnection() (net.Conn, error) {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	for len(listener.waiting) == 0 {
		if listener.err != nil {
			return nil, listener.err
		}
		listener.changed.Wait()
	}
	lastIndex := len(listener.waiting) - 1
	conn := listener.waiting[lastIndex].Conn
	listener.waiting = slices.Delete(listener.waiting, lastIndex, lastIndex+1)
	listener.closeOldConnections(maxWaitingConnections)
	return conn, nil
}
