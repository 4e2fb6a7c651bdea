package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

// Linux doubles a configured size, and grows only a buffer that has none.
func TestExportConnectionHasFixedReceiveBuffer(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	conn, err := newTransportSet(nil).exports.DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if size, err := syscall.GetsockoptInt(int(file.Fd()), syscall.SOL_SOCKET, syscall.SO_RCVBUF); err != nil || size != 64<<10 {
		t.Errorf("got SO_RCVBUF=%d and err=%v, expected 65536", size, err)
	}
}
