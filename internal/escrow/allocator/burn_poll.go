package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// burnPoll asks every shard whether the origin has all its burns. If they all agree while the version
// of the limit stays the same, the origin's limit was exact at startedAt.
type burnPoll struct {
	broadcast
	startedAt    time.Duration
	limitVersion uint64
	// owner is an internal call whose blocked calls are the raises that wait. It is nil once the poll has ended.
	owner *call
}

// getMinLimit returns, at the origin, a number that the true limit has reached during a call.
func (pool *pool) getMinLimit(current *call) int64 {
	account, poll := pool.rights.Account, pool.burnPoll
	if poll != nil && poll.isFinished() && poll.limitVersion == account.GetRow().LimitVersion && current.arrivedAt <= poll.startedAt {
		return account.GetKnownLimit()
	}
	return account.GetFree()
}

// awaitBurnPoll runs a raise again when the poll in progress, or a new one, has ended.
func (allocator *Allocator) awaitBurnPoll(pool *pool, current *call) {
	if now := allocator.now.Monotonic; pool.burnPoll == nil || pool.burnPoll.owner == nil {
		pool.burnPoll = &burnPoll{
			broadcast: allocator.newBroadcast(), startedAt: now, limitVersion: pool.rights.Account.GetRow().LimitVersion,
			owner: allocator.parkWithoutLimit(pool, &call{isInternal: true, arrivedAt: now}),
		}
	}
	allocator.addBlockedCall(pool.burnPoll.owner, current)
}

// advanceBurnPoll returns the next deadline.
func (allocator *Allocator) advanceBurnPoll(pool *pool) time.Duration {
	account, poll := pool.rights.Account, pool.burnPoll
	if poll == nil || poll.owner == nil {
		return deadline.Never
	}
	allocator.timeOutBlockedCalls(poll.owner, callTimeout, protocol.CodeRightsUnreachable)
	if poll.isFinished() || len(poll.owner.blockedCalls) == 0 || poll.limitVersion != account.GetRow().LimitVersion || account.IsDeleted() {
		allocator.completeWithCode(poll.owner, protocol.CodeOK)
		poll.owner = nil
		return deadline.Never
	}
	return allocator.repeatBroadcast(&poll.broadcast, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeBurnQuery, QueryTerm: allocator.Log.GetTerm(), QueriedAt: poll.startedAt,
	})
}

// handleBurnQuery sends no reply while the shard has unconfirmed burns. Its link announces those.
func (allocator *Allocator) handleBurnQuery(pool *pool, origin topology.ShardID, notice protocol.PoolNotice) {
	if totals := pool.rights.Account.GetTotals(origin); totals.BurnsConfirmed == totals.BurnsSent {
		notice.Kind = protocol.PoolNoticeBurnsConfirmed
		allocator.outbox.RequireNewEntry()
		allocator.sendPoolNotice(origin, notice)
	}
}

func (allocator *Allocator) handleBurnsConfirmed(pool *pool, from topology.ShardID, notice *protocol.PoolNotice) {
	if poll := pool.burnPoll; poll != nil && notice.QueryTerm == allocator.Log.GetTerm() && notice.QueriedAt == poll.startedAt {
		poll.recordReply(from)
	}
}
