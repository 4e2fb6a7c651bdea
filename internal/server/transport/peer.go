package transport

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxBacklogSize bounds the bytes queued on a connection, and maxPendingSize those that wait for
	// one. A queue below its bound admits one more frame of any size.
	maxBacklogSize = 8 << 20
	maxPendingSize = 1 << 20
	// minPendingLifetime is how long a frame waits for a connection. Older ones have been retransmitted.
	minPendingLifetime = 500 * time.Millisecond
	absenceLogInterval = 5 * time.Second
	timeoutLogBurst    = 20
)

type pendingFrame struct {
	queuedAt time.Duration
	header   frameHeader
	payload  []byte
}

// peer is the state of the path to one other node. No two peers' mutexes are ever held together.
type peer struct {
	transport *Transport
	id        topology.NodeID
	site      *siteLink

	// needsTick lets the ticker skip idle peers without locking them.
	needsTick atomic.Bool
	// isUnresponsive is set when the response timeout expires, and cleared by any direct frame.
	isUnresponsive atomic.Bool
	// slowUntil is in the future for slowHoldTime after a late frame.
	slowUntil atomic.Int64
	// wasConnected is set once a connection has been adopted.
	wasConnected atomic.Bool
	// deliveryCount is the number of this peer's frames that are inside Receive.
	deliveryCount atomic.Int32
	// returnHop is the node of the local site that last forwarded a frame from this peer.
	returnHop learnedHop
	// relayRequestedUntil is in the future while a local peer reports that it receives no direct frame from this node.
	relayRequestedUntil atomic.Int64
	// nextSearchTime and searchCount pace and rotate the search for a relay to a silent local peer.
	nextSearchTime atomic.Int64
	searchCount    atomic.Uint32

	mutex sync.Mutex
	// Simultaneous dials leave two connections. Both are read; current is the one that is written.
	dialled, accepted, current *connection
	pending                    []pendingFrame
	pendingSize                int
	isDialling, isClosed       bool
	// isHandshaking is set while a dial has a TCP connection, but no hello yet.
	isHandshaking bool
	// Dialling continues until demandDeadline.
	demandDeadline time.Duration
	liveness
	forwarding
	identity
}

// sendFrame sends on the direct path, and dials it if necessary.
func (peer *peer) sendFrame(now time.Duration, header frameHeader, payload []byte) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.recordDemand(now)
	if peer.current != nil {
		peer.writeFrame(now, header, payload)
		return
	}
	if peer.pendingSize >= maxPendingSize {
		peer.transport.messagesDropped.Add(1)
		return
	}
	peer.pending = append(peer.pending, pendingFrame{queuedAt: now, header: header, payload: bytes.Clone(payload)})
	peer.pendingSize += headerSize + len(payload)
}

// keepConnected dials the peer unless it has a working connection.
func (peer *peer) keepConnected(now time.Duration) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if !peer.hasWorkingConnection() {
		peer.recordDemand(now)
	}
}

// recordDemand requires the mutex.
func (peer *peer) recordDemand(now time.Duration) {
	peer.requestTick()
	peer.demandDeadline = now + demandLifetime
	if peer.current == nil {
		peer.isAwaitingAck = true
		peer.startDialling(now)
	}
}

func (peer *peer) markSlow(now time.Duration) { peer.slowUntil.Store(int64(now + slowHoldTime)) }

func (peer *peer) isSlow(now time.Duration) bool { return int64(now) < peer.slowUntil.Load() }

func (peer *peer) isUsable() bool {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.hasWorkingConnection()
}

// hasWorkingConnection requires the mutex.
func (peer *peer) hasWorkingConnection() bool {
	return peer.current != nil && !peer.isUnresponsive.Load()
}

// writeFrame requires the mutex and a current connection.
func (peer *peer) writeFrame(now time.Duration, header frameHeader, payload []byte) {
	peer.stampHeader(now, &header)
	if peer.current.socket.getBacklogSize() >= maxBacklogSize {
		peer.transport.messagesDropped.Add(1)
		return
	}
	peer.coalesceFrame(now, peer.current, header, payload)
}

// expirePendingFrames requires the mutex.
func (peer *peer) expirePendingFrames(now time.Duration) {
	lifetime := max(minPendingLifetime, peer.getResponseTimeout())
	peer.pending = slices.DeleteFunc(peer.pending, func(frame pendingFrame) bool {
		isExpired := now-frame.queuedAt > lifetime
		if isExpired {
			peer.pendingSize -= headerSize + len(frame.payload)
			peer.transport.messagesDropped.Add(1)
		}
		return isExpired
	})
}

// adoptConnection makes a connection that has completed its handshake the current one. The slot is
// &peer.dialled or &peer.accepted. It returns false, and leaves the connection open, for a former process.
func (peer *peer) adoptConnection(slot **connection, adopted *connection) bool {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.isClosed {
		adopted.closeGracefully()
		return true
	}
	if !peer.admitProcess(adopted.process, slot == &peer.dialled) {
		return false
	}
	if peer.isUnresponsive.Load() {
		peer.closeConnections((*connection).discardAndClose)
	} else if *slot != nil {
		(*slot).discardAndClose()
	}
	*slot, peer.current = adopted, adopted
	peer.transport.goroutines.Go(func() { peer.transport.readConnection(peer, adopted) })

	now := peer.transport.getNow()
	peer.markResponsive()
	peer.wasConnected.Store(true)
	peer.site.confirmLink()
	peer.requestTick()
	for _, frame := range peer.pending {
		peer.writeFrame(now, frame.header, frame.payload)
	}
	peer.pending, peer.pendingSize = nil, 0
	return true
}

// dropConnection forgets a connection whose reader has failed, and reports whether it was the last.
func (peer *peer) dropConnection(failed *connection, cause error) bool {
	failed.discardAndClose()
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if !peer.removeConnection(failed) {
		return false
	}
	level := slog.LevelInfo
	if errors.Is(cause, io.EOF) {
		level = slog.LevelDebug // If the peer is still needed, the next dial reports it.
	}
	peer.transport.logger.Log(peer.transport.lifetime, level, "peer connection closed", "peer", peer.getName(), "cause", cause)
	return peer.current == nil
}

// removeConnection reports whether the connection was in use. It requires the mutex.
func (peer *peer) removeConnection(removed *connection) bool {
	switch removed {
	case peer.dialled:
		peer.dialled, peer.current = nil, peer.accepted
	case peer.accepted:
		peer.accepted, peer.current = nil, peer.dialled
	default:
		return false
	}
	return true
}

// closeConnections requires the mutex.
func (peer *peer) closeConnections(closeConnection func(*connection)) {
	for _, open := range []*connection{peer.dialled, peer.accepted} {
		if open != nil {
			closeConnection(open)
		}
	}
	peer.dialled, peer.accepted, peer.current = nil, nil, nil
}

func (peer *peer) closePermanently() {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.isClosed = true
	peer.closeConnections(func(open *connection) {
		peer.writeCoalescedFrames(peer.transport.getNow(), open)
		open.closeGracefully()
	})
}

// allowAbsenceLog limits the log records about unresponsive peers. While a cluster starts or is
// overloaded, each node would otherwise log every other.
func (peer *peer) allowAbsenceLog() bool {
	if peer.wasConnected.Load() {
		return peer.transport.timeoutLogLimiter.Allow()
	}
	return peer.transport.absenceLogLimiter.Allow()
}

func (peer *peer) getName() string { return peer.transport.getNode(peer.id).Name }
