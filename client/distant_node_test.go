package client_test

import (
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// delayedWriter delivers each write after delay, in order.
type delayedWriter struct {
	target io.Writer
	delay  time.Duration
	// previous is closed once the last write has been delivered.
	previous chan struct{}
}

func (writer *delayedWriter) Write(data []byte) (int, error) {
	previous, delivered, copied := writer.previous, make(chan struct{}), string(data)
	writer.previous = delivered
	time.AfterFunc(writer.delay, func() {
		defer close(delivered)
		if previous != nil {
			<-previous
		}
		_, _ = io.WriteString(writer.target, copied)
	})
	return len(data), nil
}

// startDelayProxy returns the URL of a TCP proxy that delays the responses from address by roundTrip.
func startDelayProxy(t *testing.T, address string, roundTrip time.Duration) string {
	listener := apitest.Listen(t, &topology.Node{})
	t.Cleanup(func() { listener.Close() })
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			node, err := net.Dial("tcp", address)
			if err != nil {
				caller.Close()
				continue
			}
			go func() { _, _ = io.Copy(node, caller); node.Close() }()
			go func() { _, _ = io.Copy(&delayedWriter{target: caller, delay: roundTrip}, node); caller.Close() }()
		}
	}()
	return "http://" + listener.Addr().String()
}

// A first attempt that times out is undecided, which masks these refusals of its retry.
func TestRefusalsOfADistantNodeAreNotMasked(t *testing.T) {
	t.Parallel()
	const roundTrip = 800 * time.Millisecond
	fixture := startServers(t, apitest.NewCluster(1, "fra"), noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodePoolNotFound}
	})
	distant, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{startDelayProxy(t, fixture.cluster.GetNode(0).ClientAddress, roundTrip)}})
	if err != nil {
		t.Fatal(err)
	}
	defer distant.Close()
	if _, err := distant.AdjustPool(makeContext(t), client.Adjustment{ID: "b", Pool: "show", Delta: -1}); !errors.Is(err, client.ErrPoolNotFound) {
		t.Errorf("AdjustPool: got err=%v, expected ErrPoolNotFound", err)
	}
	if _, err := distant.Grant(makeContext(t), client.GrantRequest{ID: "a", Pool: "show", Quantity: 1}); !errors.Is(err, client.ErrPoolNotFound) {
		t.Errorf("Grant: got err=%v, expected ErrPoolNotFound", err)
	}
}

func TestRefusalsAreNotMaskedAfterAFailoverToADistantNode(t *testing.T) {
	t.Parallel()
	checkRefusalsAfterFailover(t, 850*time.Millisecond, "a", "b")
}

// See journal/bug-probe-cancels-distant-call.md.
func TestKnownBugFirstRefusalOfAVeryDistantNodeIsMasked(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected ErrPoolNotFound", func(t *testing.T) { checkRefusalsAfterFailover(t, 2*time.Second, "a") })
}

func checkRefusalsAfterFailover(t *testing.T, roundTrip time.Duration, ids ...string) {
	fixture := startServers(t, apitest.NewCluster(1, "fra"), noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		return protocol.Response{Code: protocol.CodePoolNotFound}
	})
	address := fixture.cluster.GetNode(0).ClientAddress
	// Without idle connections, the first attempt after the close cannot have been sent.
	near := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}))
	near.Config.SetKeepAlivesEnabled(false)
	near.Start()
	defer near.Close()
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{near.URL, startDelayProxy(t, address, roundTrip)}})
	if err != nil {
		t.Fatal(err)
	}
	defer connected.Close()
	near.Listener.Close()
	for _, id := range ids {
		if _, err := connected.AdjustPool(makeContext(t), client.Adjustment{ID: id, Pool: "show", Delta: -1}); !errors.Is(err, client.ErrPoolNotFound) {
			t.Errorf("id=%q: got err=%v, expected ErrPoolNotFound", id, err)
		}
	}
}
