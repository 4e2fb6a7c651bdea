package lease

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Request is one protocol.LeaseRequest, as its receiver noted it. With only Shard set, it gets void grants, which
// can still ask for an acknowledgement.
type Request struct {
	Shard topology.ShardID
	Term  uint64
	// RequestedAt is on the sender's clock, and ReceivedAt on the receiver's.
	RequestedAt, ReceivedAt time.Duration
}

// GrantOptions is what the caller chooses about a grant.
type GrantOptions struct {
	// MaxCount limits the shard's own part of the floor.
	MaxCount  int64
	IsInstant bool
	// These are hints for the holder.
	Availability    protocol.Availability
	RedirectedUnits int64
	ReportAge       time.Duration
}

// Grant responds to a request from another site with a floor, and to one from the own site with a bound.
func (pool *Pool) Grant(now time.Duration, request Request, options GrantOptions) {
	leader := pool.leader
	leader.version++
	floor, _ := pool.GetOwnFloor()
	floor.Count = min(floor.Count, options.MaxCount)
	granted := outstandingGrant{version: leader.version, count: floor.Count, expiresAt: request.ReceivedAt + timing.LeaseDuration}
	if leader.isInOwnSite(request.Shard) {
		remoteSum := pool.getRemoteSum(now)
		floor = floor.Add(remoteSum.floor)
		if granted.epoch = pool.epoch; !failpoint.IsEnabled("derived_lease_outlives_input") {
			granted.expiresAt = min(granted.expiresAt, remoteSum.expiresAt)
		}
		options.IsInstant = options.IsInstant || pool.account == nil // The holder list needs an account.
	}
	if options.IsInstant || request.Term == 0 {
		granted.expiresAt = request.ReceivedAt
	}
	// Without an account the floor is 0, which is true for ever.
	if pool.account != nil {
		pool.recordGrant(now, request, granted)
	}
	envelope := pool.selectEnvelope(now, request.Shard)
	envelope.LeaseGrants = append(envelope.LeaseGrants, protocol.LeaseGrant{
		Pool: pool.name, HolderTerm: request.Term, Version: granted.version, Floor: floor,
		Availability: options.Availability, RedirectedUnits: options.RedirectedUnits, ReportAge: options.ReportAge,
		RequestedAt: request.RequestedAt, Duration: granted.expiresAt - request.ReceivedAt,
		RequestsAck: now >= leader.GetTakeoverEnd() && pool.GetObligation(request.Shard).NeedsAck,
	})
}

// selectEnvelope implements grantor rule 4.
func (pool *Pool) selectEnvelope(now time.Duration, to topology.ShardID) *protocol.Envelope {
	log, isConfirmed := pool.leader.log, pool.leader.isConfirmed(now)
	if failpoint.IsEnabled("lease_without_new_commit") {
		isConfirmed = true
	}
	if !isConfirmed {
		log.RequireNewEntry()
	} else if log.GetCommittedBatch() >= pool.holderBatch {
		return log.GetEnvelope(to)
	}
	return log.GetDurableEnvelope(to)
}

// NoMinCount is below every count, and can be subtracted from one without overflow.
const NoMinCount = -1 << 62

// GetMinCount returns how far the shard's count may fall now.
func (pool *Pool) GetMinCount(now time.Duration) int64 {
	minCount := int64(NoMinCount)
	if !pool.isBroker {
		return minCount
	}
	if now < pool.firstDecrementAt {
		return pool.account.GetCount()
	}
	for index := range pool.holders {
		minCount = max(minCount, pool.holders[index].getMaxCount())
	}
	return minCount
}
