package transport

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A node dials only a few nodes of each other site, its gateways, which forward to the rest. The
// handshakes after a start or a heal therefore do not grow with the cluster.
//
// If a site's link is in doubt, a second copy goes through a relay: a gateway in a third site. A wrong
// suspicion thus costs duplicates and never a loss, and the switch back after a heal needs no protocol.
// Inside a site, the relay is a third node. journal/gateways.md has the measurements.
const (
	// gatewaysPerSite leaves a connection ready when the first gateway fails.
	gatewaysPerSite = 2
	// extraGatewayInterval spaces the dials to random nodes of a site that has no working gateway.
	extraGatewayInterval = time.Second
	// A destination that gives no response through a gateway for pathLifetime is dialled itself, in case
	// the gateway is at fault. The rate is limited, because an overloaded site looks the same.
	bypassRate  = rate.Limit(2)
	bypassBurst = 4
	// pathLifetime is how long a forwarded frame confirms the path that it took.
	pathLifetime = 600 * time.Millisecond
	// failureHoldTime keeps the relay in use while a link flaps, with one copy per holdCopyInterval.
	failureHoldTime  = time.Second
	holdCopyInterval = pathLifetime / 4
	// Without a confirmed relay, a frame goes through up to maxSearchWidth sites at once. The rate is
	// limited, because a site that is cut off is probed for as long as the cut lasts.
	maxSearchWidth = 3
	searchRate     = rate.Limit(10)
	searchBurst    = 32
	// suspicionThreshold is the number of unresponsive peers at which dials to their site are paced.
	suspicionThreshold = 2
)

// receiveFrame delivers or forwards a payload that arrived from the neighbour sender.
func (transport *Transport) receiveFrame(now time.Duration, sender *peer, header frameHeader, payload []byte, hasNext bool) {
	source := transport.getPeer(header.source)
	if source == nil {
		return
	}
	if sender != source {
		source.recordForwardedArrival(now)
	}
	switch sender.site {
	case source.site:
		// A copy that follows its original shows only that this node or the source was slow.
		if sender.site == transport.ownSite && sender != source {
			if header.flags&flagLinkFailed != 0 {
				source.relayRequestedUntil.Store(int64(now + pathLifetime))
			}
			if !source.isUsable() || source.isRelayRequested(now) {
				source.returnHop.recordArrival(now, sender)
			}
		}
	case transport.ownSite:
		source.returnHop.recordArrival(now, sender)
	default:
		source.site.relay.recordArrival(now, sender)
		source.site.relayedUntil.Store(int64(now + demandLifetime))
		if header.flags&flagLinkFailed != 0 {
			source.site.relayRequestedUntil.Store(int64(now + pathLifetime))
		}
	}
	if header.destination == transport.node {
		transport.receive(source.id, payload, hasNext)
	} else if destination := transport.getPeer(header.destination); destination != nil {
		header = frameHeader{source: source.id, destination: destination.id, flags: header.flags & flagLinkFailed}
		transport.routeFrame(now, destination, header, payload)
		// The relay gets the frame from its own site, and so makes no further copy.
		if sender.site != transport.ownSite && destination.site == transport.ownSite && destination.needsRelay(now) {
			transport.forwardThroughLocalRelay(now, destination, header, payload)
		}
	}
}

// routeFrame sends a frame on its next hop. It cannot loop: it makes at most one hop in the source's
// site, one to a third site, one to the destination's site, and two inside that.
func (transport *Transport) routeFrame(now time.Duration, destination *peer, header frameHeader, payload []byte) {
	if destination.site == transport.ownSite {
		destination.sendFrame(now, header, payload)
		if header.source != transport.node {
			return
		}
		if destination.isUnresponsive.Load() {
			header.flags = flagLinkFailed
		} else if !destination.isRelayRequested(now) {
			return
		}
		transport.sendThroughLocalRelay(now, destination, header, payload)
		return
	}
	if !transport.hasDialledGateways.Swap(true) {
		transport.dialAllGateways(now)
	}
	nextHop := transport.selectNextHop(now, destination, header.source)
	nextHop.sendFrame(now, header, payload)
	if header.source.GetSiteIndex() != transport.ownSite.index {
		transport.messagesRelayed.Add(1)
		return
	}
	site := destination.site
	switch {
	case nextHop.isUnresponsive.Load() || site.unresponsivePeerCount.Load() > 0:
		site.failedUntil.Store(int64(now + failureHoldTime))
		header.flags = flagLinkFailed
	case int64(now) < site.relayRequestedUntil.Load():
	// The link works again, or was only slow. These copies merely keep the relay known.
	case int64(now) >= site.failedUntil.Load() || !site.holdLimiter.Allow():
		return
	}
	transport.sendThroughRelays(now, site, header, payload)
}

// selectNextHop returns the neighbour that gets a frame for another site.
func (transport *Transport) selectNextHop(now time.Duration, destination *peer, source topology.NodeID) *peer {
	// A response that retraces its request depends on no further node, and carries the acknowledgements.
	if neighbour := destination.returnHop.getNeighbour(now); neighbour != nil && source == transport.node && !neighbour.isRelayRequested(now) {
		return neighbour
	}
	gateway := transport.selectGateway(now, destination.site)
	if gateway == nil || destination.isUsable() {
		return destination
	}
	destination.recordForwardedSend(now, gateway.isUsable())
	return gateway
}

// sendThroughRelays sends copies of a frame for site through other sites.
func (transport *Transport) sendThroughRelays(now time.Duration, site *siteLink, header frameHeader, payload []byte) {
	if relay := site.relay.getNeighbour(now); relay != nil {
		relay.sendFrame(now, header, payload)
		return
	}
	if !site.searchLimiter.Allow() {
		return
	}
	sites, firstIndex, copyCount := transport.layout.Load().sites, site.searchCount.Add(1), 0
	for offset := range uint32(len(sites)) {
		third := sites[(firstIndex+offset)%uint32(len(sites))]
		if third == site || third == transport.ownSite || copyCount == maxSearchWidth {
			continue
		}
		if relay := transport.selectGateway(now, third); relay != nil {
			relay.sendFrame(now, header, payload)
			copyCount++
		}
	}
}

// sendThroughLocalRelay sends a copy of a frame for a silent node of this site through a third one.
// Until a frame has come back that way, the copies are rare, because the destination has usually stopped.
func (transport *Transport) sendThroughLocalRelay(now time.Duration, destination *peer, header frameHeader, payload []byte) {
	if relay := destination.returnHop.getNeighbour(now); relay != nil {
		relay.sendFrame(now, header, payload)
		return
	}
	site, nextSearch := transport.ownSite, destination.nextSearchTime.Load()
	if int64(now) < nextSearch || !destination.nextSearchTime.CompareAndSwap(nextSearch, int64(now+holdCopyInterval)) || !site.searchLimiter.Allow() {
		return
	}
	if relay := transport.selectLocalRelay(destination, int(destination.searchCount.Add(1)%math.MaxInt32)); relay != nil {
		relay.sendFrame(now, header, payload)
	}
}

// forwardThroughLocalRelay sends a copy of another site's frame through a third node of this site. Responses do not return
// this way, so no search could end. Every frame goes to one relay, because a path that delivers only some would keep the
// source from dialling the destination.
func (transport *Transport) forwardThroughLocalRelay(now time.Duration, destination *peer, header frameHeader, payload []byte) {
	if relay := cmp.Or(destination.returnHop.getNeighbour(now), transport.selectLocalRelay(destination, 0)); relay != nil {
		relay.sendFrame(now, header, payload)
	}
}

// selectLocalRelay returns the first responsive node of this site from firstIndex on, other than destination, or nil.
func (transport *Transport) selectLocalRelay(destination *peer, firstIndex int) *peer {
	candidates := transport.layout.Load().gatewayOrders[transport.ownSite.index]
	for offset := range candidates {
		if relay := candidates[(firstIndex+offset)%len(candidates)]; relay != destination && !relay.isUnresponsive.Load() {
			return relay
		}
	}
	return nil
}

// selectGateway keeps the gateways of a site connected, and returns the first that works and is not slow,
// or else the first node there that has a working connection, or else the first gateway. The order starts at this
// node's own index, which spreads the load. In sites of equal size it also connects each pool's brokers directly.
func (transport *Transport) selectGateway(now time.Duration, site *siteLink) *peer {
	candidates := transport.layout.Load().gatewayOrders[site.index]
	if len(candidates) == 0 {
		return nil
	}
	gatewayCount, areAllUnresponsive := min(gatewaysPerSite, len(candidates)), true
	for _, gateway := range candidates[:gatewayCount] {
		gateway.keepConnected(now)
		areAllUnresponsive = areAllUnresponsive && gateway.isUnresponsive.Load()
	}
	for _, gateway := range candidates[:gatewayCount] {
		if !gateway.isSlow(now) && gateway.isUsable() {
			return gateway
		}
	}
	for _, candidate := range candidates {
		if candidate.isUsable() {
			return candidate
		}
	}
	if others := candidates[gatewayCount:]; areAllUnresponsive && len(others) > 0 && site.extraGatewayLimiter.Allow() {
		others[rand.N(len(others))].keepConnected(now)
	}
	return candidates[0]
}

// dialAllGateways connects ahead of any failure, which takes a whole handshake off the time to switch.
func (transport *Transport) dialAllGateways(now time.Duration) {
	for _, site := range transport.layout.Load().sites {
		if site != transport.ownSite {
			transport.selectGateway(now, site)
		}
	}
}

// orderGateways returns a site's peers around its ring, from the index of node.
func orderGateways(sitePeers []*peer, node topology.NodeID) (ordered []*peer) {
	for offset := range sitePeers {
		if candidate := sitePeers[(node.GetIndex()+offset)%len(sitePeers)]; candidate != nil {
			ordered = append(ordered, candidate)
		}
	}
	return ordered
}
