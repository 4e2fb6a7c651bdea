package httpapi

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

// journal/connection-storms.md and journal/admission-queue.md have the runs behind these values.
const (
	// backlogPerCore is one second of handshakes on a slow machine. A longer queue fills with clients that have left.
	backlogPerCore = 256
	// Once the queue has not been empty for standingQueueTime, connections that have waited maxQueueWait are
	// closed. Each would otherwise get its handshake after its client's timeout.
	standingQueueTime = time.Second
	maxQueueWait      = 250 * time.Millisecond

	// A request is stale if it is one of the first initialRequestCount of its connection, and the client has
	// closed that although the response took less than promptResponseTime.
	initialRequestCount = 4
	promptResponseTime  = 100 * time.Millisecond
	// Beyond this rate, a stale request has its address's new connections closed for sheddingPeriod.
	staleRequestsPerCoreSecond = 50
	staleBurstPerCore          = 16
	sheddingPeriod             = time.Second
	// Unless a connection has recently waited minSheddingWait, stale requests delay no other, and are ignored.
	minSheddingWait = 20 * time.Millisecond
)

// acceptPolicy holds the listener's limits per core.
type acceptPolicy struct {
	// acceptCount connections may follow each pass of the network poller. In an overload only one does, since further
	// connections add no goodput.
	acceptCount int
	// burstBacklog replaces backlogPerCore unless the kernel's queue is standing.
	burstBacklog int
	// allowsHalfClose is set if a client can send a request, and end its output, before it is accepted.
	allowsHalfClose bool
}

var (
	plaintextPolicy = acceptPolicy{acceptCount: 32, burstBacklog: 4096, allowsHalfClose: true}
	tlsPolicy       = acceptPolicy{acceptCount: 2, burstBacklog: 1024}
)

const (
	// closesPerAccept connections can be closed unread for the CPU time of one that is served.
	closesPerAccept = 8
	// A pass that lasts longer than maxPassDuration counts as several.
	maxPassDuration = 20 * time.Millisecond
)

// connectionPacer decides which addresses may open TLS connections.
type connectionPacer struct {
	coreCount     int
	staleRequests *rate.Limiter
	// queuedAt is when a connection last waited minSheddingWait, or nil.
	queuedAt atomic.Pointer[time.Time]
	// shedAddresses is a set of netip.Addr.
	shedAddresses sync.Map
}

func newConnectionPacer() *connectionPacer {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return &connectionPacer{coreCount: coreCount, staleRequests: rate.NewLimiter(rate.Limit(coreCount*staleRequestsPerCoreSecond), coreCount*staleBurstPerCore)}
}

// observeResponse looks for a client whose requests queue for its connections until their deadlines. It sends
// each just in time to cancel it, which closes the connection, so it would never catch up. Failing its
// dials for a moment empties the head of that queue.
func (pacer *connectionPacer) observeResponse(request *fasthttp.RequestCtx, duration time.Duration) {
	if !isInitialRequest(request, initialRequestCount) || duration >= promptResponseTime {
		return
	}
	if conn, isTLS := unwrapConn(request.Conn()).(*tls.Conn); isTLS && conn.NetConn().(clientSocket).HasPeerClosed() {
		pacer.recordStaleRequest(getRemoteAddress(conn))
	}
}

func (pacer *connectionPacer) recordStaleRequest(address netip.Addr) {
	if queuedAt := pacer.queuedAt.Load(); queuedAt == nil || time.Since(*queuedAt) > sheddingPeriod || pacer.staleRequests.Allow() {
		return
	}
	if _, isShed := pacer.shedAddresses.LoadOrStore(address, nil); !isShed {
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
	GetIdleTime() time.Duration
}

// pacedListener accepts a few connections after each pass of the network poller, so its share falls as the load rises.
// Clients open more connections
// when responses are late, and their handshakes would otherwise delay peer traffic until elections start.
//
// It wraps a listener that accepts clientSockets, and is for one goroutine.
type pacedListener struct {
	net.Listener
	pacer         *connectionPacer
	waitForPoller func()
	isOverloaded  func() bool
	policy        acceptPolicy
	// credit is the number of connections that may be closed before the next pass.
	credit     int
	shedCounts *shedCounts
	// The queue has not been empty between standingSince and lastAcceptAt.
	standingSince, lastAcceptAt time.Time
	isStanding                  bool
	setBacklog                  func(connectionCount int) error
}

func (listener *pacedListener) Accept() (net.Conn, error) {
	for {
		listener.waitForCredit()
		conn, err := listener.Listener.Accept()
		if err != nil || listener.admitSocket(conn.(clientSocket)) {
			listener.credit -= closesPerAccept
			return conn, err
		}
		listener.credit--
		_ = conn.Close()
	}
}

func (listener *pacedListener) waitForCredit() {
	for listener.credit <= 0 {
		start := time.Now()
		listener.waitForPoller()
		passDuration := min(time.Since(start), standingQueueTime) // A longer one is a pause of the process.
		acceptCount := listener.policy.acceptCount
		if listener.isOverloaded() {
			acceptCount = 1
		}
		listener.credit += listener.pacer.coreCount * acceptCount * closesPerAccept * int(1+passDuration/maxPassDuration)
	}
}

func (listener *pacedListener) setStanding(isStanding bool) {
	if isStanding == listener.isStanding {
		return
	}
	backlog := listener.policy.burstBacklog
	if listener.isStanding = isStanding; isStanding {
		backlog = backlogPerCore
	}
	_ = listener.setBacklog(listener.pacer.coreCount * backlog) // Fails only after Close.
}

func (listener *pacedListener) admitSocket(socket clientSocket) bool {
	// A client sends its hello and then waits, so its idle time is its time in the queue.
	now, wait := time.Now(), socket.GetIdleTime()
	if wait <= now.Sub(listener.lastAcceptAt) {
		listener.standingSince = now // It arrived after its predecessor had left the queue.
	}
	if listener.lastAcceptAt = now; wait >= minSheddingWait {
		listener.pacer.queuedAt.Store(new(now))
	}
	listener.setStanding(now.Sub(listener.standingSince) > standingQueueTime)
	_, isAddressShed := listener.pacer.shedAddresses.Load(getRemoteAddress(socket))
	// A client that has left has already sent its hello, which would cost most of a handshake. If it left without
	// waiting, as a TCP health check does, the node has shed nothing.
	hasPeerClosed := !listener.policy.allowsHalfClose && socket.HasPeerClosed()
	switch {
	case wait > maxQueueWait && (listener.isStanding || hasPeerClosed):
		listener.shedCounts[shedQueueTimeout].Add(1)
	case isAddressShed:
		listener.shedCounts[shedStaleRequests].Add(1)
	default:
		return !hasPeerClosed
	}
	return false
}
