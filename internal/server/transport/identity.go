package transport

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A replaced machine has the same node id, and perhaps the same configuration and certificate, as its successor. The node is
// therefore the process that responds at the configured address. Any other is a former process.

const (
	// verificationRate spreads the additional handshakes of a cluster's start.
	verificationRate = rate.Limit(20)
	// verificationInterval is the least time between two verifications of one peer.
	verificationInterval = time.Second
	maxFormerProcesses   = 8
)

// processID is drawn at a transport's start. It is never 0.
type processID uint64

func newProcessID() processID { return processID(rand.Uint64() | 1) }

// identity is guarded by the peer's mutex.
type identity struct {
	// addressOwner last responded at the configured address, or is 0.
	addressOwner processID
	// formerProcesses were connected before another process responded there.
	formerProcesses []processID
	isVerifying     bool
}

// admitProcess trusts an unknown process until its verification has ended, so that a restarted node waits for nothing.
// It requires the mutex.
func (peer *peer) admitProcess(process processID, isDialled bool) bool {
	if isDialled {
		peer.setAddressOwner(process)
	}
	if process != peer.addressOwner || len(peer.listUnverifiedProcesses()) > 0 {
		peer.startVerifying() // Also for a former process, to which the address may have moved.
	}
	return !slices.Contains(peer.formerProcesses, process)
}

func (peer *peer) setAddressOwner(process processID) {
	peer.addressOwner = process
	peer.formerProcesses = slices.DeleteFunc(peer.formerProcesses, func(former processID) bool { return former == process })
}

// forgetAddressOwner follows a change of the configured address.
func (peer *peer) forgetAddressOwner() {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if peer.addressOwner, peer.formerProcesses = 0, nil; peer.current != nil {
		peer.startVerifying()
	}
}

// listUnverifiedProcesses requires the mutex.
func (peer *peer) listUnverifiedProcesses() (processes []processID) {
	for _, open := range []*connection{peer.dialled, peer.accepted} {
		if open != nil && open.process != peer.addressOwner {
			processes = append(processes, open.process)
		}
	}
	return slices.Compact(processes)
}

// startVerifying requires the mutex.
func (peer *peer) startVerifying() {
	if !peer.isVerifying {
		peer.isVerifying = true
		peer.transport.goroutines.Go(peer.verifyProcesses)
	}
}

func (peer *peer) verifyProcesses() {
	transport := peer.transport
	for isVerifying := true; isVerifying && transport.verificationLimiter.Wait(transport.lifetime) == nil; {
		// A process that connects later may have succeeded the one that responds.
		peer.mutex.Lock()
		candidates, address := peer.listUnverifiedProcesses(), transport.getNode(peer.id).PeerAddress
		peer.mutex.Unlock()
		if owner, err := peer.queryAddressOwner(); err == nil {
			peer.dropFormerProcesses(candidates, address, owner)
		}
		isOpen := transport.sleepFor(verificationInterval)

		peer.mutex.Lock()
		isVerifying = isOpen && len(peer.listUnverifiedProcesses()) > 0
		peer.isVerifying = isVerifying
		peer.mutex.Unlock()
	}
}

// queryAddressOwner abandons its handshake before the last message, so that it replaces no connection.
func (peer *peer) queryAddressOwner() (processID, error) {
	ctx, cancel := context.WithTimeout(peer.transport.lifetime, acceptTimeout)
	defer cancel()
	conn, err := peer.dialAddress(ctx)
	if err != nil {
		return 0, err
	}
	connection, err := peer.transport.newConnection(conn)
	if err != nil {
		return 0, err
	}
	defer connection.closeGracefully()
	var received endpoint
	err = connection.runHandshake(ctx, func() error {
		if err := peer.transport.exchangeHellos(connection, peer.id); err != nil {
			return err
		}
		return binary.Read(connection.stream, binary.LittleEndian, &received)
	})
	return received.Process, err
}

func (peer *peer) dropFormerProcesses(candidates []processID, address string, owner processID) {
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	if address != peer.transport.getNode(peer.id).PeerAddress {
		return
	}
	peer.formerProcesses = append(peer.formerProcesses, candidates...)
	peer.setAddressOwner(owner)
	peer.formerProcesses = peer.formerProcesses[max(0, len(peer.formerProcesses)-maxFormerProcesses):]
	for _, open := range []*connection{peer.dialled, peer.accepted} {
		if open != nil && slices.Contains(peer.formerProcesses, open.process) {
			peer.transport.logger.Warn("ignoring a second process of a peer; stop the machine that was replaced",
				"peer", peer.getName(), "peer_address", address, "ignored_address", open.socket.RemoteAddr().String())
			open.discardAndClose()
			peer.removeConnection(open)
		}
	}
}

// serveFormerProcess exchanges only what stops a retired shard. It closes the connection when ctx ends.
func (peer *peer) serveFormerProcess(ctx context.Context, connection *connection) {
	transport := peer.transport
	defer connection.discardAndClose()
	defer context.AfterFunc(ctx, connection.discardAndClose)()
	isAnswered := false
	_ = frameDecoder{reportProgress: func() {}, handleFrame: func(header frameHeader, payload []byte, _ bool) {
		if header.source != peer.id || len(payload) == 0 || transport.answerFormerProcess == nil {
			return
		}
		if answer := transport.answerFormerProcess(peer.id, payload); answer != nil && !isAnswered {
			isAnswered = true
			connection.writeFrames(appendFrame(nil, frameHeader{source: transport.node, destination: peer.id}, answer))
		}
	}}.decodeStream(connection.stream)
}
