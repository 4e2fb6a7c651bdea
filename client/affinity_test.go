package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

// startAffinityFixture returns two sites of twelve shards on three hosts, once the streams to fra's six brokers are open.
func startAffinityFixture(t *testing.T, respond respondFunc) *fixture {
	cluster := apitest.NewCluster(12, "fra", "nyc")
	cluster.Sites[0].BrokerCount = 6
	for index := range cluster.Sites[0].Nodes {
		cluster.Sites[0].Nodes[index].Host = fmt.Sprint("host-", index%3)
	}
	fixture := startClusterFixture(t, cluster, noNode, respond)
	fixture.client.NewIDForPool("show")
	waitUntil(t, "a stream to each broker is open", func() bool { return fixture.client.CountOpenStreams() == 6 })
	return fixture
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for ctx := makeContext(t); !isMet(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("timed out until %s", description)
		}
	}
}

func (fixture *fixture) selectShard(pool string) topology.ShardID {
	shard, _ := fixture.cluster.GetHomeShard(fixture.client.NewIDForPool(pool))
	return shard
}

func (fixture *fixture) countSelectedShards(pool string) int {
	isSelected := map[topology.ShardID]bool{}
	for range 500 {
		isSelected[fixture.selectShard(pool)] = true
	}
	return len(isSelected)
}

func TestIDsNameBrokersAndNeedNoOtherStream(t *testing.T) {
	t.Parallel()
	fixture := startAffinityFixture(t, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	for index := range 100 {
		if pool := fmt.Sprint("pool-", index); fixture.selectShard(pool) != fixture.cluster.GetBroker(pool, 0) {
			t.Fatalf("pool=%s has an id at shard=%d, expected its broker", pool, fixture.selectShard(pool))
		}
	}
	for index := range 12 {
		if err := fixture.grantUnit(makeContext(t), fmt.Sprintf("@nyc/%d:a", index)); err != nil {
			t.Fatal(err)
		}
	}
	if streamCount := fixture.client.CountOpenStreams(); streamCount != 6 {
		t.Errorf("streamCount=%d, expected one per broker", streamCount)
	}
}

func TestOneResultFromOwnSiteSpreadsItsPool(t *testing.T) {
	t.Parallel()
	fixture := startAffinityFixture(t, func(topology.NodeID, protocol.Request) protocol.Response {
		response := responseOK
		response.Routing.IsSpread = true
		return response
	})
	for pool, id := range map[string]string{"local": "@fra/0:a", "remote": "@nyc/0:a"} {
		if _, err := fixture.client.Grant(makeContext(t), client.GrantRequest{ID: id, Pool: pool, Quantity: 1}); err != nil {
			t.Fatal(err)
		}
	}
	response, err := fixture.client.SendItem(makeContext(t), "@fra/0:b", []byte(`{"op":"grant","id":"@fra/0:b","pool":"relayed","quantity":1}`))
	if expected := `{"id":"@fra/0:b","pool":"relayed","quantity":1,"outcome":"granted"}`; err != nil || string(response.Body) != expected {
		t.Fatalf("body=%s, err=%v, expected %s", response.Body, err, expected)
	}
	for pool, isSpread := range map[string]bool{"local": true, "relayed": true, "remote": false, "unused": false} {
		if shardCount := fixture.countSelectedShards(pool); shardCount > 1 != isSpread {
			t.Errorf("pool=%s has ids at shardCount=%d, expected isSpread=%t", pool, shardCount, isSpread)
		}
	}
}

func TestStallNoticeDivertsIDsFromAWholeHost(t *testing.T) {
	t.Parallel()
	fixture := startAffinityFixture(t, func(topology.NodeID, protocol.Request) protocol.Response { return responseOK })
	countIDsOnHost0 := func() (idCount int) {
		for index := range 100 {
			if fixture.selectShard(fmt.Sprint("pool-", index)).GetIndex()%3 == 0 {
				idCount++
			}
		}
		return idCount
	}
	healthyCount := countIDsOnHost0()
	fixture.stallNotices <- 3
	waitUntil(t, "the ids leave the host", func() bool { return countIDsOnHost0() == 0 })
	waitUntil(t, "the ids return", func() bool { return healthyCount > 0 && countIDsOnHost0() == healthyCount })
}
