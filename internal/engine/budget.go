package engine

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The rates are packets per second. The bursts cover the failure of a host or of every link at full speed.
// See journal/probe-budget.md.
const (
	// overdueQueryRate is lower, because a site that is only slow exhausts it.
	overdueQueryRate     = 6
	leaderQueryRate      = 10
	siteQueryRatePerSite = 2
	repeatRate           = 5
	packetBurst          = 48
)

// priority is the number of tokens that a packet must leave in its bucket for more urgent ones.
type priority float64

const (
	priorityHigh   priority = 0
	priorityMedium priority = packetBurst / 2
	priorityLow    priority = packetBurst * 3 / 4
)

// packetBudget bounds the packets that a node sends because a response is late. Overloaded peers look like failed
// ones, so without a bound these packets sustain the overload. Each kind has its own share, and cannot starve another.
type packetBudget struct {
	leaderQueries, siteQueries, repeats tokenBucket
	// recoveryQueries go to the leaders of unreachable shards in sites that respond.
	recoveryQueries tokenBucket
	// replicaQueries go to the likely replicas of shards whose leaders other nodes do not know.
	replicaQueries tokenBucket
}

func newPacketBudget(siteCount int) packetBudget {
	return packetBudget{
		leaderQueries:   tokenBucket{rate: overdueQueryRate},
		recoveryQueries: tokenBucket{rate: leaderQueryRate},
		replicaQueries:  tokenBucket{rate: leaderQueryRate},
		siteQueries:     tokenBucket{rate: float64(siteQueryRatePerSite * siteCount)},
		repeats:         tokenBucket{rate: repeatRate},
	}
}

// tokenBucket starts full, with packetBurst tokens.
type tokenBucket struct {
	rate, spentTokens float64
	updatedAt         time.Duration
}

func (bucket *tokenBucket) addTokens(count float64) {
	bucket.spentTokens = max(0, bucket.spentTokens-count)
}

func (bucket *tokenBucket) takeToken(now time.Duration, priority priority) bool {
	bucket.addTokens((now - bucket.updatedAt).Seconds() * bucket.rate)
	bucket.updatedAt = now
	if bucket.spentTokens+1 > packetBurst-float64(priority) {
		return false
	}
	bucket.spentTokens++
	return true
}

// getBudgetedPacket returns the packet for a node, or nil if bucket cannot pay for it. One that leaves anyway is free.
func (engine *Engine) getBudgetedPacket(to topology.NodeID, bucket *tokenBucket, priority priority) *protocol.Packet {
	if engine.packets.byNode[to] == nil && !bucket.takeToken(engine.now.Monotonic, priority) {
		return nil
	}
	return engine.packets.getPacket(to)
}

// addJitter returns a random duration from half of interval to interval.
func (engine *Engine) addJitter(interval time.Duration) time.Duration {
	return interval - time.Duration(engine.config.Random.Int64N(int64(interval/2)))
}
