package client

import (
	"testing"

	"github.com/escrowd/escrowd/internal/topology"
)

func TestBatchGoesToTheHomeSiteOnlyWithoutForwarders(t *testing.T) {
	queue := newBatchQueue(&Client{router: newRouter([]string{"http://fra-0"})}, topology.MakeShardID(1, 1), false)
	cluster := Cluster{Sites: []Site{{Name: "fra"}, {Name: "nyc"}}, Shards: []Shard{{Site: "nyc", Index: 1}}}
	for _, name := range []string{"fra-0", "fra-1", "nyc-0", "nyc-1"} {
		cluster.Nodes = append(cluster.Nodes, Node{Name: name, Site: name[:3], URL: "http://" + name})
	}
	queue.client.router.update(cluster, "fra")
	for _, expected := range []batchTarget{{"http://fra-1", false}, {"http://fra-0", false}, {"http://nyc-1", true}} {
		if target, _ := queue.selectTarget(); target != expected {
			t.Fatalf("target=%+v, expected %+v", target, expected)
		}
		queue.client.router.addSuspect(expected.url)
	}
}

func TestCallsForCutOffSiteSpreadOverEndpoints(t *testing.T) {
	router, shard := newRouter([]string{"http://fra-0", "http://fra-1", "http://fra-2"}), topology.MakeShardID(1, 0)
	router.candidates = map[topology.ShardID][]string{shard: {"http://nyc-0"}}
	if url, isCandidate := router.selectShardNode(shard); url != "http://nyc-0" || !isCandidate {
		t.Fatalf("url=%s isCandidate=%t, expected the shard's own node", url, isCandidate)
	}
	router.addSuspect("http://nyc-0")
	callCounts := map[string]int{}
	for range 30 {
		url, isCandidate := router.selectShardNode(shard)
		if callCounts[url]++; isCandidate {
			t.Fatalf("url=%s counts as a candidate", url)
		}
	}
	for _, endpoint := range router.endpoints {
		if callCounts[endpoint] != 10 {
			t.Errorf("callCounts=%v, expected 10 for each endpoint", callCounts)
		}
	}
}
