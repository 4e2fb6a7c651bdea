package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// committedState is the ground truth: for each shard, the rows of the replica that has applied most.
// No node can see it. Everything that leaves a shard was applied first, so it is a consistent cut.
type committedState struct {
	shards        map[topology.ShardID]*committedShard
	pools         map[string]*committedPool
	lastAppliedAt time.Duration
	// onUnitsReturned, unless nil, runs when a pool's unallocated units have risen.
	onUnitsReturned func(pool string)
}

type committedShard struct {
	appliedIndex uint64
	ledger       *ledger.Ledger
	// leader and term describe the newest leadership.
	leader topology.NodeID
	term   uint64
	// isLost freezes the state at the time that every copy was destroyed.
	isLost bool
}

type committedPool struct {
	totals PoolTotals
	// timeline has one sample for each change of the unallocated units.
	timeline []sample
	// lastAllocatedAt is the last time at which units were allocated, before the current totals.
	lastAllocatedAt time.Duration
	// deletedAt holds the time at which each shard committed the pool's tombstone.
	deletedAt map[topology.ShardID]time.Duration
	// hasUnknownTotals is set if a shard had dropped its counters before a settlement.
	hasUnknownTotals bool
	// overdraftSites is the origin's, and outlives its tombstone, of which a broker learns later.
	overdraftSites protocol.SiteSet
}

type sample struct {
	at          time.Duration
	unallocated int64
}

// PoolTotals sums a pool's committed counters over all shards.
type PoolTotals struct{ Limit, Allocated, Held, Free, InFlight int64 }

// GetUnallocated returns the units that are free or in flight.
func (totals PoolTotals) GetUnallocated() int64 { return totals.Limit - totals.Allocated }

// addCounters adds one shard's counters if sign is 1, and subtracts them if it is -1.
func (totals *PoolTotals) addCounters(counters *protocol.PoolCounters, sign int64) {
	totals.Limit += sign * counters.Limit
	totals.Allocated += sign * counters.Allocated
	totals.Held += sign * counters.Held
	totals.Free += sign * counters.Free
	for _, link := range counters.Links {
		totals.InFlight += sign * int64(link.Sent-link.Received)
	}
}

func newCommittedState() committedState {
	return committedState{shards: map[topology.ShardID]*committedShard{}, pools: map[string]*committedPool{}}
}

func (state *committedState) getShard(id topology.ShardID) *committedShard {
	if state.shards[id] == nil {
		empty, _ := ledger.Load(committedRows{table: rowtable.New(ledger.RankRow)}) // Only a row can be invalid.
		state.shards[id] = &committedShard{ledger: empty}
	}
	return state.shards[id]
}

func (state *committedState) getPool(name string) *committedPool {
	if state.pools[name] == nil {
		state.pools[name] = &committedPool{timeline: []sample{{}}, deletedAt: map[topology.ShardID]time.Duration{}}
	}
	return state.pools[name]
}

// findMinUnallocated returns the fewest units that were unallocated at any time from start on.
func (state *committedState) findMinUnallocated(name string, start time.Duration) int64 {
	pool := state.getPool(name)
	minimum := pool.totals.GetUnallocated()
	for _, sample := range slices.Backward(pool.timeline) {
		if minimum = min(minimum, sample.unallocated); sample.at < start {
			break
		}
	}
	return minimum
}

// hasDeletionDuring reports whether a shard that executes a call with an id deleted the call's pool
// while the call was in progress.
func (simulator *Simulator) hasDeletionDuring(call *Call) bool {
	request := &call.Request
	pools := simulator.recorder.poolsByID[request.ID]
	if isClaim(request) && request.Cart == nil {
		pools = []string{request.Pool}
	}
	return slices.ContainsFunc(pools, func(pool string) bool {
		isDeletedAt := func(id topology.ShardID) bool {
			deletedAt, found := simulator.committed.getPool(pool).deletedAt[id]
			return found && call.Start <= deletedAt && deletedAt <= call.End
		}
		isRaise := request.Operation == protocol.OperationAdjust && request.Quantity > 0
		return isDeletedAt(simulator.getHome(request.ID)) || isRaise && isDeletedAt(simulator.cluster.GetOrigin(pool))
	})
}

// sumHandoffUnits returns the units of a pool's pending handoffs. Their targets may have freed
// them, while their homes still count them as held.
func (simulator *Simulator) sumHandoffUnits(pool string) (units int64) {
	for _, committed := range simulator.committed.shards {
		for id, release := range committed.ledger.GetCartReleases() {
			for _, handoff := range release.Handoffs {
				// No request shows the indexes of ancestors and added items.
				if simulator.recorder.hasOrders || simulator.recorder.carts[id].Items[handoff.ItemIndex].Pool == pool {
					units += handoff.Units
				}
			}
		}
		for _, handoff := range committed.ledger.GetLoadedHandoffs() {
			if handoff.Row.Pool == pool {
				units += handoff.Row.Units
			}
		}
	}
	return units
}

// GetTotals returns a pool's true counters.
func (simulator *Simulator) GetTotals(pool string) PoolTotals {
	return simulator.committed.getPool(pool).totals
}

// GetFreeUnits returns the committed free units of a pool at one shard.
func (simulator *Simulator) GetFreeUnits(id topology.ShardID, pool string) int64 {
	return simulator.committed.getShard(id).ledger.GetPool(pool).GetFree()
}

// GetLeader returns the node that has led a shard in the highest term.
func (simulator *Simulator) GetLeader(id topology.ShardID) topology.NodeID {
	leader := simulator.committed.getShard(id).leader
	if simulator.config.SkipsStateChecks { // No check has observed the leaderships.
		var term uint64
		for _, node := range simulator.ListSiteNodes(id.GetSiteIndex()) {
			if status, found := simulator.nodes[node].findReplica(id); found && status.HasLeader && status.Term > term {
				leader, term = status.Leader, status.Term
			}
		}
	}
	return leader
}

// DeclareLost says that the scenario has destroyed every copy of a shard, which is outside the fault
// model. From then on it is a violation if that shard holds any pool.
func (simulator *Simulator) DeclareLost(id topology.ShardID) {
	simulator.committed.getShard(id).isLost = true
}

// committedRows is a read-only ledger.Store. A write would call the nil Store, and panic.
type committedRows struct {
	ledger.Store
	table *rowtable.Table
}

func (rows committedRows) GetRows() *rowtable.Table { return rows.table }

// observeReplicas runs after every loop iteration of a node. It checks what the node has applied and now leads.
func (simulator *Simulator) observeReplicas(node topology.NodeID, replicas *shard.ReplicaManager) {
	replicas.RangeAppliedIndexes(func(id topology.ShardID, appliedIndex uint64) {
		if committed := simulator.committed.getShard(id); appliedIndex > committed.appliedIndex || committed.isLost {
			if err := simulator.updateShard(id, appliedIndex, replicas); err != nil {
				simulator.reportViolation("shard %s at appliedIndex=%d on node %s: %w", formatID(id), appliedIndex, formatID(node), err)
			}
		}
	})
	for _, leadership := range replicas.GetLeaderships() {
		if err := simulator.updateLeader(node, replicas, leadership); err != nil {
			simulator.reportViolation("node %s leads shard %s in term=%d, but %w", formatID(node), formatID(leadership.GetShard()), leadership.GetTerm(), err)
		}
	}
}

// updateLeader checks Raft's election safety and leader completeness, which the restart rule keeps.
func (simulator *Simulator) updateLeader(node topology.NodeID, replicas *shard.ReplicaManager, leadership *shard.Leadership) error {
	id, term := leadership.GetShard(), leadership.GetTerm()
	switch committed := simulator.committed.getShard(id); {
	case committed.isLost:
	case term == committed.term && node != committed.leader:
		return fmt.Errorf("so did node %s", formatID(committed.leader))
	case term > committed.term:
		committed.leader, committed.term = node, term
		simulator.traceEvent("leader shard %s node %s term=%d", formatID(id), formatID(node), term)
		if appliedIndex, _ := replicas.RangeCommittedRows(id, func(string, []byte) {}); appliedIndex < committed.appliedIndex {
			return fmt.Errorf("it has appliedIndex=%d and an earlier term had %d", appliedIndex, committed.appliedIndex)
		}
	}
	return nil
}

func (simulator *Simulator) updateShard(id topology.ShardID, appliedIndex uint64, replicas *shard.ReplicaManager) error {
	loaded, err := ledger.Load(committedRows{table: replicas.CloneCommittedRows(id)})
	if err != nil {
		return err
	}
	committed := simulator.committed.getShard(id)
	if committed.isLost {
		if pools := slices.Collect(loaded.RangePools("")); len(pools) > 0 {
			return fmt.Errorf("it lost every copy, but holds pool=%q again", pools[0].Name)
		}
		return nil
	}
	if reason := loaded.GetIdentity().HaltReason; reason != "" {
		return fmt.Errorf("it has halted: %s", reason)
	}
	previous := committed.ledger
	committed.ledger, committed.appliedIndex, simulator.committed.lastAppliedAt = loaded, appliedIndex, simulator.now
	for account := range previous.RangePools("") {
		if err := checkMonotonic(account, loaded.GetPool(account.Name)); err != nil {
			return fmt.Errorf("pool=%q: %w", account.Name, err)
		}
	}
	for account := range loaded.RangePools("") {
		if err := simulator.updatePool(id, previous.GetPool(account.Name), account); err != nil {
			return fmt.Errorf("pool=%q: %w", account.Name, err)
		}
	}
	return nil
}

// checkMonotonic checks that a shard's part of a pool has not lost a tombstone or a transfer.
func checkMonotonic(previous, current *ledger.Pool) error {
	if current == nil || (previous.IsDeleted() && !current.IsDeleted()) {
		return fmt.Errorf("row=%+v has disappeared or lost its tombstone", *previous.GetRow())
	}
	if current.IsDeleted() {
		return nil
	}
	for _, link := range previous.GetLinks() {
		before, after := link.GetRow(), current.GetTotals(link.Peer)
		if int64(after.Sent-before.Sent) < 0 || int64(after.Received-before.Received) < 0 {
			return fmt.Errorf("the totals with shard %s went back from %+v to %+v", formatID(link.Peer), before, after)
		}
	}
	return nil
}

// updatePool replaces a shard's part of a pool, and checks the invariant of spec/conservation.md.
func (simulator *Simulator) updatePool(id topology.ShardID, previous, current *ledger.Pool) error {
	pool, counters := simulator.committed.getPool(current.Name), current.GetCounters(true)
	if pool.totals.Allocated > 0 {
		pool.lastAllocatedAt = simulator.now
	}
	if current.IsDeleted() { // The tombstone has no counters, so the totals keep the shard's last ones.
		if !previous.IsDeleted() {
			pool.deletedAt[id] = simulator.now
		}
		return nil
	}
	if pool.hasUnknownTotals {
		return nil
	}
	if previous != nil {
		previousCounters := previous.GetCounters(true)
		pool.totals.addCounters(&previousCounters, -1)
	}
	pool.totals.addCounters(&counters, 1)
	totals := pool.totals
	if change := totals.GetUnallocated() - pool.timeline[len(pool.timeline)-1].unallocated; change != 0 {
		if change > 0 && simulator.committed.onUnitsReturned != nil {
			simulator.committed.onUnitsReturned(current.Name)
		}
		pool.timeline = append(pool.timeline, sample{simulator.now, totals.GetUnallocated()})
		simulator.traceEvent("commit shard %s pool=%q totals=%+v", formatID(id), current.Name, totals)
	}
	for _, link := range counters.Links {
		peer := simulator.committed.getShard(link.Peer).ledger.GetPool(current.Name)
		if sent := peer.GetTotals(id).Sent; int64(link.Received-sent) > 0 && !peer.IsDeleted() {
			return fmt.Errorf("conservation: received=%d from shard %s, which has committed only sent=%d", link.Received, formatID(link.Peer), sent)
		}
	}
	origin, siteIndex := simulator.cluster.GetOrigin(current.Name), id.GetSiteIndex()
	if id == origin {
		pool.overdraftSites = current.GetRow().OverdraftSites
	}
	mayOverdraw := id == origin || id == simulator.cluster.GetBroker(current.Name, siteIndex) && pool.overdraftSites&protocol.MakeSiteSet(siteIndex) != 0
	switch {
	case counters.Free < 0 || counters.Held < 0 || (current.GetCount() < 0 && !mayOverdraw):
		return fmt.Errorf("conservation: counters=%+v are out of range", counters)
	case current.GetRow().Limit > 0 && id != simulator.cluster.GetOrigin(current.Name):
		return fmt.Errorf("conservation: limit=%d was increased outside the origin", current.GetRow().Limit)
	case totals.Allocated > totals.Limit || totals.Free+totals.InFlight+totals.Allocated != totals.Limit:
		return fmt.Errorf("conservation: totals=%+v do not balance", totals)
	case len(pool.deletedAt) == 0 && totals.Held > totals.Allocated && totals.Held > totals.Allocated+simulator.sumHandoffUnits(current.Name):
		return fmt.Errorf("conservation: totals=%+v have more units held than allocated or in handoffs", totals)
	}
	return nil
}
