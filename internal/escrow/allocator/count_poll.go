package allocator

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// countPoll asks the other sites' brokers which of them can apply the releases that an unreachable origin cannot. To
// try handoffs instead would save a record for each rejection. It repeats for as long as such a release waits.
type countPoll struct {
	broadcast
	// spareCounts holds each site's last report, less the units that were handed to it since.
	spareCounts []int64
}

// getSpareCount returns the units of further releases that this broker's count can cover.
func (allocator *Allocator) getSpareCount(pool *pool) int64 {
	if pool.rights.Account == nil || pool.rights.Account.IsDeleted() {
		return 0
	}
	if allocator.mayOverdraw(pool) {
		return protocol.MaxUnits
	}
	spareCount := pool.rights.Account.GetCount()
	for _, current := range pool.decrements {
		if current.stage != stageHandedOff && current.units <= spareCount {
			spareCount -= current.units
		}
	}
	return spareCount
}

// reserveSpareCount returns the broker with the highest spare count, if that covers units.
func (allocator *Allocator) reserveSpareCount(pool *pool, units int64) (broker topology.ShardID, found bool) {
	if pool.countPoll == nil || allocator.now.Monotonic > pool.countPoll.retryAt+retry.Interval {
		pool.countPoll = allocator.newCountPoll(pool)
	}
	poll := pool.countPoll
	allocator.repeatBroadcast(&poll.broadcast, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeSpareCountQuery})
	for _, polled := range poll.pendingShards {
		if !allocator.outbox.HasResponded(polled) {
			poll.spareCounts[polled.GetSiteIndex()] = 0
		}
	}
	siteIndex := slices.Index(poll.spareCounts, slices.Max(poll.spareCounts))
	if poll.spareCounts[siteIndex] < units {
		return 0, false
	}
	poll.spareCounts[siteIndex] -= units
	return allocator.Cluster.GetBroker(pool.name, siteIndex), true
}

func (allocator *Allocator) newCountPoll(pool *pool) *countPoll {
	poll := &countPoll{spareCounts: make([]int64, len(allocator.Cluster.Sites))}
	for siteIndex := range allocator.Cluster.Sites {
		if siteIndex != allocator.shard.GetSiteIndex() {
			poll.pendingShards = append(poll.pendingShards, allocator.Cluster.GetBroker(pool.name, siteIndex))
		}
	}
	return poll
}
