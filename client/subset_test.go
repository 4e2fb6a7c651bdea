package client

import (
	"context"
	"strconv"
	"testing"
	"time"
)

// newTestSelector returns that of a site whose nodes are listed host by host.
func newTestSelector(t *testing.T, shardCount, nodesPerHost int) *shardSelector {
	cluster := Cluster{Sites: []Site{{Name: "fra", ShardCount: shardCount}}}
	for index := range shardCount {
		name := strconv.Itoa(index)
		cluster.Nodes = append(cluster.Nodes, Node{Name: name, Site: "fra", Host: strconv.Itoa(index / nodesPerHost), URL: "http://" + name + ".invalid"})
		cluster.Shards = append(cluster.Shards, Shard{Site: "fra", Index: index, Leader: name})
	}
	client := &Client{endpoints: []string{cluster.Nodes[0].URL}, site: "fra"}
	client.lifetime, client.endLifetime = context.WithCancel(t.Context())
	client.endLifetime() // A closed client dials nothing.
	client.router, _ = newRouter(client, cluster, false, 0)
	return client.router.table.Load().selectors[0]
}

func TestSubsetHasDistinctHostsInAnyOrderOfNodes(t *testing.T) {
	for nodesPerHost := 1; nodesPerHost <= 8; nodesPerHost++ {
		selector, hosts := newTestSelector(t, 40, nodesPerHost), map[string]bool{}
		for range 100 {
			hosts[selector.selectShard("").leader.Load().host.name] = true
		}
		if len(hosts) != minSubsetSize {
			t.Errorf("nodesPerHost=%d: got ids at hosts=%v, expected %d hosts", nodesPerHost, hosts, minSubsetSize)
		}
	}
}

func TestSubsetSizeFollowsTheIDRate(t *testing.T) {
	const shardCount = 20
	selector := newTestSelector(t, shardCount, 1)
	for _, phase := range []struct {
		idsPerSecond int
		duration     time.Duration
		expectedSize int
	}{
		{100, time.Second, minSubsetSize},
		{10_500, time.Second, 10},
		{50_000, 200 * time.Millisecond, shardCount},
		{100, time.Second, shardCount}, // A short pause must not concentrate the next burst.
		{100, 30 * time.Second, minSubsetSize},
	} {
		for range phase.duration / tickInterval {
			for range phase.idsPerSecond / int(time.Second/tickInterval) {
				selector.router.client.NewID()
			}
			selector.handleTick()
		}
		selected := map[*shardRoute]bool{}
		for range 2 * shardCount * max(selector.runLength.Load(), 1) {
			selected[selector.selectShard("")] = true
		}
		if len(selected) != phase.expectedSize {
			t.Errorf("phase=%+v: got ids at shardCount=%d", phase, len(selected))
		}
	}
}
