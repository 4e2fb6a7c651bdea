package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// faultInjector draws overlapping faults until endAt. It stays within the fault model: it never
// destroys both copies of an acknowledged write.
type faultInjector struct {
	simulator *Simulator
	random    *rand.Rand
	endAt     time.Duration
	plan      *runPlan
	faults    []choice
	// suspendedUntil delays every scheduled action.
	suspendedUntil time.Duration
	// damagedNodes holds, by site index, the node whose disk has last lost data.
	damagedNodes map[int]damage
	// siteRestores holds the copies that checkSiteRestore puts back.
	siteRestores map[topology.NodeID]func()
}

type damage struct {
	node topology.NodeID
	// isLatent means that the node may not have noticed, so it cannot be known to have recovered.
	isLatent bool
}

func startFaultInjector(simulator *Simulator, plan *runPlan) *faultInjector {
	random := simulator.random
	injector := &faultInjector{
		simulator: simulator, random: random, endAt: simulator.now + plan.faultDuration, plan: plan,
		damagedNodes: map[int]damage{}, siteRestores: map[topology.NodeID]func(){},
	}
	injector.faults = plan.drawFaults(injector)
	if drawBool(random, 0.5) {
		for _, id := range simulator.cluster.ListNodes() {
			simulator.SetClockDrift(id, drawElement(random, []float64{-MaxClockDrift, MaxClockDrift}))
		}
	}
	injector.scheduleFault()
	plan.startExtraFaults(injector)
	return injector
}

func (injector *faultInjector) drawGeneralFaults() []choice {
	return drawSwarm(injector.random, []choice{
		{4, injector.disturbLinks}, {4, injector.partitionNodes}, {3, injector.cutLink}, {3, injector.cutOneWay}, {1, injector.flapLink},
		{4, injector.pauseNode}, {4, injector.crashHost}, {2, injector.killNode}, {2, injector.stopNode}, {1, injector.crashGroup},
		{2, injector.wipeDisk}, {3, injector.rollBackDisk}, {1, injector.corruptDisk}, {2, injector.failDisk}, {1, injector.slowDisk},
		{2, injector.interruptRecovery}, {1, injector.addSpare}, {1, injector.drainNode}, {2, injector.driftClock}, {1, injector.jumpWallClock},
		{1, injector.hangDisk}, {1, injector.moveNodeAndBack}, {1, injector.vouchForNode}, {2, injector.slowCPU}, {1, injector.slowNetwork},
	})
}

// drawLeaderFaults changes leaders often, while most shards keep a quorum.
func (injector *faultInjector) drawLeaderFaults() []choice {
	return drawSwarm(injector.random, []choice{
		{4, injector.disturbLinks}, {2, injector.cutLink}, {2, injector.cutOneWay}, {2, injector.driftClock},
		{9, injector.restartLeader}, {3, injector.pauseNode}, {3, injector.cutLeaderFromFollowers}, {2, injector.slowCPU}, {1, injector.slowNetwork},
	})
}

func (injector *faultInjector) scheduleFault() {
	injector.schedule(drawExponential(injector.random, injector.plan.faultInterval), func() {
		runChoice(injector.random, injector.faults)
		injector.scheduleFault()
	})
}

// schedule drops an action that would run after the end, when Heal undoes every fault.
func (injector *faultInjector) schedule(delay time.Duration, action func()) {
	if injector.simulator.now+delay < injector.endAt {
		injector.simulator.Schedule(delay, func() {
			if remaining := injector.suspendedUntil - injector.simulator.now; remaining > 0 {
				injector.schedule(remaining, action)
			} else {
				action()
			}
		})
	}
}

// scheduleUndo makes half of all faults brief, since a quick restart races with messages in flight.
func (injector *faultInjector) scheduleUndo(undo func()) {
	duration := drawUniform(injector.random, 0, injector.plan.maxUndoDelay)
	if drawBool(injector.random, 0.5) {
		duration = drawLogUniform(injector.random, 100*time.Microsecond, injector.plan.maxUndoDelay)
	}
	injector.schedule(duration, undo)
}

func (injector *faultInjector) scheduleStart(id topology.NodeID) {
	injector.scheduleUndo(func() { injector.simulator.Start(id) })
}

// drawNode favours the nodes that lead a pool's broker.
func (injector *faultInjector) drawNode() topology.NodeID {
	simulator, siteIndex := injector.simulator, injector.random.IntN(len(injector.simulator.cluster.Sites))
	if pools := simulator.listLivePools(); len(pools) > 0 && drawBool(injector.random, 0.3) {
		return simulator.GetLeader(simulator.cluster.GetBroker(drawElement(injector.random, pools), siteIndex))
	}
	return simulator.drawSiteNode(siteIndex)
}

// drawGroup returns one node, a host, a site, part of a site, or the whole cluster.
func (injector *faultInjector) drawGroup() []topology.NodeID {
	node := injector.drawNode()
	site := injector.simulator.ListSiteNodes(node.GetSiteIndex())
	part := slices.DeleteFunc(slices.Clone(site), func(id topology.NodeID) bool { return id != node && drawBool(injector.random, 0.6) })
	return drawElement(injector.random, [][]topology.NodeID{
		{node}, injector.simulator.ListHostNodes(node), site, site, part, injector.simulator.cluster.ListNodes(),
	})
}

func (injector *faultInjector) disturbLinks() {
	random, all := injector.random, injector.simulator.cluster.ListNodes()
	probabilities := []float64{0, 0.02, 0.2, 0.6}
	fault := LinkFault{
		From: injector.drawGroup(), To: all, MaxDelay: drawLogUniform(random, time.Millisecond, 12*time.Second),
		LossProbability: drawElement(random, probabilities), DuplicateProbability: drawElement(random, probabilities),
		DelayProbability: drawElement(random, append(probabilities, 1)),
	}
	if drawBool(random, 0.5) {
		fault.From, fault.To = fault.To, fault.From
	}
	injector.scheduleUndo(injector.simulator.AddLinkFault(fault))
}

func (injector *faultInjector) partitionNodes() {
	injector.scheduleUndo(injector.simulator.Partition(injector.drawGroup()))
}

func (injector *faultInjector) cutLink() {
	injector.scheduleUndo(injector.simulator.Cut(injector.drawGroup(), injector.drawGroup()))
}

func (injector *faultInjector) cutOneWay() {
	injector.scheduleUndo(injector.simulator.AddLinkFault(LinkFault{From: injector.drawGroup(), To: injector.drawGroup(), LossProbability: 1}))
}

func (injector *faultInjector) flapLink() {
	side, period := injector.drawGroup(), drawLogUniform(injector.random, 20*time.Millisecond, time.Second)
	for index := range drawUniform(injector.random, 2, 8) {
		injector.schedule(time.Duration(index)*period, func() { injector.schedule(period/2, injector.simulator.Partition(side)) })
	}
}

func (injector *faultInjector) pauseNode() {
	id := injector.drawNode()
	injector.simulator.Pause(id)
	injector.scheduleUndo(func() { injector.simulator.Resume(id) })
}

func (injector *faultInjector) crashHost() {
	injector.crashNodes(injector.simulator.ListHostNodes(injector.drawNode()))
}

func (injector *faultInjector) crashGroup() { injector.crashNodes(injector.drawGroup()) }

func (injector *faultInjector) crashNodes(ids []topology.NodeID) {
	for _, id := range ids {
		injector.simulator.Crash(id)
		injector.scheduleStart(id)
	}
}

// checkOutage runs at endAt, so its fault is not undone.
func (injector *faultInjector) checkOutage() {
	runChoice(injector.random, []choice{{3, injector.crashGroup}, {1, injector.crashHost}, {1, injector.hangDisk}, {2, injector.restartSitePartly}})
	injector.simulator.checkProgressDuringOutage()
}

// restartSitePartly stops a whole site, and starts all but one of its hosts.
func (injector *faultInjector) restartSitePartly() {
	simulator, stopped := injector.simulator, injector.drawNode()
	stopNode := injector.drawStop()
	for _, id := range simulator.ListSiteNodes(stopped.GetSiteIndex()) {
		if stopNode(id); !slices.Contains(simulator.ListHostNodes(stopped), id) {
			simulator.Start(id)
		}
	}
}

// drawStop returns the way in which a group of nodes stops: process kills, power losses, or a mix.
func (injector *faultInjector) drawStop() func(topology.NodeID) {
	return drawElement(injector.random, []func(topology.NodeID){injector.simulator.Kill, injector.simulator.Crash, injector.stopAbruptly})
}

// stopAbruptly kills a node's process, or cuts its power.
func (injector *faultInjector) stopAbruptly(id topology.NodeID) {
	drawElement(injector.random, []func(topology.NodeID){injector.simulator.Kill, injector.simulator.Crash})(id)
}

// drawShard favours the brokers.
func (injector *faultInjector) drawShard() topology.ShardID {
	simulator := injector.simulator
	if pools := simulator.listLivePools(); len(pools) > 0 && drawBool(injector.random, 0.4) {
		return simulator.cluster.GetBroker(drawElement(injector.random, pools), simulator.drawSite())
	}
	return drawElement(injector.random, simulator.cluster.ListShards())
}

func (injector *faultInjector) restartLeader() {
	simulator := injector.simulator
	id := simulator.GetLeader(injector.drawShard())
	if drawBool(injector.random, 0.3) {
		simulator.Kill(id)
	}
	simulator.StopGracefully(id, func() {
		injector.schedule(drawUniform(injector.random, 0, 20*time.Millisecond), func() { simulator.Start(id) })
	})
}

// cutLeaderFromFollowers deposes a leader that other shards can still reach.
func (injector *faultInjector) cutLeaderFromFollowers() {
	simulator, id := injector.simulator, injector.drawShard()
	injector.scheduleUndo(simulator.Cut([]topology.NodeID{simulator.GetLeader(id)}, simulator.getGroup(id).status.Voters))
}

func (injector *faultInjector) killNode() {
	id := injector.drawNode()
	injector.simulator.Kill(id)
	injector.scheduleStart(id)
}

func (injector *faultInjector) stopNode() {
	id := injector.drawNode()
	injector.simulator.StopGracefully(id, func() { injector.scheduleStart(id) })
}

// reserveDamage reports whether a node's disk may lose data now: only if the last such node of its
// site is the same one, or has recovered.
func (injector *faultInjector) reserveDamage(id topology.NodeID, isLatent bool) bool {
	simulator, siteIndex := injector.simulator, id.GetSiteIndex()
	previous, found := injector.damagedNodes[siteIndex]
	if simulator.cluster.ReplicaCount == 1 {
		return false
	}
	if found && previous.node != id {
		for index := range simulator.cluster.Sites[siteIndex].ShardCount {
			if previous.isLatent || simulator.listHealthyVoters(topology.MakeShardID(siteIndex, index)) == nil {
				return false
			}
		}
	}
	injector.damagedNodes[siteIndex] = damage{id, isLatent || previous.isLatent}
	return true
}

func (injector *faultInjector) wipeDisk() {
	if id := injector.drawNode(); injector.reserveDamage(id, false) {
		injector.simulator.WipeDisk(id)
		injector.scheduleStart(id)
	}
}

func (injector *faultInjector) rollBackDisk() {
	id := injector.drawNode()
	injector.scheduleRollback(id, injector.simulator.BackUpDisk(id))
}

func (injector *faultInjector) moveNodeAndBack() {
	id := injector.drawNode()
	injector.scheduleRollback(id, injector.moveNode(id))
	injector.simulator.Start(id)
}

// moveNode omits the loss of TestRevertedMoveWithoutAReachableWitnessEqualsARestart. After a vouch, it either delays
// further faults until a witness of that vouch has had time to respond, or else reboots the former machine.
func (injector *faultInjector) moveNode(id topology.NodeID) (moveBack func()) {
	simulator, node := injector.simulator, injector.simulator.nodes[id]
	vouchCount, restore := len(node.vouchWitnesses), simulator.MoveToNewMachine(id)
	return func() {
		restore()
		vouches := node.vouchWitnesses[vouchCount:]
		if len(vouches) == 0 {
			return
		}
		if !slices.ContainsFunc(vouches, func(witnesses []*process) bool { return len(witnesses) == 0 }) && simulator.now+witnessDelay < injector.endAt {
			if simulator.Start(id); node.process != nil && node.process.isFaultFree() {
				simulator.statistics["event: move reverted after a vouch"]++
				injector.suspendedUntil = simulator.now + witnessDelay
				return
			}
			simulator.Kill(id)
		}
		node.recordBoot()
	}
}

func (injector *faultInjector) scheduleRollback(id topology.NodeID, restore func()) {
	injector.scheduleUndo(func() {
		if injector.reserveDamage(id, false) {
			restore()
			injector.scheduleStart(id)
		}
	})
}

// interruptRecovery leaves the latest writes of a shard on its leader alone, and then takes the leader
// away. Independent faults rarely line up like this.
func (injector *faultInjector) interruptRecovery() {
	simulator, random := injector.simulator, injector.random
	id := drawElement(random, simulator.cluster.ListShards())
	leader := simulator.GetLeader(id)
	followers := slices.DeleteFunc(simulator.listHealthyVoters(id), func(voter topology.NodeID) bool { return voter == leader })
	if len(followers) < 2 {
		return
	}
	laggingIndex := random.IntN(2)
	lagging, damaged := followers[laggingIndex], followers[1-laggingIndex]
	if drawBool(random, 0.7) {
		injector.isolateLatestWrites(leader, lagging, damaged, simulator.BackUpDisk(damaged))
		return
	}
	moveBack := injector.moveNode(damaged)
	simulator.Start(damaged)
	injector.schedule(drawUniform(random, 0, 500*time.Millisecond), func() { injector.isolateLatestWrites(leader, lagging, damaged, moveBack) })
}

func (injector *faultInjector) isolateLatestWrites(leader, lagging, damaged topology.NodeID, restore func()) {
	simulator, random := injector.simulator, injector.random
	healCut := simulator.Cut([]topology.NodeID{leader}, []topology.NodeID{lagging})
	injector.schedule(drawUniform(random, 0, 500*time.Millisecond), func() {
		if injector.reserveDamage(damaged, false) {
			restore()
			simulator.Start(damaged)
		}
		injector.schedule(drawLogUniform(random, 100*time.Microsecond, 100*time.Millisecond), func() {
			healCut()
			simulator.Crash(leader)
			injector.scheduleStart(leader)
		})
	})
}

// corruptDisk restarts the node later, since most files are read only then.
func (injector *faultInjector) corruptDisk() {
	if id := injector.drawNode(); injector.reserveDamage(id, true) {
		injector.simulator.CorruptDisk(id)
		injector.scheduleUndo(func() {
			injector.simulator.Kill(id)
			injector.scheduleStart(id)
		})
	}
}

func (injector *faultInjector) failDisk() {
	id := injector.drawNode()
	injector.simulator.SetDiskFaults(id, drawElement(injector.random, []disk.Faults{{DiskFull: true}, {FailSync: true}, {FailRead: true}}))
	injector.scheduleUndo(func() { injector.simulator.SetDiskFaults(id, disk.Faults{}) })
}

func (injector *faultInjector) hangDisk() {
	id := injector.drawNode()
	injector.simulator.HangDisk(id)
	if drawBool(injector.random, 0.7) {
		injector.scheduleUndo(func() { injector.simulator.ResumeDisk(id) })
	}
}

func (injector *faultInjector) driftClock() {
	injector.simulator.SetClockDrift(injector.drawNode(), drawElement(injector.random, []float64{-MaxClockDrift, 0, MaxClockDrift}))
}

func (injector *faultInjector) jumpWallClock() {
	maxOffset := drawLogUniform(injector.random, 10*time.Millisecond, 24*time.Hour)
	injector.simulator.SetWallOffset(injector.drawNode(), drawUniform(injector.random, -maxOffset, maxOffset))
}
