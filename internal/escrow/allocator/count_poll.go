package allocator

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// countPoll asks the other sites' brokers which of them can apply the releases that an unreachable origin cannot. To
// try handoffs instead would save a record for each rejection. It repeats for as long as such a release waits.
type countPoll struct {
	brokers []topology.ShardID
	retryAt time.Duration
	// spareCounts holds each site's last report, less the units that were handed to it since.
	spareCounts []int64
}

// getSpareCount returns the units of further releases that this broker's count can cover.
func (releaser *releaser) getSpareCount(pool *pool) int64 {
	if pool.account == nil || pool.account.IsDeleted() {
		return 0
	}
	if releaser.mayOverdraw(pool) {
		return protocol.MaxUnits
	}
	spareCount := pool.account.GetCount()
	for _, current := range pool.decrements {
		if current.stage != stageHandedOff && current.units <= spareCount {
			spareCount -= current.units
		}
	}
	return spareCount
}

// reserveSpareCount returns the broker with the highest spare count, if that covers units.
func (releaser *releaser) reserveSpareCount(pool *pool, units int64) (broker topology.ShardID, found bool) {
	if poll := pool.countPoll; poll == nil || releaser.now.Monotonic > poll.retryAt+timing.RetryInterval || len(poll.spareCounts) < len(releaser.Cluster.Sites) {
		pool.countPoll = releaser.newCountPoll(pool)
	}
	poll := pool.countPoll
	if releaser.now.Monotonic >= poll.retryAt {
		poll.retryAt = releaser.notifyReachableShards(poll.brokers, protocol.PoolNotice{Pool: pool.name, Kind: protocol.PoolNoticeSpareCountQuery})
	}
	for _, polled := range poll.brokers {
		if !releaser.outbox.HasResponded(polled) {
			poll.spareCounts[polled.GetSiteIndex()] = 0
		}
	}
	siteIndex := slices.Index(poll.spareCounts, slices.Max(poll.spareCounts))
	if poll.spareCounts[siteIndex] < units {
		return 0, false
	}
	poll.spareCounts[siteIndex] -= units
	return releaser.Cluster.GetBroker(pool.name, siteIndex), true
}

func (releaser *releaser) newCountPoll(pool *pool) *countPoll {
	poll := &countPoll{spareCounts: make([]int64, len(releaser.Cluster.Sites))}
	for siteIndex := range releaser.Cluster.Sites {
		if siteIndex != releaser.shard.GetSiteIndex() {
			poll.brokers = append(poll.brokers, releaser.Cluster.GetBroker(pool.name, siteIndex))
		}
	}
	return poll
}
