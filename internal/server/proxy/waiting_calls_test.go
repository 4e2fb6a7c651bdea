package proxy

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/base/linestream"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestParkedCallsLeaveSlotsToOtherCalls(t *testing.T) {
	const limit = 64
	for name, test := range map[string]struct{ call, body string }{
		"remote confirm": {"POST /v1/grants/@fra:parked/confirm", `{"durability":"remote"}`},
		"release":        {"POST /v1/grants/@fra:parked/releases", `{}`},
		"grant":          {"POST /v1/grants", `{"id":"@fra:parked","pool":"blocked","quantity":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, listener, healed := apitest.NewCluster(2, "fra", "nyc"), apitest.Listen(t, &topology.Node{}), make(chan struct{})
			for _, site := range cluster.Sites {
				for index := range site.Nodes {
					site.Nodes[index].ClientAddress = listener.Addr().String()
				}
			}
			node := serveBackend(t, &apitest.Backend{Cluster: cluster, Respond: apitest.RespondWithSuccess, Observe: func(submission *protocol.Submission, index int) {
				if submission.Requests[index].ID == "@fra:parked" {
					submission.Observer.ObserveParked(index)
					<-healed
				}
			}}, nil, listener)
			proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}, itemTimeout: 2 * time.Minute})
			limiter := proxy.proxy.callLimiter
			limiter.mutex.Lock()
			limiter.localLimit = limit
			limiter.mutex.Unlock()
			countParkedCalls := func() int {
				limiter.mutex.Lock()
				defer limiter.mutex.Unlock()
				if slots := limiter.parkedSlots["fra"]; slots != nil {
					return slots.GetTotalCount()
				}
				return 0
			}
			var callers sync.WaitGroup
			heal := sync.OnceFunc(func() { close(healed); callers.Wait() })
			defer heal()
			for range limit / 2 {
				callers.Go(func() { proxy.sendCall(test.call, test.body) })
			}
			apitest.WaitUntil(t, "the calls are parked", func() bool { return countParkedCalls() == limit/2 })
			proxy.sendCall(test.call, test.body).AssertContains(t, http.StatusServiceUnavailable, `"reason":"timeout"`)
			proxy.sendCall("POST /v1/grants", `{"id":"@fra:other","pool":"show","quantity":1}`).AssertContains(t, http.StatusCreated, "granted")
			if heal(); countParkedCalls() != 0 {
				t.Errorf("got parkedCount=%d after the last response, expected 0", countParkedCalls())
			}
		})
	}
}

func TestExportRespondsBeforeItsFirstLine(t *testing.T) {
	pageReady := make(chan struct{})
	releasePages := sync.OnceFunc(func() { close(pageReady) })
	defer releasePages()
	node := startNode(t, nil, func(request protocol.Request) protocol.Response {
		if request.Operation == protocol.OperationListGrants {
			<-pageReady
		}
		return apitest.RespondWithSuccess(request)
	})
	proxy := startProxy(t, Config{Endpoints: []string{node.baseURL}})
	const call = "GET /v1/pools/show/grants?state=expired"
	response, err := proxy.client.Do(proxy.makeRequest(call, http.NoBody))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	releasePages()
	if body, err := io.ReadAll(response.Body); err != nil || len(body) > 0 || response.StatusCode != http.StatusOK {
		t.Errorf("got status=%d body=%q err=%v, expected an empty export", response.StatusCode, body, err)
	}
	node.client = proxy.client
	if body := node.sendCall(call, "").Body; body != "" {
		t.Errorf("got body=%q without %s", body, linestream.HeartbeatHeader)
	}
	for _, target := range []caller{node.caller, proxy.caller} {
		response, err := proxy.client.Do(target.makeRequest(call, http.NoBody, linestream.HeartbeatHeader+": true"))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); !strings.ContainsRune(string(body), linestream.HeartbeatByte) {
			t.Errorf("got body=%q, expected a heartbeat", body)
		}
	}
}
