package client

import (
	"context"
	"math"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestShardOrderIsAPermutationThatStartsOnDistinctHosts(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		hosts := rapid.SliceOfN(rapid.StringMatching(`[a-h]`), 1, 50).Draw(t, "hosts")
		order := orderShards(hosts, rapid.IntRange(0, math.MaxUint16).Draw(t, "offset"), topology.ComputeStride(len(hosts)))
		hostCount, firstHosts := len(slices.Compact(slices.Sorted(slices.Values(hosts)))), map[string]bool{}
		for _, index := range order[:hostCount] {
			firstHosts[hosts[index]] = true
		}
		if len(slices.Compact(slices.Sorted(slices.Values(order)))) != len(hosts) || len(firstHosts) != hostCount {
			t.Fatalf("got order=%v", order)
		}
	})
}

func TestSubsetsCoverTheSiteEvenly(t *testing.T) {
	for shardCount := minSubsetSize; shardCount <= 60; shardCount++ {
		hosts, clientCounts := make([]string, shardCount), make([]int, shardCount)
		for index := range hosts {
			hosts[index] = strconv.Itoa(index)
		}
		for offset := range shardCount {
			for _, index := range orderShards(hosts, offset, topology.ComputeStride(shardCount))[:minSubsetSize] {
				clientCounts[index]++
			}
		}
		if slices.Min(clientCounts) != slices.Max(clientCounts) {
			t.Errorf("shardCount=%d: got clientCounts=%v", shardCount, clientCounts)
		}
	}
}

func sendTestRequest(tracker *latencyTracker) latencyTicket {
	call := &itemCall{ticket: latencyTicket{startedAt: 1}}
	tracker.recordSends([]*itemCall{call})
	return call.ticket
}

func TestLatencyEstimate(t *testing.T) {
	const now = 50 * time.Millisecond
	for name, test := range map[string]struct {
		apply  func(tracker *latencyTracker, first latencyTicket)
		isSlow bool
	}{
		"outstanding": {func(*latencyTracker, latencyTicket) {}, true},
		"refused":     {func(tracker *latencyTracker, first latencyTicket) { tracker.recordFailure(first, time.Microsecond) }, true},
		"parked":      {(*latencyTracker).forgetRequest, false},
		"overtaken": {func(tracker *latencyTracker, _ latencyTicket) {
			tracker.recordSample(sendTestRequest(tracker), time.Millisecond, time.Millisecond, 1)
		}, false},
	} {
		var tracker latencyTracker
		test.apply(&tracker, sendTestRequest(&tracker))
		if estimate := tracker.estimateLatency(now); estimate > 10*time.Millisecond != test.isSlow {
			t.Errorf("%s request: got estimate=%v, expected isSlow=%t", name, estimate, test.isSlow)
		}
	}
}

func FuzzDecodeResult(f *testing.F) {
	f.Add([]byte(`{"index":1,"count":2,"leader":"a","status":503,"replayed":true,"body":{"code":"unavailable","reason":"timeout"}}`))
	f.Add([]byte(`{"index":1,"status":102}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		var decoded result
		if decoded.decodeLine(line) == nil && (decoded.Index < 0 || decoded.Count < 1 || decoded.Status >= 200 && jsontext.Value(decoded.Body).Kind() != '{') {
			t.Errorf("line=%q gave result=%+v", line, decoded)
		}
	})
}

func FuzzDecodeResultFrame(f *testing.F) {
	for _, seed := range []callframe.Result{
		{Count: 1, Status: 201, Outcome: 1, Pool: []byte("show"), Quantity: 2, ExpiresAtMillis: 5, Items: []callframe.ResultItem{{Pool: "p"}}},
		{Count: 3, Status: 503, Body: []byte(`{"code":"unavailable","reason":"timeout"}`)},
	} {
		payload, _ := seed.MarshalMsg(nil)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoded result
		if decoded.decodeFrame(payload) != nil {
			return
		}
		var call itemCall
		if call.copyFields(&decoded.Result); decoded.Index < 0 || decoded.Count < 1 || call.grant.State == "" {
			t.Errorf("payload=%x gave result=%+v and grant=%+v", payload, decoded, call.grant)
		}
	})
}

func TestResultsNameTheLeader(t *testing.T) {
	cluster := Cluster{
		Sites: []Site{{Name: "fra", ShardCount: 1}}, Shards: []Shard{{Site: "fra", Leader: "a", Term: 1}},
		Nodes: []Node{{Name: "a", Site: "fra", URL: "http://127.0.0.1:1"}, {Name: "b", Site: "fra", URL: "http://127.0.0.1:2"}},
	}
	client := &Client{endpoints: []string{cluster.Nodes[0].URL}, site: "fra"}
	client.router, _ = newRouter(client, cluster, false, 0)
	shard, node := client.router.table.Load().shards[0][0], client.router.findNode("b")
	node.link.node.Store(node)
	for _, test := range []struct {
		decoded  result
		expected string
	}{
		{result{Result: callframe.Result{Status: 503}}, "a"}, {result{Result: callframe.Result{Status: 201}}, "b"},
		{result{Result: callframe.Result{Status: 409, Node: "a"}}, "a"},
	} {
		node.link.learnLeader(shard, &test.decoded)
		_ = client.router.updateNodes(cluster) // A layout with a known term changes nothing.
		if leader := shard.leader.Load().name; leader != test.expected {
			t.Errorf("result=%+v: got leader=%s, expected %s", test.decoded, leader, test.expected)
		}
	}
}

func TestForwarderIsABalancerOfTheOwnSiteWhileThatIsUsable(t *testing.T) {
	cluster := Cluster{
		Sites: []Site{{Name: "fra", ShardCount: 4}, {Name: "iad", ShardCount: 1}}, Nodes: []Node{{Name: "fra-0", Site: "fra"}, {Name: "iad-0", Site: "iad"}},
	}
	client := &Client{endpoints: []string{"http://fra.invalid", "http://iad.invalid"}, site: "fra"}
	client.router, _ = newRouter(client, cluster, true, 0)
	for index, link := range client.router.balancerLinks {
		link.node.Store(client.router.findNode(cluster.Nodes[index%2].Name))
		link.isOpen.Store(true)
	}
	for _, expected := range client.endpoints {
		for _, shard := range client.router.table.Load().shards[0] {
			if link := client.router.selectLink(&itemCall{shard: shard}); link.url != expected {
				t.Errorf("shard=%d: got url=%s, expected %s", shard.index, link.url, expected)
			}
		}
		for _, link := range client.router.balancerLinks {
			link.isFailing.Store(link.url == expected)
		}
	}
}

func TestStripedWaitEndsOnlyWithItsOwnContext(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		fakeclock.RunTest(t, func(t *testing.T) {
			var cache contextStripes
			ctx, cancel := context.WithCancel(t.Context())
			results := make(chan bool, 2)
			for range cap(results) {
				go func() { results <- cache.waitForSignal(ctx, nil, 0) }()
				synctest.Wait()
			}
			if isReplaced {
				cache.selectChannel(t.Context(), restripeInterval)
			}
			if synctest.Wait(); len(results) > 0 {
				t.Errorf("isReplaced=%t: a wait ended before its context", isReplaced)
			}
			cancel()
			for range cap(results) {
				if <-results {
					t.Errorf("isReplaced=%t: a cancelled wait reported a signal", isReplaced)
				}
			}
		})
	}
}
