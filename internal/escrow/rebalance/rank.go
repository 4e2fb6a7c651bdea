package rebalance

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// A rank is a slot, a site's position in it, and a shard's index. The last units of all pools thus meet in one shard, which
// completes many carts with them. Each slot has another first site.
const (
	// SlotMillis covers a lowering of floors, the transfers of its units, and the floors that follow their grants.
	SlotMillis    = 600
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
	clock.advanceTo(now, rank>>(siteBitCount+shardBitCount)*SlotMillis)
}

// TakeRank returns the rank of a request that starts to wait at shard. The lowest is served first.
func (clock *RankClock) TakeRank(now time.Duration, wallMillis int64, shard topology.ShardID, siteCount int) int64 {
	slot := clock.advanceTo(now, wallMillis) / SlotMillis
	site, index := (slot+int64(shard.GetSiteIndex()))%int64(siteCount)%(1<<siteBitCount), int64(shard.GetIndex())%(1<<shardBitCount)
	return (slot<<siteBitCount|site)<<shardBitCount | index
}
