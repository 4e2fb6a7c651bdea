package lease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// holder is a grantor's record of a shard that has outstanding grants.
type holder struct {
	ledger.LeaseHolder
	// grants is ordered by version, and never empty.
	grants []outstandingGrant
	// newest is the last grant that was sent. An instant one is not in grants.
	newest outstandingGrant
}

// outstandingGrant also stands for the earlier grants of its epoch that had no higher count.
type outstandingGrant struct {
	version uint64
	// epoch is that of the floors in a bound, and 0 for a floor.
	epoch uint64
	// count is the grantor's own part.
	count     int64
	expiresAt time.Duration
}

func (holder *holder) getMaxCount() int64 {
	maxCount := int64(NoMinCount)
	for _, granted := range holder.grants {
		maxCount = max(maxCount, granted.count)
	}
	return maxCount
}

// Obligation describes the outstanding grants of one holder.
type Obligation struct {
	IsOutstanding bool
	// MinCount is the lowest count that they allow.
	MinCount int64
	// NeedsAck is set if an acknowledgement of the last grant would end an earlier one.
	NeedsAck bool
	// HasStaleBound is set if another site waits until the holder has acknowledged a new grant.
	HasStaleBound bool
}

// GetObligation returns what the shard owes a holder.
func (pool *Pool) GetObligation(shard topology.ShardID) Obligation {
	index, found := pool.findHolder(shard)
	if !found {
		return Obligation{MinCount: NoMinCount}
	}
	holder := &pool.holders[index]
	return Obligation{
		IsOutstanding: true, MinCount: holder.getMaxCount(), NeedsAck: holder.grants[0].version < holder.newest.version,
		HasStaleBound: pool.leader.isInOwnSite(shard) && holder.newest.epoch < pool.epoch,
	}
}

func (pool *Pool) findHolder(shard topology.ShardID) (index int, found bool) {
	return slices.BinarySearchFunc(pool.holders, shard, func(holder holder, shard topology.ShardID) int { return cmp.Compare(holder.Shard, shard) })
}

// inheritHolders implements grantor rule 5.
func (pool *Pool) inheritHolders() {
	takeoverEnd := pool.leader.GetTakeoverEnd()
	pool.firstDecrementAt, pool.flaggedUntil = takeoverEnd, takeoverEnd
	if failpoint.IsEnabled("holders_not_inherited") {
		return
	}
	for _, saved := range pool.account.GetRow().LeaseHolders {
		failpoint.Count("lease_holder_inherited")
		pool.holders = append(pool.holders, holder{
			LeaseHolder: saved, grants: []outstandingGrant{{count: pool.getLeasableCount(), expiresAt: takeoverEnd + timing.LeaseDuration}},
		})
	}
}

func (pool *Pool) recordGrant(now time.Duration, request Request, granted outstandingGrant) {
	pool.flaggedUntil = max(pool.flaggedUntil, request.ReceivedAt+timing.LeaseDuration)
	index, found := pool.findHolder(request.Shard)
	needsSave := !pool.account.GetRow().IsLeased
	if granted.expiresAt > now {
		if !found {
			pool.holders = slices.Insert(pool.holders, index, holder{LeaseHolder: ledger.LeaseHolder{Shard: request.Shard}})
		}
		holder := &pool.holders[index]
		if request.Term > holder.Term {
			if holder.Term, needsSave = request.Term, true; failpoint.IsEnabled("new_holder_term_replaces_old") {
				holder.grants = nil
			}
		}
		holder.addGrant(granted)
	} else if found {
		pool.holders[index].newest = granted
	}
	if needsSave {
		pool.saveHolders(true)
		pool.holderBatch = pool.leader.log.GetWriteBatch()
	}
	if failpoint.IsEnabled("lease_before_holder_commits") {
		pool.holderBatch = 0
	}
}

func (holder *holder) addGrant(granted outstandingGrant) {
	holder.newest = granted
	for _, last := range slices.Backward(holder.grants) {
		if last.epoch != granted.epoch || last.count > granted.count {
			break
		}
		granted.expiresAt = max(granted.expiresAt, last.expiresAt)
		holder.grants = holder.grants[:len(holder.grants)-1]
	}
	holder.grants = append(holder.grants, granted)
}

func (pool *Pool) saveHolders(isLeased bool) {
	var saved []ledger.LeaseHolder
	for index := range pool.holders {
		saved = append(saved, pool.holders[index].LeaseHolder)
	}
	pool.account.SetLeased(isLeased, saved)
}

// HandleAck ends a holder's grants that are older than the acknowledged one.
func (pool *Pool) HandleAck(from topology.ShardID, term uint64, ack protocol.LeaseAck) {
	if failpoint.IsEnabled("ack_for_earlier_term_accepted") {
		ack.GrantorTerm = pool.leader.term
	}
	if failpoint.IsEnabled("ack_ends_lease_of_later_term") {
		term = math.MaxUint64
	}
	if failpoint.IsEnabled("ack_ends_acknowledged_grant") {
		ack.Version++
	}
	if index, found := pool.findHolder(from); found && ack.GrantorTerm == pool.leader.term && term >= pool.holders[index].Term {
		pool.endGrants(index, func(granted outstandingGrant) bool { return granted.version < ack.Version })
	}
}

func (pool *Pool) endGrants(holderIndex int, hasEnded func(outstandingGrant) bool) {
	holder := &pool.holders[holderIndex]
	if holder.grants = slices.DeleteFunc(holder.grants, hasEnded); len(holder.grants) == 0 {
		pool.holders = slices.Delete(pool.holders, holderIndex, holderIndex+1)
		pool.saveHolders(true)
	}
}

// expireGrants returns the next deadline.
func (pool *Pool) expireGrants(now time.Duration) time.Duration {
	for index := range slices.Backward(pool.holders) {
		pool.endGrants(index, func(granted outstandingGrant) bool { return granted.expiresAt <= now })
	}
	wakeAt := deadline.Never
	for index := range pool.holders {
		for _, granted := range pool.holders[index].grants {
			wakeAt = min(wakeAt, granted.expiresAt)
		}
	}
	if failpoint.IsEnabled("flag_cleared_during_takeover") {
		pool.flaggedUntil = 0
	}
	switch {
	case len(pool.holders) > 0 || pool.account == nil || !pool.account.GetRow().IsLeased:
	case now < pool.flaggedUntil:
		wakeAt = pool.flaggedUntil
	default:
		pool.saveHolders(false)
	}
	return wakeAt
}

// hasBoundBefore reports whether a member may rely on a bound from before epoch.
func (pool *Pool) hasBoundBefore(epoch uint64) bool {
	return slices.ContainsFunc(pool.holders, func(holder holder) bool {
		return pool.leader.isInOwnSite(holder.Shard) && holder.grants[0].epoch < epoch
	})
}
