package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// decreasePoll asks every shard whether the origin has all its decreases. If they all agree while the version
// of the limit stays the same, the origin's limit was exact at startedAt.
type decreasePoll struct {
	broadcast
	startedAt    time.Duration
	limitVersion uint64
	// owner is an internal call whose blocked calls are the raises that wait. It is nil once the poll has ended.
	owner *call
}

// getMinLimit returns, at the origin, a number that the true limit has reached during a call.
func (pool *pool) getMinLimit(current *call) int64 {
	account, poll := pool.account, pool.decreasePoll
	if poll != nil && poll.isFinished() && poll.limitVersion == account.GetRow().LimitVersion && current.arrivedAt <= poll.startedAt {
		return account.GetKnownLimit()
	}
	return account.GetFree()
}

// awaitDecreasePoll runs a raise again when the poll in progress, or a new one, has ended.
func (raiser *limitRaiser) awaitDecreasePoll(pool *pool, current *call) {
	if now := raiser.now.Monotonic; pool.decreasePoll == nil || pool.decreasePoll.owner == nil {
		pool.decreasePoll = &decreasePoll{
			broadcast: raiser.newBroadcast(), startedAt: now, limitVersion: pool.account.GetRow().LimitVersion,
			owner: raiser.calls.parkWithoutLimit(pool, &call{isInternal: true, arrivedAt: now}),
		}
	}
	raiser.calls.addBlockedCall(pool.decreasePoll.owner, current)
}

// advanceDecreasePoll returns the next deadline.
func (raiser *limitRaiser) advanceDecreasePoll(pool *pool) time.Duration {
	account, poll := pool.account, pool.decreasePoll
	if poll == nil || poll.owner == nil {
		return deadline.Never
	}
	raiser.calls.timeOutBlockedCalls(poll.owner, nil, timing.ShardCallTimeout, protocol.CodeRightsUnreachable)
	if poll.isFinished() || len(poll.owner.blockedCalls) == 0 || poll.limitVersion != account.GetRow().LimitVersion || account.IsDeleted() {
		raiser.calls.completeWithCode(poll.owner, protocol.CodeOK)
		poll.owner = nil
		return deadline.Never
	}
	return raiser.repeatBroadcast(&poll.broadcast, protocol.PoolNotice{
		Pool: pool.name, Kind: protocol.PoolNoticeDecreaseQuery, QueryTerm: raiser.Log.GetTerm(), QueriedAt: poll.startedAt,
	})
}

// handleDecreaseQuery sends no reply while the shard has unconfirmed decreases. Its link announces those.
func (raiser *limitRaiser) handleDecreaseQuery(pool *pool, origin topology.ShardID, notice protocol.PoolNotice) {
	if totals := pool.account.GetTotals(origin); totals.DecreasesConfirmed == totals.DecreasesSent {
		notice.Kind = protocol.PoolNoticeDecreasesConfirmed
		raiser.outbox.RequireNewEntry()
		raiser.sendPoolNotice(origin, notice)
	}
}

func (raiser *limitRaiser) handleDecreasesConfirmed(pool *pool, from topology.ShardID, notice *protocol.PoolNotice) {
	if poll := pool.decreasePoll; poll != nil && notice.QueryTerm == raiser.Log.GetTerm() && notice.QueriedAt == poll.startedAt {
		poll.recordReply(from)
	}
}
