// Package transport carries datagrams between the nodes of a cluster over TCP.
//
// A payload may be lost, duplicated or reordered, but is never altered; the layers above retransmit.
// Connections are dialled on first use and kept: to any node of the local site, and to a few gateways
// in each other site. While traffic flows, an unresponsive connection is detected, bypassed and redialled.
package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/base/resolver"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
)

// Config holds the arguments of New.
type Config struct {
	Cluster *topology.Cluster
	Node    topology.NodeID
	// Listener is a TCP listener on the node's peer address. The transport closes it.
	Listener net.Listener
	// Credentials enables mutual TLS. It is nil for plaintext.
	Credentials *credentials.Store
	// Emulator is nil outside dev clusters.
	Emulator *emulation.Table
	Logger   *slog.Logger
	// Receive is called concurrently, from one goroutine per connection. It may block, which applies
	// back-pressure. The payload is valid only during the call. If hasNext is set, another call normally follows at once.
	Receive func(from topology.NodeID, payload []byte, hasNext bool)
	// ReportDisconnect, unless nil, is called when the other end has closed a peer's last connection,
	// after that connection's last Receive.
	ReportDisconnect func(peer topology.NodeID)
	// AnswerFormerProcess replaces Receive for a process that has the peer's id, but not its configured address. Unless it
	// returns nil, that process gets the result as a payload. It may be nil.
	AnswerFormerProcess func(peer topology.NodeID, payload []byte) []byte
	// GetClusterVersion is called concurrently, in each handshake.
	GetClusterVersion func() protocol.Version

	// dialContext, unless nil, replaces TCP in a test.
	dialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Counters are cumulative since New.
type Counters struct {
	// MessagesSent counts writes of one or more frames, including bare acknowledgements and relayed frames.
	MessagesSent uint64
	BytesSent    uint64
	// MessagesRelayed counts the frames that this node relayed between two other sites.
	MessagesRelayed uint64
	// MessagesDropped counts frames that met a full queue or expired while no connection existed.
	MessagesDropped uint64
	Dials           uint64
}

// Transport is one node's endpoint. It is safe for concurrent use.
type Transport struct {
	node             topology.NodeID
	hello            hello
	listener         net.Listener
	credentials      *credentials.Store
	emulator         *emulation.Table
	logger           *slog.Logger
	receive          func(from topology.NodeID, payload []byte, hasNext bool)
	reportDisconnect func(peer topology.NodeID)

	process             processID
	answerFormerProcess func(peer topology.NodeID, payload []byte) []byte
	getClusterVersion   func() protocol.Version
	dialContext         func(ctx context.Context, network, address string) (net.Conn, error)

	startTime  time.Time
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	ownSite *siteLink
	layout  atomic.Pointer[layout]
	// hasDialledGateways is set by the first message to another site.
	hasDialledGateways atomic.Bool
	isMachineBusy      atomic.Bool
	// absenceLogLimiter is shared by the peers that have never been connected, and timeoutLogLimiter by the others.
	absenceLogLimiter, timeoutLogLimiter *rate.Limiter
	redialLimiter, verificationLimiter   *rate.Limiter
	tickRequests                         protocol.Wakeup

	messagesSent, bytesSent, messagesRelayed, messagesDropped, dials atomic.Uint64
}

// layout is an immutable view of the cluster.
type layout struct {
	cluster *topology.Cluster
	sites   []*siteLink
	// peers is indexed by site and node. The local node and removed nodes are nil.
	peers [][]*peer
	// gatewayOrders lists each site's peers in order of preference as a gateway.
	gatewayOrders [][]*peer
}

func (layout *layout) rangePeers(yield func(*peer) bool) {
	for _, sitePeers := range layout.peers {
		for _, peer := range sitePeers {
			if peer != nil && !yield(peer) {
				return
			}
		}
	}
}

// New starts accepting connections. It dials nothing until the first Send.
func New(config Config) *Transport {
	transport := &Transport{
		node:             config.Node,
		hello:            buildHello(config.Cluster, config.Node),
		listener:         config.Listener,
		credentials:      config.Credentials,
		emulator:         config.Emulator,
		logger:           config.Logger,
		receive:          config.Receive,
		reportDisconnect: config.ReportDisconnect,
		tickRequests:     make(protocol.Wakeup, 1),
		startTime:        time.Now(),
		redialLimiter:    rate.NewLimiter(redialRate, redialBurst),

		process:             newProcessID(),
		verificationLimiter: rate.NewLimiter(verificationRate, 1),
		answerFormerProcess: config.AnswerFormerProcess,
		getClusterVersion:   config.GetClusterVersion,
	}
	if transport.dialContext = config.dialContext; config.dialContext == nil {
		transport.dialContext = (&resolver.Dialer{KeepAlive: -1}).DialContext
	}
	transport.absenceLogLimiter = rate.NewLimiter(rate.Every(absenceLogInterval), 1)
	transport.timeoutLogLimiter = rate.NewLimiter(rate.Every(time.Second), timeoutLogBurst)
	transport.lifetime, transport.cancel = context.WithCancel(context.Background())
	transport.ownSite = newSiteLink(config.Node.GetSiteIndex())
	transport.layout.Store(&layout{})
	transport.SetCluster(config.Cluster)
	transport.goroutines.Go(transport.acceptConnections)
	transport.goroutines.Go(transport.runTimers)
	return transport
}

// Send transmits a copy of payload to another node, or drops it. It never blocks. Payloads that are
// empty or larger than MaxPayloadSize are not delivered.
func (transport *Transport) Send(to topology.NodeID, payload []byte) {
	destination := transport.getPeer(to)
	if destination == nil || len(payload) > MaxPayloadSize {
		transport.messagesDropped.Add(1)
		return
	}
	transport.routeFrame(transport.getNow(), destination, frameHeader{source: transport.node, destination: to}, payload)
}

// SetCluster switches to a legal successor of the current layout, and disconnects removed nodes.
// Calls must not overlap.
func (transport *Transport) SetCluster(cluster *topology.Cluster) {
	next := &layout{cluster: cluster, sites: transport.layout.Load().sites, peers: make([][]*peer, len(cluster.Sites))}
	for index := len(next.sites); index < len(cluster.Sites); index++ {
		site := transport.ownSite
		if index != site.index {
			site = newSiteLink(index)
			site.roundTrip.Store(int64(assumedRoundTrip))
		}
		next.sites = append(next.sites, site)
	}
	for _, id := range cluster.ListNodes() {
		entry := transport.getPeer(id)
		if id == transport.node || cluster.GetNode(id).IsRemoved() {
			entry = nil
		} else if entry == nil {
			entry = &peer{transport: transport, id: id, site: next.sites[id.GetSiteIndex()]}
		}
		next.peers[id.GetSiteIndex()] = append(next.peers[id.GetSiteIndex()], entry)
	}
	for _, sitePeers := range next.peers {
		next.gatewayOrders = append(next.gatewayOrders, orderGateways(sitePeers, transport.node))
	}
	previous := transport.layout.Swap(next)
	for peer := range previous.rangePeers {
		if transport.getPeer(peer.id) == nil {
			peer.closePermanently()
		} else if previous.cluster.GetNode(peer.id).PeerAddress != cluster.GetNode(peer.id).PeerAddress {
			peer.forgetAddressOwner()
		}
	}
}

// GetLinks describes the path to each neighbour that is connected, relayed, or failing to respond. A path
// is judged only while it is in use: an idle connection counts as reachable, and a failed path that
// has no traffic is omitted.
func (transport *Transport) GetLinks() []protocol.LinkStatus {
	var links []protocol.LinkStatus
	now := transport.getNow()
	for peer := range transport.layout.Load().rangePeers {
		if status, isKnown := peer.getStatus(now); isKnown {
			links = append(links, status)
		}
	}
	return links
}

// GetCounters returns the traffic counters.
func (transport *Transport) GetCounters() Counters {
	return Counters{
		MessagesSent:    transport.messagesSent.Load(),
		BytesSent:       transport.bytesSent.Load(),
		MessagesRelayed: transport.messagesRelayed.Load(),
		MessagesDropped: transport.messagesDropped.Load(),
		Dials:           transport.dials.Load(),
	}
}

// Close closes the listener and every connection, and waits for running Receive calls.
func (transport *Transport) Close() {
	transport.cancel()
	transport.tickRequests.Signal()
	_ = transport.listener.Close()
	for peer := range transport.layout.Load().rangePeers {
		peer.closePermanently()
	}
	transport.goroutines.Wait()
}

func (transport *Transport) getNow() time.Duration { return time.Since(transport.startTime) }

func (transport *Transport) getNode(id topology.NodeID) *topology.Node {
	return transport.layout.Load().cluster.GetNode(id)
}

func (transport *Transport) getPeer(id topology.NodeID) *peer {
	peers := transport.layout.Load().peers
	if id.GetSiteIndex() >= len(peers) || id.GetIndex() >= len(peers[id.GetSiteIndex()]) {
		return nil
	}
	return peers[id.GetSiteIndex()][id.GetIndex()]
}

// sleepFor returns false once the transport is closed.
func (transport *Transport) sleepFor(duration time.Duration) bool {
	select {
	case <-transport.lifetime.Done():
	case <-time.After(duration):
	}
	return transport.lifetime.Err() == nil // Both cases may be ready.
}

// runTimers serves all peers from one ticker, so that sending a message arms no timer. It stops while none needs it.
func (transport *Transport) runTimers() {
	for range transport.tickRequests {
		if !transport.sleepFor(tickInterval - transport.getNow()%tickInterval) {
			return
		}
		now := transport.getNow()
		for peer := range transport.layout.Load().rangePeers {
			if peer.needsTick.Swap(false) {
				peer.advanceTimers(now)
			}
		}
	}
}

// readConnection delivers the frames of an adopted connection until it fails.
func (transport *Transport) readConnection(sender *peer, connection *connection) {
	err := frameDecoder{
		reportProgress: sender.recordProgress,
		handleFrame: func(header frameHeader, payload []byte, hasNext bool) {
			now := transport.getNow()
			sender.beginDelivery(now, connection, header)
			if len(payload) > 0 {
				transport.receiveFrame(now, sender, header, payload, hasNext)
			}
			sender.deliveryCount.Add(-1)
		},
	}.decodeStream(connection.stream)
	if sender.dropConnection(connection, err) && transport.reportDisconnect != nil {
		transport.reportDisconnect(sender.id)
	}
}
