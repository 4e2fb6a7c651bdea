package lease

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// input is the holding side of the lease from one site.
type input struct {
	isOpen bool
	source topology.ShardID
	// openedAt excludes the responses to an earlier input from the same source, whose versions are forgotten.
	openedAt time.Duration

	term, version uint64
	// floor and duration are zero if the grant is void.
	floor                 protocol.Floor
	requestedAt, duration time.Duration
}

// pendingAck is due at once for a bound. For a floor it waits for the takeover, and for the bounds from before epoch.
type pendingAck struct {
	to    topology.ShardID
	ack   protocol.LeaseAck
	epoch uint64
}

// getInput also accepts a site that was added during this term.
func (pool *Pool) getInput(siteIndex int) *input {
	for len(pool.inputs) <= siteIndex {
		pool.inputs = append(pool.inputs, input{})
	}
	return &pool.inputs[siteIndex]
}

// SendRequest asks source for a lease. It drops any lease from another shard of that site.
func (pool *Pool) SendRequest(now time.Duration, source topology.ShardID, shortage protocol.Shortage) {
	if current := pool.getInput(source.GetSiteIndex()); !current.isOpen || current.source != source {
		*current, pool.remoteSum = input{isOpen: true, source: source, openedAt: now}, floorSum{}
	}
	envelope := pool.leader.log.GetEnvelope(source)
	envelope.LeaseRequests = append(envelope.LeaseRequests, protocol.LeaseRequest{Pool: pool.name, RequestedAt: now, Shortage: shortage})
}

// HandleGrant implements holder rules 2 and 3. It reports whether the grant is now the lease from its site.
func (pool *Pool) HandleGrant(now time.Duration, from topology.ShardID, term uint64, grant protocol.LeaseGrant) (isAccepted bool) {
	if grant.RequestsAck {
		pending := pendingAck{to: from, ack: protocol.LeaseAck{Pool: pool.name, GrantorTerm: term, Version: grant.Version}}
		if !pool.leader.isInOwnSite(from) {
			pool.epoch++
			pending.epoch = pool.epoch
		}
		pool.pendingAcks = append(pool.pendingAcks, pending)
	}
	current := pool.getInput(from.GetSiteIndex())
	if failpoint.IsEnabled("older_version_accepted") {
		current.version = 0
	}
	if !current.isOpen || current.source != from || term < current.term || (term == current.term && grant.Version <= current.version) {
		return false
	}
	if failpoint.IsEnabled("lease_for_other_term_accepted") {
		grant.HolderTerm = pool.leader.term
	}
	if failpoint.IsEnabled("recreated_input_accepts_old_lease") {
		current.openedAt = 0
	}
	pool.remoteSum = floorSum{}
	current.term, current.version, current.floor, current.duration = term, grant.Version, protocol.Floor{}, 0
	if grant.HolderTerm != pool.leader.term || grant.RequestedAt < current.openedAt {
		return false
	}
	current.floor, current.requestedAt, current.duration = grant.Floor, grant.RequestedAt, grant.Duration
	if failpoint.IsEnabled("lease_timed_from_receipt") {
		current.requestedAt = now
	}
	return true
}

// sendAcks returns the next deadline, apart from those of the outstanding grants.
func (pool *Pool) sendAcks(now time.Duration) time.Duration {
	wakeAt, takeoverEnd, keptCount := deadline.Never, pool.leader.GetTakeoverEnd(), 0
	for _, pending := range pool.pendingAcks {
		if failpoint.IsEnabled("broker_acks_before_its_holders") {
			pending.epoch = 0
		}
		isTakingOver := now < takeoverEnd && !pool.leader.isInOwnSite(pending.to)
		if isTakingOver {
			wakeAt = takeoverEnd
		}
		if isTakingOver || pool.hasBoundBefore(pending.epoch) {
			pool.pendingAcks[keptCount] = pending
			keptCount++
			continue
		}
		envelope := pool.leader.log.GetEnvelope(pending.to)
		envelope.LeaseAcks = append(envelope.LeaseAcks, pending.ack)
	}
	pool.pendingAcks = pool.pendingAcks[:keptCount]
	return wakeAt
}

// GetExpiry returns when the lease from a site ends, which may be in the past.
func (pool *Pool) GetExpiry(siteIndex int) time.Duration {
	current := pool.getInput(siteIndex)
	return pool.leader.getExpiry(current.requestedAt, current.duration)
}

// GetRemoteFloor returns the sum of the unexpired floors of other sites.
func (pool *Pool) GetRemoteFloor(now time.Duration) protocol.Floor {
	return pool.getRemoteSum(now).floor
}

// floorSum is the sum of the unexpired floors of other sites. Each change of an input resets it.
type floorSum struct {
	floor protocol.Floor
	// The sum is valid before expiresAt, unless a suspend has changed the leader's GetMinReading.
	expiresAt, minRequestTime time.Duration
}

func (pool *Pool) getRemoteSum(now time.Duration) *floorSum {
	sum, minRequestTime := &pool.remoteSum, pool.leader.GetMinReading()
	if now < sum.expiresAt && minRequestTime == sum.minRequestTime {
		return sum
	}
	*sum = floorSum{expiresAt: deadline.Never, minRequestTime: minRequestTime}
	for siteIndex := range pool.inputs {
		remote, expiresAt := pool.inputs[siteIndex].floor, pool.GetExpiry(siteIndex)
		if siteIndex != pool.leader.shard.GetSiteIndex() && now < expiresAt && remote != (protocol.Floor{}) {
			sum.floor, sum.expiresAt = sum.floor.Add(remote), min(sum.expiresAt, expiresAt)
		}
	}
	return sum
}

// GetMaxUnallocated returns a number that the pool's unallocated units did not exceed at some instant from since to
// now, or protocol.NoBound.
func (pool *Pool) GetMaxUnallocated(now, since time.Duration) int64 {
	ownFloor, _ := pool.GetOwnFloor()
	sum := ownFloor.Add(pool.getRemoteSum(now).floor)
	siteIndex := pool.leader.shard.GetSiteIndex()
	bound := &pool.inputs[siteIndex]
	if failpoint.IsEnabled("bound_without_origin") {
		sum.HasOrigin = true
	}
	if failpoint.IsEnabled("instant_lease_reused") {
		since = 0
	}
	if now < pool.GetExpiry(siteIndex) || (since <= bound.requestedAt && !pool.leader.PrecedesSuspend(bound.requestedAt)) {
		return min(sum.GetMaxUnallocated(), bound.floor.GetMaxUnallocated())
	}
	return sum.GetMaxUnallocated()
}
