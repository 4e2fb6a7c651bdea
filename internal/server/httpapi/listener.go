package httpapi

import (
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

// journal/connection-storms.md has the runs behind these values.
const (
	// minHandshakesPerCoreSecond lets health checks and new clients reach a node whose CPU is saturated.
	minHandshakesPerCoreSecond = 16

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
	// Below this CPU utilization, stale requests delay no other, and are ignored.
	minSheddingUtilization = 0.5
)

// connectionPacer decides which addresses may open TLS connections.
type connectionPacer struct {
	utilizationMeter
	staleRequests *rate.Limiter
	// shedAddresses is a set of netip.Addr.
	shedAddresses sync.Map
}

func newConnectionPacer() *connectionPacer {
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	return &connectionPacer{
		utilizationMeter: utilizationMeter{coreCount: coreCount},
		staleRequests:    rate.NewLimiter(rate.Limit(coreCount*staleRequestsPerCoreSecond), coreCount*staleBurstPerCore),
	}
}

// observeResponse looks for a client whose requests queue for its connections until their deadlines. It sends
// each just in time to cancel it, which closes the connection, so it would never catch up. Failing its
// dials for a moment empties the head of that queue.
func (pacer *connectionPacer) observeResponse(request *fasthttp.RequestCtx, duration time.Duration) {
	if request.ConnRequestNum() > initialRequestCount || duration >= promptResponseTime {
		return
	}
	if conn, isTLS := request.Conn().(*tls.Conn); isTLS && conn.NetConn().(clientSocket).HasPeerClosed() {
		pacer.recordStaleRequest(getRemoteAddress(conn))
	}
}

func (pacer *connectionPacer) recordStaleRequest(address netip.Addr) {
	if pacer.getUtilization() < minSheddingUtilization || pacer.staleRequests.Allow() {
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

// pacedListener gives TLS handshakes only the CPU time that nothing else needs. Clients open more connections
// when responses are late, and their handshakes would otherwise delay peer traffic until elections start.
//
// It wraps a listener that accepts clientSockets, and is for one goroutine.
type pacedListener struct {
	net.Listener
	pacer           *connectionPacer
	waitForIdleCore func(timeout time.Duration)
	shedCounts      *shedCounts
	// The queue has not been empty between standingSince and lastAcceptAt.
	standingSince, lastAcceptAt time.Time
}

func (listener *pacedListener) Accept() (net.Conn, error) {
	start := time.Now()
	listener.waitForIdleCore(time.Second / time.Duration(listener.pacer.coreCount*minHandshakesPerCoreSecond))
	listener.pacer.waitTime.Add(int64(time.Since(start)))
	for {
		conn, err := listener.Listener.Accept()
		if err != nil || listener.admitSocket(conn.(clientSocket)) {
			return conn, err
		}
		_ = conn.Close()
		runtime.Gosched()
	}
}

func (listener *pacedListener) admitSocket(socket clientSocket) bool {
	// A client sends its hello and then waits, so its idle time is its time in the queue.
	now, wait := time.Now(), socket.GetIdleTime()
	if wait <= now.Sub(listener.lastAcceptAt) {
		listener.standingSince = now // It arrived after its predecessor had left the queue.
	}
	listener.lastAcceptAt = now
	isStanding := now.Sub(listener.standingSince) > standingQueueTime
	_, isAddressShed := listener.pacer.shedAddresses.Load(getRemoteAddress(socket))
	// A client that has left has already sent its hello, which would cost most of a handshake. If it left without
	// waiting, as a TCP health check does, the node has shed nothing.
	hasPeerClosed := socket.HasPeerClosed()
	switch {
	case wait > maxQueueWait && (isStanding || hasPeerClosed):
		listener.shedCounts[shedQueueTimeout].Add(1)
	case isAddressShed:
		listener.shedCounts[shedStaleRequests].Add(1)
	default:
		return !hasPeerClosed
	}
	return false
}
