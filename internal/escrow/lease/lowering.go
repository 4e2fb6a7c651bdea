package lease

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Publication is a lowering of the shard's count that holders have been asked to accept.
type Publication struct {
	units   int64
	barrier barrier
}

// GetSlack returns how far the shard's count may fall at once without breaking a promise.
func (pool *Pool) GetSlack(now time.Duration) int64 {
	if pool == nil {
		return protocol.MaxUnits
	}
	grantor := &pool.grantors[protocol.LeaseLevelShard]
	grantor.dropLapsedHolders(now)
	if len(grantor.holders) == 0 && now >= pool.inheritedUntil {
		return protocol.MaxUnits
	}
	if failpoint.IsEnabled("slack_measured_from_last_floor") {
		return max(0, pool.account.GetCount()-pool.promisedCount)
	}
	return max(0, pool.GetUnpublishedCount(pool.account)-pool.promisedCount)
}

// GetUnpublishedCount returns the shard's count as it will be when every publication has finished.
func (pool *Pool) GetUnpublishedCount(account *ledger.Pool) int64 {
	if pool == nil {
		return account.GetCount()
	}
	return account.GetCount() - pool.publishingUnits
}

// ShouldPostponePublications reports whether a publication would now keep buyers waiting for long.
func (pool *Pool) ShouldPostponePublications(now time.Duration) bool {
	return now < pool.inheritedUntil || pool.wantsPause(now, protocol.LeaseLevelShard)
}

// Publish leaves units out of all later promises. The caller lowers the count by as much in the
// step in which FinishPublication succeeds.
func (pool *Pool) Publish(now time.Duration, units int64) *Publication {
	pool.publishingUnits += units
	pool.promisedCount -= units
	return &Publication{units, pool.startBarrier(now, protocol.LeaseLevelShard)}
}

// FinishPublication ends a publication if no holder relies on an earlier promise.
func (pool *Pool) FinishPublication(now time.Duration, publication *Publication) bool {
	if now < pool.inheritedUntil && !failpoint.IsEnabled("barrier_ignores_predecessors") ||
		!pool.grantors[protocol.LeaseLevelShard].isSettled(now, publication.barrier) {
		return false
	}
	pool.publishingUnits -= publication.units
	return true
}

// WithdrawStalledPublication ends a publication that is probably waiting for a failed holder to lapse,
// so that the other holders can refuse again. It adds no slack, and reports whether it did so.
func (pool *Pool) WithdrawStalledPublication(now time.Duration, publication *Publication) bool {
	if !pool.isStalled(now, publication.barrier) {
		return false
	}
	pool.publishingUnits -= publication.units
	if !failpoint.IsEnabled("withdrawn_invalidation_adds_slack") {
		pool.promisedCount += publication.units
	}
	failpoint.Count("stalled_invalidation_withdrawn")
	pool.isDirty = true
	return true
}

func (pool *Pool) isStalled(now time.Duration, barrier barrier) bool {
	if startedAt := barrier.deadline - Duration; now-startedAt >= publicationStallTime {
		return pool.ShouldPostponePublications(now)
	}
	// A deposed broker sends no acknowledgement.
	return slices.ContainsFunc(pool.grantors[protocol.LeaseLevelShard].holders, func(holder holder) bool {
		return holder.isSuperseded && holder.isBlocking(now, barrier)
	})
}

func (pool *Pool) getOwnFloor() protocol.Floor {
	tree := pool.leader.tree
	floor := protocol.Floor{IsComplete: true}
	if pool.account == nil && !failpoint.IsEnabled("origin_leases_before_creation") {
		return floor
	}
	floor.Count = pool.GetUnpublishedCount(pool.account)
	if failpoint.IsEnabled("floor_ignores_invalidation") {
		floor.Count = pool.account.GetCount()
	}
	floor.HasOrigin = tree.Cluster.GetOrigin(pool.name) == tree.Shard
	floor.FreeUnits = pool.account.GetFree() + pool.publishingUnits
	for _, link := range pool.account.GetLinks() {
		if units := link.GetUnconfirmed(); units > 0 && tree.Peers.IsReachable(link.Peer) {
			floor.FreeUnits += units
		}
	}
	return floor
}

func (pool *Pool) recordOwnPromise(now time.Duration, count int64) {
	if failpoint.IsEnabled("lease_grant_keeps_slack") {
		count = min(count, pool.promisedCount)
	}
	pool.promisedCount = count
	if pool.account != nil {
		pool.account.SetLeased(true, pool.getSoleHolder(now))
	}
}

// getSoleHolder returns zero unless there is exactly one holder, and that one can outlive this term.
func (pool *Pool) getSoleHolder(now time.Duration) ledger.SoleHolder {
	holders := pool.grantors[protocol.LeaseLevelShard].holders
	if now < pool.inheritedUntil && !failpoint.IsEnabled("sole_holder_ignores_predecessors") ||
		len(holders) != 1 && !failpoint.IsEnabled("sole_holder_ignores_second_holder") ||
		holders[0].shard == pool.leader.tree.Shard {
		return ledger.SoleHolder{}
	}
	return ledger.SoleHolder{GrantorTerm: pool.leader.term, Shard: uint32(holders[0].shard), Term: holders[0].term}
}
