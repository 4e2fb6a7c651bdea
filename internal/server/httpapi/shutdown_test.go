package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/apitest"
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

func TestServeReturnsAfterAnEarlierShutdown(t *testing.T) {
	cluster := apitest.NewCluster(1, "fra")
	server := NewServer(Config{Backend: &apitest.Backend{Cluster: cluster}, Logger: slog.New(slog.DiscardHandler)})
	if err := server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	listener, result := apitest.Listen(t, &cluster.Sites[0].Nodes[0]), make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(10 * time.Second):
		t.Error("Serve still accepts connections after Shutdown")
	}
}
