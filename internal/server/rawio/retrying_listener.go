package rawio

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	minAcceptDelay = time.Millisecond
	maxAcceptDelay = 100 * time.Millisecond
)

type retryingListener struct {
	net.Listener
	logger     *slog.Logger
	logLimiter rate.Sometimes
}

// NewRetryingListener returns a listener whose Accept fails only after Close. Any other error, such as
// ENOBUFS, EMFILE or a queued connection's EPROTO, leaves the socket usable.
func NewRetryingListener(listener net.Listener, logger *slog.Logger) net.Listener {
	return &retryingListener{Listener: listener, logger: logger, logLimiter: rate.Sometimes{Interval: time.Second}}
}

func (listener *retryingListener) Accept() (net.Conn, error) {
	for delay := minAcceptDelay; ; delay = min(2*delay, maxAcceptDelay) {
		conn, err := listener.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
		listener.logLimiter.Do(func() {
			listener.logger.Error("cannot accept a connection; retrying", "address", listener.Addr().String(), "error", err)
		})
		time.Sleep(delay)
	}
}
