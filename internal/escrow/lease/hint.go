package lease

import (
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
)

// Hints affect waits and never answers. The market's ride on lease messages, which flow exactly
// while a pool is sold out and in demand.

const (
	// hintLifetime spans two renewals.
	hintLifetime = 2*broker.RetryInterval + 2*broker.TimerResolution
	// A shard whose subscription is overdueRenewalAge old has had no buyer for a whole renewal interval.
	overdueRenewalAge = broker.RetryInterval + 2*broker.TimerResolution
	// publicationWindow is the time that the releases blocked by one change of leader get before the next.
	publicationWindow = time.Second
	// maxReturnDelay keeps the many hand-overs after a site's restart from waiting for each other in turn.
	maxReturnDelay = 10 * time.Second
)

// GetEarliestReturnTime returns when handing the shard back to its preferred node would no longer prolong the waits
// for the leases of deposed leaders.
func (pool *Pool) GetEarliestReturnTime() time.Duration {
	lapseTime := pool.inheritedUntil
	for level := range protocol.LeaseLevelPool {
		for index := range pool.grantors[level].holders {
			if holder := &pool.grantors[level].holders[index]; holder.isSuperseded {
				lapseTime = max(lapseTime, holder.getLapseTime())
			}
		}
	}
	return min(lapseTime+publicationWindow, pool.leader.electedAt+maxReturnDelay)
}

// SetMarketHints supplies the shard's own rate of requests without units, and whether it wants bids as a broker.
func (pool *Pool) SetMarketHints(shortageRate float64, wantsBids bool) {
	pool.isDirty = pool.isDirty || wantsBids != pool.wantsBids
	pool.shortageRate, pool.wantsBids = shortageRate, wantsBids
}

// getShortageRate returns the rate to report in a subscription.
func (pool *Pool) getShortageRate(now time.Duration, level protocol.LeaseLevel) (rate float64) {
	switch level {
	case protocol.LeaseLevelPool:
		rate = pool.shortageRate
	case protocol.LeaseLevelSite:
		for _, demand := range pool.ListDemands(now, protocol.LeaseLevelPool) {
			rate += demand.ShortageRate
		}
	}
	return rate
}

// ListDemands returns the recently reported rates of the holders of one level.
func (pool *Pool) ListDemands(now time.Duration, level protocol.LeaseLevel) []broker.ResaleDemand {
	var demands []broker.ResaleDemand
	for index := range pool.grantors[level].holders {
		holder := &pool.grantors[level].holders[index]
		rate := holder.subscription.ShortageRate
		switch age := now - holder.receivedAt; {
		case age >= hintLifetime:
			continue
		case level == protocol.LeaseLevelSite && holder.shard == pool.leader.tree.Shard:
			rate = pool.getShortageRate(now, level) // Fresher than the own subscription.
		case level == protocol.LeaseLevelPool && age >= overdueRenewalAge:
			rate = min(rate, 1/broker.RetryInterval.Seconds())
		}
		demands = append(demands, broker.ResaleDemand{Shard: holder.shard, ShortageRate: rate})
	}
	return demands
}

// GetMaxUnallocated implements broker.Leases. A broker uses the sum that it would lease to its shards.
func (pool *Pool) GetMaxUnallocated(now time.Duration) int64 {
	if pool == nil {
		return math.MaxInt64
	}
	floor, _ := pool.sumInputs(now, protocol.LeaseLevelSite)
	if !floor.HasOrigin {
		floor = pool.GetBound(now).Floor
	}
	if !floor.HasOrigin {
		return math.MaxInt64
	}
	return -floor.Count
}

// IsMemberEmpty implements broker.Leases.
func (pool *Pool) IsMemberEmpty(now time.Duration, member topology.ShardID) bool {
	if pool == nil {
		return false
	}
	input := pool.findInput(protocol.LeaseLevelShard, member)
	return input != nil && now < pool.leader.getExpiry(input) && input.floor.FreeUnits == 0
}

// IsRoutineRenewal reports whether a shard-level subscription only extends a lease that is far from its expiry.
func (pool *Pool) IsRoutineRenewal(now time.Duration, from topology.ShardID, term uint64, subscription *protocol.Subscription) bool {
	if pool == nil || subscription.Level != protocol.LeaseLevelShard {
		return false
	}
	holder := pool.grantors[protocol.LeaseLevelShard].findHolder(from, term)
	return holder != nil && holder.sentExpiry-now > Duration/2 && holder.subscription.WantsPause == subscription.WantsPause
}

// MarkWaiting makes a broker send each change of the bound at once to a shard that has waiting requests.
func (pool *Pool) MarkWaiting(now time.Duration, shard topology.ShardID, term uint64) {
	if pool == nil {
		return
	}
	if holder := pool.grantors[protocol.LeaseLevelPool].findHolder(shard, term); holder != nil {
		holder.waitingUntil, pool.isDirty = now+broker.UrgentRetryInterval+2*broker.TimerResolution, true
	}
}
