package scenario

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/tests/promisecheck/cluster"
)

// shardAdoptionTimeout is the documented time after which running clients and proxies use new shards.
const shardAdoptionTimeout = 10 * time.Second

func addShards(run *run) {
	run.addShardsUnderLoad()
	run.sleepFor(shardAdoptionTimeout)
	run.useGrownCluster("fra-3")
}

// restartWithOldConfig runs a whole site with a configuration that lacks the added shards. Its closes, deletions and
// refusals must not ignore them.
func restartWithOldConfig(run *run) {
	names := []string{"iad-0", "iad-1", "iad-2"}
	run.requireSuccess(run.deployment.BackUpConfig())
	run.addShardsUnderLoad()
	run.restartClient()
	run.killNodes(names...)
	run.applyToNodes("start with the old configuration", run.deployment.StartWithOldConfig, running, names)
	run.sleepFor(2 * saleCycleDuration)
	run.killNodes(names...)
	run.expectRecovery()
}

func (run *run) addShardsUnderLoad() {
	run.startLoad()
	run.backUpRunningNodes("iad-1")
	run.logAction("add two shards to fra")
	run.requireSuccess(run.deployment.AddShards("fra", 2))
	run.sites = slices.Clone(run.sites)
	run.sites[0].ShardCount += 2
	run.bootstrapDuringCrashes("fra-3")
	run.expectProgress()
}

func addSite(run *run) {
	site := cluster.Site{Name: "lhr", ShardCount: 3}
	run.startLoad()
	run.backUpRunningNodes("iad-1")
	run.logAction("add site %s", site.Name)
	run.requireSuccess(run.deployment.AddSite(site))
	run.sites = append(slices.Clone(run.sites), site)
	run.bootstrapDuringCrashes("lhr-0")
	run.useGrownCluster("lhr-0")
}

// bootstrapDuringCrashes starts the added nodes, and kills an older node of each site while it creates their shards.
func (run *run) bootstrapDuringCrashes(addedNodeName string) {
	run.startStoppedNodes()
	run.waitUntilListening(addedNodeName)
	node := run.getNode(addedNodeName)
	var bootstrap errgroup.Group
	bootstrap.Go(func() error {
		return run.deployment.RunAdminCommand(node, "cluster", "bootstrap", "--timeout", statusTimeout.String())
	})
	for _, name := range []string{"fra-0", "iad-0"} {
		run.sleepFor(500 * time.Millisecond)
		run.killNodes(name)
		run.startNodes(name)
	}
	run.logAction("bootstrap through %s", addedNodeName)
	run.requireSuccess(bootstrap.Wait())
	run.waitUntilReady()
}

// restartClient makes the load use the added nodes too.
func (run *run) restartClient() {
	run.closeClient()
	run.connectClient(run.readCredentials("admin"))
	run.startLoad()
}

// useGrownCluster sends the load through every node, and then restarts them, iad-1 on its disk from before the growth.
func (run *run) useGrownCluster(addedNodeName string) {
	run.restartClient()
	run.expectProgress()
	run.sleepFor(saleCycleDuration)
	run.pauseNodes(addedNodeName)
	run.expectProgress()
	run.expectRecovery()
	run.powerOffNodes(run.listNodes(running)...)
	run.restoreDisks("iad-1")
	run.wipeDisks(addedNodeName)
	run.expectRecovery()
}
