package sim

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// drawMembershipFaults adds frequent operator actions to the general faults.
func (injector *faultInjector) drawMembershipFaults() []choice {
	return slices.Concat(injector.drawGeneralFaults(),
		[]choice{{4, injector.drainNode}, {4, injector.undrainNode}, {2, injector.addSpare}},
		drawSwarm(injector.random, []choice{{1, injector.removeNode}, {2, injector.vouchForNode}, {1, injector.hangDisk}}))
}

func (injector *faultInjector) addSpare() {
	const maxSpareCount = 4
	simulator, siteIndex := injector.simulator, injector.simulator.drawSite()
	if len(simulator.ListSiteNodes(siteIndex)) < simulator.cluster.Sites[siteIndex].ShardCount+maxSpareCount {
		simulator.AddSpare(siteIndex)
	}
}

// canDrain reports whether a site keeps enough hosts for a full set of replicas without ids. A single
// copy never moves.
func (simulator *Simulator) canDrain(ids ...topology.NodeID) bool {
	remaining := slices.DeleteFunc(simulator.ListSiteNodes(ids[0].GetSiteIndex()), func(id topology.NodeID) bool {
		return simulator.cluster.GetNode(id).Drained || slices.Contains(ids, id)
	})
	return simulator.cluster.ReplicaCount > 1 && simulator.countHosts(remaining) >= simulator.cluster.ReplicaCount
}

func (simulator *Simulator) countHosts(ids []topology.NodeID) int {
	hosts := map[string]bool{}
	for _, id := range ids {
		hosts[simulator.cluster.GetNode(id).Host] = true
	}
	return len(hosts)
}

func (injector *faultInjector) drainNode() {
	if id := injector.drawNode(); injector.simulator.canDrain(id) {
		injector.simulator.Drain(id)
	}
}

func (injector *faultInjector) undrainNode() {
	id := injector.drawNode()
	if node := injector.simulator.cluster.GetNode(id); node.Drained && !node.IsRemoved() {
		injector.simulator.Undrain(id)
	}
}

func (injector *faultInjector) removeNode() {
	if id := injector.drawNode(); injector.simulator.hasFinishedDrain(id) {
		injector.simulator.Remove(id)
	}
}

// hasFinishedDrain reports whether a node is drained, and in no shard's committed membership.
func (simulator *Simulator) hasFinishedDrain(id topology.NodeID) bool {
	return simulator.cluster.GetNode(id).Drained && !slices.ContainsFunc(simulator.listSiteShards(id.GetSiteIndex()), func(shard topology.ShardID) bool {
		_, isMember := simulator.getGroup(shard).joinIndexes[id]
		return isMember
	})
}

// vouchForNode is a truthful operator, who vouches only for replicas that have lost no write.
func (injector *faultInjector) vouchForNode() {
	simulator, id := injector.simulator, injector.drawNode()
	for _, shard := range simulator.listSiteShards(id.GetSiteIndex()) {
		if simulator.nodes[id].isIntact(shard) {
			_ = simulator.Vouch(id, shard) // Most replicas are not waiting.
		}
	}
}

// startMigration drains all voters of one shard, of which one may be down meanwhile.
func (injector *faultInjector) startMigration() {
	simulator, random := injector.simulator, injector.random
	injector.schedule(drawUniform(random, 0, 2*time.Second), func() {
		voters := simulator.getGroup(drawElement(random, simulator.listSiteShards(0))).status.Voters
		for !simulator.canDrain(voters...) {
			simulator.AddSpare(0)
		}
		restores := map[topology.NodeID]func(){}
		for _, id := range voters {
			restores[id] = simulator.BackUpDisk(id)
			if drawBool(random, 0.5) {
				injector.scheduleUndo(func() { restores[id] = simulator.BackUpDisk(id) })
			}
			simulator.Drain(id)
		}
		if drawBool(random, 0.5) {
			injector.stopAbruptly(drawElement(random, voters))
		}
		injector.finishMigration(voters, restores)
	})
}

// finishMigration waits for the drains. It then stops the former voters, wipes, restores or keeps each
// one's disk, and starts them again.
func (injector *faultInjector) finishMigration(voters []topology.NodeID, restores map[topology.NodeID]func()) {
	simulator := injector.simulator
	if slices.ContainsFunc(voters, func(id topology.NodeID) bool {
		return simulator.cluster.GetNode(id).Drained && !simulator.hasFinishedDrain(id)
	}) {
		injector.schedule(drawUniform(injector.random, pollInterval, time.Second), func() { injector.finishMigration(voters, restores) })
		return
	}
	for _, id := range voters {
		if simulator.hasFinishedDrain(id) {
			simulator.recordFault("return of a former voter", id)
			injector.stopAbruptly(id)
			runChoice(injector.random, []choice{{2, func() { simulator.WipeDisk(id) }}, {2, restores[id]}, {1, func() {}}})
			injector.scheduleStart(id)
		}
	}
	injector.schedule(8*time.Second, injector.startMigration)
}
