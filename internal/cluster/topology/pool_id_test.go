package topology

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestPoolIDsUseTheirWidthOfBrokersAlsoAfterGrowth(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		pool, width := rapid.StringN(1, 20, -1).Draw(t, "pool"), rapid.IntRange(1, 12).Draw(t, "width")
		site := Site{Name: "fra", ShardCount: 9, BrokerCount: rapid.IntRange(0, 9).Draw(t, "brokerCount")}
		cluster := &Cluster{Sites: []Site{site}}
		site.ShardCount, site.AddedShards = 11, []AddedShard{{MapVersion: 1}, {MapVersion: 1}}
		grown, homes := &Cluster{Sites: []Site{site}}, map[ShardID]bool{}
		for index := range 300 {
			id := FormatPoolID("fra", pool, width, fmt.Sprint("order:", index))
			home, err := cluster.GetHomeShard(id)
			if later, _ := grown.GetHomeShard(id); err != nil || later != home || home.GetIndex() >= site.GetBrokerCount() {
				t.Fatalf("id=%q has home=%d, and %d after growth, err=%v; expected one broker", id, home, later, err)
			}
			homes[home] = true
		}
		if !homes[cluster.GetBroker(pool, 0)] || len(homes) != min(width, site.GetBrokerCount()) {
			t.Fatalf("homes=%v, expected width=%d of them with the pool's broker", homes, width)
		}
	})
}

// These values are part of the disk format.
func TestPoolIDRoutingIsStable(t *testing.T) {
	var actual []ShardID
	for _, id := range []string{"@fra/~show-1:a", "@fra/~show%2D1:a", "@fra/8~show-1:a", "@fra/8~show-1:b", "@fra/999~show-1:a", "@sin/~a+b~c:a"} {
		shard, err := newRoutingCluster().GetHomeShard(id)
		if err != nil {
			t.Fatal(err)
		}
		actual = append(actual, shard)
	}
	if expected := "[24 24 18 24 3 131074]"; fmt.Sprint(actual) != expected {
		t.Fatalf("shards=%v, expected %s", actual, expected)
	}
}

func TestMalformedPoolIDNamesItsCause(t *testing.T) {
	for id, expected := range map[string]string{
		"@fra/~:a": `pool=""`, "@fra/~50%:a": `pool="50%"`, "@fra/0~show:a": `width="0"`, "@fra/08~show:a": `width="08"`,
		"@fra/+8~show:a": `width="+8"`, "@fra/x~show:a": `width="x"`, "@lhr/~show:a": `site="lhr"`,
	} {
		if _, err := newRoutingCluster().GetHomeShard(id); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("id=%q: err=%v, expected it to name %s", id, err, expected)
		}
	}
}

func FuzzHomeShardExists(f *testing.F) {
	f.Add("@fra/8~show%2F1:a")
	f.Add("@iad/2:a")
	f.Fuzz(func(t *testing.T, id string) {
		if shard, err := newRoutingCluster().GetHomeShard(id); err == nil && !newRoutingCluster().HasShard(shard) {
			t.Errorf("id=%q has shard=%d, which does not exist", id, shard)
		}
	})
}
