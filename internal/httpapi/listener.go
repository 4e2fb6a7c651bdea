package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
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
	// With busyRequestsPerCore in progress, the rate falls by busySlowdown: more connections would only
	// bring more requests to wait.
	busyRequestsPerCore = 64
	busySlowdown        = 16

	// backlogPerCore is one second of handshakes. A longer queue fills with clients that have left.
	backlogPerCore = 256
	// Once the queue has not been empty for standingQueueTime, connections that have waited maxQueueWait are
	// closed. Each would otherwise get its handshake after its client's timeout.
	standingQueueTime = time.Second
	maxQueueWait      = 250 * time.Millisecond

	// A request is stale if it is one of the first initialRequestCount of its connection, and the client has
	// closed that although the answer took less than promptAnswerTime.
	initialRequestCount = 4
	promptAnswerTime    = 100 * time.Millisecond
	// Beyond this rate, a stale request has its address's new connections closed for sheddingPeriod.
	staleRequestsPerCoreSecond = 50
	staleBurstPerCore          = 16
	sheddingPeriod             = time.Second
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
	// shedAddresses is a set of netip.Addr.
	shedAddresses sync.Map
}

func newConnectionPacer(logger *slog.Logger) *connectionPacer {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return &connectionPacer{
		logger: logger, coreCount: coreCount,
		handshakes:    rate.NewLimiter(rate.Limit(coreCount*handshakesPerCoreSecond), coreCount*handshakeBurstPerCore),
		staleRequests: rate.NewLimiter(rate.Limit(coreCount*staleRequestsPerCoreSecond), coreCount*staleBurstPerCore),
	}
}

// observeAnswer looks for a client whose requests queue for its connections until their deadlines. It sends
// each just in time to cancel it, which closes the connection, so it would never catch up. Failing its
// dials for a moment empties the head of that queue.
func (pacer *connectionPacer) observeAnswer(request *fasthttp.RequestCtx, duration time.Duration) {
	if request.ConnRequestNum() > initialRequestCount || duration >= promptAnswerTime {
		return
	}
	if conn, isTLS := request.Conn().(*tls.Conn); isTLS && conn.NetConn().(clientSocket).HasPeerClosed() {
		pacer.recordStaleRequest(getRemoteAddress(conn))
	}
}

func (pacer *connectionPacer) recordStaleRequest(address netip.Addr) {
	if pacer.staleRequests.Allow() {
		return
	}
	if _, isShed := pacer.shedAddresses.LoadOrStore(address, nil); !isShed {
		pacer.logger.Warn("closing the new connections of a client that cancels its requests at once", "address", address, "period", sheddingPeriod)
		time.AfterFunc(sheddingPeriod, func() { pacer.shedAddresses.Delete(address) })
	}
}

func getRemoteAddress(conn net.Conn) netip.Addr {
	return conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
}

// clientSocket is the part of rawio.Conn that pacing needs.
type clientSocket interface {
	net.Conn
	HasPeerClosed() bool
	GetSilence() time.Duration
}

// pacedListener wraps a listener that accepts clientSockets. It is for one goroutine.
type pacedListener struct {
	net.Listener
	pacer *connectionPacer
	// The queue has not been empty between standingSince and lastAcceptAt.
	standingSince, lastAcceptAt time.Time
}

func (listener *pacedListener) Accept() (net.Conn, error) {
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
		if err != nil || listener.admitSocket(conn.(clientSocket)) {
			return conn, err
		}
		_ = conn.Close()
	}
}

func (listener *pacedListener) admitSocket(socket clientSocket) bool {
	// A client sends its hello and then waits, so its silence is its time in the queue.
	now, wait := time.Now(), socket.GetSilence()
	if wait <= now.Sub(listener.lastAcceptAt) {
		listener.standingSince = now // It arrived after its predecessor had left the queue.
	}
	listener.lastAcceptAt = now
	isOverdue := wait > maxQueueWait && now.Sub(listener.standingSince) > standingQueueTime
	_, isShed := listener.pacer.shedAddresses.Load(getRemoteAddress(socket))
	// A client that has left has already sent its hello, which would cost most of a handshake.
	return !isOverdue && !isShed && !socket.HasPeerClosed()
}
