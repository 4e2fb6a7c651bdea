package allocator

import (
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// escrowCore moves rights, proves refusals and applies returns. The rest of the package decides ids, keeps calls waiting
// and tells other shards of a pool's life, the same way for either implementation. usesStreams selects one.
type escrowCore interface {
	setTime()
	setCluster()
	// resumeReturns follows the start of a term.
	resumeReturns()
	receiveEnvelope(envelope *protocol.Envelope)
	// advance does the work that is due, and must advance every touched pool.
	advance()
	getNextDeadline() time.Duration
	// takeWaitingCalls returns the parked calls that no pool lists.
	takeWaitingCalls() []*call
	// precedesSuspend reports whether the monotonic clock may have stopped since reading.
	precedesSuspend(reading time.Duration) bool

	// acquireUnits decides a new id, the additions of an amendment, or an unforced deletion, or makes it wait.
	acquireUnits(current *call)
	// admitRemoval rejects the call and returns false if units would have to wait in pool, and find no slot.
	admitRemoval(current *call, pool *pool, units int64) bool
	// returnUnits starts a release, a cancel, an expiry or the removals of an amendment. units is what the response reports.
	returnUnits(current *call, record *ledger.Record, units int64)
	raiseLimit(pool *pool, current *call)
	// listWaitingRaises returns the calls of raiseLimit and applySettlement that wait.
	listWaitingRaises(pool *pool) []waitingRaise
	// applySettlement takes one settlement, at the origin.
	applySettlement(pool *pool, settlements []protocol.Settlement)
	// isWaiting reports whether a call of caller waits for the pool's units.
	isWaiting(pool *pool, caller Caller) bool

	initPool(pool *pool)
	// setAccount follows the start of the shard's part of a pool, and announceTotals a change of it by a recovery.
	setAccount(pool *pool)
	announceTotals(pool *pool)
	activateShard()
	// distributeUnits shares a new pool among the sites.
	distributeUnits(pool *pool, units int64, weights []int64)
	isDistributed(pool *pool) bool
	isScarce(pool *pool) bool
	followChildren(pool *pool)

	// reviewSale follows each change that can close a pool, and restartSales the news that it has a parent.
	reviewSale(pool *pool)
	restartSales(pool *pool)
	// handleFirstSale follows setAccount if a peer's message has caused it. sale may be nil.
	handleFirstSale(pool *pool, sale *protocol.Sale)
	// failAbsentWaiters responds to the waiters during whose call the origin did not have the pool.
	failAbsentWaiters(pool *pool, queriedAt time.Duration)
	// handleDeletion follows the tombstone.
	handleDeletion(pool *pool)
}

var _, _ escrowCore = leaseCore{}, &streamCore{}

type waitingRaise struct {
	call  *call
	units int64
}
