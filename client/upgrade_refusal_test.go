package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestEveryUpgradeRefusalSelectsBatches(t *testing.T) {
	for _, statusLine := range []string{"HTTP/1.1 403 Forbidden", "HTTP/1.0 403 Forbidden", "HTTP/1.1 403", "HTTP/1.1 101 Switching Protocols"} {
		server := httptest.NewServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
			if conn, _, err := http.NewResponseController(output).Hijack(); err == nil {
				_, _ = io.WriteString(conn, statusLine+"\r\nContent-Type: text/html\r\n\r\n")
				_ = conn.Close()
			}
		}))
		t.Cleanup(server.Close)
		client := &Client{lifetime: t.Context(), connections: NewConnectionPool(nil)}
		if _, _, err := client.dialStream(server.URL, time.Minute); !errors.Is(err, errNoStream) {
			t.Errorf("statusLine=%q: got err=%v, expected errNoStream", statusLine, err)
		}
	}
}
