package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// siteLink is what the peers of one site reveal about the link to it.
type siteLink struct {
	index     int
	roundTrip atomic.Int64
	// unresponsivePeerCount counts the peers that have become unresponsive since the site's last sign of life.
	unresponsivePeerCount atomic.Int32
	// failedUntil is in the future while this node finds that the link has failed, and
	// relayRequestedUntil while the other site does.
	failedUntil, relayRequestedUntil atomic.Int64
	// relayedUntil is in the future while the link's status is "relayed".
	relayedUntil atomic.Int64
	searchCount  atomic.Uint32

	dialLimiter, extraGatewayLimiter, bypassLimiter, searchLimiter, holdLimiter *rate.Limiter
	relay                                                                       learnedHop
}

func newSiteLink(index int) *siteLink {
	return &siteLink{
		index:               index,
		dialLimiter:         rate.NewLimiter(rate.Every(siteDialInterval), 1),
		extraGatewayLimiter: rate.NewLimiter(rate.Every(extraGatewayInterval), 1),
		bypassLimiter:       rate.NewLimiter(bypassRate, bypassBurst),
		searchLimiter:       rate.NewLimiter(searchRate, searchBurst),
		holdLimiter:         rate.NewLimiter(rate.Every(holdCopyInterval), 1),
	}
}

// confirmLink records a sign of life.
func (site *siteLink) confirmLink() { site.unresponsivePeerCount.Store(0) }

// learnedHop is the neighbour through which frames have recently arrived, and so can return.
type learnedHop struct {
	mutex     sync.Mutex
	neighbour *peer
	expiresAt time.Duration
}

func (hop *learnedHop) recordArrival(now time.Duration, neighbour *peer) {
	hop.mutex.Lock()
	defer hop.mutex.Unlock()
	// Slower copies of a search must not displace the neighbour that was first.
	if neighbour == hop.neighbour || now >= hop.expiresAt-pathLifetime/2 || hop.neighbour.isUnresponsive.Load() {
		hop.neighbour, hop.expiresAt = neighbour, now+pathLifetime
	}
}

// getNeighbour returns nil if there is none.
func (hop *learnedHop) getNeighbour(now time.Duration) *peer {
	hop.mutex.Lock()
	defer hop.mutex.Unlock()
	if now >= hop.expiresAt || hop.neighbour.isUnresponsive.Load() {
		return nil
	}
	return hop.neighbour
}

// forwarding is the part of a peer that watches the path through other nodes, whose acknowledgements
// do not show that they deliver. The peer's mutex guards it.
type forwarding struct {
	// awaitingSince and lastSendTime bound a series of frames without a response.
	awaitingSince, lastSendTime time.Duration
	hasBypassed                 bool
	// forwardedUntil is in the future shortly after another node has delivered a frame from the peer.
	forwardedUntil time.Duration
}

func (peer *peer) recordForwardedArrival(now time.Duration) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.forwarding = forwarding{forwardedUntil: now + demandLifetime}
}

// recordForwardedSend dials the peer if a series of frames has lasted too long. Without a working
// gateway it does so only once, because every dial in progress is a handshake at the heal.
func (peer *peer) recordForwardedSend(now time.Duration, isGatewayWorking bool) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.lastSendTime == 0 || now-peer.lastSendTime > pathLifetime {
		peer.awaitingSince, peer.hasBypassed = now, false
	}
	peer.lastSendTime = now
	if peer.hasBypassed && !isGatewayWorking {
		peer.awaitingSince = now
	}
	if now >= peer.demandDeadline && now-peer.awaitingSince > pathLifetime && peer.site.bypassLimiter.Allow() {
		peer.hasBypassed = true
		peer.recordDemand(now)
	}
}
