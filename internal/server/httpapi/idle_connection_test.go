package httpapi

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

func TestSuspendedConnectionServesRequestsUntilShutdown(t *testing.T) {
	t.Parallel()
	fixture, created := startSecuredFixture(t, io.Discard)
	conn, err := tls.Dial("tcp", fixture.address, created.TLS)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	reader := bufio.NewReader(conn)
	const request = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for round := range 3 {
		_, _ = io.WriteString(conn, request+request[:10])
		for _, rest := range []string{request[10:], ""} { // A request that has begun is not idle.
			if round == 1 && rest != "" {
				time.Sleep(suspendDelay + suspendDelay/4)
			}
			_, _ = io.WriteString(conn, rest)
			response, err := http.ReadResponse(reader, nil)
			if err != nil || response.StatusCode != http.StatusOK || response.Close {
				t.Fatalf("round=%d: response=%+v err=%v", round, response, err)
			}
			_ = response.Body.Close()
		}
		for deadline := time.Now().Add(10 * suspendDelay); fixture.server.http.GetCurrentConcurrency() > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("round=%d: fasthttp still serves the idle connection", round)
			}
		}
	}
	if err := fixture.server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("err=%v after the shutdown, expected EOF", err)
	}
}

func TestSuspendedConnectionClosesAfterItsTimeout(t *testing.T) {
	t.Parallel()
	client, server := net.Pipe()
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	_ = server.SetDeadline(time.Now())
	const timeout = 50 * time.Millisecond
	conn, startedAt := &clientConn{Conn: server, resumer: newResumeListener(t.Context(), nil, timeout), isIdle: true}, time.Now()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || conn.Close() != nil {
		t.Fatalf("err=%v, expected a timeout", err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || time.Since(startedAt) < timeout {
		t.Errorf("err=%v after duration=%v, expected EOF after timeout=%v", err, time.Since(startedAt), timeout)
	}
}
