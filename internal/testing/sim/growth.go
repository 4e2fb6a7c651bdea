package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// growthTimeout is the time that added shards may take to serve in a healthy cluster.
const growthTimeout = 10 * time.Second

// AddShards appends count nodes to a site, each with a new shard, and starts them. CreateShards must follow.
func (simulator *Simulator) AddShards(siteIndex, count int) (shards []topology.ShardID) {
	simulator.recordFault("add shards", siteIndex, count)
	simulator.editCluster(func(cluster *topology.Cluster) {
		site := &cluster.Sites[siteIndex]
		for range count {
			simulator.config.appendNode(site)
		}
		shards = cluster.AppendShards(siteIndex, count)
	})
	return shards
}

// AddSite appends a site, and starts its nodes. CreateShards must follow.
func (simulator *Simulator) AddSite(shardCount int) (siteIndex int) {
	siteIndex = len(simulator.cluster.Sites)
	simulator.recordFault("add site", shardCount)
	simulator.network.addSite()
	simulator.editCluster(func(cluster *topology.Cluster) {
		site := simulator.config.buildSite(siteIndex, shardCount)
		site.MapVersion = cluster.GetMapVersion() + 1
		cluster.Sites = append(cluster.Sites, site)
	})
	return siteIndex
}

// getServingCluster returns the newest map of which a shard has committed its registration.
func (simulator *Simulator) getServingCluster() *topology.Cluster {
	if simulator.cluster.GetMapVersion() == 0 {
		return simulator.cluster
	}
	var version uint32
	for _, id := range simulator.cluster.ListShards() {
		if simulator.isRegistered(id) {
			version = max(version, simulator.cluster.GetShardMapVersion(id))
		}
	}
	return simulator.cluster.LimitToMapVersion(version)
}

func (simulator *Simulator) waitForGrowth() {
	simulator.pollUntil("every added shard serves", growthTimeout, func() bool {
		return !slices.ContainsFunc(simulator.cluster.ListShards(), func(id topology.ShardID) bool {
			return simulator.cluster.GetShardMapVersion(id) > 0 && !simulator.isRegistered(id)
		})
	})
}

// checkMapCoverage checks that neither a report nor a deletion has missed a shard that served when call began.
func (simulator *Simulator) checkMapCoverage(call *Call) {
	// A page of events needs no commit, so a deposed leader may serve it. A node's step of a recovery involves no shard.
	isShardCall := call.Request.Operation != protocol.OperationRecoverNode
	if report := call.Response.Report; isShardCall && report != nil && report.Events == nil && report.MapVersion < call.servingMapVersion {
		simulator.reportViolation("%v reports mapVersion=%d, but mapVersion=%d serves", call, report.MapVersion, call.servingMapVersion)
	}
	if call.Request.Operation != protocol.OperationDeletePool || call.Response.Code != protocol.CodeOK {
		return
	}
	for _, id := range simulator.cluster.ListShards() {
		if account := simulator.committed.getShard(id).ledger.GetPool(call.Request.Pool); account != nil && !account.IsDeleted() {
			simulator.reportViolation("%v, but shard %s has the pool and no tombstone", call, formatID(id))
		}
	}
}

// planGrowthRun adds shards and sites during the faults, while some nodes keep an old configuration.
func planGrowthRun(random *rand.Rand, plan *runPlan) {
	if drawBool(random, 0.5) {
		drawElement(random, []func(*rand.Rand, *runPlan){planLeaseRun, planResaleRun, planRaftRun})(random, plan)
	}
	plan.config.ShardCounts = plan.config.ShardCounts[:min(3, len(plan.config.ShardCounts))]
	plan.faultDuration = drawUniform(random, 8*time.Second, 20*time.Second)
	plan.faultInterval = drawLogUniform(random, 200*time.Millisecond, 3*time.Second)
	addGrowth(plan)
}

func addGrowth(plan *runPlan) {
	startFaults, startLoad := plan.startExtraFaults, plan.startExtraLoad
	plan.startExtraFaults = func(injector *faultInjector) {
		startFaults(injector)
		injector.scheduleGrowth()
	}
	plan.startExtraLoad = func(workload *workload) {
		startLoad(workload)
		workload.shardIDProbability, workload.hotProbability = 0.8, workload.hotProbability/2
		workload.operations = append(workload.operations, choice{3, workload.sendShardRead}, choice{3, workload.runRareOperation})
	}
}

func (workload *workload) sendShardRead() {
	query := &protocol.Query{Shard: drawElement(workload.random, workload.simulator.getServingCluster().ListShards()), Pools: []string{workload.drawPool()}}
	workload.sendRequest(workload.drawSite(), protocol.Request{Operation: protocol.OperationReadPools, Query: query}, nil)
}

func (injector *faultInjector) scheduleGrowth() {
	simulator, random := injector.simulator, injector.random
	for range drawUniform(random, 1, 3) {
		injector.schedule(drawLogUniform(random, 100*time.Millisecond, injector.plan.faultDuration*3/4), func() {
			for range drawUniform(random, 0, 2) {
				injector.delayConfiguration(injector.drawNode())
			}
			if drawBool(random, 0.35) {
				simulator.AddSite(drawUniform(random, simulator.cluster.ReplicaCount, 4))
			} else {
				simulator.AddShards(random.IntN(len(simulator.cluster.Sites)), drawUniform(random, 1, 3))
			}
			simulator.CreateShards()
		})
	}
}

// delayConfiguration makes a node keep the current configuration for a while, also if it restarts.
func (injector *faultInjector) delayConfiguration(id topology.NodeID) {
	simulator, node := injector.simulator, injector.simulator.nodes[id]
	if node.staleCluster != nil {
		return
	}
	simulator.recordFault("old configuration", id)
	node.staleCluster = simulator.cluster
	simulator.Schedule(drawUniform(injector.random, 0, injector.endAt-simulator.now-time.Second), func() {
		if node.staleCluster = nil; node.process != nil {
			node.process.reloadCluster()
		}
	})
}
