package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/server/rawio"
)

const (
	// These bound what unauthenticated connections can occupy.
	maxConcurrentHandshakes = 1024
	acceptTimeout           = 10 * time.Second
	// minHandshakeLifetime is the time for which a handshake keeps its slot although a newer connection needs it.
	minHandshakeLifetime = 250 * time.Millisecond
)

// handshakeSlot describes an accepted connection. Slots are reused in turn, so connections that never complete their
// handshakes cannot keep a peer waiting for acceptTimeout.
type handshakeSlot struct {
	acceptedAt time.Time
	cancel     context.CancelFunc
	done       chan struct{} // Closed once the connection has been adopted or closed.
}

// evictHandshake returns once the slot is free.
func (slot handshakeSlot) evictHandshake() {
	if slot.done != nil {
		timer := time.AfterFunc(time.Until(slot.acceptedAt.Add(minHandshakeLifetime)), slot.cancel)
		<-slot.done
		timer.Stop()
	}
}

// getHandshakeLimit leaves three quarters of the descriptors to clients, and most of the rest to the disk and the
// authenticated peers.
func getHandshakeLimit() int { return min(maxConcurrentHandshakes, rawio.GetDescriptorLimit()/16) }

func (transport *Transport) acceptConnections() {
	slots := make([]handshakeSlot, getHandshakeLimit())
	logLimiter := rate.Sometimes{Interval: time.Second}
	listener := rawio.NewRetryingListener(transport.listener, transport.logger)
	for index := 0; ; index = (index + 1) % len(slots) {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		slots[index].evictHandshake()
		ctx, cancel := context.WithTimeout(transport.lifetime, acceptTimeout)
		done := make(chan struct{})
		slots[index] = handshakeSlot{acceptedAt: time.Now(), cancel: cancel, done: done}
		transport.goroutines.Go(func() {
			defer close(done)
			defer cancel()
			if err := transport.admitConnection(ctx, conn); err != nil && !isAbandonedDial(err) {
				logLimiter.Do(func() {
					transport.logger.Warn("peer connection rejected", "address", conn.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

func (transport *Transport) admitConnection(ctx context.Context, conn net.Conn) error {
	connection, err := transport.newConnection(conn)
	if err != nil {
		return err
	}
	var source *peer
	err = connection.runHandshake(ctx, func() (err error) {
		source, err = transport.acceptHandshake(connection)
		return err
	})
	if err == nil && !source.adoptConnection(&source.accepted, connection) {
		source.serveFormerProcess(ctx, connection)
	}
	return err
}

// isAbandonedDial recognizes the normal end of an overlapping or timed-out attempt.
func isAbandonedDial(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, context.Canceled)
}
