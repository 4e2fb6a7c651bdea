package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

const (
	commandTimeout = 10 * time.Second
	// maxBodySize is that of the API.
	maxBodySize = 1 << 20
)

var errInterrupted = errors.New("the command was interrupted")

// lossState follows a loss of committed state. From Destroy until the settlement, no consistent cut of the shards exists.
// A refusal is then checked against the free units alone, including those of the retired incarnations.
type lossState struct {
	isUnsettled bool
	// retiredShards holds the last committed rows of each retired incarnation, until an origin may free its units.
	retiredShards map[protocol.Retirement]*committedShard
	// isPending is disaster.RecoverOptions.IsPending.
	isPending bool
	// hiddenNodes cannot be reached by the commands.
	hiddenNodes []topology.NodeID
	// interruptProbability applies to each call of a command.
	interruptProbability float64
	// unverifiedCalls had a response that lost commits may have determined, and that a settlement does not preserve.
	unverifiedCalls map[*Call]bool
	// unverifiedRefusals holds the ids that were refused while an unacknowledged, lost grant may have had the units.
	unverifiedRefusals map[string]bool
	// unorderedReleases holds the ids with a release or a cancel without a response. No record shows whether an expiry or another release came first.
	unorderedReleases map[string]bool
	// lostOrders has, until the settlement, the last commits of destroyed nodes for the ids with unanswered writes.
	lostOrders map[string]*disaster.OrderLine
	// emptiedOrders holds the granted ones of those ids whose last commit left no unit. It outlasts the settlement.
	emptiedOrders map[string]bool
	lostWrites    map[string][]lostWrite
	// closedIDs had a line with protocol.OutcomeCancelled.
	closedIDs map[string]bool
}

func newLossState() lossState {
	return lossState{
		retiredShards: map[protocol.Retirement]*committedShard{}, unverifiedCalls: map[*Call]bool{},
		unverifiedRefusals: map[string]bool{}, unorderedReleases: map[string]bool{},
		lostOrders: map[string]*disaster.OrderLine{}, lostWrites: map[string][]lostWrite{}, closedIDs: map[string]bool{},
		emptiedOrders: map[string]bool{},
	}
}

// Destroy replaces machines by stopped ones with empty disks. Calling returnMachines starts the old ones instead, with the
// configuration that they had.
func (simulator *Simulator) Destroy(ids ...topology.NodeID) (returnMachines func() (remove func())) {
	simulator.beginLoss()
	simulator.saveLostOrders(ids)
	for _, id := range ids {
		simulator.Crash(id)
	}
	restoreOldDisks, oldCluster := simulator.BackUpDisks(ids), simulator.nodes[ids[0]].readCluster()
	replaceMachines := func(cluster *topology.Cluster, replaceDisks func()) {
		replaceDisks()
		for _, id := range ids {
			simulator.nodes[id].recordBoot()
			simulator.nodes[id].staleCluster = cluster
			simulator.Start(id)
		}
	}
	for _, id := range ids {
		simulator.WipeDisk(id)
		simulator.nodes[id].staleCluster = nil
	}
	return func() func() {
		restoreNewDisks := simulator.BackUpDisks(ids)
		replaceMachines(oldCluster, restoreOldDisks)
		return func() { replaceMachines(nil, restoreNewDisks) }
	}
}

func (simulator *Simulator) beginLoss() {
	simulator.loss.isUnsettled, simulator.progressFrom = true, deadline.Never
}

// commandEnvironment implements disaster.Environment.
type commandEnvironment struct{ *Simulator }

func (environment commandEnvironment) Execute(calls []disaster.Call) ([]protocol.Response, error) {
	responses, pendingCount := make([]protocol.Response, len(calls)), 0
	for index, call := range calls {
		if drawBool(environment.random, environment.loss.interruptProbability) {
			return nil, errInterrupted
		}
		body, _ := call.Request.MarshalMsg(nil)
		if _, err := protocol.DecodeRecoveryStep(body); err != nil || len(body) > maxBodySize {
			environment.reportViolation("the API would refuse a step of a command with size=%d: %v", len(body), err)
		}
		if !slices.Contains(environment.loss.hiddenNodes, call.Node) {
			pendingCount++
			environment.Submit(call.Node, call.Request, func(done *Call) { responses[index], pendingCount = done.Response, pendingCount-1 })
		}
	}
	environment.runUntil(maxResponseTime, func() bool { return pendingCount == 0 })
	return slices.Clone(responses), environment.err
}

func (environment commandEnvironment) Sleep(duration time.Duration) { environment.RunFor(duration) }

func (simulator *Simulator) newCoordinator() *disaster.Coordinator {
	return &disaster.Coordinator{
		Cluster: simulator.cluster, Environment: commandEnvironment{simulator}, Timeout: commandTimeout, WallClockOrigin: time.UnixMilli(wallEpoch.Milliseconds()),
	}
}

// Recover runs `escrowd cluster recover`. It sets the last three fields of options.
func (simulator *Simulator) Recover(options disaster.RecoverOptions) ([]disaster.ShardResult, error) {
	loss := &simulator.loss
	options.IsPending = loss.isPending
	options.SaveRecovery = func(next *topology.Cluster) error {
		simulator.recordFault("recover", formatIDs(options.Shards))
		simulator.beginLoss()
		for _, recovered := range next.Recoveries[len(next.Recoveries)-1].Shards {
			id := recovered.Shard
			loss.retiredShards[protocol.Retirement{Shard: id, RecoveryNumber: simulator.cluster.GetRecoveryNumber(id)}] = simulator.committed.getShard(id)
			delete(simulator.committed.shards, id)
		}
		simulator.editCluster(func(cluster *topology.Cluster) { cluster.Recoveries = next.Recoveries })
		loss.isPending = true
		return nil
	}
	options.ConfirmCreation = func() error {
		loss.isPending = false
		return nil
	}
	return simulator.newCoordinator().Recover(options)
}

// Settle runs `escrowd cluster settle`. After its success, every check of the committed state applies again.
func (simulator *Simulator) Settle(options disaster.SettleOptions) (disaster.SettleResult, error) {
	if !options.IsDryRun {
		simulator.recordFault("settle")
	}
	var inheritedWrites map[*Call]bool
	if simulator.loss.isUnsettled && !options.IsDryRun {
		inheritedWrites = simulator.findInheritedWrites()
		clear(simulator.loss.retiredShards)
		simulator.sampleFreeUnits()
	}
	startedAt := simulator.now
	result, err := simulator.newCoordinator().Settle(options)
	if simulator.loss.isUnsettled && !options.IsDryRun { // An interrupted command can have activated some shards.
		simulator.markLostWrites(options.Lines.Orders, inheritedWrites, startedAt)
	}
	if simulator.loss.isUnsettled && err == nil && !options.IsDryRun {
		clear(simulator.loss.lostOrders)
		simulator.markUnverifiedCalls()
		simulator.resumeStateChecks()
	}
	return result, err
}

// observeDuringLoss replaces observeReplicas and checkGroups.
func (simulator *Simulator) observeDuringLoss(process *process, replicas *shard.ReplicaManager) {
	replicas.RangeAppliedIndexes(func(id topology.ShardID, appliedIndex uint64) {
		committed := simulator.committed.getShard(id)
		if number := process.cluster.GetRecoveryNumber(id); number < simulator.cluster.GetRecoveryNumber(id) {
			committed = simulator.loss.retiredShards[protocol.Retirement{Shard: id, RecoveryNumber: number}]
		}
		if committed == nil || appliedIndex <= committed.appliedIndex {
			return
		}
		loaded, err := ledger.Load(committedRows{table: replicas.CloneCommittedRows(id)})
		if err != nil || loaded.GetIdentity().HaltReason != "" {
			simulator.reportViolation("shard %s has halted, or has error=%v", formatID(id), err)
			return
		}
		committed.ledger, committed.appliedIndex = loaded, appliedIndex
		for account := range loaded.RangePools("") {
			if deletedAt := simulator.committed.getPool(account.Name).deletedAt; account.IsDeleted() && deletedAt[id] == 0 {
				deletedAt[id] = simulator.now
			}
		}
		simulator.sampleFreeUnits()
	})
}

// sampleFreeUnits counts the units in flight as allocated, so it must not run while updatePool maintains the totals.
func (simulator *Simulator) sampleFreeUnits() {
	shards := slices.AppendSeq(slices.Collect(maps.Values(simulator.committed.shards)), maps.Values(simulator.loss.retiredShards))
	for name, pool := range simulator.committed.pools {
		var freeUnits int64
		for _, committed := range shards {
			freeUnits += committed.ledger.GetPool(name).GetFree()
		}
		if freeUnits != pool.timeline[len(pool.timeline)-1].unallocated {
			pool.timeline = append(pool.timeline, sample{simulator.now, freeUnits})
		}
		pool.totals.Allocated, pool.lastAllocatedAt = pool.totals.Limit-freeUnits, simulator.now
	}
}

func (simulator *Simulator) resumeStateChecks() {
	simulator.loss.isUnsettled = false
	clear(simulator.groups)
	for _, node := range simulator.nodes {
		clear(node.replicas)
	}
	for _, name := range slices.Sorted(maps.Keys(simulator.committed.pools)) {
		pool := simulator.committed.pools[name]
		pool.totals, pool.hasUnknownTotals = PoolTotals{}, false
		var retiredUnits, retiredCount, countSum int64
		for _, committed := range simulator.committed.shards {
			if account := committed.ledger.GetPool(name); account != nil {
				pool.hasUnknownTotals = pool.hasUnknownTotals || account.IsDeleted() // deletedAt can be that of a lost tombstone.
				pool.overdraftSites |= account.GetRow().OverdraftSites
				pool.totals.addCounters(new(account.GetCounters(true)), 1)
				retiredUnits, retiredCount = retiredUnits+account.GetRow().RetiredUnits, retiredCount+account.GetRow().RetiredCount
				countSum += account.GetCount()
			}
		}
		pool.timeline = append(pool.timeline, sample{simulator.now, pool.totals.GetUnallocated()})
		if len(pool.deletedAt) == 0 && (retiredUnits != 0 || retiredCount != 0) {
			simulator.reportViolation("settled pool=%q has retiredUnits=%d and retiredCount=%d", name, retiredUnits, retiredCount)
		}
		if unallocated := pool.totals.GetUnallocated(); len(pool.deletedAt) == 0 && unallocated > -countSum { // See spec/sold-out.md.
			simulator.reportViolation("settled pool=%q has countSum=%d, which would prove fewer than unallocated=%d units", name, countSum, unallocated)
		}
	}
	simulator.feed = newFeedConsumer()
}
