package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// echoServer answers with the caller's address and the request body.
type echoServer struct {
	*httptest.Server
	transport *transport
}

func startEchoServer(t *testing.T) *echoServer {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = io.WriteString(writer, request.RemoteAddr+" "+string(body))
		if string(body) == "stall" {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}
	}))
	echo := &echoServer{server, newTransport(nil)}
	t.Cleanup(server.Close)
	t.Cleanup(echo.transport.close)
	return echo
}

func (server *echoServer) startPost(ctx context.Context, t *testing.T, body string) io.ReadCloser {
	t.Helper()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, strings.NewReader(body))
	response, err := server.transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	return response.Body
}

// getLocalAddress makes a whole exchange, and returns the address of its connection.
func (server *echoServer) getLocalAddress(t *testing.T) string {
	t.Helper()
	body := server.startPost(t.Context(), t, "payload")
	defer body.Close()
	answer, err := io.ReadAll(body)
	address, found := strings.CutSuffix(string(answer), " payload")
	if err != nil || !found {
		t.Fatalf("answer=%q err=%v, expected an echo", answer, err)
	}
	return address
}

func TestConnectionIsReusedOnlyAfterAWholeResponse(t *testing.T) {
	server := startEchoServer(t)
	first := server.getLocalAddress(t)
	if second := server.getLocalAddress(t); second != first {
		t.Errorf("address=%s, expected the idle connection %s", second, first)
	}
	_ = server.startPost(t.Context(), t, "unread").Close()
	if server.getLocalAddress(t) == first {
		t.Error("a connection with an unread response was reused")
	}
}

func TestRequestIsRepeatedIfTheIdleConnectionWasClosed(t *testing.T) {
	server := startEchoServer(t)
	server.getLocalAddress(t)
	server.CloseClientConnections()
	server.getLocalAddress(t)
}

func TestTokenRefusalDoesNotHideARepeatedRequest(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			writer.WriteHeader(http.StatusNoContent)
		case 2:
			panic(http.ErrAbortHandler)
		case 3:
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	client := &Client{http: &http.Client{Transport: newTransport(nil)}}
	if _, err := client.exchangeJSON(t.Context(), server.URL, call{method: http.MethodPost}); err != nil {
		t.Fatal(err)
	}
	if _, err := client.exchangeJSON(t.Context(), server.URL, call{method: http.MethodPost}); !isRetryable(err) {
		t.Errorf("err=%v, expected the failure of the reused connection", err)
	}
}

func TestContextEndsAStalledResponse(t *testing.T) {
	server, cause := startEchoServer(t), errors.New("cause")
	ctx, cancel := context.WithCancelCause(t.Context())
	body := server.startPost(ctx, t, "stall")
	defer body.Close()
	time.AfterFunc(time.Millisecond, func() { cancel(cause) })
	if _, err := io.ReadAll(body); !errors.Is(err, cause) {
		t.Errorf("err=%v, expected the context's cause", err)
	}
}
