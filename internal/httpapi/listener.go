package httpapi

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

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
	// Beyond maxWaitingConnections, the oldest is closed.
	maxWaitingConnections = 4096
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
	waiting []net.Conn
	err     error
}

func newPacedListener(listener net.Listener, requestCount *atomic.Int64) *pacedListener {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	paced := &pacedListener{
		Listener: listener, requestCount: requestCount, busyCount: int64(coreCount * busyRequestsPerCore),
		limiter: rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore),
		changed: sync.NewCond(&sync.Mutex{}),
	}
	go func() {
		for paced.addConnection(listener.Accept()) {
		}
	}()
	return paced
}

// addConnection reports false if err ends the listener.
func (listener *pacedListener) addConnection(conn net.Conn, err error) bool {
	listener.changed.L.Lock()
	defer listener.changed.L.Unlock()
	listener.changed.Broadcast()
	limit := 0
	if listener.err = err; err == nil {
		listener.waiting, limit = append(listener.waiting, conn), maxWaitingConnections
	}
	for ; len(listener.waiting) > limit; listener.waiting = listener.waiting[1:] {
		_ = listener.waiting[0].Close()
	}
	return err == nil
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
	conn := listener.waiting[lastIndex]
	listener.waiting = slices.Delete(listener.waiting, lastIndex, lastIndex+1)
	return conn, nil
}
