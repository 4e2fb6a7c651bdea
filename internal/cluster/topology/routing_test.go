package topology

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func newRoutingCluster() *Cluster {
	return &Cluster{Sites: []Site{{Name: "fra", ShardCount: 40}, {Name: "iad", ShardCount: 3}, {Name: "sin", ShardCount: 7}}}
}

// These values are part of the disk format: stored outcomes are found only if they never change.
func TestRoutingIsStable(t *testing.T) {
	cluster := newRoutingCluster()
	var actual []ShardID
	for _, id := range []string{"@fra:order-123", "@sin:", "order-123", "@no-colon"} {
		shard, err := cluster.GetHomeShard(id)
		if err != nil {
			t.Fatal(err)
		}
		actual = append(actual, shard)
	}
	actual = append(actual, cluster.GetOrigin("show-1"), cluster.GetBroker("show-1", 0))
	if expected := "[18 131078 65538 65536 65536 24]"; fmt.Sprint(actual) != expected {
		t.Fatalf("shards=%v, expected %s", actual, expected)
	}
}

func TestOriginIsItsSitesBroker(t *testing.T) {
	cluster := newRoutingCluster()
	cluster.Sites[0].BrokerCount = 9
	for index := range 1000 {
		pool := fmt.Sprint("show-", index)
		if origin := cluster.GetOrigin(pool); origin != cluster.GetBroker(pool, origin.GetSiteIndex()) {
			t.Fatalf("pool=%q has origin=%d, which is not its site's broker", pool, origin)
		}
	}
}

// Origins are stored, so the broker of a site with a broker count is part of the disk format too.
func TestBrokerSelectionIsStable(t *testing.T) {
	for brokerCount, expected := range map[int]ShardID{0: 24, 40: 24, 10: 4, 1: 0} {
		cluster := newRoutingCluster()
		cluster.Sites[0].BrokerCount = brokerCount
		if broker := cluster.GetBroker("show-1", 0); broker != expected {
			t.Errorf("brokerCount=%d: broker=%d, expected %d", brokerCount, broker, expected)
		}
	}
}

func TestPoolOrderListsBrokersFirstAndEachShardOnce(t *testing.T) {
	for shardCount := 1; shardCount <= 64; shardCount++ {
		for brokerCount := 1; brokerCount <= shardCount; brokerCount++ {
			cluster := &Cluster{Sites: []Site{{}, {ShardCount: shardCount, BrokerCount: brokerCount}}}
			pool, isListed := fmt.Sprint("pool-", shardCount, brokerCount), map[ShardID]bool{}
			for rank := range shardCount {
				shard := cluster.GetPoolShard(pool, 1, rank)
				if isListed[shard] || !cluster.HasShard(shard) || (rank == 0) != (shard == cluster.GetBroker(pool, 1)) ||
					(rank < brokerCount) != (shard.GetIndex() < brokerCount) {
					t.Fatalf("shardCount=%d, brokerCount=%d: rank=%d has shard=%d after %v", shardCount, brokerCount, rank, shard, isListed)
				}
				isListed[shard] = true
			}
		}
	}
}

func TestSequentialIDsSpreadEvenly(t *testing.T) {
	cluster, counts := newRoutingCluster(), map[ShardID]int{}
	for index := range 40_000 {
		shard, _ := cluster.GetHomeShard(fmt.Sprint("@fra:order-", index))
		counts[shard]++
	}
	for index := range 40 {
		if count := counts[MakeShardID(0, index)]; count < 850 || count > 1150 {
			t.Errorf("shard=%d has count=%d ids, expected about 1000", index, count)
		}
	}
}

func TestIDWithoutHomeNamesTheCause(t *testing.T) {
	for id, expected := range map[string]string{
		"@lhr:1": `site="lhr"`, "@lhr/1:a": `site="lhr"`, "@/1:a": `site=""`, "@fra/40:a": `shard="40": expected a number from 0 to 39`,
		"@iad/3:a": "from 0 to 2", "@fra/017:a": `shard="017"`, "@fra/00:a": `shard="00"`, "@fra/+1:a": `shard="+1"`, "@fra/-0:a": `shard="-0"`,
		"@fra/:a": `shard=""`, "@fra/1/2:a": `shard="1/2"`, "@fra/65537:a": `shard="65537"`, "@fra/1_0:a": `shard="1_0"`, "@fra/１:a": `shard="１"`,
	} {
		if _, err := newRoutingCluster().GetHomeShard(id); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("id=%q got err=%v, expected %s", id, err, expected)
		}
	}
}

// FuzzGetHomeShard checks that a shard has exactly one spelling, and that every accepted id has a home.
func FuzzGetHomeShard(f *testing.F) {
	for _, id := range []string{"@fra/17:order-123", "@fra/0:", "@sin/6:@fra/1:a", "@fra/39:a/b", "@fra/017:a", "@fra/17", "@fra:17/a", "fra/17:a"} {
		f.Add(id)
	}
	cluster, shardPrefix := newRoutingCluster(), regexp.MustCompile(`^@[^:]*/[^:]*:`)
	shards := cluster.ListShards()
	f.Fuzz(func(t *testing.T, id string) {
		home, err := cluster.GetHomeShard(id)
		index := slices.IndexFunc(shards, func(shard ShardID) bool { return strings.HasPrefix(id, "@"+cluster.FormatShard(shard)+":") })
		switch {
		case index >= 0 && (err != nil || home != shards[index]):
			t.Errorf("id=%q got home=%d and err=%v, expected home=%d", id, home, err, shards[index])
		case index < 0 && err == nil && (shardPrefix.MatchString(id) || !cluster.HasShard(home)):
			t.Errorf("id=%q got home=%d, expected an error", id, home)
		}
	})
}
