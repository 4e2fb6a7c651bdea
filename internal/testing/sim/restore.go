package sim

import (
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// witnessDelay is the time in which the witnesses of a healthy cluster learn of a commit.
const witnessDelay = 1500 * time.Millisecond

// scheduleSiteBackup copies all disks of site 0 now, and again at some time during the faults.
func (injector *faultInjector) scheduleSiteBackup() {
	backUpSite := func() {
		for _, id := range injector.simulator.ListSiteNodes(0) {
			injector.siteRestores[id] = injector.simulator.BackUpDisk(id)
		}
	}
	backUpSite()
	injector.schedule(drawUniform(injector.random, 0, injector.plan.faultDuration), backUpSite)
}

// checkSiteRestore starts all of site 0 on old or empty disks, on which it must decide no request. It then stops
// the site, and puts the latest disks back.
func (injector *faultInjector) checkSiteRestore() {
	simulator, random := injector.simulator, injector.random
	simulator.Heal()
	simulator.waitForProgress()
	simulator.waitForRepair()
	simulator.WaitForCommits("the cluster has healed", simulator.listSiteShards(0)...)
	stopNode := simulator.Kill
	// After reboots, only the witnesses in other sites can tell.
	if len(simulator.cluster.Sites) > 1 && drawBool(random, 0.7) {
		simulator.RunFor(witnessDelay)
		stopNode = injector.drawStop()
	}
	simulator.progressFrom = deadline.Never
	nodes := simulator.ListSiteNodes(0)
	for _, id := range nodes {
		stopNode(id)
	}
	restoreLatest, wipeProbability := simulator.BackUpDisks(nodes), drawElement(random, []float64{0, 0, 0.5, 1})
	injector.endAt = simulator.now + injector.plan.maxUndoDelay + 3*time.Second
	for _, id := range nodes {
		if restore := injector.siteRestores[id]; restore == nil || drawBool(random, wipeProbability) {
			simulator.WipeDisk(id)
		} else {
			restore()
		}
		injector.scheduleStart(id)
	}
	injector.faults = drawSwarm(random, []choice{
		{1, injector.disturbLinks}, {1, injector.partitionNodes}, {1, injector.pauseNode}, {2, injector.killNode},
	})
	injector.scheduleFault()
	for simulator.now < injector.endAt && simulator.err == nil {
		simulator.Submit(injector.drawNode(), protocol.Request{Operation: protocol.OperationCancel, ID: simulator.MakeID(0)}, func(call *Call) {
			if call.IsFinal() && call.End < injector.endAt {
				simulator.reportViolation("a site on old or empty disks has decided %v", call)
			}
		})
		simulator.RunFor(100 * time.Millisecond)
	}
	simulator.statistics["check: restored site"]++
	restoreLatest()
}
