package rebalance

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/rate"
)

// The reasons for these values are in journal/active-shards.md.
const (
	// shardAttemptRate is the attempts per second, of all pools, from which a shard asks clients to use more shards.
	shardAttemptRate = 2000
	loadWindow       = 40 * time.Millisecond
	// Whatever its units, a pool is spread once its broker has spreadRate attempts per second, and stays so at a
	// member that has minSpreadRate.
	spreadRate    = 1000
	minSpreadRate = 100
)

// LoadMeter measures the attempts of all pools at one shard.
type LoadMeter struct {
	windowStart  time.Duration
	attemptCount int
	load         uint8
}

// RecordAttempt counts a grant request.
func (meter *LoadMeter) RecordAttempt(now time.Duration) {
	if elapsed := now - meter.windowStart; elapsed >= loadWindow {
		*meter = LoadMeter{windowStart: now, load: uint8(min(float64(meter.attemptCount)/elapsed.Seconds()/shardAttemptRate, math.MaxUint8))}
	}
	meter.attemptCount++
}

// GetLoad returns protocol.Routing.Load.
func (meter *LoadMeter) GetLoad(now time.Duration) uint8 {
	if now-meter.windowStart >= 2*loadWindow {
		return 0
	}
	return meter.load
}

// Share is what a shard has of one pool.
type Share struct {
	FreeUnits, Limit   int64
	IsBroker, IsScarce bool
}

// IsSpread returns protocol.Routing.IsSpread at a shard of siteIndex.
func IsSpread(now time.Duration, share Share, attempts *rate.Attempts, cluster *topology.Cluster, siteIndex int) bool {
	spreadUnits := int64(MinSpreadUnits * cluster.Sites[siteIndex].GetBrokerCount())
	minUnits, minRate := int64(MinStock), float64(minSpreadRate)
	if share.IsBroker {
		minUnits, minRate = spreadUnits/2, spreadRate
	}
	hasUnits := share.FreeUnits >= minUnits && !share.IsScarce && share.Limit >= 2*spreadUnits*int64(len(cluster.Sites))
	return hasUnits || attempts.GetRate(now) >= minRate
}

// IsSellingOut reports whether one shard's Activity of recentUnits would use up limit within about half a minute. Such a pool's
// grants stay at its brokers, because a return at a member finds no request to match once the pool has sold out.
func IsSellingOut(recentUnits, limit int64) bool {
	const activityCount = 64
	return recentUnits > limit/activityCount
}
