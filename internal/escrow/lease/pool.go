package lease

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// Pool is one shard leader's lease state for one pool.
type Pool struct {
	name    string
	leader  *Leader
	account *ledger.Pool

	isBroker, isOrigin bool
	stableCount        stableCount

	// holders is sorted by shard.
	holders []holder
	// epoch counts the floors that have asked for an acknowledgement. Each may invalidate the bounds granted before it.
	epoch uint64
	// firstDecrementAt is when the count may first fall, and flaggedUntil when IsLeased may be cleared.
	firstDecrementAt, flaggedUntil time.Duration
	// holderBatch is the batch that last set IsLeased, or added a shard or term to the holder list.
	holderBatch uint64

	// inputs is indexed by site.
	inputs      []input
	remoteSum   floorSum
	pendingAcks []pendingAck
}

// NewPool returns the lease state of a pool. account may be nil. If its IsLeased flag is set, NewPool must be called
// before the count first falls in a term.
func NewPool(leader *Leader, name string, account *ledger.Pool) *Pool {
	pool := &Pool{
		name: name, leader: leader, inputs: make([]input, len(leader.cluster.Sites)),
		isBroker: leader.cluster.GetBroker(name, leader.shard.GetSiteIndex()) == leader.shard,
		isOrigin: leader.cluster.GetOrigin(name) == leader.shard,
	}
	if pool.SetAccount(account); account != nil && account.GetRow().IsLeased {
		pool.inheritHolders()
	}
	return pool
}

// SetAccount supplies the shard's part of the pool once it has one.
func (pool *Pool) SetAccount(account *ledger.Pool) {
	pool.account, pool.stableCount = account, stableCount{}
	pool.stableCount.observe(pool.getLeasableCount(), pool.leader.log)
}

// getLeasableCount returns 0 outside a broker, whose count alone is bound by its leases.
func (pool *Pool) getLeasableCount() int64 {
	if failpoint.IsEnabled("fallback_broker_leases_its_count") {
		return pool.account.GetCount()
	}
	if !pool.isBroker {
		return 0
	}
	return pool.account.GetCount()
}

// GetOwnFloor returns the highest floor that the shard may use or grant. isStable is false until its first count has committed.
func (pool *Pool) GetOwnFloor() (floor protocol.Floor, isStable bool) {
	if pool.stableCount.observe(pool.getLeasableCount(), pool.leader.log); !pool.stableCount.isKnown {
		return protocol.Floor{}, false
	}
	// The count of a retired origin, or of a retired broker with an overdraft, is unknown until the settlement.
	hasAccount := pool.account != nil && (!pool.account.IsFrozen() || failpoint.IsEnabled("frozen_origin_leases"))
	floor = protocol.Floor{Count: pool.stableCount.value, HasOrigin: pool.isOrigin && hasAccount}
	if floor.HasOrigin {
		floor.Sale, floor.HasParent = pool.account.GetSale().GetStatus(), pool.account.HasParent()
		floor.RequiredSites = pool.account.GetRow().OverdraftSites
	}
	if pool.isBroker && hasAccount { // Without an account no grant is recorded, so the floor binds no overdraft.
		floor.Sites = protocol.MakeSiteSet(pool.leader.shard.GetSiteIndex())
	}
	if failpoint.IsEnabled("origin_leases_before_creation") {
		floor.HasOrigin = pool.isOrigin
	}
	return floor, true
}

// IsAwaitingCommit reports whether the next commit may raise GetOwnFloor.
func (pool *Pool) IsAwaitingCommit() bool { return pool.stableCount.hasCandidate }

// IsIdle reports whether the state may be dropped.
func (pool *Pool) IsIdle() bool {
	return len(pool.pendingAcks) == 0 && (pool.account == nil || !pool.account.GetRow().IsLeased)
}

// Advance ends expired grants, sends the acknowledgements that are due, and returns the next deadline. It must be
// called between each change of the count and the next proposal.
func (pool *Pool) Advance(now time.Duration) time.Duration {
	pool.stableCount.observe(pool.getLeasableCount(), pool.leader.log)
	return min(pool.expireGrants(now), pool.sendAcks(now))
}

// stableCount is a committed count, lowered to every lower count since. No failover can leave the shard below it.
type stableCount struct {
	value   int64
	isKnown bool
	// candidate replaces value once candidateBatch has committed.
	candidate      int64
	candidateBatch uint64
	hasCandidate   bool
}

func (stable *stableCount) observe(count int64, log Log) {
	stable.value, stable.candidate = min(stable.value, count), min(stable.candidate, count)
	stable.adoptCandidate(log)
	if !stable.hasCandidate && (!stable.isKnown || count > stable.value) {
		stable.candidate, stable.candidateBatch, stable.hasCandidate = count, log.GetWriteBatch(), true
		if failpoint.IsEnabled("lease_of_uncommitted_count") {
			stable.candidateBatch = 0
		}
		stable.adoptCandidate(log)
	}
}

func (stable *stableCount) adoptCandidate(log Log) {
	if stable.hasCandidate && log.GetCommittedBatch() >= stable.candidateBatch {
		stable.value, stable.isKnown, stable.hasCandidate = stable.candidate, true, false
	}
}
