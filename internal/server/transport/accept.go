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
)

func (transport *Transport) acceptConnections() {
	// Clients may use three quarters of the descriptors, and the disk and the authenticated peers need most of the rest.
	permits := make(chan struct{}, min(maxConcurrentHandshakes, rawio.GetDescriptorLimit()/16))
	logLimiter := rate.Sometimes{Interval: time.Second}
	listener := rawio.NewRetryingListener(transport.listener, transport.logger)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		permits <- struct{}{}
		transport.goroutines.Go(func() {
			defer func() { <-permits }()
			if err := transport.admitConnection(conn); err != nil && !isAbandonedDial(err) {
				logLimiter.Do(func() {
					transport.logger.Warn("peer connection rejected", "address", conn.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

func (transport *Transport) admitConnection(conn net.Conn) error {
	connection, err := transport.newConnection(conn)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(transport.lifetime, acceptTimeout)
	defer cancel()
	var source *peer
	err = connection.runHandshake(ctx, func() (err error) {
		source, err = transport.answerHandshake(connection)
		return err
	})
	if err == nil {
		source.adoptConnection(&source.accepted, connection)
	}
	return err
}

// isAbandonedDial recognizes the normal end of an overlapping or timed-out attempt.
func isAbandonedDial(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, context.Canceled)
}
