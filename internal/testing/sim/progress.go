package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// outageSettlingTime lets earlier calls time out and holds expire, so that nothing competes for the units.
	outageSettlingTime = 8 * time.Second
	// hungDiskDetectionTime is the time from a write after which a node with a hung disk counts as failed.
	hungDiskDetectionTime = 3 * time.Second

	// TestSeeds bounds these, so that an oracle which permits more stalls cannot hide a loss of availability.
	majorityStatistic     = "check: shard with an intact majority during an outage"
	excusedStallStatistic = "event: excused stall of a shard with an intact majority"
	healingVouchStatistic = "event: vouch after healing"
)

// Heal ends every fault and starts every node. From progressDelay later, it is a violation if a call
// gets a retryable response (guarantee 5), so no fault may follow.
func (simulator *Simulator) Heal() {
	simulator.healRunningNodes()
	simulator.progressFrom = simulator.now + progressDelay
	for _, id := range simulator.cluster.ListNodes() {
		simulator.ResumeDisk(id)
		simulator.Start(id)
	}
	simulator.Schedule(progressDelay/2, simulator.vouchForUnconfirmedShards)
}

// vouchForUnconfirmedShards ends the one stall that outlasts a heal: too few witnesses or voters have a record of a
// shard, because they are new or wiped. Intact disks alone never need an operator.
func (simulator *Simulator) vouchForUnconfirmedShards() {
	for _, id := range simulator.cluster.ListShards() {
		if simulator.config.SkipsStateChecks || simulator.hasLeadership(id) || simulator.hasQuorum(id) || !simulator.mayLackRecord(id) {
			continue
		}
		hasIntactMajority := simulator.hasMajority(id, (*node).isIntact)
		for _, node := range simulator.ListSiteNodes(id.GetSiteIndex()) {
			// Every voter responds, so beside an intact majority the vouch is safe on any disk. That one may hold the longest log.
			if (simulator.nodes[node].isIntact(id) || hasIntactMajority) && simulator.Vouch(node, id) == nil {
				simulator.statistics[healingVouchStatistic]++
			}
		}
	}
}

// mayLackRecord reports whether a node that is new, has lost writes or has replaced a drained one may know nothing of a shard.
func (simulator *Simulator) mayLackRecord(id topology.ShardID) bool {
	return simulator.countNodes(simulator.cluster.ListNodes(), func(node *node) bool {
		isNew := node.isAdded || node.hasReplacedDisk || node.isCorrupted
		return isNew && !node.isInformed(id, 0) || simulator.countUnreplacedNodes(node.id.GetSiteIndex(), id) > 0
	}) > 0 || simulator.mayMostWitnessesBeOutdated(id)
}

// mayMostWitnessesBeOutdated reports whether more remote nodes can know of their rollback than half of a shard's
// witnesses, which are three or more, equally many in each other site. In a cluster of one site, it takes all of them.
func (simulator *Simulator) mayMostWitnessesBeOutdated(id topology.ShardID) bool {
	isOutdated := func(node *node) bool { return slices.Contains(node.outdatedShards, id) }
	if len(simulator.cluster.Sites) == 1 {
		return slices.ContainsFunc(simulator.listVoterSets(id), func(voters []topology.NodeID) bool {
			witnesses := simulator.listLocalWitnesses(id, voters)
			return len(witnesses) > 0 && simulator.countNodes(witnesses, isOutdated) == len(witnesses)
		})
	}
	var witnessCount, outdatedCount int
	for siteIndex := range simulator.cluster.Sites {
		if nodes := simulator.listUndrainedNodes(siteIndex); siteIndex != id.GetSiteIndex() {
			siteWitnessCount := min(len(nodes), simulator.countWitnessesPerRemoteSite())
			witnessCount += siteWitnessCount
			outdatedCount += min(siteWitnessCount, simulator.countNodes(nodes, isOutdated))
		}
	}
	return 2*outdatedCount > witnessCount
}

func (simulator *Simulator) countWitnessesPerRemoteSite() int {
	remoteSiteCount := len(simulator.cluster.Sites) - 1
	return (2 + remoteSiteCount) / remoteSiteCount
}

// healRunningNodes ends every fault, but leaves stopped nodes and hung disks as they are.
func (simulator *Simulator) healRunningNodes() {
	simulator.traceEvent("heal all")
	simulator.network.healLinks()
	for _, id := range simulator.cluster.ListNodes() {
		node := simulator.nodes[id]
		// At the latest reading of any wall clock, no pool closes again and no hold waits for its expires_at.
		node.clock.wallOffset = simulator.maxWallOffset
		simulator.RestoreSpeed(id)
		simulator.SetDiskFaults(id, disk.Faults{})
		if node.process != nil && node.process.isStopping {
			node.stopProcess()
		}
		simulator.Resume(id)
	}
}

// checkProgressDuringOutage checks guarantee 5 while some nodes are unavailable: the shards with a quorum must
// commit, and one request must get all the units that they hold.
func (simulator *Simulator) checkProgressDuringOutage() {
	simulator.healRunningNodes()
	detectionTime := simulator.waitForHungDiskDetection()
	simulator.expectCommits(simulator.cluster.ListShards(), "it has a quorum", simulator.hasQuorum)
	simulator.RunFor(outageSettlingTime - detectionTime)
	// This check runs alongside the requests, so that it does not give those more time.
	waitForCommits := simulator.expectCommits(simulator.cluster.ListShards(), "it has long had a quorum", simulator.hasQuorum)
	simulator.requestReachableUnits()
	waitForCommits()
	simulator.countExcusedStalls()
	simulator.checkVouching()
}

// countExcusedStalls counts the shards that Raft alone would let serve, and that hasQuorum permits to wait.
func (simulator *Simulator) countExcusedStalls() {
	for _, id := range simulator.cluster.ListShards() {
		if simulator.hasMajority(id, (*node).isIntact) {
			simulator.statistics[majorityStatistic]++
			if !simulator.hasLeadership(id) && !simulator.hasQuorum(id) {
				simulator.statistics[excusedStallStatistic]++
			}
		}
	}
}

// waitForHungDiskDetection makes every shard write, if a disk hangs, and waits until that node counts as failed.
func (simulator *Simulator) waitForHungDiskDetection() (detectionTime time.Duration) {
	if simulator.countNodes(simulator.cluster.ListNodes(), func(node *node) bool { return node.isDiskHung }) > 0 {
		detectionTime = hungDiskDetectionTime
		for _, id := range simulator.cluster.ListShards() {
			simulator.submitWrite(id)
		}
	}
	simulator.RunFor(detectionTime)
	return detectionTime
}

// checkVouching vouches for each shard whose running replicas are all intact. It must then commit if a majority of
// its voters is available and has a log. So it must if any replica has accepted the vouch, unless a disk hangs unnoticed.
// A vouch for a single log must be refused.
func (simulator *Simulator) checkVouching() {
	var expected []topology.ShardID
	for _, id := range simulator.cluster.ListShards() {
		running := slices.DeleteFunc(simulator.ListSiteNodes(id.GetSiteIndex()), func(node topology.NodeID) bool {
			_, found := simulator.nodes[node].findReplica(id)
			return !found
		})
		if simulator.countNodes(running, func(node *node) bool { return node.isIntact(id) }) < len(running) {
			continue
		}
		vouchOnAll := func() (isAccepted bool) {
			for _, node := range running {
				isAccepted = simulator.Vouch(node, id) == nil || isAccepted
			}
			return isAccepted
		}
		isAccepted, hasHungDisk := vouchOnAll(), simulator.countNodes(running, (*node).isAvailable) < len(running)
		if hasHungDisk { // Its voter responds until it next writes, and so may fail only after the first vouch.
			simulator.Schedule(progressDelay/2, func() { vouchOnAll() })
		}
		logCount := simulator.countNodes(running, func(node *node) bool { return node.hasLog(id) })
		if isAccepted && 2*logCount <= simulator.cluster.ReplicaCount {
			simulator.reportViolation("shard %s accepted a vouch with logCount=%d%s", formatID(id), logCount, simulator.describeReplicas(id))
		}
		isFounded := simulator.getGroup(id).status.AppliedIndex > 0 // A vouch never creates a shard.
		if isFounded && simulator.hasMajority(id, (*node).hasLog) || isAccepted && !hasHungDisk {
			expected = append(expected, id)
		}
	}
	simulator.WaitForCommits("an operator has vouched", expected...)
}

// WaitForCommits advances the simulation until each shard has committed a new write. It is a violation if that
// takes longer than progressDelay; reason then says why it was expected.
func (simulator *Simulator) WaitForCommits(reason string, ids ...topology.ShardID) {
	simulator.expectCommits(ids, reason, func(topology.ShardID) bool { return true })()
}

// expectCommits starts WaitForCommits for the shards that satisfy isExpected throughout.
func (simulator *Simulator) expectCommits(ids []topology.ShardID, reason string, isExpected func(topology.ShardID) bool) (waitForCommits func()) {
	pendingCount, deadline, failureCount := len(ids), simulator.now+progressDelay, simulator.countFatalErrors()
	var pollShard func(id topology.ShardID, write *Call)
	pollShard = func(id topology.ShardID, write *Call) {
		hasLeader := simulator.hasLeadership(id)
		switch {
		case !isExpected(id) || simulator.countFatalErrors() > failureCount:
			pendingCount--
		// A new shard executes no request until other shards have registered it.
		case write != nil && write.IsFinal(), hasLeader && !simulator.isRegistered(id):
			simulator.statistics["check: commit because "+reason]++
			pendingCount--
		case simulator.now >= deadline:
			simulator.reportViolation("shard %s has committed nothing for timeout=%v, although %s%s", formatID(id), progressDelay, reason, simulator.describeReplicas(id))
		default:
			if hasLeader && (write == nil || write.End != 0 || write.node != simulator.GetLeader(id)) {
				write = simulator.submitWrite(id)
			}
			simulator.Schedule(pollInterval, func() { pollShard(id, write) })
		}
	}
	for _, id := range ids {
		pollShard(id, nil)
	}
	return func() { simulator.runUntil(progressDelay, func() bool { return pendingCount == 0 }) }
}

// submitWrite sends a shard's leader a request that needs a commit, and no other shard.
func (simulator *Simulator) submitWrite(id topology.ShardID) *Call {
	return simulator.Submit(simulator.GetLeader(id), protocol.Request{Operation: protocol.OperationCancel, ID: simulator.MakeHomedID(id)}, nil)
}

// countFatalErrors lets a check of progress notice that a node has read a corrupt record, which is a new fault.
func (simulator *Simulator) countFatalErrors() uint64 {
	return simulator.statistics["fault: "+fatalErrorFault]
}

// describeReplicas returns one line for each node of a shard's site.
func (simulator *Simulator) describeReplicas(id topology.ShardID) string {
	var lines strings.Builder
	for _, nodeID := range simulator.ListSiteNodes(id.GetSiteIndex()) {
		node, entry := simulator.nodes[nodeID], simulator.cluster.GetNode(nodeID)
		fmt.Fprintf(&lines, "\n%s host=%s isDrained=%v isAvailable=%v isIntact=%v isProven=%v",
			entry.Name, entry.Host, entry.Drained, node.isAvailable(), node.isIntact(id), node.isProven(id))
		if status, found := node.findReplica(id); found {
			fmt.Fprintf(&lines, " %+v", status)
		}
	}
	return lines.String()
}

func (simulator *Simulator) requestReachableUnits() {
	for _, pool := range simulator.listLivePools() {
		serving, failureCount := simulator.listServingShards(), simulator.countFatalErrors()
		reachableUnits := int64(math.MaxInt64)
		for _, name := range simulator.listLineage(pool) {
			var units int64
			for _, id := range serving {
				units += simulator.GetFreeUnits(id, name)
			}
			reachableUnits = min(reachableUnits, units)
		}
		if reachableUnits == 0 || simulator.err != nil {
			continue
		}
		home := drawElement(simulator.random, serving)
		request := protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeHomedID(home), Pool: pool, Quantity: reachableUnits}
		call := simulator.Submit(simulator.GetLeader(home), request, nil)
		simulator.runUntil(maxResponseTime, func() bool { return call.End != 0 })
		simulator.statistics["check: progress during an outage"]++
		if code := call.Response.Code; code != protocol.CodeOK && code != protocol.CodePoolClosed && simulator.countFatalErrors() == failureCount {
			simulator.reportViolation("no progress during an outage: %v, although shards=%v hold the units", call, formatIDs(serving))
		}
	}
}

func (simulator *Simulator) listServingShards() []topology.ShardID {
	return slices.DeleteFunc(simulator.cluster.ListShards(), func(id topology.ShardID) bool {
		return !simulator.hasLeadership(id) || !simulator.isRegistered(id) ||
			!simulator.hasMajority(id, func(*node, topology.ShardID) bool { return true })
	})
}

func (simulator *Simulator) isRegistered(id topology.ShardID) bool {
	return simulator.committed.getShard(id).ledger.GetIdentity().IsRegistered
}

func (simulator *Simulator) hasLeadership(id topology.ShardID) bool {
	process := simulator.nodes[simulator.GetLeader(id)].process
	return process != nil &&
		slices.ContainsFunc(process.engine.GetReplicaManager().GetLeaderships(), func(led *shard.Leadership) bool { return led.GetShard() == id })
}
