package allocator

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/core"
	"github.com/escrowd/escrowd/internal/escrow/retry"
)

// streamCore is the escrowCore of spec/streams.md, and the core.Host of the package that implements that.
type streamCore struct {
	*Allocator
	units *core.Core
	// These are temporary memory.
	request     core.Request
	returnItems []core.ReturnItem
}

// streamLog implements stream.Log.
type streamLog struct{ *outbox }

func (log streamLog) GetConfirmationTime() time.Duration {
	if quorumTime, found := log.Log.GetHeartbeatQuorumTime(); found {
		return max(quorumTime, log.outbox.GetConfirmationTime())
	}
	return log.outbox.GetConfirmationTime()
}

func (log streamLog) IsFrozen() bool { return log.ledger.IsFrozen() }

func (log streamLog) ListLeaseHolders() []topology.ShardID { return log.ledger.ListLeaseHolders() }

func (log streamLog) SetLeaseHolder(peer topology.ShardID, isHolder bool) {
	log.ledger.SetLeaseHolder(peer, isHolder)
}

func newStreamCore(allocator *Allocator) *streamCore {
	host := &streamCore{Allocator: allocator}
	host.units = core.New(allocator.now.Monotonic, core.Config{
		Cluster: allocator.servingCluster, Shard: allocator.shard, Term: allocator.Log.GetTerm(), Host: host, Log: streamLog{allocator.outbox},
		Detector: allocator.outbox, Send: allocator.outbox.sendStreamPacket, SendPlacement: host.sendPlacement, Counters: allocator.Counters,
	})
	return host
}

func (host *streamCore) setTime() { host.units.SetTime(host.now.Monotonic, host.now.WallMillis) }

func (host *streamCore) setCluster() { host.units.SetCluster(host.servingCluster) }

func (host *streamCore) precedesSuspend(reading time.Duration) bool {
	return host.units.PrecedesSuspend(reading)
}

func (host *streamCore) receiveEnvelope(envelope *protocol.Envelope) {
	for index := range envelope.PoolNotices {
		host.handlePoolNotice(envelope.From, &envelope.PoolNotices[index])
	}
	if host.receivePlacements(envelope); envelope.Stream == nil {
		return
	}
	if err := host.units.Receive(envelope.From, envelope.Term, envelope.Stream); err != nil && host.err == nil {
		host.err = fmt.Errorf("stream from shard=%s: %w", host.Cluster.FormatShard(envelope.From), err)
	}
}

func (host *streamCore) advance() {
	host.pools.resumePools()
	host.units.Advance(!host.outbox.hasRoom(maxClientBacklog))
	for host.advancePools(host.advancePool); host.units.HasTouchedPools(); host.advancePools(host.advancePool) {
		host.units.AdvancePools()
	}
	host.units.Flush()
}

func (host *streamCore) getNextDeadline() time.Duration {
	wakeAt := host.units.GetNextDeadline(!host.outbox.hasRoom(maxClientBacklog))
	if len(host.calls.unreportedCalls) > 0 {
		return min(wakeAt, retry.Align(host.calls.unreportedCalls[0].arrivedAt+parkingReportDelay))
	}
	return wakeAt
}

// advancePool does a pool's work other than that for its units.
func (host *streamCore) advancePool(pool *pool) {
	wakeAt := host.expiries.resumeExpiries(pool)
	if pool.account.IsDeleted() {
		host.handleDeletion(pool)
		wakeAt = min(wakeAt, host.advanceDeletedPool(pool))
	} else {
		host.reporter.recordActivity(pool)
		wakeAt = min(wakeAt, host.advancePoolCalls(pool), host.queryExistence(pool))
	}
	if host.pools.setWakeTime(pool, wakeAt); !pool.isRemovable() {
		return
	}
	if pool.units.TryRemove() {
		delete(host.pools.byName, pool.name)
	} else {
		host.pools.setWakeTime(pool, retry.Align(host.now.Monotonic+timing.RetryInterval))
	}
}

// queryExistence asks the origin about a pool of which no peer has sent an account within queryDelay. It returns the next deadline.
func (host *streamCore) queryExistence(pool *pool) time.Duration {
	if pool.account != nil || !pool.units.HasRequests() {
		pool.unknownSince = 0
		pool.queryTimer.Reset()
		return deadline.Never
	}
	if pool.unknownSince == 0 {
		pool.unknownSince = host.now.Monotonic
	}
	if host.now.Monotonic >= pool.unknownSince+queryDelay {
		host.lifecycle.sendExistenceQuery(pool)
	}
	return retry.GetNextTick(host.now.Monotonic)
}

func (host *streamCore) takeWaitingCalls() (calls []*call) {
	for _, owner := range host.units.ListOwners() {
		if waiting, isReturn := owner.(*waitingReturn); isReturn {
			calls = append(calls, waiting.call)
		} else {
			calls = append(calls, owner.(*call))
		}
	}
	return calls
}

func (host *streamCore) initPool(pool *pool) {
	pool.units = host.units.NewPool(pool.name, pool.account, pool)
}

func (host *streamCore) setAccount(pool *pool) {
	pool.units.SetAccount(pool.account)
	host.restartRequests(pool, selectAllCalls)
}

func (*streamCore) announceTotals(pool *pool) { pool.units.AnnounceChanges() }

func (host *streamCore) activateShard() { host.units.ReviewPools() }

func (*streamCore) distributeUnits(pool *pool, units int64, weights []int64) {
	pool.units.Distribute(units, weights)
}

func (*streamCore) isDistributed(pool *pool) bool { return pool.units.IsDistributed() }

func (*streamCore) isScarce(pool *pool) bool { return pool.units.IsScarce() }

func (*streamCore) isWaiting(pool *pool, caller Caller) bool {
	return slices.ContainsFunc(pool.units.ListRequests(), func(request *core.Request) bool { return request.Owner.(*call).caller == caller })
}

// restartRequests lets admission decide again about the selected calls that wait for pool.
func (host *streamCore) restartRequests(pool *pool, isSelected func(*call) bool) {
	for _, request := range pool.units.ListRequests() {
		if parked := request.Owner.(*call); isSelected(parked) {
			request.Cancel()
			host.calls.restartCall(parked)
		}
	}
}

func selectAllCalls(*call) bool { return true }

func (host *streamCore) reviewSale(pool *pool) {
	pool.units.ReviewPlacement()
	if pool.units.HasRequests() && !failpoint.IsEnabled("waiter_outlives_close") {
		host.decider.watchClosing(pool)
		host.restartRequests(pool, func(parked *call) bool {
			return parked.request.Operation.IsSale() && host.decider.isClosed(pool, parked.getChannel())
		})
	}
}

func (host *streamCore) restartSales(pool *pool) { host.restartRequests(pool, selectAllCalls) }

// handleFirstSale has nothing to add to setAccount.
func (*streamCore) handleFirstSale(*pool, *protocol.Sale) {}

func (host *streamCore) handleDeletion(pool *pool) {
	host.restartRequests(pool, selectAllCalls)
	pool.units.HandleDeletion()
}

func (host *streamCore) failAbsentWaiters(pool *pool, queriedAt time.Duration) {
	pool.queryTimer.Reset()
	for _, request := range pool.units.ListRequests() {
		if parked := request.Owner.(*call); parked.arrivedAt < queriedAt {
			request.Cancel()
			host.calls.failForPool(parked, pool, protocol.CodePoolNotFound)
		}
	}
}

// GetPool implements core.Host.
func (host *streamCore) GetPool(name []byte) *core.Pool {
	if found := host.pools.byName[string(name)]; found != nil {
		return found.units
	}
	return host.pools.touchPool(string(name)).units
}

// OpenAccount implements core.Host.
func (host *streamCore) OpenAccount(units *core.Pool, createdLimit int64, sale *protocol.Sale) {
	host.pools.markTouched(units.Owner.(*pool))
	host.sales.openAccountWithSale(units.Owner.(*pool), createdLimit, sale)
}

// ReviewPool implements core.Host.
func (host *streamCore) ReviewPool(units *core.Pool) { host.pools.markTouched(units.Owner.(*pool)) }

// ReportDeleted implements core.Host.
func (host *streamCore) ReportDeleted(units *core.Pool, peer topology.ShardID) {
	host.sendPoolNotice(peer, protocol.PoolNotice{Pool: units.GetName(), Kind: protocol.PoolNoticeDelete})
}

// Halt implements core.Host.
func (host *streamCore) Halt(peer topology.ShardID, err error) {
	host.haltShard(fmt.Sprintf("transfer from shard=%s: %v", host.Cluster.FormatShard(peer), err))
}
