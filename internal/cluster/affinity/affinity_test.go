package affinity

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestSelectBroker(t *testing.T) {
	const healthy, stalled, unreachable = 6 * time.Millisecond, 100 * time.Millisecond, UnreachableLatency
	cluster := &topology.Cluster{Sites: []topology.Site{{ShardCount: 12, BrokerCount: 5}}}
	ranks := map[topology.ShardID]int{}
	for rank := range 12 {
		ranks[cluster.GetPoolShard("pool", 0, rank)] = rank
	}
	for name, test := range map[string]struct {
		// latencies holds the exceptions, by rank.
		latencies    []time.Duration
		expectedRank int
	}{
		"healthy site":             {nil, 0},
		"slightly slower broker":   {[]time.Duration{2 * healthy}, 0},
		"stalled broker":           {[]time.Duration{stalled}, 1},
		"stalled first fallback":   {[]time.Duration{stalled, stalled}, 2},
		"uniformly slow site":      {slices.Repeat([]time.Duration{stalled}, 12), 0},
		"seven unreachable shards": {slices.Repeat([]time.Duration{unreachable}, 7), 7},
		"unreachable site":         {slices.Repeat([]time.Duration{unreachable}, 12), 0},
	} {
		selected := SelectBroker(cluster, 0, "pool", func(shard topology.ShardID, _ bool) time.Duration {
			if ranks[shard] < len(test.latencies) {
				return test.latencies[ranks[shard]]
			}
			return healthy
		})
		if ranks[selected] != test.expectedRank {
			t.Errorf("%s: rank=%d, expected %d", name, ranks[selected], test.expectedRank)
		}
	}
}

func TestSpreadSetKeepsMostPoolsAndNoRemovedOne(t *testing.T) {
	const poolCount = 4000
	var set SpreadSet
	for index := range poolCount {
		set.RecordResult(strconv.Itoa(index), true)
		set.RecordResult(strconv.Itoa(index), index%2 == 0)
	}
	var counts [2]int
	for index := range poolCount {
		if set.HasPool(strconv.Itoa(index)) {
			counts[index%2]++
		}
	}
	if counts[0] < poolCount*4/10 || counts[1] > 0 {
		t.Errorf("spreadCount=%d removedCount=%d of poolCount=%d", counts[0], counts[1], poolCount)
	}
}

func TestUnknownPoolsFollowTheEarlierOnes(t *testing.T) {
	var set SpreadSet
	poolCount := 0
	for _, phase := range []struct {
		newPoolCount, smallPoolInterval int
		expected                        bool
	}{{minConfidence - 1, 1000, false}, {1, 1000, true}, {500, 20, true}, {500, 4, false}, {50, 10000, true}, {4, 1, false}} {
		for range phase.newPoolCount {
			poolCount++
			set.RecordResult(strconv.Itoa(poolCount), poolCount%phase.smallPoolInterval != 0)
		}
		if actual := set.HasPool("unknown"); actual != phase.expected {
			t.Errorf("HasPool=%t after phase=%+v", actual, phase)
		}
	}
}

func TestWidthFollowsTheLoad(t *testing.T) {
	const shardCount = 200
	var width Width
	current := MinWidth
	// A siteLoad of n keeps n shards just too busy.
	for _, phase := range []struct{ siteLoad, updateCount, minWidth, maxWidth int }{
		{2, 100, MinWidth, MinWidth},
		{9, 4, 9, 12},
		{9, 1000, 9, 12},
		{90, 1000, 30, 40},
		{450, 8, 90, 115},
		{5000, 2, shardCount, shardCount},
		{0, 10, 150, shardCount}, // A short pause must not concentrate the next burst.
		{0, 400, MinWidth, MinWidth},
	} {
		for range phase.updateCount {
			width.RecordLoad(uint8(phase.siteLoad / current))
			current = width.Update(shardCount)
		}
		if current < phase.minWidth || current > phase.maxWidth {
			t.Errorf("phase=%+v: width=%d", phase, current)
		}
	}
}
