package transport

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Every frame is acknowledged by the next frame in the other direction, or by an empty one if there
// is none within two ticks. A frame that carries an acknowledgement needs none, so a request and its
// response cost no extra frame. If the response is lost, the requester times out.
const (
	tickInterval = 50 * time.Millisecond
	// freshEchoLifetime covers a delayed acknowledgement, and ends well before a cut is detected.
	freshEchoLifetime = 3 * tickInterval
	// responseAllowance is added to the round trip before a peer counts as unresponsive. Traffic then
	// takes another path.
	responseAllowance = 250 * time.Millisecond
	// A gateway that adds slowAllowance to one round trip is avoided for slowHoldTime, unless the other is slow too.
	slowAllowance = 75 * time.Millisecond
	slowHoldTime  = 30 * time.Second
	// redialDelay and disconnectDelay count from the response timeout. An unresponsive connection stays in
	// use until it is replaced or disconnected, because a peer that is short of CPU looks the same.
	redialDelay     = 250 * time.Millisecond
	disconnectDelay = 2 * time.Second
	// slowPeerDelay is added to both while a local peer's kernel acknowledges the data. It is finite, because a
	// TCP proxy on the path acknowledges too.
	slowPeerDelay = 8 * time.Second
	// If the handshake found an intermediary, redialDelay instead grows by redialDelayPerNode for each node of the site, up to
	// slowPeerDelay. That bounds the rate of the handshakes that a site starts with a slow peer, which only slow it further.
	redialDelayPerNode = 40 * time.Millisecond
	// handshakeRoundTrips covers the TCP, TLS and hello exchanges.
	handshakeRoundTrips = 3
	// assumedRoundTrip applies to another site until it has been measured.
	assumedRoundTrip = 100 * time.Millisecond
)

// liveness is the part of a peer that detects missing responses. The peer's mutex guards it.
type liveness struct {
	isAwaitingAck bool
	// responseWait is counted in ticks, not read from the clock, so a local pause does not add to it.
	responseWait time.Duration

	owesAck, isAckDue bool
	freshEchoDeadline time.Duration
	// hasFreshEcho is set if the peer's last direct frame showed that it receives those of this node.
	hasFreshEcho bool
	// clockOffset is the peer's last timestamp minus the local time of its arrival.
	clockOffset uint32
	// roundTrip is 0 until it has been measured.
	roundTrip time.Duration
}

func toTimestamp(now time.Duration) uint32 { return uint32(now.Microseconds()) }

// stampHeader requires the mutex.
func (peer *peer) stampHeader(now time.Duration, header *frameHeader) {
	header.timestamp = toTimestamp(now)
	header.echo = header.timestamp + peer.clockOffset
	if now < peer.freshEchoDeadline {
		header.flags |= flagFreshEcho
	}
	// Nothing above the transport would notice that a gateway, and not the destination, has stopped.
	needsForwarding := header.source != header.destination && header.destination != peer.id
	if peer.owesAck && !needsForwarding {
		header.flags |= flagAck
	} else {
		peer.isAwaitingAck = true
	}
	peer.owesAck, peer.isAckDue = false, false
}

// beginDelivery records the arrival of a frame. The caller decrements deliveryCount afterwards.
func (peer *peer) beginDelivery(now time.Duration, source *connection, header frameHeader) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.requestTick()
	peer.deliveryCount.Add(1)
	peer.markResponsive()
	peer.clockOffset = header.timestamp - toTimestamp(now)
	peer.freshEchoDeadline = now + freshEchoLifetime
	peer.owesAck = peer.owesAck || header.flags&flagAck == 0
	if peer.hasFreshEcho = header.flags&flagFreshEcho != 0; peer.hasFreshEcho {
		peer.site.confirmLink()
		peer.recordRoundTrip(now, time.Duration(toTimestamp(now)-header.echo)*time.Microsecond)
	}
	// After simultaneous dials the higher id follows the lower one, so that TCP's own
	// acknowledgements are piggybacked too.
	if peer.transport.node > peer.id && (source == peer.dialled || source == peer.accepted) {
		peer.current = source
	}
}

// recordProgress keeps both ends from mistaking the transfer of a large frame for an unresponsive peer.
func (peer *peer) recordProgress() {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.requestTick()
	peer.markResponsive()
	peer.owesAck = true
}

// markResponsive requires the mutex.
func (peer *peer) markResponsive() {
	peer.isAwaitingAck, peer.responseWait = false, 0
	if peer.isUnresponsive.Load() {
		peer.isUnresponsive.Store(false)
		if peer.wasConnected.Load() && peer.allowAbsenceLog() {
			peer.transport.logger.Info("peer answers again", "peer", peer.getName())
		}
	}
}

// recordRoundTrip follows a lower sample at once and a higher one slowly, because queueing and pauses
// only ever add to a sample. It requires the mutex.
func (peer *peer) recordRoundTrip(now, sample time.Duration) {
	if sample > connectTimeout {
		return // The frame waited for a pause or a cut to end.
	}
	if peer.roundTrip > 0 && sample > peer.roundTrip {
		if sample > peer.roundTrip+slowAllowance {
			peer.markSlow(now)
		}
		sample = peer.roundTrip + (sample-peer.roundTrip)/8
	}
	peer.roundTrip = sample
	peer.site.roundTrip.Store(int64(sample))
}

// getResponseTimeout requires the mutex.
func (peer *peer) getResponseTimeout() time.Duration {
	roundTrip := cmp.Or(peer.roundTrip, time.Duration(peer.site.roundTrip.Load()))
	if peer.current == nil && peer.isHandshaking {
		roundTrip *= handshakeRoundTrips
	}
	return responseAllowance + roundTrip
}

// needsRedial requires the mutex and a current connection.
func (peer *peer) needsRedial() bool {
	return peer.hasConnectionFailed(redialDelay, peer.getAcknowledgedDelay())
}

// needsRelay reports whether the link to a local peer has failed. A peer that is only slow must not get every frame twice.
func (peer *peer) needsRelay(now time.Duration) bool {
	if !peer.isUnresponsive.Load() {
		return peer.isRelayRequested(now)
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.current == nil || peer.hasConnectionFailed(0, peer.getAcknowledgedDelay())
}

// getAcknowledgedDelay requires the mutex and a current connection.
func (peer *peer) getAcknowledgedDelay() time.Duration {
	if !peer.current.hasIntermediary {
		return slowPeerDelay
	}
	nodeCount := len(peer.transport.layout.Load().peers[peer.site.index])
	return min(slowPeerDelay, time.Duration(nodeCount)*redialDelayPerNode)
}

// hasConnectionFailed reports whether the current connection is still unresponsive delay after its timeout, and for
// acknowledgedDelay more if it leads to a local peer whose kernel acknowledges the data. It requires the mutex.
func (peer *peer) hasConnectionFailed(delay, acknowledgedDelay time.Duration) bool {
	excess := peer.responseWait - peer.getResponseTimeout() - delay
	return excess > acknowledgedDelay || excess > 0 && (peer.site != peer.transport.ownSite || peer.isCutByEmulator() || !peer.current.socket.isAcknowledged())
}

// isCutByEmulator reports whether a local peer's link is cut above TCP, where the kernel does not see it.
func (peer *peer) isCutByEmulator() bool {
	emulator, siteIndex := peer.transport.emulator, peer.id.GetSiteIndex()
	return emulator != nil && emulator.IsCut(siteIndex, siteIndex)
}

func (peer *peer) advanceTimers(now time.Duration) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	isDelivering := peer.deliveryCount.Load() > 0
	if isDelivering {
		// Back-pressure stops the reader, which is not a failure of the link for either end.
		peer.owesAck = true
	} else if peer.isAwaitingAck {
		peer.advanceResponseWait()
	}
	if peer.current == nil {
		peer.owesAck = false
	}
	if peer.owesAck && peer.isAckDue {
		peer.writeFrame(now, frameHeader{}, nil)
	}
	peer.isAckDue = peer.owesAck
	peer.expirePendingFrames(now)
	peer.startDialling(now)

	isUndecided := peer.isAwaitingAck && (peer.current != nil || !peer.isUnresponsive.Load())
	if isDelivering || isUndecided || peer.owesAck || len(peer.pending) > 0 {
		peer.requestTick()
	}
}

func (peer *peer) requestTick() {
	if !peer.needsTick.Swap(true) {
		peer.transport.tickRequests.Signal()
	}
}

// advanceResponseWait requires the mutex.
func (peer *peer) advanceResponseWait() {
	peer.responseWait += tickInterval
	timeout := peer.getResponseTimeout()
	if peer.current != nil && peer.hasConnectionFailed(disconnectDelay, slowPeerDelay) {
		peer.closeConnections((*connection).discardAndClose)
	}
	if peer.responseWait <= timeout || peer.isUnresponsive.Swap(true) {
		return
	}
	peer.site.unresponsivePeerCount.Add(1)
	if peer.allowAbsenceLog() {
		peer.transport.logger.Info("peer is silent", "peer", peer.getName(), "timeout", timeout)
	}
}

// isRelayRequested reports whether only the direction to a local peer has failed. A fresh echo ends the request,
// because the peer's copies can arrive after the link works again.
func (peer *peer) isRelayRequested(now time.Duration) bool {
	if int64(now) >= peer.relayRequestedUntil.Load() {
		return false
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return !peer.hasFreshEcho
}

func (peer *peer) getStatus(now time.Duration) (status protocol.LinkStatus, isKnown bool) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	// If only the outgoing direction has failed, the peer still responds, but its site asks for a relay.
	isOutgoingCut := !peer.hasFreshEcho && int64(now) < max(peer.site.relayRequestedUntil.Load(), peer.relayRequestedUntil.Load())
	isDirect := peer.hasWorkingConnection() && !isOutgoingCut
	isRelayed := !isDirect && (now < peer.forwardedUntil || int64(now) < peer.site.relayedUntil.Load())
	status = protocol.LinkStatus{Peer: peer.id, Reachable: isDirect || isRelayed, Relayed: isRelayed, RoundTrip: peer.roundTrip}
	return status, peer.hasWorkingConnection() || ((peer.isUnresponsive.Load() || isOutgoingCut) && now < peer.demandDeadline)
}
