package affinity

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const healthyLatency = 6 * time.Millisecond

// listSelectedRanks returns the ranks that get ids in a site of 12 shards. latencies holds the exceptions, by rank.
func listSelectedRanks(selector *Selector, now time.Duration, latencies ...time.Duration) []int {
	cluster := &topology.Cluster{Sites: []topology.Site{{ShardCount: 12, BrokerCount: 5}}}
	ranks, isSelected := map[topology.ShardID]int{}, map[int]bool{}
	for rank := range 12 {
		ranks[cluster.GetPoolShard("pool", 0, rank)] = rank
	}
	for randomValue := range uint32(100) {
		isSelected[ranks[selector.SelectShard(now, cluster, 0, "pool", randomValue, func(shard topology.ShardID, _ bool) time.Duration {
			if ranks[shard] < len(latencies) {
				return latencies[ranks[shard]]
			}
			return healthyLatency
		})]] = true
	}
	return slices.Sorted(maps.Keys(isSelected))
}

func TestSelectShard(t *testing.T) {
	const stalled, unreachable = 100 * time.Millisecond, UnreachableLatency
	for name, test := range map[string]struct {
		width         int
		latencies     []time.Duration
		expectedRanks []int
	}{
		"no hint":                   {0, nil, []int{0}},
		"slightly slower broker":    {0, []time.Duration{2 * healthyLatency}, []int{0}},
		"stalled broker":            {0, []time.Duration{stalled}, []int{1}},
		"stalled first fallback":    {0, []time.Duration{stalled, stalled}, []int{2}},
		"uniformly slow site":       {0, slices.Repeat([]time.Duration{stalled}, 12), []int{0}},
		"seven unreachable shards":  {0, slices.Repeat([]time.Duration{unreachable}, 7), []int{7}},
		"unreachable site":          {0, slices.Repeat([]time.Duration{unreachable}, 12), []int{0}},
		"busy pool":                 {4, nil, []int{0, 1, 2, 3}},
		"busy pool, slower broker":  {4, []time.Duration{healthyLatency + 1}, []int{1, 2, 3}},
		"width above the site size": {1 << 30, slices.Repeat([]time.Duration{unreachable}, 7), []int{7, 8, 9, 10, 11}},
	} {
		var selector Selector
		selector.RecordWidth(0, "pool", test.width)
		if ranks := listSelectedRanks(&selector, 0, test.latencies...); !slices.Equal(ranks, test.expectedRanks) {
			t.Errorf("%s: ranks=%v, expected %v", name, ranks, test.expectedRanks)
		}
	}
}

func TestWidthRisesAtOnceAndHalvesUnlessRenewed(t *testing.T) {
	var selector Selector
	for _, step := range []struct{ seconds, reported, expected int }{{0, 3, 3}, {0, 9, 9}, {1, 9, 9}, {2, 2, 9}, {3, 0, 4}, {4, 5, 5}, {6, 0, 2}, {8, 0, 1}, {900, 0, 1}} {
		now := time.Duration(step.seconds) * time.Second
		selector.RecordWidth(now, "pool", step.reported)
		if ranks := listSelectedRanks(&selector, now); len(ranks) != step.expected {
			t.Errorf("step=%+v: ranks=%v", step, ranks)
		}
	}
}

func TestExpiredHintsAreDeleted(t *testing.T) {
	var selector Selector
	for index := range 100 {
		selector.RecordWidth(time.Duration(index)*WidthHalfLife, strconv.Itoa(index), 4)
	}
	if hintCount := len(maps.Collect(selector.hints.Range)); hintCount != 2 {
		t.Errorf("hintCount=%d, expected 2", hintCount)
	}
}
