package client

import (
	"context"
	"strconv"
	"testing"
	"time"
)

func TestSubsetSizeFollowsTheIDRate(t *testing.T) {
	const shardCount = 20
	cluster := Cluster{Sites: []Site{{Name: "fra", ShardCount: shardCount}}}
	for index := range shardCount {
		name := strconv.Itoa(index)
		cluster.Nodes = append(cluster.Nodes, Node{Name: name, Site: "fra", Host: name, URL: "http://" + name + ".invalid"})
		cluster.Shards = append(cluster.Shards, Shard{Site: "fra", Index: index, Leader: name})
	}
	client := &Client{endpoints: []string{cluster.Nodes[0].URL}, site: "fra"}
	client.lifetime, client.endLifetime = context.WithCancel(t.Context())
	client.endLifetime() // A closed client dials nothing.
	client.router, _ = newRouter(client, cluster, false, 0)
	selector := client.router.selectors[0]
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
				client.NewID()
			}
			selector.handleTick()
		}
		selected := map[*shardRoute]bool{}
		for range 2 * shardCount {
			selected[selector.selectShard("")] = true
		}
		if len(selected) != phase.expectedSize {
			t.Errorf("phase=%+v: got ids at shardCount=%d", phase, len(selected))
		}
	}
}
