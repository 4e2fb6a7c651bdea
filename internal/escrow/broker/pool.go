package broker

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

const (
	// RetryInterval is the period of retransmissions and renewals that no request is waiting for.
	RetryInterval = 250 * time.Millisecond
	// UrgentRetryInterval replaces it while a request waits, so that a failover costs little more
	// than its election.
	UrgentRetryInterval = 100 * time.Millisecond
	// TimerResolution aligns the periodic messages of different pools.
	TimerResolution = 25 * time.Millisecond
)

// Need summarises requests that are waiting for rights.
type Need struct {
	// Units is their total quantity, and Minimum the smallest single quantity.
	Units   int64
	Minimum int64
}

// Add includes more waiting units, of which at least minimum are needed at once.
func (need *Need) Add(units, minimum int64) {
	if need.Units == 0 || minimum < need.Minimum {
		need.Minimum = minimum
	}
	need.Units = min(need.Units+units, protocol.MaxUnits)
}

// Leases is what the sold-out leases tell a shard about a pool. Only waits and message counts depend on it.
type Leases interface {
	// GetMaxUnallocated returns an upper bound on the pool's unallocated units, or math.MaxInt64.
	GetMaxUnallocated(now time.Duration) int64
	// IsMemberEmpty reports whether a shard of this site has no free units, and will report any that it gets.
	IsMemberEmpty(now time.Duration, member topology.ShardID) bool
}

// Pool is one shard leader's volatile rebalancing state for one pool.
type Pool struct {
	name string
	tree *Tree
	// Account is the shard's part of the pool in the ledger. It is nil until the shard first has one.
	Account *ledger.Pool

	attempts rateEstimator
	width    widthEstimator
	// outflow measures a whole site at its broker, when each shard alone sees too few attempts.
	outflow rateEstimator
	// netOutflow discounts recalled units. Other sites are told this one, because the refills that follow a
	// recall would look like demand, and cause recalls there.
	netOutflow rateEstimator
	// restoreAt is when a broker that gave units to another site asks whether it still needs them.
	restoreAt time.Duration

	inbound  []inboundDemand
	outbound []outboundDemand
	// announceAt is when unsettled links are announced again.
	announceAt  time.Duration
	isExhausted bool
	isScarce    bool
}

// NewPool returns the state of a pool. Its first Advance announces any unsettled links.
func NewPool(tree *Tree, name string, account *ledger.Pool) Pool {
	if account != nil {
		account.UpgradeAdjustments(tree.Shard, tree.Cluster.GetOrigin(name))
	}
	return Pool{
		name: name, tree: tree, Account: account,
		attempts: newRateEstimator(attemptTimeConstant), outflow: newRateEstimator(outflowTimeConstant),
		netOutflow: newRateEstimator(outflowTimeConstant), restoreAt: deadline.Never,
		width: newWidthEstimator(tree.Cluster, tree.Shard, name),
	}
}

// RecordAttempt counts a request for units, granted or not, towards the shard's demand.
func (pool *Pool) RecordAttempt(now time.Duration, quantity int64) {
	// One huge request says nothing about the next second.
	quantity = min(quantity, max(smallQuantity, pool.Account.GetCreatedLimit()/256))
	pool.attempts.addEvent(now, quantity)
	pool.recordOutflow(now, quantity)
	pool.width.recordAttempt(now)
}

// GetWidthHint returns the value for protocol.Response.Width.
func (pool *Pool) GetWidthHint(now time.Duration) uint16 { return pool.width.getHint(now) }

func (pool *Pool) recordOutflow(now time.Duration, units int64) {
	pool.outflow.addEvent(now, units)
	pool.netOutflow.addEvent(now, units)
}

// GetLastAttemptTime returns the time of the latest RecordAttempt.
func (pool *Pool) GetLastAttemptTime() time.Duration { return pool.attempts.lastEventAt }

// IsScarce reports whether this shard, as a broker, has run out or expects to soon.
func (pool *Pool) IsScarce() bool { return pool.isScarce }

// Advance serves other shards' demands and updates this shard's own. The caller has already
// granted every request that the free units cover; need describes the rest. It returns the next
// deadline.
func (pool *Pool) Advance(now time.Duration, need Need, leases Leases) time.Duration {
	maxUnallocated := leases.GetMaxUnallocated(now)
	pool.isExhausted = maxUnallocated < exhaustionThreshold
	pool.dropRefusedDemands(maxUnallocated)
	pool.announceLinks(now)
	pool.dropExpiredDemands(now)
	pool.isScarce = false
	if pool.Account.IsDeleted() {
		pool.inbound, pool.outbound = nil, nil
		return pool.announceAt
	}
	if len(pool.inbound) == 0 && len(pool.outbound) == 0 && need.Units == 0 && now < pool.restoreAt && pool.hasAmpleStock(now) {
		return min(pool.announceAt, pool.restoreAt)
	}
	for index := range pool.outbound {
		pool.outbound[index].current = protocol.Demand{}
	}
	if broker := pool.tree.SelectBroker(pool.name, pool.tree.GetSiteIndex()); broker == pool.tree.Shard || pool.isAddressedAsBroker() {
		pool.rebalanceAsBroker(now, need, leases)
	} else {
		pool.rebalanceAsMember(now, need, broker)
	}
	if now >= pool.restoreAt {
		pool.restoreAt = deadline.Never
	}
	return min(pool.sendDemands(now), pool.getEarliestInboundExpiry(), pool.announceAt, pool.restoreAt)
}

// GetRetryTime returns when to repeat a message, rounded up so that many pools share an envelope.
func GetRetryTime(sentAt, interval time.Duration) time.Duration {
	return deadline.AlignUp(sentAt+interval, TimerResolution)
}
