package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func writeUnavailable(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/problem+json")
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(writer, `{"status":503,"code":"unavailable","reason":"home_unreachable"}`)
}

// startNodeWithMissingLeaders returns a URL for fra-0, which lacks the leaders of the first missingCount shards. Without
// any of its site, it is not ready and lists no pool.
func (fixture *fixture) startNodeWithMissingLeaders(t *testing.T, missingCount *atomic.Int64) string {
	return startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
		var document any = client.PoolList{Pools: []client.Pool{}}
		switch isIsolated := missingCount.Load() == 3; {
		case request.URL.Path == "/v1/cluster":
			cluster, err := fixture.client.GetCluster(request.Context())
			if err != nil {
				return false
			}
			for index := range missingCount.Load() {
				cluster.Shards[index].LeaderMissing = true
			}
			cluster.Nodes[0].URL, document = "http://"+request.Host, cluster
		case isIsolated && request.URL.Path == "/readyz":
			writeUnavailable(writer)
			return true
		case !isIsolated || request.URL.Path != "/v1/pools":
			return false
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(document)
		return true
	})
}

func TestFirstReadAvoidsAnIsolatedEndpoint(t *testing.T) {
	t.Parallel()
	var missingCount atomic.Int64
	missingCount.Store(3)
	fixture := startFixture(t, noNode, respondWithSuccess)
	connected := connectToURLs(t, fixture.startNodeWithMissingLeaders(t, &missingCount), fixture.getURL(1))
	if list, err := connected.ListPools(makeContext(t)); len(list.Pools) == 0 {
		t.Errorf("got list=%+v and err=%v, expected the pools of the second endpoint", list, err)
	}
}

func TestReadsLeaveANodeThatBecomesIsolated(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	var missingCount atomic.Int64
	fixture := startFixture(t, noNode, respondWithSuccess)
	connected := connectToURLs(t, fixture.startNodeWithMissingLeaders(t, &missingCount))
	missingCount.Store(3)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		list, err := connected.ListPools(makeContext(t))
		if len(list.Pools) > 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("got list=%+v and err=%v, expected the pools of another node", list, err)
		}
	}
}

func TestFirstIDsAvoidShardsWithoutALeader(t *testing.T) {
	t.Parallel()
	var missingCount atomic.Int64
	missingCount.Store(2)
	fixture := startFixture(t, noNode, respondOnlyAtLastShard)
	checkFirstIDs(t, connectToURLs(t, fixture.startNodeWithMissingLeaders(t, &missingCount)))
}

func TestIdleClientAvoidsShardsThatLoseTheirLeaderUntilTheyReturn(t *testing.T) {
	t.Parallel()
	var missingCount atomic.Int64
	fixture := startFixture(t, noNode, func(node topology.NodeID, request protocol.Request) protocol.Response {
		if missingCount.Load() > 0 {
			return respondOnlyAtLastShard(node, request)
		}
		return respondWithSuccess(node, request)
	})
	connected := connectToURLs(t, fixture.startNodeWithMissingLeaders(t, &missingCount))
	missingCount.Store(2)
	time.Sleep(1100 * time.Millisecond)                     // The client counts as idle after a second.
	_, _ = connected.GetGrant(makeContext(t), "@unknown:a") // This reads the layout at once.
	checkFirstIDs(t, connected)
	missingCount.Store(0)
	waitUntil(t, "an id names a shard that has returned", func() bool { return !strings.HasPrefix(connected.NewID(), "@fra/2:") })
}

// The endpoint has had no call for the stopped shards. See journal/bug-first-id-names-stopped-shard.md.
func TestKnownBugFirstIDNamesAShardThatStoppedUnnoticed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected the only serving shard", func(t *testing.T) {
		checkFirstIDs(t, startFixture(t, noNode, respondOnlyAtLastShard).client)
	})
}

func respondOnlyAtLastShard(node topology.NodeID, request protocol.Request) protocol.Response {
	if !strings.HasPrefix(request.ID, "@fra/2:") {
		return protocol.Response{Code: protocol.CodeHomeUnreachable}
	}
	return respondWithSuccess(node, request)
}

func checkFirstIDs(t *testing.T, connected *client.Client) {
	for pool := range strings.SplitSeq("a,b,c,d,e,f,g,h,", ",") {
		if id := connected.NewIDForPool(pool); !strings.HasPrefix(id, "@fra/2:") {
			t.Fatalf("pool=%q got id=%s, expected the only serving shard", pool, id)
		}
	}
}

// Behind TCP passthrough, a connection ends at one node.
func TestPoolCallLeavesAConnectionToAnIsolatedNode(t *testing.T) {
	t.Parallel()
	var firstAddress atomic.Pointer[string]
	fixture := startFixture(t, noNode, respondWithSuccess)
	connected := connectToURLs(t, startIntermediary(t, fixture.getURL(0), func(writer http.ResponseWriter, request *http.Request) bool {
		firstAddress.CompareAndSwap(nil, new(request.RemoteAddr))
		isIsolated := request.RemoteAddr == *firstAddress.Load() && request.Method == http.MethodPost
		if isIsolated {
			writeUnavailable(writer)
		}
		return isIsolated
	}))
	if err := callAdjustPool(makeContext(t), connected); err != nil {
		t.Error(err)
	}
}
