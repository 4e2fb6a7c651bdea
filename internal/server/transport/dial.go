package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// demandLifetime is how long after its last message a peer is still dialled.
	demandLifetime = 2 * time.Second
	// dialInterval is the longest gap between connection attempts. They overlap, because TCP's own
	// backoff would outlast the heal of a link by many seconds.
	dialInterval   = 250 * time.Millisecond
	connectTimeout = 3 * time.Second
	// siteDialInterval spaces the attempts to all peers of a suspected site. One success shows
	// that the link has healed.
	siteDialInterval = dialInterval / 4
	// handshakeAllowance is added to the round trips that a handshake needs. It is also the gap
	// between handshakes with a peer that is paused or rejects them.
	handshakeAllowance = time.Second
	// The allowance doubles with each failed handshake, because one that is abandoned wastes a slow peer's CPU.
	maxHandshakeAllowance = 4 * time.Second
	// redialRate limits a node's attempts other than the first to each peer. A suspected site has its own limit.
	redialRate  = rate.Limit(20)
	redialBurst = 40
)

var errConnectionNotNeeded = errors.New("the connection is no longer needed")

type connectResult struct {
	conn    net.Conn
	elapsed time.Duration
	err     error
}

// needsConnection requires the mutex.
func (peer *peer) needsConnection(now time.Duration) bool {
	return !peer.isClosed && now < peer.demandDeadline && (peer.current == nil || peer.needsRedial())
}

// startDialling starts the peer's only dialling goroutine if it is needed. It requires the mutex.
func (peer *peer) startDialling(now time.Duration) {
	if !peer.isDialling && peer.needsConnection(now) {
		peer.isDialling = true
		peer.transport.goroutines.Go(peer.dialUntilConnected)
	}
}

func (peer *peer) dialUntilConnected() {
	hasLogged, allowance := false, handshakeAllowance
	for isDialling, isRetry := true, false; isDialling; isRetry = true {
		startTime, retryInterval := time.Now(), dialInterval
		result := peer.connectSocket(isRetry)
		if result.err == nil {
			if result.err = peer.establishConnection(result, allowance); result.err != nil {
				retryInterval, allowance = handshakeAllowance, min(2*allowance, maxHandshakeAllowance)
			}
		}
		if !hasLogged && peer.allowDialErrorLog(result.err) {
			hasLogged = true
			peer.transport.logger.Warn("cannot connect to peer", "peer", peer.getName(), "error", result.err)
		}
		isOpen := peer.transport.sleepFor(retryInterval - time.Since(startTime))

		peer.mutex.Lock()
		isDialling = isOpen && peer.needsConnection(peer.transport.getNow())
		peer.isDialling = isDialling
		peer.mutex.Unlock()
	}
}

// allowDialErrorLog never limits a rejected handshake, which needs an operator.
func (peer *peer) allowDialErrorLog(err error) bool {
	if err == nil || errors.Is(err, errConnectionNotNeeded) || peer.transport.lifetime.Err() != nil {
		return false
	}
	isAbsent := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, context.DeadlineExceeded)
	return !isAbsent || peer.allowAbsenceLog()
}

// connectSocket starts overlapping TCP connection attempts, and returns the first result that is not
// a timeout.
func (peer *peer) connectSocket(isRetry bool) connectResult {
	ctx, cancel := context.WithCancel(peer.transport.lifetime)
	defer cancel()
	results := make(chan connectResult)
	for ; ; isRetry = true {
		now := peer.transport.getNow()
		peer.mutex.Lock()
		isNeeded := peer.needsConnection(now)
		peer.mutex.Unlock()
		if !isNeeded {
			return connectResult{err: errConnectionNotNeeded}
		}
		if peer.acquireDialPermit(isRetry) {
			peer.transport.goroutines.Go(func() { peer.attemptConnect(ctx, results) })
		}
		select {
		case result := <-results:
			return result
		case <-ctx.Done():
			return connectResult{err: ctx.Err()}
		// The jitter keeps one dead peer from taking every permit of its site.
		case <-time.After(dialInterval - rand.N(siteDialInterval)):
		}
	}
}

func (peer *peer) acquireDialPermit(isRetry bool) bool {
	if peer.site.unresponsivePeerCount.Load() >= suspicionThreshold {
		return peer.site.dialLimiter.Allow()
	}
	return !isRetry || peer.transport.redialLimiter.Allow()
}

func (peer *peer) dialAddress(ctx context.Context) (net.Conn, error) {
	transport := peer.transport
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if transport.emulator != nil && transport.emulator.WaitForConnect(ctx, transport.node.GetSiteIndex(), peer.id.GetSiteIndex()) != nil {
		return nil, os.ErrDeadlineExceeded
	}
	return transport.dialContext(ctx, "tcp", transport.getNode(peer.id).PeerAddress)
}

func (peer *peer) attemptConnect(ctx context.Context, results chan<- connectResult) {
	peer.transport.dials.Add(1)
	startTime := time.Now()
	conn, err := peer.dialAddress(ctx)
	if os.IsTimeout(err) {
		return
	}
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
		// The peer's kernel responded, so the link works even if the process is paused or dead.
		peer.site.confirmLink()
	}
	select {
	case results <- connectResult{conn: conn, elapsed: time.Since(startTime), err: err}:
	case <-ctx.Done():
		if err == nil {
			_ = conn.Close()
		}
	}
}

func (peer *peer) establishConnection(result connectResult, allowance time.Duration) error {
	connection, err := peer.transport.newConnection(result.conn)
	if err != nil {
		return err
	}
	peer.setHandshaking(true)
	defer peer.setHandshaking(false)
	ctx, cancel := context.WithTimeout(peer.transport.lifetime, allowance+(handshakeRoundTrips-1)*result.elapsed)
	defer cancel()
	if err := connection.runHandshake(ctx, func() error { return peer.transport.initiateHandshake(connection, peer.id) }); err != nil {
		return err
	}
	peer.adoptConnection(&peer.dialled, connection)
	return nil
}

func (peer *peer) setHandshaking(isHandshaking bool) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.isHandshaking = isHandshaking
}
