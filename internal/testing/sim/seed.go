package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/replication/shard"
)

// runPlan holds the parameters of a randomized run.
type runPlan struct {
	config Config
	// hasEarlyFaults starts the faults while the cluster is being founded.
	hasEarlyFaults bool
	// arrivalInterval and faultInterval are means.
	arrivalInterval, faultInterval time.Duration
	// Faults overlap for faultDuration, and each lasts up to maxUndoDelay.
	faultDuration, maxUndoDelay time.Duration
	// healthyDuration is how long the workload continues once guarantee 5 applies.
	healthyDuration time.Duration
	// hasOutage ends the faults with some nodes down, instead of a workload on a healthy cluster.
	hasOutage bool
	// permitsHalts is set if the faults can remove committed state from all voters of a shard.
	permitsHalts bool
	// hasSales opens and closes pools. Other runs keep every pool at its limit throughout.
	hasSales bool
	// hasOrders adds parents, amendments and choices.
	hasOrders bool
	// omitsConflicts gives each id one grant request, so that the clients know which one a confirm refers to.
	omitsConflicts bool
	// maxLimits holds the magnitudes from which each pool's limit is drawn.
	maxLimits []int64
	// cartProbability is the part of the grant requests that have a list of items.
	cartProbability float64
	extraPoolCount  int

	drawFaults       func(*faultInjector) []choice
	startExtraFaults func(*faultInjector)
	runOutage        func(*faultInjector)
	startExtraLoad   func(*workload)
}

// RunSeed draws a cluster, a workload and faults from seed, and runs them through Finish. trace may
// be nil.
func (variant Variant) RunSeed(seed uint64, trace io.Writer) *Simulator {
	random := rand.New(rand.NewPCG(seed, 2))
	plan := drawPlan(random, drawConfig(seed))
	plan.hasSales = seed/uint64(len(Variants))%4 == 3
	variant.adjustPlan(random, &plan)
	config := plan.config
	config.Trace = trace
	simulator := New(config)
	simulator.traceEvent("variant=%s plan=%+v", variant.Name, plan)
	simulator.runRandomized(&plan)
	return simulator
}

// drawPlan returns the plan of the base variant.
func drawPlan(random *rand.Rand, config Config) runPlan {
	plan := runPlan{
		config:           config,
		hasEarlyFaults:   drawBool(random, 0.1),
		arrivalInterval:  drawLogUniform(random, 3*time.Millisecond, 50*time.Millisecond),
		faultInterval:    drawLogUniform(random, 100*time.Millisecond, 2*time.Second),
		faultDuration:    drawUniform(random, 3*time.Second, 12*time.Second),
		maxUndoDelay:     drawLogUniform(random, 500*time.Millisecond, 6*time.Second),
		healthyDuration:  1500 * time.Millisecond,
		hasOutage:        drawBool(random, 0.25),
		maxLimits:        []int64{3, 12, 12, 60, 60, 400, 5000, protocol.MaxUnits},
		cartProbability:  drawElement(random, []float64{0, 0, 0.3}),
		drawFaults:       (*faultInjector).drawGeneralFaults,
		startExtraFaults: func(*faultInjector) {},
		runOutage:        (*faultInjector).checkOutage,
		startExtraLoad:   (*workload).scheduleRush,
	}
	if drawBool(random, 0.25) {
		plan.arrivalInterval = drawUniform(random, 100*time.Millisecond, 300*time.Millisecond) // Few enough calls for Porcupine.
	}
	return plan
}

// runRandomized runs a random workload under random faults, a check of progress, and then Finish.
func (simulator *Simulator) runRandomized(plan *runPlan) {
	if !plan.hasEarlyFaults {
		simulator.WaitUntilReady()
	}
	workloadDuration := plan.faultDuration + progressDelay + plan.healthyDuration
	if plan.hasOutage {
		workloadDuration = plan.faultDuration
	}
	startWorkload(simulator, plan, simulator.now+workloadDuration)
	simulator.followFeeds(simulator.now + workloadDuration)
	injector := startFaultInjector(simulator, plan)
	simulator.RunFor(plan.faultDuration)
	if plan.hasOutage {
		plan.runOutage(injector)
	}
	simulator.Heal()
	simulator.RunFor(workloadDuration - plan.faultDuration)
	_ = simulator.Finish() // The caller reads the error from the simulator.
	if len(simulator.haltRecords) > 0 && !plan.permitsHalts {
		simulator.reportViolation("no committed state was lost, but nodes logged haltRecords=%q", simulator.haltRecords)
	}
}

func drawConfig(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 1))
	config := Config{
		Seed: seed, ReplicaCount: drawElement(random, []int{1, 3, 3, 3}),
		MinRoundTrip: time.Millisecond, MaxRoundTrip: drawElement(random, []time.Duration{5, 40, 150, 150}) * time.Millisecond,
		DiskLatency: drawLogUniform(random, 100*time.Microsecond, 8*time.Millisecond),
	}
	if drawBool(random, 0.7) {
		// Low thresholds bring checkpoints, snapshots and replacements into a run of a few seconds.
		config.Tuning = shard.Tuning{
			CheckpointBytes: drawLogUniform(random, 64<<10, 2<<20), LogCacheBytes: drawLogUniform(random, 512, 32<<10),
			ChunkBytes: drawLogUniform(random, 512, 32<<10), ReplacementTimeout: drawLogUniform(random, 500*time.Millisecond, 3*time.Second),
		}
		config.Tuning.RecordSegmentBytes = int64(config.Tuning.LogCacheBytes)
	}
	for range drawElement(random, []int{1, 2, 2, 3, 3, 4, 5}) {
		config.ShardCounts = append(config.ShardCounts, drawLogUniform(random, config.ReplicaCount, 7))
	}
	return config
}
