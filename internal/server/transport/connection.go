package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

var protocolMagic = [4]byte{'E', 'S', 'C', 'P'}

// hello is the first message in each direction, after the TLS handshake if there is one. Its layout is the same in all versions.
type hello struct {
	Magic       [4]byte
	Versions    versionOffer
	ClusterHash uint64
	// LayoutHash covers what id routing depends on. Nodes that disagree on it could decide one id twice.
	LayoutHash  uint64
	Source      topology.NodeID
	Destination topology.NodeID
}

// connection is the stack of layers on one TCP connection. Both ends send on it.
type connection struct {
	socket *queuedSocket
	// link is socket, under emulation if there is any.
	link net.Conn
	// stream is link, under TLS if there is any.
	stream net.Conn
	// hasIntermediary is set if the two ends see different source addresses, as behind a TCP proxy or NAT.
	hasIntermediary bool
	// process is that of the other end.
	process processID
	coalescer
}

func (transport *Transport) newConnection(conn net.Conn) (*connection, error) {
	socket, err := newQueuedSocket(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	var link net.Conn = socket
	if transport.emulator != nil {
		link = transport.emulator.WrapConn(socket, transport.node.GetSiteIndex())
	}
	return &connection{socket: socket, link: link, stream: link}, nil
}

func (connection *connection) writeFrames(frames []byte) {
	connection.socket.setCorked(true)
	_, _ = connection.stream.Write(frames) // The reader handles a broken connection.
	connection.socket.setCorked(false)
}

// closeGracefully lets the kernel deliver what it has accepted.
func (connection *connection) closeGracefully() { _ = connection.link.Close() }

// discardAndClose also drops the kernel's send buffer, so that no stale backlog follows a heal.
func (connection *connection) discardAndClose() {
	_ = connection.socket.SetLinger(0)
	connection.closeGracefully()
}

// runHandshake closes the connection if handshake fails or ctx ends first.
func (connection *connection) runHandshake(ctx context.Context, handshake func() error) error {
	stop := context.AfterFunc(ctx, connection.discardAndClose)
	err := handshake()
	if !stop() {
		return fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		connection.closeGracefully()
		return fmt.Errorf("handshake: %w", err)
	}
	return nil
}

// initiateHandshake is the dialler's side: hello, the acceptor's hello, and the endpoints.
func (transport *Transport) initiateHandshake(connection *connection, peerID topology.NodeID) error {
	if err := transport.exchangeHellos(connection, peerID); err != nil {
		return err
	}
	return transport.exchangeEndpoints(connection, connection.socket.LocalAddr())
}

func (transport *Transport) exchangeHellos(connection *connection, peerID topology.NodeID) error {
	if transport.credentials != nil {
		connection.stream = tls.Client(connection.link, transport.credentials.GetPeerConfig(transport.getNode(peerID).Name))
	}
	if err := transport.writeHello(connection, peerID); err != nil {
		return err
	}
	var received hello
	if err := binary.Read(connection.stream, binary.LittleEndian, &received); err != nil {
		return err
	}
	if err := transport.checkHello(received); err != nil {
		return err
	}
	if received.Source != peerID {
		return fmt.Errorf("node id=%#x responded, expected id=%#x", received.Source, peerID)
	}
	return nil
}

// endpoint is the second message in each direction.
type endpoint struct {
	// SourceHash is that of the dialler's address as the sender sees it.
	SourceHash uint64
	Process    processID
}

// exchangeEndpoints sets hasIntermediary and process.
func (transport *Transport) exchangeEndpoints(connection *connection, source net.Addr) error {
	sent, received := endpoint{xxhash.Sum64String(source.String()), transport.process}, endpoint{}
	if err := binary.Write(connection.stream, binary.LittleEndian, sent); err != nil {
		return err
	}
	err := binary.Read(connection.stream, binary.LittleEndian, &received)
	connection.hasIntermediary, connection.process = received.SourceHash != sent.SourceHash, received.Process
	return err
}

// acceptHandshake is the acceptor's side. It returns the authenticated peer.
func (transport *Transport) acceptHandshake(connection *connection) (*peer, error) {
	if transport.credentials != nil {
		connection.stream = tls.Server(connection.link, transport.credentials.GetPeerConfig(""))
	}
	var received hello
	if err := binary.Read(connection.stream, binary.LittleEndian, &received); err != nil {
		return nil, err
	}
	// Responding before checking lets the dialler log the cause of a mismatch too.
	if err := errors.Join(transport.writeHello(connection, received.Source), transport.checkHello(received)); err != nil {
		return nil, err
	}
	source := transport.getPeer(received.Source)
	if source == nil {
		return nil, fmt.Errorf("node id=%#x is removed, or not in this node's configuration", received.Source)
	}
	if secured, isTLS := connection.stream.(*tls.Conn); isTLS {
		if err := credentials.VerifyPeerName(secured.ConnectionState(), transport.getNode(source.id).Name); err != nil {
			return nil, err
		}
	}
	// A node that resumes from a pause accepts dials that were abandoned long ago. They never send their endpoint,
	// so they cannot replace a live connection.
	return source, transport.exchangeEndpoints(connection, connection.socket.RemoteAddr())
}

func (transport *Transport) writeHello(connection *connection, destination topology.NodeID) error {
	message := transport.hello
	message.Destination, message.Versions = destination, transport.makeVersionOffer()
	message.LayoutHash = transport.hashLayout(destination)
	return binary.Write(connection.stream, binary.LittleEndian, message)
}

func (transport *Transport) checkHello(received hello) error {
	versionErr := transport.makeVersionOffer().checkPeer(received.Versions)
	switch expected := transport.hello; {
	case received.Magic != expected.Magic:
		return fmt.Errorf("magic=%q is not the peer protocol, or only one side uses TLS", received.Magic[:])
	case versionErr != nil:
		return versionErr
	case received.ClusterHash != expected.ClusterHash:
		return errors.New("the peer has another cluster_id")
	case received.LayoutHash != transport.hashLayout(received.Source):
		return errors.New("the peer's configuration has other sites, shards, brokers, initial hosts or replicas")
	case received.Destination != transport.node:
		return fmt.Errorf("the peer addressed node id=%#x, but this is id=%#x", received.Destination, transport.node)
	}
	return nil
}

func (transport *Transport) hashLayout(peer topology.NodeID) uint64 {
	return transport.layout.Load().cluster.HashLayout(transport.node.GetSiteIndex(), peer.GetSiteIndex())
}

func buildHello(cluster *topology.Cluster, node topology.NodeID) hello {
	return hello{
		Magic:       protocolMagic,
		ClusterHash: xxhash.Sum64String(cluster.ID),
		Source:      node,
	}
}
