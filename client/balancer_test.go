package client_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/topology"
)

// balancer sends requests to the nodes of fra in turn. It has the nodes' scheme, so only its address sets it apart.
type balancer struct {
	*httptest.Server
	connectionCount, receivedSize atomic.Int64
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
	started := &balancer{Server: httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !supportsUpgrade {
			request.Header.Del("Upgrade")
		}
		_ = http.NewResponseController(writer).EnableFullDuplex() // See apitest.StartProxy.
		forwarder.ServeHTTP(writer, request)
	}))}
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
