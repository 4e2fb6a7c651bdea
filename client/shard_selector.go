package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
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
	// A shard whose stream is still opening, or whose host is stalled, is selected only if the others are this slow.
	delayPenalty = 100 * time.Millisecond
	// shardProbeTimeout ends the probes of a shard once no id considers it.
	shardProbeTimeout = 10 * time.Second
	maxResponseAge    = 2 * time.Second
	selectionInterval = 200 * time.Microsecond
	maxRunLength      = 256
)

// shardSelector chooses the shard of each new id in one site. Unless the id belongs at a broker, it uses a small
// subset, so that each stream carries many calls. See journal/adaptive-client.md.
type shardSelector struct {
	router    *router
	siteIndex int
	order     atomic.Pointer[[]rankedShard]
	// subset is nil until the first id.
	subset  atomic.Pointer[[]*shardRoute]
	idCount atomic.Int64
	// selected serves runLength consecutive ids, so that a busy client compares the shards only every selectionInterval.
	selected  atomic.Pointer[shardRoute]
	runLength atomic.Int64
	// idRate is per second. Only handleTick uses it.
	idRate float64

	width       affinity.Width
	spreadPools affinity.SpreadSet
	// usesBrokers is set by the first id for a pool. Streams to all brokers then stay open, so a surge waits for no handshake.
	usesBrokers atomic.Bool
	// responsiveUntil is maxResponseAge after the last call that the site decided.
	responsiveUntil atomic.Int64
}

// rankedShard is within each width that exceeds its rank. The first ranks are on distinct hosts, however the nodes are listed.
type rankedShard struct {
	route *shardRoute
	rank  int
}

// getOrder returns the site's serving shards. The subset is its first usable ones within the width.
func (selector *shardSelector) getOrder() []rankedShard {
	table := selector.router.table.Load()
	shards := table.shards[selector.siteIndex][:table.servingLayout.Sites[selector.siteIndex].ShardCount]
	if cached := selector.order.Load(); cached != nil && len(*cached) == len(shards) {
		return *cached
	}
	hosts := make([]string, len(shards))
	for index, shard := range shards {
		if leader := shard.leader.Load(); leader != nil {
			hosts[index] = leader.host.name
		}
	}
	order, indexesByRank := make([]rankedShard, len(shards)), orderShards(hosts, 0, 1)
	for position, index := range orderShards(hosts, selector.router.subsetOffset, topology.ComputeStride(len(shards))) {
		order[position] = rankedShard{shards[index], slices.Index(indexesByRank, index)}
	}
	selector.order.Store(&order)
	return order
}

// orderShards returns the indexes of shards with the given hosts, in the order of the client at offset.
// A stride keeps neighbours, which share replicas, apart. Clients with evenly spread offsets cover the site
// evenly. A host appears again only after all others have.
func orderShards(hosts []string, offset, stride int) []int {
	count := len(hosts)
	order, ranks, hostCounts := make([]int, count), make([]int, count), map[string]int{}
	for position := range order {
		index := (offset%count + position) * stride % count
		order[position], ranks[index] = index, hostCounts[hosts[index]]
		hostCounts[hosts[index]]++
	}
	slices.SortStableFunc(order, func(first, second int) int { return ranks[first] - ranks[second] })
	return order
}

func (selector *shardSelector) selectShard(pool string) *shardRoute {
	if pool != "" && !selector.spreadPools.HasPool(pool) {
		return selector.selectBroker(pool)
	}
	runLength := max(selector.runLength.Load(), 1)
	if position, selected := (selector.idCount.Add(1)-1)%runLength, selector.selected.Load(); position > 0 && selected != nil {
		return selected
	}
	if selector.subset.Load() == nil {
		selector.updateSubset(minSubsetSize, affinity.MinWidth)
	}
	var best *shardRoute
	now, bestLatency := readClock(), time.Duration(math.MaxInt64)
	for _, shard := range *selector.subset.Load() {
		if latency := selector.estimateLatency(shard, now); latency < bestLatency {
			best, bestLatency = shard, latency
		}
	}
	best.latency.unsentIDCount.Add(runLength)
	selector.selected.Store(best)
	return best
}

// recordResult takes the hints of a call's result. pool is empty unless the call is a grant.
func (selector *shardSelector) recordResult(pool string, decoded *result) {
	if pool != "" && decoded.Status < http.StatusInternalServerError {
		selector.spreadPools.RecordResult(pool, decoded.IsSpread)
		selector.width.RecordLoad(decoded.Load)
	}
}

func (selector *shardSelector) selectBroker(pool string) *shardRoute {
	if !selector.usesBrokers.Load() {
		selector.usesBrokers.Store(true)
	}
	table, now := selector.router.table.Load(), readClock()
	shards := table.shards[selector.siteIndex]
	selected := affinity.SelectBroker(table.servingLayout, selector.siteIndex, pool, func(id topology.ShardID, isFallback bool) time.Duration {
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
	case !selector.checkReachable(shard), shard.isSpaceLow.Load():
		return latency + affinity.UnreachableLatency
	case link == nil:
		return latency
	case !link.isOpen.Load():
		link.ensureDialled()
		return latency + delayPenalty
	case int64(now) < shard.leader.Load().host.stalledUntil.Load():
		return latency + delayPenalty
	default:
		return latency + time.Duration(link.queue.getBacklogLength())*queueLatency
	}
}

// checkReachable reports whether a call would reach the shard's leader. If not, it starts a read that finds the shard's
// recovery or its new leader. A new id cannot do that, because its call would be bound to the failed shard.
func (selector *shardSelector) checkReachable(shard *shardRoute) bool {
	if !shard.isUnreachable.Load() && selector.router.checkLinkToShard(shard) {
		return true
	}
	selector.startProbe(shard)
	return false
}

// checkResponsive reports whether the site has decided a call within maxResponseAge, and probes it to keep that current.
func (selector *shardSelector) checkResponsive() bool {
	remainingTime := time.Duration(selector.responsiveUntil.Load()) - readClock()
	if remainingTime < maxResponseAge/2 {
		order := selector.getOrder()
		selector.startProbe(order[rand.N(len(order))].route)
	}
	return remainingTime > 0
}

func (selector *shardSelector) startProbe(shard *shardRoute) {
	if client := selector.router.client; shard.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer shard.isProbing.Store(false)
			ctx, cancel := context.WithTimeout(client.lifetime, shardProbeTimeout)
			defer cancel()
			if _, err := client.GetGrant(ctx, *shard.idPrefix.Load()+client.idPrefix+"probe"); err == nil || errors.Is(err, ErrGrantNotFound) {
				shard.isUnreachable.Store(false)
			}
			client.sleepUnlessEnded(ctx, probeInterval)
		}()
	}
}

// checkLinkToShard reports whether the link to the shard's leader is usable. Behind load balancers there may be no such
// link. It then dials the links that last ended in the shard's site, and returns false if all of them have failed.
func (router *router) checkLinkToShard(shard *shardRoute) bool {
	if link := router.findLeaderLink(shard); link != nil {
		return link.isUsable()
	}
	hasFailedLink := false
	for _, link := range router.balancerLinks {
		if node := link.node.Load(); node != nil && node.siteIndex == shard.siteIndex {
			if link.ensureDialled(); link.isOpen.Load() || !link.isFailing.Load() {
				return true
			}
			hasFailedLink = true
		}
	}
	return !hasFailedLink
}

// updateSubset replaces a shard that is unreachable or lacks disk space, but not one that is only slow. Behind a
// load balancer it takes the shards that the connected nodes lead.
func (selector *shardSelector) updateSubset(size, width int) {
	order, subset := selector.getOrder(), make([]*shardRoute, 0, size)
	for _, link := range selector.router.balancerLinks {
		link.ensureDialled()
	}
	failureCount := 0
	for _, isWithinWidth := range []bool{true, false} {
		for _, ranked := range order {
			shard := ranked.route
			if link := selector.router.findLeaderLink(shard); ranked.rank < width == isWithinWidth && link != nil && len(subset) < size && failureCount < affinity.MaxCandidateCount {
				if link.ensureDialled(); selector.checkReachable(shard) && !shard.isSpaceLow.Load() {
					subset, failureCount = append(subset, shard), 0
				} else {
					failureCount++
				}
			}
		}
	}
	if len(subset) == 0 {
		for _, ranked := range order[:min(size, len(order))] {
			subset = append(subset, ranked.route)
		}
	}
	selector.subset.Store(&subset)
}

func (selector *shardSelector) handleTick() {
	if router := selector.router; selector.usesBrokers.Load() {
		table := router.table.Load()
		for _, broker := range table.shards[selector.siteIndex][:table.layout.Sites[selector.siteIndex].GetBrokerCount()] {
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
	selector.runLength.Store(min(int64(rate*selectionInterval.Seconds()), maxRunLength))
	selector.idRate = max(selector.idRate*rateDecay, selector.idRate+rateWeight*(rate-selector.idRate))
	shardCount := len(selector.getOrder())
	selector.updateSubset(max(minSubsetSize, min(shardCount, int(selector.idRate/idsPerShardSecond))), selector.width.Update(shardCount))
}
