package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// balancer sends requests to the nodes of fra in turn. It has the nodes' scheme, so only its address sets it apart.
type balancer struct {
	*httptest.Server
	connectionCount, cancelledCount, receivedSize atomic.Int64
	delay                                         time.Duration
}

type countingConn struct {
	net.Conn
	receivedSize *atomic.Int64
}

func (conn countingConn) Read(buffer []byte) (int, error) {
	count, err := conn.Conn.Read(buffer)
	conn.receivedSize.Add(int64(count))
	return count, err
}

type countingListener struct {
	net.Listener
	balancer *balancer
}

func (listener countingListener) Accept() (net.Conn, error) {
	conn, err := listener.Listener.Accept()
	listener.balancer.connectionCount.Add(1)
	return countingConn{conn, &listener.balancer.receivedSize}, err
}

func startBalancer(t *testing.T, fixture *fixture, supportsUpgrade bool) *balancer {
	var requestCount atomic.Int64
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", fixture.cluster.Sites[0].Nodes[requestCount.Add(1)%3].ClientAddress
	}}
	started := &balancer{}
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { started.cancelledCount.Add(1) }
	started.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body) // The server notices a closed connection only after the body.
			request.Body = io.NopCloser(bytes.NewReader(body))
			time.Sleep(started.delay)
		}
		if !supportsUpgrade {
			request.Header.Del("Upgrade")
		}
		_ = http.NewResponseController(writer).EnableFullDuplex() // See apitest.StartProxy.
		forwarder.ServeHTTP(writer, request)
	}))
	started.Listener = countingListener{started.Listener, started}
	started.Start()
	t.Cleanup(started.Close)
	return started
}

func (balancer *balancer) connectClient(t *testing.T) *client.Client {
	connected, err := client.Connect(makeContext(t), client.Config{Endpoints: []string{balancer.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connected.Close)
	return connected
}

func TestBalancerIsNeverBypassed(t *testing.T) {
	for _, supportsUpgrade := range []bool{true, false} {
		fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
			if request.ID == "missing" {
				return protocol.Response{Code: protocol.CodeGrantNotFound}
			}
			return responseOK
		})
		balancer := startBalancer(t, fixture, supportsUpgrade)
		connected, ctx := balancer.connectClient(t), makeContext(t)
		for index := range 3 {
			for _, id := range []string{fmt.Sprintf("@fra/%d:a", index), fmt.Sprintf("@nyc/%d:a", index), connected.NewID()} {
				for _, call := range []func() (client.Grant, error){
					func() (client.Grant, error) { return connected.Cancel(ctx, id) },
					func() (client.Grant, error) { return connected.GetGrant(ctx, id) },
				} {
					sizeBefore := balancer.receivedSize.Load()
					if grant, err := call(); err != nil || grant.ID != id || balancer.receivedSize.Load() == sizeBefore {
						t.Errorf("supportsUpgrade=%t id=%s: got grant=%+v and err=%v, or the call bypassed the balancer", supportsUpgrade, id, grant, err)
					}
				}
			}
		}
		if response, err := connected.SendItem(ctx, "missing", []byte(`{"op":"get","grant_id":"missing"}`)); response.Status != 404 || !errors.Is(err, client.ErrGrantNotFound) {
			t.Errorf("supportsUpgrade=%t: got status=%d and err=%v", supportsUpgrade, response.Status, err)
		}
	}
}

func TestSlowBatchesCloseNoConnection(t *testing.T) {
	balancer := startBalancer(t, startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK }), false)
	balancer.delay = 300 * time.Millisecond
	connected := balancer.connectClient(t)
	for range 3 {
		if err := callGrant(makeContext(t), connected); err != nil {
			t.Fatal(err)
		}
	}
	if count := balancer.cancelledCount.Load(); count > 0 {
		t.Errorf("the client closed the connections of cancelledCount=%d batches", count)
	}
}

func TestBatchesOfAnUnresponsiveSiteBlockNoOtherSite(t *testing.T) {
	checkGrantBesideBlockedBatches(t, func(fixture *fixture, index int) {
		_ = fixture.grantUnit(t.Context(), fmt.Sprintf("@nyc/%d:%d", index%3, index))
	})
}

func TestBatchesThatWaitForAnOffSiteCopyBlockNoLocalWrite(t *testing.T) {
	checkGrantBesideBlockedBatches(t, func(fixture *fixture, index int) {
		_, _ = fixture.client.ConfirmWithDurability(t.Context(), fmt.Sprintf("@fra/%d:%d", index%3, index), client.DurabilityRemote)
	})
}

func checkGrantBesideBlockedBatches(t *testing.T, sendBlockedCall func(fixture *fixture, index int)) {
	t.Parallel()
	fixture := startFixture(t, noNode, func(_ topology.NodeID, request protocol.Request) protocol.Response {
		if strings.HasPrefix(request.ID, "@nyc") || request.IsRemote {
			<-t.Context().Done()
		}
		return responseOK
	})
	balancer := startBalancer(t, fixture, false)
	fixture.client = balancer.connectClient(t)
	startTime := time.Now()
	for index := range 200 {
		go sendBlockedCall(fixture, index)
		time.Sleep(time.Millisecond) // Each call gets a batch of its own.
	}
	// The client abandons the first blocked batch after 4.5 s.
	if err := fixture.grantUnit(makeContext(t), "@fra/0:a"); err != nil || time.Since(startTime) > 4*time.Second {
		t.Errorf("got err=%v at elapsed=%v, expected a grant while the other batches wait", err, time.Since(startTime))
	}
}

func TestPoolIsSpreadThroughAnyBalancer(t *testing.T) {
	fixture := startFixture(t, noNode, func(topology.NodeID, protocol.Request) protocol.Response {
		response := responseOK
		response.Routing = protocol.Routing{IsSpread: true, Load: 1}
		return response
	})
	for _, supportsUpgrade := range []bool{true, false} {
		fixture.client = startBalancer(t, fixture, supportsUpgrade).connectClient(t)
		if err := fixture.grantUnit(makeContext(t), fixture.client.NewIDForPool("show")); err != nil {
			t.Fatal(err)
		}
		waitUntil(t, fmt.Sprintf("ids name several shards with supportsUpgrade=%t", supportsUpgrade), func() bool { return fixture.countSelectedShards("show") > 1 })
	}
}
