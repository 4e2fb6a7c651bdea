package rawio

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
)

// scriptedListener returns one of its results, without a connection, from each Accept.
type scriptedListener struct {
	net.Listener
	results []error
}

func (*scriptedListener) Addr() net.Addr { return &net.TCPAddr{} }

func (listener *scriptedListener) Accept() (_ net.Conn, err error) {
	err, listener.results = listener.results[0], listener.results[1:]
	return nil, err
}

func TestAcceptFailsOnlyAfterClose(t *testing.T) {
	scripted := &scriptedListener{results: []error{syscall.ENOBUFS, syscall.EMFILE, syscall.EPROTO, nil, syscall.ENOMEM, net.ErrClosed}}
	listener := NewRetryingListener(scripted, slog.New(slog.DiscardHandler))
	for _, expected := range []error{nil, net.ErrClosed} {
		if _, err := listener.Accept(); !errors.Is(err, expected) {
			t.Fatalf("err=%v, expected %v", err, expected)
		}
	}
}
