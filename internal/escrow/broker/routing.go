package broker

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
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
	// minMemberUnits covers an ordinary request.
	minMemberUnits = 8
)

// loadMeter measures the attempts of all pools at one shard.
type loadMeter struct {
	windowStart  time.Duration
	attemptCount int
	load         uint8
}

func (meter *loadMeter) recordAttempt(now time.Duration) {
	if elapsed := now - meter.windowStart; elapsed >= loadWindow {
		*meter = loadMeter{windowStart: now, load: uint8(min(float64(meter.attemptCount)/elapsed.Seconds()/shardAttemptRate, math.MaxUint8))}
	}
	meter.attemptCount++
}

// GetRouting returns the hints for the result of a grant request.
func (pool *Pool) GetRouting(now time.Duration) protocol.Routing {
	routing := protocol.Routing{IsSpread: pool.isSpread(now)}
	if meter := &pool.tree.meter; now-meter.windowStart < 2*loadWindow {
		routing.Load = meter.load
	}
	return routing
}

func (pool *Pool) isSpread(now time.Duration) bool {
	sites := pool.tree.Cluster.Sites
	spreadUnits := int64(minSpreadUnits * sites[pool.tree.GetSiteIndex()].GetBrokerCount())
	minUnits, minRate := int64(minMemberUnits), float64(minSpreadRate)
	if pool.IsPrimary() {
		minUnits, minRate = spreadUnits/2, spreadRate
	}
	hasUnits := pool.Account.GetFree() >= minUnits && !pool.isScarce && pool.Account.GetKnownLimit() >= 2*spreadUnits*int64(len(sites))
	return hasUnits || pool.attempts.GetEventRate(now) >= minRate
}
