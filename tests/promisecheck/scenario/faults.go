package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/tests/promisecheck/traffic"
)

func killAndPauseNodes(run *run) {
	run.startLoad()
	for _, names := range [][]string{{"fra-0"}, {"fra-1", "iad-0", "sfo-2"}} {
		for _, interruptNodes := range []func(...string){run.killNodes, run.pauseNodes} {
			interruptNodes(names...)
			run.expectProgress()
			run.expectRecovery()
		}
	}
	run.pauseNodes(initialVoters...)
	run.sleepFor(3 * time.Second)
	run.expectRecovery()
}

// slowDownNodes has stops on both sides of the election timeout, and then a site in which every node is slow.
func slowDownNodes(run *run) {
	run.startLoad()
	run.injectFault("slow", "fra-0", "--stop", "200ms")
	run.injectFault("slow", "iad-1", "--stop", "40ms")
	run.injectFault("slow", "sfo-2", "--stop", "450ms")
	run.sleepFor(3 * time.Second)
	run.expectProgress()
	run.injectFault("slow", "fra-1", "fra-2", "--stop", "130ms")
	run.sleepFor(2 * time.Second)
	run.expectProgress()
	run.resumeNodes(run.listNodes(running)...)
	run.expectRecovery()
}

// pauseNodeForOneMinute sells the rights that a paused node held, and then buys through it.
func pauseNodeForOneMinute(run *run) {
	run.createPool("show", 600)
	run.startLoad()
	run.pauseNodes("fra-0")
	run.expectProgress()
	run.buyUnits("iad-0", "show", 20, 30)
	run.sleepFor(time.Minute)
	run.resumeNodes("fra-0")
	run.attemptGrants([]string{"fra-0"}, "show", 1, 2*time.Second)
}

func cutLinks(run *run) {
	run.startLoad()
	for _, cuts := range [][][]string{
		{{"cut", "fra", "iad"}, {"cut", "fra", "sfo"}},
		{{"cut", "iad", "fra", "--one-way"}, {"cut", "iad", "sfo", "--one-way"}},
		{{"cut", "fra", "iad"}, {"cut", "fra", "sfo"}, {"cut", "iad", "sfo"}},
		{{"cut", "sfo", "sfo"}},
	} {
		for _, arguments := range cuts {
			run.injectFault(arguments...)
		}
		run.sleepFor(3 * time.Second)
		run.injectFault("heal")
		run.expectProgress()
	}
	// A single failed link is relayed through the third site.
	run.injectFault("cut", "fra", "iad")
	run.expectProgress()

	// A cut-off site sells the rights that it holds.
	run.injectFault("cut", "fra", "sfo")
	run.buyUnits("fra-0", probePool, 20, 1)
	run.buyUnits("iad-0", probePool, 20, 1)
	run.injectFault("heal")
}

// healWithOneBroker keeps the load running past the manual's time limit after each fault. Shard 0 is each site's broker.
func healWithOneBroker(run *run) {
	const holdTime = 4 * time.Second
	run.startLoad()
	run.injectFault("cut", "fra", "iad")
	run.injectFault("cut", "fra", "sfo")
	run.sleepFor(3 * time.Second)
	run.injectFault("heal")
	run.expectProgressFor(holdTime)
	run.killNodes("fra-0")
	run.pauseNodes("iad-0")
	run.expectProgressFor(holdTime)
	run.expectRecovery()
}

func replaceSingleDisks(run *run) {
	run.startLoad()
	names := []string{"fra-0", "iad-1"}
	run.backUpRunningNodes(names...)
	for _, replaceDisks := range []func(...string){run.wipeDisks, run.restoreDisks} {
		for _, interruptNodes := range []func(...string){run.killNodes, run.powerOffNodes} {
			// The other nodes of fra stop too, so only their disks know what fra-0 has lost.
			interruptNodes("fra-0", "fra-1", "fra-2", "iad-1")
			replaceDisks(names...)
			run.expectRecovery()
		}
	}
}

func restartAndRebootNodes(run *run) {
	run.startLoad()
	performRollingRestart(run)
	run.powerOffNodes("fra-0")
	run.expectRecovery()
	for _, interruptNodes := range []func(...string){run.killNodes, run.powerOffNodes} {
		interruptNodes(run.listNodes(running)...)
		run.expectRecovery()
	}
}

func performRollingRestart(run *run) {
	for _, suffix := range []string{"-0", "-1", "-2"} {
		run.stopNodes("fra"+suffix, "iad"+suffix)
		run.expectRecovery()
	}
}

func restartWithDeadVoter(run *run) {
	run.startLoad()
	run.killNodes("fra-2")
	run.sleepFor(2 * time.Second)
	run.killNodes("fra-1")
	run.startNodes("fra-1")
}

func restartSiteWithoutOneNode(run *run) {
	run.startLoad()
	run.killNodes(initialVoters...)
	run.startNodes("fra-0", "fra-1")
}

func startDeadVoterAfterCrash(run *run) {
	run.startLoad()
	run.killNodes("fra-2")
	run.sleepFor(7 * time.Second)
	run.killNodes("fra-1")
	run.startNodes("fra-2")
}

// rebootSiteWithDeadRemoteNode checks that the site names its witness and decides nothing without it, that the other site sells
// meanwhile, and that no operator is needed afterwards. The witness has just failed.
func rebootSiteWithDeadRemoteNode(run *run) {
	run.startLoad()
	run.killNodes("iad-2")
	run.powerOffNodes(initialVoters...)
	run.startNodes(initialVoters...)
	run.waitUntilStalled(true, initialVoters...)
	// A shard that only starts also has a problem, and one that gives up on a witness does so after a second.
	if grantedCount := run.attemptGrants(initialVoters, probePool, 1, 3*time.Second); grantedCount > 0 {
		run.requireSuccess(fmt.Errorf("granted_count=%d while the witness iad-2 was down, expected 0", grantedCount))
	}
	run.waitForReplicas(initialVoters, "problems that name iad-2", func(replicas []traffic.Replica) bool {
		return !slices.ContainsFunc(replicas, func(replica traffic.Replica) bool { return !strings.Contains(replica.Problem, "iad-2") })
	})
	run.buyUnits("iad-0", probePool, 20, 1)
	run.startNodes("iad-2")
}

// rebootSiteWithLongDeadRemoteNode leaves the witness down, so every promise must hold without it.
func rebootSiteWithLongDeadRemoteNode(run *run) {
	const retirementDelay = 17 * time.Second
	run.startLoad()
	run.killNodes("iad-2")
	time.Sleep(retirementDelay)
	run.powerOffNodes(initialVoters...)
	run.startNodes(initialVoters...)
}
