package httpapi

import (
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestListThatWaitedForTheTableIsAdmittedAgain(t *testing.T) {
	var hasReadShard atomic.Bool
	cluster := apitest.NewCluster(2, "fra", "nyc")
	// With instant responses the table can load before the list checks it, and the list then does not wait.
	delayResponses := sync.OnceFunc(func() { time.Sleep(time.Second) })
	listener := apitest.Listen(t, &cluster.Sites[0].Nodes[0])
	server := NewServer(Config{Logger: slog.New(slog.DiscardHandler), Backend: &apitest.Backend{Cluster: cluster, Respond: func(request protocol.Request) protocol.Response {
		hasReadShard.Store(true)
		delayResponses()
		return respondWithSuccess(request)
	}}})
	// The first list starts the table's polling, so the overload begins while it waits.
	server.queue = admission.NewQueue(func(admission.Class) int {
		if hasReadShard.Load() {
			return 0
		}
		return 1
	}, func() {})
	apitest.Serve(t, server, listener)
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	request := apitest.MakeRequest(t, "http://"+listener.Addr().String(), "GET /v1/pools", http.NoBody)
	apitest.SendRequest(t, client, request).AssertContains(t, http.StatusServiceUnavailable, "overloaded")
	if !hasReadShard.Load() {
		t.Error("got hasReadShard=false: the list was refused before its wait")
	}
}
