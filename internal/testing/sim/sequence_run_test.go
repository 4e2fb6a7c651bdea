package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	sequenceReplacementTimeout = 6 * time.Second
	// grantDelay is the time from an action to the grants that follow it. It outlasts one election.
	grantDelay = 600 * time.Millisecond
)

// sequenceRun applies one sequence of actions, and records the faults for the oracle.
type sequenceRun struct {
	*Simulator
	hasShortSteps, hasIdleShards bool
	backup, move                 *siteCopy
	endIsolation                 func()
	// disaster is nil in tier 1.
	disaster *disasterState
	// hasOmittedAction is set if an action would have damaged a disk before the repair of another.
	hasOmittedAction bool
	// hasNoRemoteRecord is set while every disk outside site 0 is new, and cannot have heard of its latest history.
	hasNoRemoteRecord bool
	// hasOnlyHaltedWitnesses is set while site 1 is halted on old disks, and site 2 is cut off.
	hasOnlyHaltedWitnesses bool
	// permitsLoss is set if isLossPermitted held for any shard at the last check before the remedy.
	permitsLoss bool
	// outdatedNodes got their latest directories back after they had lost their watermarks and caught up on other
	// directories, or have halted on one of laggingReplicas.
	outdatedNodes []topology.NodeID
	// laggingReplicas holds the returned replicas that lacked a commit before the disaster.
	laggingReplicas []replicaKey
	// returnOrder, if it is not nil, replaces the random permutation in which the remedy returns the directories.
	returnOrder []int
}

// siteCopy holds the disks and the configuration of site 0 at one instant.
type siteCopy struct {
	restores map[topology.NodeID]func()
	cluster  *topology.Cluster
	// restoreSecondSite puts back the disks of site 1 from that instant. It is nil unless the cluster has three sites.
	restoreSecondSite func()
	// lastIndexes holds the end of each shard's longest log.
	lastIndexes map[topology.ShardID]uint64
	// retiredWitnesses holds the local ones of each shard's committed membership.
	retiredWitnesses []replicaKey
}

type disasterState struct {
	// restored is nil unless the disaster has put non-empty copies back.
	restored *siteCopy
	// keptIndexes holds the index above which a record of a commit contradicts the voters' disks.
	keptIndexes map[topology.ShardID]uint64
	// watermarkBootCounts holds the boot in which a node's watermark had such a commit.
	watermarkBootCounts map[replicaKey]int
	// skippedWitnesses are retired on the restored disks, and may be unreachable during their poll.
	skippedWitnesses []replicaKey
	// hadOutdatedDisk means that a voter's disk was lagging, hung or lost before the disaster, or the only witness's was lost.
	hadOutdatedDisk bool
	applyRemedy     func()
}

type replicaKey struct {
	node  topology.NodeID
	shard topology.ShardID
}

func (run *sequenceRun) applySequence(sequence actionSequence, addedShardCount int) {
	run.WaitUntilReady()
	run.Execute(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 9000})
	run.RunFor(witnessDelay)
	run.backup = run.copySite(run.BackUpDisk)
	if addedShardCount > 0 {
		run.AddShards(0, addedShardCount)
		run.CreateShards()
		run.waitForGrowth()
		run.backup.cluster = run.cluster // A node refuses to start on a configuration that lacks one of its shards.
	}
	run.runGrantStep(false)
	for _, action := range sequence {
		if run.err != nil {
			return
		}
		run.traceEvent("action %s", action.name)
		action.applyAction(run)
		if run.disaster == nil && run.canReachRemoteSite() {
			run.hasNoRemoteRecord = false
		}
		run.runGrantStep(run.hasShortSteps)
	}
}

// runGrantStep requests one unit from each leader in site 0, including any that a newer leader has replaced.
func (run *sequenceRun) runGrantStep(isShort bool) {
	delayBefore, delayAfter := grantDelay, witnessDelay+pollInterval
	if isShort {
		delayBefore, delayAfter = drawLogUniform(run.random, time.Millisecond, grantDelay), drawLogUniform(run.random, time.Millisecond, 50*time.Millisecond)
	} else {
		for _, id := range run.cluster.ListShards() { // An idle shard must report to a replaced disk too.
			run.trackCommit(id, run.getGroup(id).status.AppliedIndex)
		}
	}
	run.RunFor(delayBefore)
	run.applyToSite(0, func(id topology.NodeID) {
		if process := run.nodes[id].process; process != nil {
			for _, leadership := range process.engine.GetReplicaManager().GetLeaderships() {
				if home := leadership.GetShard(); home == 0 || !run.hasIdleShards || run.disaster != nil {
					run.Submit(id, makeGrant(run.MakeHomedID(home), 1), nil)
				}
			}
		}
	})
	run.RunFor(delayAfter)
}

// extendStep lets a slow action finish, unless the next action is meant to interrupt it.
func (run *sequenceRun) extendStep(duration time.Duration) {
	if !run.hasShortSteps {
		run.RunFor(duration)
	}
}

func (run *sequenceRun) applyToSite(siteIndex int, action func(topology.NodeID)) {
	for _, id := range run.ListSiteNodes(siteIndex) {
		action(id)
	}
}

func (run *sequenceRun) restartRunningNodes(stopNode func(topology.NodeID)) {
	run.applyToSite(0, func(id topology.NodeID) {
		if run.nodes[id].process != nil {
			stopNode(id)
			run.Start(id)
		}
	})
}

// endTransientFaults leaves only the stopped nodes of site 0 as they are.
func (run *sequenceRun) endTransientFaults() {
	run.healRunningNodes()
	run.hasOnlyHaltedWitnesses = false
	run.applyToSite(0, run.ResumeDisk)
	for _, id := range run.listOtherNodes(run.ListSiteNodes(0)) {
		run.Start(id)
	}
}

func (run *sequenceRun) drainWithSpares(ids ...topology.NodeID) {
	for !run.canDrain(ids...) {
		run.AddSpare(0)
	}
	for _, id := range ids {
		run.Drain(id)
	}
}

func (run *sequenceRun) copySite(copyDisk func(topology.NodeID) (restore func())) *siteCopy {
	copied := &siteCopy{restores: map[topology.NodeID]func(){}, cluster: run.cluster, lastIndexes: map[topology.ShardID]uint64{}}
	run.applyToSite(0, func(node topology.NodeID) {
		for _, id := range run.listSiteShards(0) {
			status, _ := run.nodes[node].findReplica(id)
			copied.lastIndexes[id] = max(copied.lastIndexes[id], status.LastIndex, run.getGroup(id).status.AppliedIndex)
		}
		copied.restores[node] = copyDisk(node)
	})
	for _, id := range run.listSiteShards(0) {
		for _, node := range run.getGroup(id).status.RetiredWitnesses {
			if node.GetSiteIndex() == 0 { // No action gives a commit to a retired remote witness alone.
				copied.retiredWitnesses = append(copied.retiredWitnesses, replicaKey{node, id})
			}
		}
	}
	if len(run.cluster.Sites) == 3 {
		copied.restoreSecondSite = run.BackUpDisks(run.ListSiteNodes(1))
	}
	return copied
}

// canDamageDisks reports whether every voter of the site of ids, other than those nodes, is intact.
func (run *sequenceRun) canDamageDisks(ids ...topology.NodeID) bool {
	for _, id := range run.listSiteShards(ids[0].GetSiteIndex()) {
		for _, voter := range slices.Concat(run.listVoterSets(id)...) {
			if !slices.Contains(ids, voter) && !run.nodes[voter].isIntact(id) {
				run.hasOmittedAction = true
				return false
			}
		}
	}
	return true
}

func (run *sequenceRun) damageDisk(id topology.NodeID, damage func()) (isApplied bool) {
	if run.cluster.GetNode(id).IsRemoved() || !run.canDamageDisks(id) {
		return false
	}
	damage()
	run.Start(id)
	return true
}

// replaceMachine is the runbook's procedure for a lost disk.
func (run *sequenceRun) replaceMachine(id topology.NodeID) (isApplied bool) {
	return run.damageDisk(id, func() {
		run.Crash(id)
		run.WipeDisk(id)
	})
}

func (run *sequenceRun) replaceRemoteMachines() {
	erasesEveryRecord := len(run.cluster.Sites) == 2 && !run.canReachRemoteSite()
	run.applyToSite(1, func(id topology.NodeID) {
		if run.err == nil {
			erasesEveryRecord = run.replaceMachine(id) && erasesEveryRecord
			run.RunFor(witnessDelay)
		}
	})
	run.hasNoRemoteRecord = run.hasNoRemoteRecord || erasesEveryRecord
}

func (run *sequenceRun) canReachRemoteSite() bool {
	return run.countNodes(run.ListSiteNodes(0), func(node *node) bool {
		return node.process != nil && !run.network.hasFault(node.id, topology.MakeNodeID(1, 0))
	}) > 0
}

// replaceDisks stops nodes, and starts them on the disks of restored, or on empty ones if that is nil or lacks them.
func (run *sequenceRun) replaceDisks(ids []topology.NodeID, stopNode func(topology.NodeID), restored *siteCopy) {
	if !run.canDamageDisks(ids...) {
		return
	}
	var latestRestores []func()
	run.disaster = &disasterState{restored: restored, watermarkBootCounts: map[replicaKey]int{}}
	run.disaster.hadOutdatedDisk = slices.ContainsFunc(run.listSiteShards(0), func(id topology.ShardID) bool {
		return run.countNodes(run.ListSiteNodes(0), func(node *node) bool {
			if slices.Contains(run.getGroup(id).status.Voters, node.id) {
				return run.isLaggingVoter(node, id)
			}
			return len(run.cluster.Sites) == 1 && !node.isIntact(id) && !node.isInformed(id, 0)
		}) > 0
	})
	unwitnessedShards := slices.DeleteFunc(run.listSiteShards(0), run.mayHaveRemoteRecords)
	informedWitnesses := map[topology.ShardID][]topology.NodeID{}
	for _, id := range run.cluster.ListShards() {
		informedWitnesses[id] = slices.DeleteFunc(run.listRemoteWitnesses(id), func(node topology.NodeID) bool { return !run.nodes[node].canHaveCurrentRecord(id) })
	}
	if restored != nil {
		run.disaster.keptIndexes = run.findKeptIndexes(ids, restored)
		run.disaster.skippedWitnesses = slices.DeleteFunc(slices.Clone(restored.retiredWitnesses), func(witness replicaKey) bool {
			return !run.hasShortSteps && (run.nodes[witness.node].isReachableFrom(0) || slices.Contains(ids, witness.node) && !run.network.hasFault(witness.node, 0))
		})
	}
	for _, id := range ids {
		run.recordWatermarks(run.nodes[id])
		stopNode(id)
		latestRestores = append(latestRestores, run.keepLatestDisk(run.nodes[id]))
		if restored != nil && restored.restores[id] != nil {
			restored.restores[id]()
		} else {
			run.WipeDisk(id)
		}
	}
	for _, id := range ids {
		run.Start(id)
	}
	run.disaster.applyRemedy = func() {
		// A shard that serves reports to the returned directories, so it has no reason to stall.
		stoppedShards := slices.DeleteFunc(run.cluster.ListShards(), run.hasLeadership)
		run.returnLatestDisks(ids, latestRestores)
		for _, id := range unwitnessedShards { // These needed a vouch after a power loss even without the disaster.
			for _, node := range run.ListSiteNodes(0) {
				_ = run.Vouch(node, id) // A shard that serves refuses it.
			}
		}
		for _, id := range stoppedShards {
			run.vouchIfRemedyOutdatedWitnesses(id, informedWitnesses[id])
		}
	}
}

func (run *sequenceRun) isLaggingVoter(node *node, id topology.ShardID) bool {
	committed, record := run.getGroup(id).status, node.replicas[id]
	return slices.Contains(committed.Voters, node.id) &&
		(!node.isIntact(id) || node.isDiskHung || record == nil || record.appliedIndex < committed.AppliedIndex)
}

// vouchIfRemedyOutdatedWitnesses permits a stall if outdatedNodes leave fewer than half of a shard's witnesses with a record.
// No node can tell their directories from backups that lack a later record.
func (run *sequenceRun) vouchIfRemedyOutdatedWitnesses(id topology.ShardID, informedWitnesses []topology.NodeID) {
	outdatedCount := run.countNodes(informedWitnesses, func(node *node) bool { return slices.Contains(run.outdatedNodes, node.id) })
	if run.hasLeadership(id) || outdatedCount == 0 || 2*(len(informedWitnesses)-outdatedCount) >= len(run.listRemoteWitnesses(id)) {
		return
	}
	for _, node := range run.ListSiteNodes(id.GetSiteIndex()) {
		// A stall for any other reason must stay a violation.
		if status, _ := run.nodes[node].findReplica(id); strings.Contains(status.Problem, "have no record") && run.Vouch(node, id) == nil {
			run.statistics[outdatedWitnessStatistic]++
		}
	}
}

// mayHaveRemoteRecords is false if most nodes of the other sites have replaced disks that never had contact with the shard.
func (run *sequenceRun) mayHaveRemoteRecords(id topology.ShardID) bool {
	remoteNodes := slices.DeleteFunc(run.cluster.ListNodes(), func(node topology.NodeID) bool { return node.GetSiteIndex() == id.GetSiteIndex() })
	return 2*run.countNodes(remoteNodes, func(node *node) bool { return node.hasReplacedDisk && !node.isInformed(id, 0) }) <= len(remoteNodes)
}

// returnLatestDisks is the runbook's remedy for a halted shard. The nodes get their latest directories one at a time, in
// any order, so that a shard which has served on the old ones keeps its quorum.
func (run *sequenceRun) returnLatestDisks(ids []topology.NodeID, latestRestores []func()) {
	if len(run.listServingShards()) == len(run.cluster.ListShards()) {
		return
	}
	run.statistics[remedyStatistic]++
	order := run.returnOrder
	if order == nil {
		order = run.random.Perm(len(ids))
	}
	for _, index := range order {
		latestRestores[index]()
		run.Start(ids[index])
		run.runGrantStep(false)
		for _, lagging := range run.laggingReplicas {
			if status, _ := run.nodes[lagging.node].findReplica(lagging.shard); status.IsHalted {
				run.outdatedNodes = append(run.outdatedNodes, lagging.node)
			}
		}
	}
	if run.disaster.hadOutdatedDisk {
		run.vouchForLatestDisks()
	}
}

// vouchForLatestDisks is the runbook's next step. A lagging voter's latest disk is intact, but if its shard halts on it,
// no node can tell it from a restored one.
func (run *sequenceRun) vouchForLatestDisks() {
	vouchForStalledShards := func() {
		for _, id := range run.listSiteShards(0) {
			for _, node := range run.ListSiteNodes(0) {
				if !run.hasLeadership(id) && run.Vouch(node, id) == nil {
					run.statistics[vouchStatistic]++
				}
			}
		}
		run.RunFor(progressDelay)
	}
	vouchForStalledShards()
	for _, id := range run.listSiteShards(0) {
		for _, voter := range run.getGroup(id).status.Voters {
			if !run.hasLeadership(id) && !run.nodes[voter].isIntact(id) { // It refuses a vouch until its directory is empty.
				run.WipeDisk(voter)
				run.Start(voter)
				run.RunFor(progressDelay)
				vouchForStalledShards()
			}
		}
	}
}

// keepLatestDisk is BackUpDisk for a directory that is set aside, so that it is as intact afterwards as it is now.
func (run *sequenceRun) keepLatestDisk(node *node) (restore func()) {
	restoreFiles, bootCount := run.BackUpDisk(node.id), node.bootCount
	isIntact := !slices.ContainsFunc(run.listSiteShards(node.id.GetSiteIndex()), func(id topology.ShardID) bool {
		return slices.Contains(run.getGroup(id).status.Voters, node.id) && !node.isIntact(id)
	})
	losesWatermarks := node.watermarks == nil || run.move != nil && run.disaster.restored == run.move
	var laggingReplicas []replicaKey
	for _, id := range run.listSiteShards(node.id.GetSiteIndex()) {
		isFormerVoter := node.replicas[id] != nil && !slices.Contains(run.getGroup(id).status.Voters, node.id)
		if isFormerVoter || run.isLaggingVoter(node, id) {
			laggingReplicas = append(laggingReplicas, replicaKey{node.id, id})
		}
	}
	wasDrained := run.cluster.GetNode(node.id).Drained
	return func() {
		run.laggingReplicas = append(run.laggingReplicas, laggingReplicas...)
		// A drain removes the replicas that had caught up.
		hasCaughtUp := slices.ContainsFunc(run.listSiteShards(node.id.GetSiteIndex()), node.isProven) || !wasDrained && run.cluster.GetNode(node.id).Drained
		if hasCaughtUp && (losesWatermarks || node.bootCount != bootCount) {
			run.outdatedNodes = append(run.outdatedNodes, node.id)
		}
		restoreFiles()
		node.hasReplacedDisk = !isIntact
	}
}

func (run *sequenceRun) rebootUnlessAdded(id topology.NodeID) {
	if id.GetIndex() < run.cluster.Sites[0].GetInitialShardCount() {
		run.Crash(id)
	} else {
		run.Kill(id)
	}
}

// restoreTwoSites reboots sites 0 and 1 on the last backup. Site 0 starts once site 2 has halted site 1, and is cut off.
func (run *sequenceRun) restoreTwoSites() {
	nodes := run.ListSiteNodes(1)
	for _, id := range run.listSiteShards(1) {
		run.Execute(1, protocol.Request{Operation: protocol.OperationCancel, ID: run.MakeShardID(id)})
	}
	run.RunFor(witnessDelay)
	run.applyToSite(0, run.Crash)
	run.applyToSite(1, run.Crash)
	var latestRestores []func()
	for _, id := range nodes {
		latestRestores = append(latestRestores, run.keepLatestDisk(run.nodes[id]))
	}
	run.backup.restoreSecondSite()
	run.applyToSite(1, run.Start)
	run.RunFor(witnessDelay)
	run.Partition(run.ListSiteNodes(2))
	run.hasOnlyHaltedWitnesses = true
	run.replaceDisks(run.ListSiteNodes(0), run.Crash, run.backup)
	repairFirstSite := run.disaster.applyRemedy
	run.disaster.applyRemedy = func() {
		run.statistics[remedyStatistic]++
		for _, restoreLatest := range latestRestores {
			restoreLatest()
		}
		run.applyToSite(1, run.Start)
		run.RunFor(witnessDelay)
		repairFirstSite()
	}
}

func (run *sequenceRun) revertMove() {
	run.replaceDisks(slices.Sorted(maps.Keys(run.move.restores)), run.Kill, run.move)
}

// rebootWithStaleConfig starts the first three machines, also removed ones, with the configuration of the last backup.
func (run *sequenceRun) rebootWithStaleConfig() {
	restartWithConfig := func(stopNode func(topology.NodeID), cluster *topology.Cluster) {
		for _, id := range initialVoters {
			stopNode(id)
			run.nodes[id].staleCluster = cluster
			run.Start(id)
		}
	}
	restartWithConfig(run.Crash, run.backup.cluster)
	run.disaster = &disasterState{applyRemedy: func() {
		run.statistics[remedyStatistic]++
		restartWithConfig(run.Kill, nil)
	}}
}
