package rebalance

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A rank is a time in milliseconds, followed by the low bits of a site's and a shard's index.
const (
	shardBitCount = 12
	siteBitCount  = 8
)

// RankClock orders the waiting requests of all shards and pools. It follows the wall clock, but never goes back, and is never
// behind a rank that the shard has seen. A slow wall clock thus cannot put a shard's new requests first for ever.
type RankClock struct {
	// offsetMillis is added to the monotonic time.
	offsetMillis int64
}

// advanceTo returns the clock's time, which is at least minMillis.
func (clock *RankClock) advanceTo(now time.Duration, minMillis int64) int64 {
	clock.offsetMillis = max(clock.offsetMillis, minMillis-now.Milliseconds())
	return now.Milliseconds() + clock.offsetMillis
}

// ObserveRank takes that of another shard's demand.
func (clock *RankClock) ObserveRank(now time.Duration, rank int64) {
	clock.advanceTo(now, rank>>(siteBitCount+shardBitCount))
}

// TakeRank returns the rank of a request that starts to wait at shard. The lowest is served first.
func (clock *RankClock) TakeRank(now time.Duration, wallMillis int64, shard topology.ShardID) int64 {
	site, index := int64(shard.GetSiteIndex())%(1<<siteBitCount), int64(shard.GetIndex())%(1<<shardBitCount)
	return (clock.advanceTo(now, wallMillis)<<siteBitCount|site)<<shardBitCount | index
}
