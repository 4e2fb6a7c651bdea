package rebalance

import (
	"math"
	"math/bits"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// MinSpreadUnits is the smallest part worth giving to every shard in advance. A pool with smaller
	// parts stays with its brokers, so its cost does not grow with the number of nodes.
	MinSpreadUnits = 20
	// SmallQuantity is the largest request that always counts as an ordinary one.
	SmallQuantity = 64
)

// GetSiteWeight returns 1 if there are no weights.
func GetSiteWeight(weights []int64, siteIndex int) uint64 {
	if len(weights) == 0 {
		return 1
	}
	if siteIndex >= len(weights) { // The weights are from an older map, or lack their trailing zeros.
		return 0
	}
	return uint64(weights[siteIndex])
}

// DivideAmongSites gives offer each other site's part of new units, and returns the own site's.
func DivideAmongSites(units int64, weights []int64, siteCount, ownSiteIndex int, offer func(siteIndex int, part int64)) (ownPart int64) {
	var totalWeight uint64
	for siteIndex := range siteCount {
		totalWeight += GetSiteWeight(weights, siteIndex)
	}
	// Dividing what remains spreads the remainders, so a pool of 4 has a unit in each of four sites.
	for siteIndex := range siteCount {
		if siteIndex != ownSiteIndex {
			high, low := bits.Mul64(uint64(units), GetSiteWeight(weights, siteIndex))
			part, _ := bits.Div64(high, low, max(totalWeight, 1))
			units, totalWeight = units-int64(part), totalWeight-GetSiteWeight(weights, siteIndex)
			offer(siteIndex, int64(part))
		}
	}
	return units
}

// DivideInSite returns how many of a site's first shards, its broker included, each get part of its new units. The broker
// keeps half for refills.
func DivideInSite(units int64, site *topology.Site) (shardCount int, part int64) {
	// Clients choose among the brokers. A thin pool's ids go to its second shard while the first is slow.
	for _, shardCount := range [...]int{site.ShardCount, site.GetBrokerCount(), min(2, site.ShardCount)} {
		if part := units / int64(2*shardCount); part >= MinSpreadUnits {
			return shardCount, part
		}
	}
	return 0, 0
}

// IsOversized reports whether a quantity exceeds what a broker starts with. Gathering it would drain other sites, so such a
// request should first see that the units exist.
func IsOversized(quantity, createdLimit int64, cluster *topology.Cluster, siteIndex int) bool {
	return quantity > SmallQuantity && quantity > max(createdLimit/int64(2*len(cluster.Sites)), int64(MinSpreadUnits*cluster.Sites[siteIndex].ShardCount))
}

// CountSharingShards returns how many shards of the site can be expected to have requests if member has. Clients
// choose among the brokers, and only hashed ids reach the others.
func CountSharingShards(cluster *topology.Cluster, member topology.ShardID) int {
	site := &cluster.Sites[member.GetSiteIndex()]
	if member.GetIndex() < site.GetBrokerCount() {
		return site.GetBrokerCount()
	}
	return site.ShardCount
}

// RoundUnits returns the nearest valid number of units.
func RoundUnits(units float64) int64 { return int64(math.Round(max(0, min(units, protocol.MaxUnits)))) }
