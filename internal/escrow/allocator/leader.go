package allocator

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/broker"
	"github.com/escrowd/escrowd/internal/escrow/lease"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/escrow/proof"
	"github.com/escrowd/escrowd/internal/escrow/rebalance"
)

// leader is what every part of an Allocator shares during one term.
type leader struct {
	Config
	shard  topology.ShardID
	now    Time
	ledger *ledger.Ledger
	outbox *outbox
	core   activeCore
	meter  rebalance.LoadMeter
	// servingCluster is Config.getServingCluster.
	servingCluster *topology.Cluster
	// These are nil unless core is a leaseCore.
	tree   *broker.Tree
	leases *lease.Leader
	prover *proof.Prover

	calls  *callTable
	loader *recordLoader
	pools  *poolTable
	// err is the first storage error. Nothing gets a response after it.
	err error

	termStartedAt  time.Duration
	graces         []expiryGrace
	closedRefusals closedRefusals
	// postponedExpiries holds the ids that ledger.PopDueHold has returned before they were due.
	postponedExpiries deadline.Queue[string]
	// ownIDPrefix starts the ids that no predecessor can have decided.
	ownIDPrefix string
	// frozenExpiries are the ids of the inherited holds that ledger.PopDueHold has returned before the activation.
	frozenExpiries []string
	// nextInheritedSaleQueries has, by pool, the time of a frozen shard's next query, or deadline.Never after a reply.
	nextInheritedSaleQueries map[string]time.Duration
}

func newLeader(now Time, config Config, loaded *ledger.Ledger) *leader {
	shard, outbox := config.Log.GetShard(), newOutbox(config, loaded)
	created := &leader{
		Config: config, shard: shard, now: now, ledger: loaded, outbox: outbox, termStartedAt: now.Monotonic, graces: []expiryGrace{{startedAt: now.Monotonic, duration: timing.ExpiryGracePeriod}},
		servingCluster: config.getServingCluster(),
	}
	created.closedRefusals = closedRefusals{lastNumbers: map[saleKey]uint64{}, minNumber: loaded.GetClosedRefusalCount()}
	created.calls = &callTable{leader: created, parkedByID: map[string]*call{}, slots: newParkingSlots()}
	created.loader = &recordLoader{leader: created, callsByID: map[string][]*call{}}
	created.pools = &poolTable{leader: created, byName: map[string]*pool{}}
	return created
}

// recordError records a storage error, and reports whether there was one.
func (leader *leader) recordError(err error) bool {
	if err != nil && leader.err == nil {
		leader.err = fmt.Errorf("read a record of shard=%s: %w", leader.Cluster.FormatShard(leader.shard), err)
	}
	return err != nil
}

func (leader *leader) isOrigin(pool *pool) bool {
	return leader.Cluster.GetOrigin(pool.name) == leader.shard
}

func (leader *leader) isInOwnSite(shard topology.ShardID) bool {
	return shard.GetSiteIndex() == leader.shard.GetSiteIndex()
}
