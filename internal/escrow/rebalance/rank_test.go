package rebalance

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func TestRanksFollowAllSeenRanksWithinOneSlot(t *testing.T) {
	type rankedShard struct {
		RankClock
		id                 topology.ShardID
		wallOffsetMillis   int64
		lastRank, seenRank int64
	}
	propertytest.Check(t, func(t *rapid.T) {
		const startMillis, yearMillis = 1_800_000_000_000, 365 * 24 * 3600 * 1000
		const siteCount, slot = 16, SlotMillis * time.Millisecond
		shards := []*rankedShard{{id: topology.MakeShardID(0, 0)}, {id: topology.MakeShardID(0, 199)}, {id: topology.MakeShardID(siteCount-1, 0)}}
		var now time.Duration
		drawShard := func(t *rapid.T) *rankedShard { return shards[rapid.IntRange(0, len(shards)-1).Draw(t, "shard")] }
		t.Repeat(map[string]func(*rapid.T){
			"step the wall clock": func(t *rapid.T) {
				drawShard(t).wallOffsetMillis = rapid.Int64Range(-50*yearMillis, 50*yearMillis).Draw(t, "offsetMillis")
			},
			"observe": func(t *rapid.T) {
				shard, rank := drawShard(t), drawShard(t).lastRank
				shard.ObserveRank(now, rank)
				shard.seenRank = max(shard.seenRank, rank)
			},
			"take": func(t *rapid.T) {
				shard, delay := drawShard(t), rapid.SampledFrom([]time.Duration{0, 300 * time.Microsecond, slot / 3, slot}).Draw(t, "delay")
				now += delay
				rank := shard.TakeRank(now, startMillis+now.Milliseconds()+shard.wallOffsetMillis, shard.id, siteCount)
				if rank < shard.lastRank || delay >= slot && rank <= max(shard.lastRank, shard.seenRank) {
					t.Fatalf("rank=%d after delay=%v, expected it to follow lastRank=%d and seenRank=%d", rank, delay, shard.lastRank, shard.seenRank)
				}
				for _, other := range shards {
					if other != shard && other.lastRank == rank {
						t.Fatalf("shards %v and %v both have rank=%d", shard.id, other.id, rank)
					}
				}
				shard.lastRank = rank
			},
		})
	})
}

func TestEachSiteIsFirstInTurn(t *testing.T) {
	const siteCount = 5
	firstSites := map[int]bool{}
	for slot := range int64(siteCount) {
		var ranks []int64
		for siteIndex := range siteCount {
			ranks = append(ranks, new(RankClock).TakeRank(0, slot*SlotMillis, topology.MakeShardID(siteIndex, 0), siteCount))
		}
		firstSites[slices.Index(ranks, slices.Min(ranks))] = true
	}
	if len(firstSites) != siteCount {
		t.Errorf("firstSites=%v in %d slots, expected every site", firstSites, siteCount)
	}
}
