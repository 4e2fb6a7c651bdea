package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestEverySocketCountsUntilItCloses(t *testing.T) {
	const (
		connectionLimit = 8
		unrouted        = "GET /favicon.ico HTTP/1.1\r\nHost: localhost\r\n\r\n"
		handshake       = "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
	)
	cluster := apitest.NewCluster(1, "fra")
	server := NewServer(Config{Backend: &apitest.Backend{Cluster: cluster}, Logger: slog.New(slog.DiscardHandler)})
	server.connectionLimit = connectionLimit
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	apitest.Serve(t, server, listener)
	var connections []net.Conn
	openConnection := func() net.Conn {
		connections = append(connections, dialAndSend(t, listener.Addr().String(), ""))
		return connections[len(connections)-1]
	}
	expectStatus := func(connection net.Conn, request string, expected int) {
		t.Helper()
		fmt.Fprint(connection, request)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil || response.Body.Close() != nil || response.StatusCode != expected {
			t.Fatalf("connectionCount=%d: got response=%v err=%v, expected status=%d", len(connections), response, err, expected)
		}
	}
	for range connectionLimit {
		connection := openConnection()
		expectStatus(connection, unrouted, http.StatusNotFound)
		expectStatus(connection, handshake, http.StatusSwitchingProtocols)
	}
	expectStatus(openConnection(), unrouted, http.StatusServiceUnavailable)
	waitUntil(t, "the refused connection is closed", func() bool { return server.socketCount.Load() == connectionLimit })

	for range connectionLimit / 4 {
		openConnection()
	}
	excess := openConnection()
	_ = excess.SetReadDeadline(time.Now().Add(readTimeout / 2))
	if _, err := excess.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("err=%v on a silent connection 25%% above the limit, expected EOF", err)
	}

	for _, connection := range connections {
		_ = connection.Close()
	}
	waitUntil(t, "no socket is counted", func() bool { return server.socketCount.Load() == 0 })
	expectStatus(openConnection(), handshake, http.StatusSwitchingProtocols)
}
