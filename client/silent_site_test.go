package client

import (
	"context"
	"fmt"
	"testing"
)

// An idle stream to a paused node stays open and usable until a call times out on it.
func TestRemoteWriteLeavesASilentLocalSite(t *testing.T) {
	const nodeCount = 40
	var cluster Cluster
	for _, site := range []string{"fra", "iad"} {
		cluster.Sites = append(cluster.Sites, Site{Name: site, ShardCount: nodeCount})
		for index := range nodeCount {
			name := fmt.Sprintf("%s-%d", site, index)
			cluster.Nodes = append(cluster.Nodes, Node{Name: name, Site: site, URL: "http://" + name})
			cluster.Shards = append(cluster.Shards, Shard{Site: site, Index: index, Leader: name})
		}
	}
	client := newClient(Config{Site: "fra"}, []string{cluster.Nodes[0].URL})
	client.Close() // A closed client dials nothing.
	router, err := newRouter(client, cluster, false, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, link := range router.table.Load().siteLinks[0] {
		link.isOpen.Store(true)
	}
	call := &itemCall{shard: router.table.Load().shards[1][0]}
	for ; router.selectLink(call).url != "http://iad-0"; call.attemptCount++ {
		if call.attemptCount == siteCandidateCount {
			t.Fatalf("after attemptCount=%d timeouts, expected the link to the shard's leader", call.attemptCount)
		}
		router.selectLink(call).isFailing.Store(true)
		call.err = context.DeadlineExceeded
	}
}
