package client

import (
	"crypto/rand"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A subset has minSubsetSize shards, or one for every idsPerShardSecond of the client's rate.
	minSubsetSize     = 4
	idsPerShardSecond = 1000
	// rateDecay per tick lets a subset shrink over about ten seconds, and rateWeight lets it grow in a few ticks.
	rateDecay  = 0.995
	rateWeight = 0.25
	// A shard whose stream is still opening, or is failing, is selected only if the others are this slow.
	openingPenalty = 100 * time.Millisecond
	failingPenalty = time.Hour
)

// MakeID returns the id for key in the client's site, such as "@fra:order-123". Its shard is a hash of
// the id. The same key gives a different id in another site, so store the id, not the key, if a retry
// may come from there.
func (client *Client) MakeID(key string) string { return "@" + client.site + ":" + key }

// NewID returns a new random id, such as "@fra/17:KQ5…", at the shard of the client's site that is
// responding fastest. Make it just before its first use.
func (client *Client) NewID() string {
	return client.router.selector.selectShard().idPrefix + rand.Text()
}

// NewIDForPool is NewID for a request on pool. The id is valid for any pool. The name does not affect
// the choice of shard in this version.
func (client *Client) NewIDForPool(pool string) string { //nolint:revive // The name documents the parameter.
	return client.NewID()
}

// shardSelector chooses the shard of each new id from a small subset of the site, so that a client needs
// few streams and each carries many calls. See journal/adaptive-client.md.
type shardSelector struct {
	router *router
	// order lists the site's shards. The subset is its first usable ones.
	order []*shardRoute
	// subset is nil until the first id.
	subset  atomic.Pointer[[]*shardRoute]
	idCount atomic.Int64
	// idRate is per second. Only handleTick uses it.
	idRate float64
}

// orderShards returns the indexes of shards with the given hosts, in the order of the client at offset.
// A stride keeps neighbours, which share replicas, apart. Clients with evenly spread offsets cover the site
// evenly. A host appears again only after all others have.
func orderShards(hosts []string, offset int) []int {
	count := len(hosts)
	stride := max(1, int(float64(count)/(math.Phi*math.Phi)))
	for computeGCD(stride, count) != 1 {
		stride++
	}
	order, ranks, hostCounts := make([]int, count), make([]int, count), map[string]int{}
	for position := range order {
		index := (offset%count + position) * stride % count
		order[position], ranks[index] = index, hostCounts[hosts[index]]
		hostCounts[hosts[index]]++
	}
	slices.SortStableFunc(order, func(first, second int) int { return ranks[first] - ranks[second] })
	return order
}

func computeGCD(first, second int) int {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}

func (selector *shardSelector) selectShard() *shardRoute {
	selector.idCount.Add(1)
	if selector.subset.Load() == nil {
		selector.updateSubset(minSubsetSize)
	}
	var best *shardRoute
	now, bestLatency := readClock(), time.Duration(math.MaxInt64)
	for _, shard := range *selector.subset.Load() {
		latency := shard.latency.estimateLatency(now)
		switch link := selector.router.findLeaderLink(shard); {
		case link == nil:
		case !link.isUsable():
			latency += failingPenalty
		case !link.isOpen.Load():
			latency += openingPenalty
		default:
			latency += time.Duration(link.backlogCount.Load()) * queueLatency
		}
		if latency < bestLatency {
			best, bestLatency = shard, latency
		}
	}
	best.latency.unsentIDCount.Add(1)
	return best
}

// updateSubset replaces a shard whose leader refuses connections, but not one that is only slow. Behind a
// load balancer it takes the shards that the connected nodes lead.
func (selector *shardSelector) updateSubset(size int) {
	subset := make([]*shardRoute, 0, size)
	for _, link := range selector.router.balancerLinks {
		link.ensureDialled()
	}
	for _, shard := range selector.order {
		if link := selector.router.findLeaderLink(shard); link != nil && len(subset) < size {
			if link.ensureDialled(); link.isOpen.Load() || !link.isFailing.Load() {
				subset = append(subset, shard)
			}
		}
	}
	if len(subset) == 0 {
		subset = selector.order[:min(size, len(selector.order))]
	}
	selector.subset.Store(&subset)
}

func (selector *shardSelector) handleTick() {
	subset := selector.subset.Load()
	if subset == nil {
		return
	}
	for _, shard := range *subset {
		shard.latency.unsentIDCount.Store(0)
	}
	rate := float64(selector.idCount.Swap(0)) / tickInterval.Seconds()
	selector.idRate = max(selector.idRate*rateDecay, selector.idRate+rateWeight*(rate-selector.idRate))
	selector.updateSubset(max(minSubsetSize, min(len(selector.order), int(selector.idRate/idsPerShardSecond))))
}
