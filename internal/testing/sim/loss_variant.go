package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/orderstate"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// planLossRun ends the faults with a disaster under load, and follows the runbook.
func planLossRun(random *rand.Rand, plan *runPlan) {
	drawElement(random, []func(*rand.Rand, *runPlan){planLeaseRun, planResaleRun, planCartRun})(random, plan)
	plan.hasSales, plan.hasEarlyFaults, plan.omitsConflicts, plan.permitsHalts = false, false, true, true
	plan.faultDuration, plan.arrivalInterval = drawUniform(random, time.Second, 4*time.Second), 2*plan.arrivalInterval
	plan.maxLimits = append(plan.maxLimits, 400, 2000)
	run, startLoad := &lossRun{}, plan.startExtraLoad
	plan.startExtraLoad = func(workload *workload) {
		run.workload, workload.endAt = workload, workload.simulator.now+20*time.Second
		startLoad(workload)
		workload.endAt = deadline.Never
	}
	plan.hasOutage, plan.runOutage = true, func(*faultInjector) { run.runDisasters() }
}

type lossRun struct {
	*workload
	// mayLackCopy is set once a fault outside the destroyed site may have lost a remotely durable write.
	mayLackCopy bool
}

func (run *lossRun) runLoad() {
	run.simulator.RunFor(drawLogUniform(run.random, 50*time.Millisecond, 3*time.Second))
}

func (run *lossRun) runDisasters() {
	simulator := run.simulator
	simulator.Heal()
	simulator.WaitUntilReady()
	simulator.waitForCopies(func(status *protocol.CopyStatus) bool { return status.HasHolder && status.Lag < time.Second })
	run.runLoad()
	returnMachines := run.loseMachines()
	if drawBool(run.random, 0.3) {
		if drawBool(run.random, 0.5) {
			run.settle()
		}
		simulator.RunFor(witnessDelay)
		returnMachines = run.loseMachines()
	}
	run.settle()
	simulator.RunFor(witnessDelay)
	// Nothing contradicts the old machines of a whole cluster.
	if drawBool(run.random, 0.5) && len(simulator.cluster.Sites) > 1 {
		simulator.beginLoss()
		remove := returnMachines()
		run.runLoad()
		remove()
		simulator.resumeStateChecks()
	}
	run.endAt = simulator.now
}

// loseMachines destroys two machines or a site, and recovers the shards that have stopped.
func (run *lossRun) loseMachines() (returnMachines func() func()) {
	simulator, siteIndex := run.simulator, run.drawSite()
	simulator.beginLoss()
	nodes := simulator.ListSiteNodes(siteIndex)
	switch kind := run.random.IntN(3); {
	case kind == 0 && len(nodes) > 2:
		first := run.random.IntN(len(nodes) - 1)
		nodes = nodes[first : first+2]
		fallthrough
	case kind == 1:
		heal := simulator.Partition(nodes) // What they commit meanwhile is on no other disk.
		run.runLoad()
		heal()
	}
	returnMachines = simulator.Destroy(nodes...)
	run.runLoad()
	for _, id := range nodes {
		simulator.Start(id)
	}
	for id, node := range simulator.nodes {
		run.mayLackCopy = run.mayLackCopy || id.GetSiteIndex() != siteIndex && (node.hasReplacedDisk || node.isCorrupted)
	}
	options := disaster.RecoverOptions{Shards: simulator.listSiteShards(siteIndex), AcceptsLoss: run.mayLackCopy || len(simulator.cluster.Sites) == 1}
	run.repeatCommand(func() error {
		_, err := simulator.Recover(options)
		return err
	})
	run.runLoad()
	return returnMachines
}

// settle follows the runbook: it lists the unanswered refunds and raises only after a deficit.
func (run *lossRun) settle() {
	simulator := run.simulator
	simulator.RunFor(maxResponseTime) // The calls in progress end.
	lines := simulator.ListLines()
	options := disaster.SettleOptions{Lines: run.omitRemoteOrders(lines)}
	run.repeatCommand(func() error {
		_, err := simulator.Settle(options)
		if errors.Is(err, disaster.ErrDeficit) {
			simulator.statistics["event: deficit"]++
			lines = simulator.listLines(true)
			options.Lines = run.omitRemoteOrders(lines)
			_, err = simulator.Settle(options)
		}
		return err
	})
	simulator.verifyLines(lines.Orders)
	run.runLoad()
}

// omitRemoteOrders leaves an order to the off-site copy if its last change was remotely durable.
func (run *lossRun) omitRemoteOrders(lines disaster.Lines) disaster.Lines {
	remoteVersions := map[string]uint64{}
	for _, call := range run.simulator.recorder.calls {
		if id := call.Request.ID; call.Request.IsRemote && isSuccess(call) && !run.mayLackCopy && !run.simulator.mayHaveForgotten(id, run.simulator.now) {
			remoteVersions[id] = max(remoteVersions[id], call.Response.Grant.Version)
		}
	}
	lines.Orders = slices.DeleteFunc(slices.Clone(lines.Orders), func(line disaster.OrderLine) bool {
		isOmitted := line.State.Version > 0 && line.State.Version == remoteVersions[line.Request.ID]
		if isOmitted {
			run.simulator.statistics["event: order without a line"]++
		}
		return isOmitted
	})
	return lines
}

// verifyLines reads each listed order. It must have the line's state, or a later version.
func (simulator *Simulator) verifyLines(lines []disaster.OrderLine) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line disaster.OrderLine) bool { return len(line.State.Items) == 0 })
	reads := make([]*Call, len(lines))
	for index, line := range lines {
		id := line.Request.ID
		reads[index] = simulator.SubmitUntilFinal(simulator.getHome(id).GetSiteIndex(), protocol.Request{Operation: protocol.OperationGetGrant, ID: id}, nil)
	}
	simulator.WaitForResponses(reads...)
	for index, line := range lines {
		actual := line
		if setGrant(&actual, &reads[index].Response.Grant); simulator.err != nil || simulator.mayHaveForgotten(line.Request.ID, simulator.now) {
			continue
		}
		if actual.State.Version < line.State.Version || actual.State.Version == line.State.Version && !orderstate.HasSameContent(&actual.State, &line.State) {
			simulator.reportViolation("%v has %s, but its line had %s", reads[index], orderstate.Format(&actual.State), orderstate.Format(&line.State))
		}
	}
}

// repeatCommand interrupts a command at random calls, ever less often.
func (run *lossRun) repeatCommand(runCommand func() error) {
	loss, err := &run.simulator.loss, errInterrupted
	for loss.interruptProbability = drawElement(run.random, []float64{0, 0.02}); errors.Is(err, errInterrupted); loss.interruptProbability *= 0.7 {
		err = runCommand()
		run.simulator.statistics["event: recovery command"]++
	}
	if err != nil {
		run.simulator.reportViolation("the command failed: %w", err)
	}
}
