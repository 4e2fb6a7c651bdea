package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

// journal/connection-storms.md has the runs behind these values.
const (
	// A TLS handshake costs 1 to 5 ms of CPU, depending on the machine.
	handshakesPerCoreSecond = 250
	handshakeBurstPerCore   = 64
	// backlogPerCore is one second of handshakes. In a longer queue, every client times out before its turn.
	backlogPerCore = 256
	// With busyRequestsPerCore in progress, the rate falls by busySlowdown: more connections would only
	// bring more requests to wait.
	busyRequestsPerCore = 64
	busySlowdown        = 16

	// A request is stale if it is one of the first initialRequestCount of its connection, and the client has
	// closed that although the answer took less than promptAnswerTime.
	initialRequestCount = 4
	promptAnswerTime    = 100 * time.Millisecond
	// Beyond staleRequestsPerCoreSecond, new connections are closed for sheddingPeriod.
	staleRequestsPerCoreSecond = 16
	sheddingPeriod             = 500 * time.Millisecond
)

// connectionPacer limits the rate of new TLS connections. Clients open more connections when answers
// are late, and without a limit their handshakes make the answers later still, until peers take the node
// for dead.
type connectionPacer struct {
	logger                    *slog.Logger
	coreCount                 int
	handshakes, staleRequests *rate.Limiter
	// requestCount is the number of requests in progress.
	requestCount atomic.Int64
	isShedding   atomic.Bool
}

func newConnectionPacer(logger *slog.Logger) *connectionPacer {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return &connectionPacer{
		logger: logger, coreCount: coreCount,
		handshakes:    rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore),
		staleRequests: rate.NewLimiter(rate.Limit(coreCount*staleRequestsPerCoreSecond), coreCount*staleRequestsPerCoreSecond),
	}
}

// observeAnswer looks for a client whose requests queue for its connections until their deadlines. It sends
// each just in time to cancel it, which closes the connection, so it would never catch up. Failing its
// dials for a moment empties the head of that queue.
func (pacer *connectionPacer) observeAnswer(request *fasthttp.RequestCtx, duration time.Duration) {
	if request.ConnRequestNum() > initialRequestCount || duration >= promptAnswerTime {
		return
	}
	if conn, isTLS := request.Conn().(*tls.Conn); isTLS && hasPeerClosed(conn.NetConn()) {
		pacer.recordStaleRequest()
	}
}

func (pacer *connectionPacer) recordStaleRequest() {
	if !pacer.staleRequests.Allow() && !pacer.isShedding.Swap(true) {
		pacer.logger.Warn("closing new connections because clients cancel their requests as they send them", "period", sheddingPeriod)
		time.AfterFunc(sheddingPeriod, func() { pacer.isShedding.Store(false) })
	}
}

type pacedListener struct {
	net.Listener
	pacer *connectionPacer
}

func (listener pacedListener) Accept() (net.Conn, error) {
	pacer, cost := listener.pacer, 1
	if pacer.requestCount.Load() >= int64(pacer.coreCount*busyRequestsPerCore) {
		cost = busySlowdown
	}
	if err := pacer.handshakes.WaitN(context.Background(), cost); err != nil {
		return nil, err
	}
	for {
		// While this loop keeps a processor's queue filled, the scheduler all but ignores the goroutines that
		// the network has woken, such as those that read from peers.
		runtime.Gosched()
		conn, err := listener.Listener.Accept()
		// A client that has left has already sent its hello, which would cost most of a handshake.
		if err != nil || !pacer.isShedding.Load() && !hasPeerClosed(conn) {
			return conn, err
		}
		_ = conn.Close()
	}
}

func hasPeerClosed(conn net.Conn) bool {
	socket, isSocket := conn.(interface{ HasPeerClosed() bool })
	return isSocket && socket.HasPeerClosed()
}
