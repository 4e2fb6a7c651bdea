package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestProbeTimesOutEachRoundTripOfANewConnection(t *testing.T) {
	for roundTrip, expectsTimeout := range map[time.Duration]bool{minProbeTimeout * 4 / 5: false, minProbeTimeout * 6 / 5: true} {
		fakeclock.RunTest(t, func(t *testing.T) {
			client := newClient(Config{}, nil)
			defer client.Close()
			client.connections.current.Load().probes.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
				trace := httptrace.ContextClientTrace(ctx)
				if time.Sleep(roundTrip); trace != nil {
					trace.ConnectDone("tcp", "", nil)
				}
				if time.Sleep(roundTrip); trace != nil {
					trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
				}
				time.Sleep(roundTrip)
				return nil, net.ErrClosed
			}
			if err := client.probeNode(t.Context(), "https://127.0.0.1", minProbeTimeout); errors.Is(err, context.DeadlineExceeded) != expectsTimeout {
				t.Errorf("roundTrip=%v: got err=%v, expectsTimeout=%t", roundTrip, err, expectsTimeout)
			}
			time.Sleep(3 * roundTrip)
		})
	}
}

// Behind a nearby TCP proxy, the TLS handshake also waits for the proxy's own connection.
func TestProbeAllowsForTheObservedHandshake(t *testing.T) {
	checkProbeAfterHandshake(t, minProbeTimeout*6/5, time.Minute, net.ErrClosed)
}

func TestHandshakeWithAPausedNodeDoesNotDisableProbes(t *testing.T) {
	checkProbeAfterHandshake(t, 3*minProbeTimeout, time.Minute, context.DeadlineExceeded)
	checkProbeAfterHandshake(t, minProbeTimeout*6/5, minProbeTimeout, context.DeadlineExceeded)
}

func checkProbeAfterHandshake(t *testing.T, handshakeDuration, callTimeout time.Duration, expected error) {
	fakeclock.RunTest(t, func(t *testing.T) {
		client := newClient(Config{}, nil)
		defer client.Close()
		transports := client.connections.current.Load()
		transports.calls.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			trace := httptrace.ContextClientTrace(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
				ConnectDone: func(string, string, error) {}, TLSHandshakeStart: func() {}, TLSHandshakeDone: func(tls.ConnectionState, error) {},
			}))
			trace.ConnectDone("tcp", "", nil)
			trace.TLSHandshakeStart()
			time.Sleep(handshakeDuration)
			trace.TLSHandshakeDone(tls.ConnectionState{}, nil)
			return nil, net.ErrClosed
		}
		transports.probes.DialContext = transports.calls.DialContext
		client.requestLayout(t.Context(), "https://127.0.0.1", callTimeout)
		time.Sleep(handshakeDuration)
		if err := client.probeNode(t.Context(), "https://127.0.0.1", minProbeTimeout); !errors.Is(err, expected) {
			t.Errorf("handshakeDuration=%v, callTimeout=%v: got err=%v, expected %v", handshakeDuration, callTimeout, err, expected)
		}
		time.Sleep(handshakeDuration)
	})
}

func TestOneSlowResponseIsNotTakenForTheRoundTrip(t *testing.T) {
	t.Parallel()
	const firstDelay = 900 * time.Millisecond
	var delayOnce sync.Once
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Upgrade") != "" {
			<-request.Context().Done() // A refused upgrade would cause another read of the layout.
			return
		}
		delayOnce.Do(func() { time.Sleep(firstDelay) })
		writer.Header().Set("Content-Type", contentTypeJSON)
		_, _ = io.WriteString(writer, `{"node":"fra-0","sites":[{"name":"fra","shard_count":1}],"nodes":[{"name":"fra-0","site":"fra","url":"http://`+request.Host+`"}]}`)
	}))
	defer server.Close()
	client, err := Connect(t.Context(), Config{Endpoints: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	// The next read of the layout, which also corrects the sample, comes after layoutInterval/2 or later.
	for deadline := time.Now().Add(layoutInterval/2 - time.Second); client.connections.scaleTimeout(0) >= 2*firstDelay; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("got timeout=%v after one response with firstDelay=%v, expected a shorter one", client.connections.scaleTimeout(0), firstDelay)
		}
	}
}
