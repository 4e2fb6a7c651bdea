package sim

import (
	"math/rand/v2"
	"time"
)

// Variant concentrates the runs of its seeds on one part of the system.
type Variant struct {
	Name       string
	adjustPlan func(*rand.Rand, *runPlan)
}

// Variants lists the variants that seeds select.
var Variants []Variant

// mixedVariant combines several of the others.
var mixedVariant = Variant{"mixed", planMixedRun}

// lossVariant destroys committed state. It has its own test, because no seed selects it.
var lossVariant = Variant{"loss", planLossRun}

// A variant's workload reads the length of Variants, which an initializer could not.
func init() {
	Variants = []Variant{
		{"base", func(*rand.Rand, *runPlan) {}},
		{"lease", planLeaseRun},
		{"resale", planResaleRun},
		{"carts", planCartRun},
		{"big", planBigRun},
		{"state", planLargeStateRun},
		{"long", planLongRun},
		{"raft", planRaftRun},
		{"hosts", planSharedHostRun},
		{"migration", planMigrationRun},
		{"restore", planRestoreRun},
		{"growth", planGrowthRun},
		{"compaction", planCompactionRun},
		mixedVariant,
	}
}

// SelectVariant returns the variant of a seed. Consecutive seeds cover all variants.
func SelectVariant(seed uint64) Variant {
	return Variants[seed%uint64(len(Variants))]
}

// planLeaseRun deposes the leaders that grant and hold leases on small pools.
func planLeaseRun(random *rand.Rand, plan *runPlan) {
	plan.config.MaxRoundTrip = drawElement(random, []time.Duration{5, 40, 150, 250}) * time.Millisecond
	plan.config.ShardCounts = plan.config.ShardCounts[:min(3, len(plan.config.ShardCounts))]
	plan.maxLimits = []int64{2, 5, 12, 40, 100}
	plan.maxUndoDelay = drawLogUniform(random, 300*time.Millisecond, 3*time.Second)
	plan.drawFaults = (*faultInjector).drawLeaderFaults
}

// planResaleRun keeps a pool sold out under releases, for long enough that handoffs meet every fault.
func planResaleRun(random *rand.Rand, plan *runPlan) {
	planLeaseRun(random, plan)
	plan.healthyDuration = 6 * time.Second
	plan.startExtraLoad = (*workload).startResale
}

// planCartRun makes carts compete for several small pools, and return their units into sold-out ones.
func planCartRun(random *rand.Rand, plan *runPlan) {
	planLeaseRun(random, plan)
	plan.cartProbability, plan.healthyDuration = drawElement(random, []float64{0.5, 1}), 4*time.Second
	if plan.extraPoolCount = drawUniform(random, 1, 3); drawBool(random, 0.6) {
		plan.startExtraLoad = (*workload).startResale
	}
}

// planBigRun has sites in which most shards share no node.
func planBigRun(random *rand.Rand, plan *runPlan) {
	for index := range plan.config.ShardCounts {
		plan.config.ShardCounts[index] = drawUniform(random, 6, 18)
	}
	plan.faultInterval /= 3
}

// planLargeStateRun fills few shards with pools and holds that have the longest names.
func planLargeStateRun(random *rand.Rand, plan *runPlan) {
	plan.config.ShardCounts = drawElement(random, [][]int{{3}, {4}, {3, 3}})
	plan.config.HasLongNames = true
	plan.arrivalInterval *= 3
	plan.startExtraLoad = (*workload).startBulkLoad
}

// planLongRun lets faults outlast the default timeouts.
func planLongRun(random *rand.Rand, plan *runPlan) {
	plan.faultDuration = drawUniform(random, 20*time.Second, time.Minute)
	plan.faultInterval = drawLogUniform(random, 200*time.Millisecond, 4*time.Second)
	plan.maxUndoDelay = drawLogUniform(random, 500*time.Millisecond, 25*time.Second)
	plan.arrivalInterval *= 4
	plan.drawFaults = (*faultInjector).drawMembershipFaults
}

// planRaftRun has one replicated site, few requests, and frequent faults and membership changes.
func planRaftRun(random *rand.Rand, plan *runPlan) {
	plan.config.ReplicaCount, plan.config.ShardCounts = 3, []int{drawUniform(random, 3, 6)}
	plan.faultDuration = drawUniform(random, 5*time.Second, 40*time.Second)
	plan.faultInterval = drawLogUniform(random, 30*time.Millisecond, time.Second)
	plan.arrivalInterval = drawLogUniform(random, 20*time.Millisecond, 320*time.Millisecond)
	plan.hasOutage = drawBool(random, 0.5)
	plan.drawFaults = (*faultInjector).drawMembershipFaults
}

// planSharedHostRun is planRaftRun with several nodes on each host.
func planSharedHostRun(random *rand.Rand, plan *runPlan) {
	planRaftRun(random, plan)
	plan.config.ShardCounts[0], plan.config.HostCount = drawUniform(random, 4, 8), drawUniform(random, 3, 4)
}

// planMigrationRun replaces all voters of a shard, and then brings the former ones back.
func planMigrationRun(random *rand.Rand, plan *runPlan) {
	planRaftRun(random, plan)
	plan.config.ShardCounts = append(plan.config.ShardCounts, drawElement(random, [][]int{nil, nil, {3}, {3, 3}})...)
	plan.faultDuration = drawUniform(random, 15*time.Second, 40*time.Second)
	plan.faultInterval = drawLogUniform(random, 300*time.Millisecond, 10*time.Second)
	plan.startExtraFaults = (*faultInjector).startMigration
}

// planRestoreRun ends the faults with a whole site on old or empty disks.
func planRestoreRun(_ *rand.Rand, plan *runPlan) {
	plan.permitsHalts = true
	plan.config.ShardCounts = plan.config.ShardCounts[:min(3, len(plan.config.ShardCounts))]
	plan.arrivalInterval *= 4
	plan.startExtraFaults = (*faultInjector).scheduleSiteBackup
	plan.hasOutage, plan.runOutage = true, (*faultInjector).checkSiteRestore
}

// planCompactionRun deletes pools throughout, while replicas restart, lose their disks and move.
func planCompactionRun(random *rand.Rand, plan *runPlan) {
	plan.config.ShardCounts = drawElement(random, [][]int{{3}, {4}, {5}, {3, 3}})
	plan.faultDuration = drawUniform(random, 10*time.Second, 30*time.Second)
	plan.arrivalInterval = drawLogUniform(random, 5*time.Millisecond, 40*time.Millisecond)
	plan.cartProbability, plan.extraPoolCount = drawElement(random, []float64{0, 0.3}), 2
	plan.startExtraLoad = (*workload).startPoolChurn
	if drawBool(random, 0.5) {
		plan.drawFaults = (*faultInjector).drawMembershipFaults
	}
}

// planMixedRun has carts on pools that are closed, opened and deleted, while the cluster grows under the faults of another variant.
func planMixedRun(random *rand.Rand, plan *runPlan) {
	if drawBool(random, 0.5) {
		planGrowthRun(random, plan)
	} else {
		drawElement(random, []func(*rand.Rand, *runPlan){planSharedHostRun, planMigrationRun, planRestoreRun})(random, plan)
		addGrowth(plan)
	}
	plan.hasSales, plan.cartProbability, plan.extraPoolCount = drawBool(random, 0.7), drawElement(random, []float64{0.5, 1}), 3
	startLoad := plan.startExtraLoad
	plan.startExtraLoad = func(workload *workload) {
		startLoad(workload)
		workload.startPoolChurn()
	}
}
