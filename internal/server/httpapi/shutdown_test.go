package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"
)

func TestShutdownDoesNotWaitForUnusedConnections(t *testing.T) {
	fixture, created := startSecuredFixture(t, io.Discard)
	beforeHandshake, err := net.Dial("tcp", fixture.address)
	if err != nil {
		t.Fatal(err)
	}
	defer beforeHandshake.Close()
	afterHandshake, err := tls.Dial("tcp", fixture.address, created.TLS)
	if err != nil {
		t.Fatal(err)
	}
	defer afterHandshake.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := fixture.server.Shutdown(ctx); err != nil {
		t.Error(err)
	}
}
