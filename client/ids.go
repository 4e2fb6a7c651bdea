package client

import (
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/affinity"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// A subset has minSubsetSize shards, or one for every idsPerShardSecond of the client's rate.
	minSubsetSize     = 4
	idsPerShardSecond = 1000
	// rateDecay per tick lets a subset shrink over about ten seconds, and rateWeight lets it grow in a few ticks.
	rateDecay  = 0.995
	rateWeight = 0.25
	// A shard whose stream is still opening is selected only if the others are this slow.
	openingPenalty = 100 * time.Millisecond
)

// MakeID returns the id for key in the client's site, such as "@fra:order-123". Its shard is a hash of
// the id. The same key gives a different id in another site, so store the id, not the key, if a retry
// may come from there.
func (client *Client) MakeID(key string) string { return "@" + client.site + ":" + key }

// NewID returns a new random id, such as "@fra/17:KQ5…", at the shard of the client's site that is
// responding fastest. Make it just before its first use. Prefer NewIDForPool if the pool is known.
func (client *Client) NewID() string {
	return client.router.selector.selectShard().idPrefix + rand.Text()
}

// NewIDForPool returns a new random id at a responsive shard of the client's site that holds the pool's rights.
// Make it just before its first use. The id is valid for any pool. If pool is "", it is NewID.
func (client *Client) NewIDForPool(pool string) string {
	if pool == "" {
		return client.NewID()
	}
	return client.router.selector.selectPoolShard(pool).idPrefix + rand.Text()
}

// shardSelector chooses the shard of each new id. Without a pool it uses a small subset of the site, so that a client
// needs few streams and each carries many calls. See journal/adaptive-client.md.
type shardSelector struct {
	router *router
	// order lists the site's shards. The subset is its first usable ones.
	order []*shardRoute
	// subset is nil until the first id.
	subset  atomic.Pointer[[]*shardRoute]
	idCount atomic.Int64
	// idRate is per second. Only handleTick uses it.
	idRate float64

	poolShards affinity.Selector
	// usesBrokers is set by the first id for a pool. Streams to all brokers then stay open, so a surge waits for no handshake.
	usesBrokers atomic.Bool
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
		if latency := selector.estimateLatency(shard, now); latency < bestLatency {
			best, bestLatency = shard, latency
		}
	}
	best.latency.unsentIDCount.Add(1)
	return best
}

func (selector *shardSelector) selectPoolShard(pool string) *shardRoute {
	if !selector.usesBrokers.Load() {
		selector.usesBrokers.Store(true)
	}
	router, now := selector.router, readClock()
	shards := router.shards[router.siteIndex]
	selected := selector.poolShards.SelectShard(now, router.layout, router.siteIndex, pool, mathrand.Uint32(), func(id topology.ShardID, isFallback bool) time.Duration {
		shard := shards[id.GetIndex()]
		latency := selector.estimateLatency(shard, now)
		if isFallback { // The estimate of an unused shard decays to 0, which would make any broker look stalled.
			latency = max(latency, time.Duration(shard.latency.smoothed.Load()))
		}
		return latency
	})
	return shards[selected.GetIndex()]
}

// estimateLatency combines what is known of a shard, its leader's host and the stream to it.
func (selector *shardSelector) estimateLatency(shard *shardRoute, now time.Duration) time.Duration {
	latency := shard.latency.estimateLatency(now)
	switch link := selector.router.findLeaderLink(shard); {
	case link == nil:
		return latency
	case !link.isUsable():
		link.ensureDialled()
		return latency + affinity.UnreachableLatency
	case !link.isOpen.Load():
		link.ensureDialled()
		return latency + openingPenalty
	default:
		return max(latency, shard.leader.Load().stalls.estimateStall(now)) + time.Duration(link.backlogCount.Load())*queueLatency
	}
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
	if router := selector.router; selector.usesBrokers.Load() {
		for _, broker := range router.shards[router.siteIndex][:router.getBrokerCount()] {
			if link := router.findLeaderLink(broker); link != nil {
				link.ensureDialled()
			}
		}
	}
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
