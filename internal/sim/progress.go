package sim

import (
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/disk"
	"github.com/escrowd/escrowd/internal/protocol"
	"github.com/escrowd/escrowd/internal/shard"
	"github.com/escrowd/escrowd/internal/topology"
)

// outageSettlingTime lets earlier calls time out and holds expire, so that nothing competes for the units.
const outageSettlingTime = 8 * time.Second

// Heal ends every fault and starts every node. From progressDelay later, it is a violation if a call
// gets a retryable answer (guarantee 5), so no fault may follow.
func (simulator *Simulator) Heal() {
	simulator.healRunningNodes()
	simulator.progressFrom = simulator.now + progressDelay
	for _, id := range simulator.cluster.ListNodes() {
		simulator.Start(id)
	}
}

// healRunningNodes ends every fault, but leaves the nodes that are down as they are.
func (simulator *Simulator) healRunningNodes() {
	simulator.traceEvent("heal all")
	simulator.network.healLinks()
	for _, id := range simulator.cluster.ListNodes() {
		node := simulator.nodes[id]
		// The latest reading of any wall clock lets every hold expire within its TTL.
		node.clock.wallOffset, node.diskLatency = simulator.maxWallOffset, simulator.config.DiskLatency
		simulator.SetDiskFaults(id, disk.Faults{})
		if node.process != nil && node.process.isStopping {
			node.stopProcess()
		}
		simulator.Resume(id)
		simulator.ResumeDisk(id)
	}
}

// checkProgressDuringOutage checks guarantee 5 while some shards have no quorum: one request must get
// all the units that the other shards hold.
func (simulator *Simulator) checkProgressDuringOutage() {
	simulator.healRunningNodes()
	simulator.RunFor(outageSettlingTime)
	// The wait for leaders runs alongside the requests, so that it does not give those more time.
	leaderless, leaderDeadline := simulator.cluster.ListShards(), simulator.now+progressDelay
	var pollLeaders func()
	pollLeaders = func() {
		leaderless = slices.DeleteFunc(leaderless, func(id topology.ShardID) bool { return simulator.hasLeadership(id) || !simulator.hasQuorum(id) })
		if len(leaderless) > 0 && simulator.now < leaderDeadline {
			simulator.Schedule(pollInterval, pollLeaders)
		}
	}
	pollLeaders()
	simulator.requestReachableUnits()
	simulator.runUntil(max(0, leaderDeadline-simulator.now), func() bool { return len(leaderless) == 0 })
	if len(leaderless) > 0 {
		simulator.reportViolation("none of shards=%v has a leader or no quorum after timeout=%v", formatIDs(leaderless), progressDelay)
	}
}

func (simulator *Simulator) requestReachableUnits() {
	for _, pool := range simulator.listLivePools() {
		serving, failureCount := simulator.listServingShards(), simulator.statistics["fault: "+fatalErrorFault]
		var reachableUnits int64
		for _, id := range serving {
			reachableUnits += simulator.GetFreeUnits(id, pool)
		}
		if reachableUnits == 0 || simulator.err != nil {
			continue
		}
		home := drawElement(simulator.random, serving)
		request := protocol.Request{Operation: protocol.OperationGrant, ID: simulator.MakeHomedID(home), Pool: pool, Quantity: reachableUnits}
		call := simulator.Submit(simulator.GetLeader(home), request, nil)
		simulator.runUntil(maxResponseTime, func() bool { return call.End != 0 })
		simulator.statistics["check: progress during an outage"]++
		// Reading a corrupt record is a new fault.
		if call.Response.Code != protocol.CodeOK && simulator.statistics["fault: "+fatalErrorFault] == failureCount {
			simulator.reportViolation("no progress during an outage: %v, although shards=%v hold the units", call, formatIDs(serving))
		}
	}
}

func (simulator *Simulator) listServingShards() []topology.ShardID {
	return slices.DeleteFunc(simulator.cluster.ListShards(), func(id topology.ShardID) bool {
		return !simulator.hasLeadership(id) || !simulator.committed.getShard(id).ledger.GetIdentity().IsRegistered
	})
}

func (simulator *Simulator) hasLeadership(id topology.ShardID) bool {
	process := simulator.nodes[simulator.GetLeader(id)].process
	return process != nil &&
		slices.ContainsFunc(process.engine.GetHost().GetLeaderships(), func(led *shard.Leadership) bool { return led.GetShard() == id })
}

// hasQuorum reports whether the running nodes suffice for a shard, by the rules of docs/replication.md.
func (simulator *Simulator) hasQuorum(id topology.ShardID) bool {
	var newest shard.ReplicaStatus
	var recovered, pendingVoters []topology.NodeID
	needsWitnesses := false
	for _, node := range simulator.ListSiteNodes(id.GetSiteIndex()) {
		status, found := simulator.nodes[node].findReplica(id)
		if found && (status.AppliedIndex > newest.AppliedIndex || status.AppliedIndex == newest.AppliedIndex && newest.Role != shard.RoleLeader) {
			newest = status
		}
		if status.CanVouch && slices.ContainsFunc(simulator.cluster.ListNodes(), func(id topology.NodeID) bool { return simulator.nodes[id].process == nil }) {
			needsWitnesses = true
		}
		if found && status.Problem == "" {
			recovered = append(recovered, node)
		}
		pendingVoters = append(pendingVoters, status.PendingVoters...)
	}
	isDown := func(node topology.NodeID) bool { return simulator.nodes[node].process == nil }
	if !needsWitnesses && !slices.ContainsFunc(slices.Concat(newest.Voters, newest.OutgoingVoters, pendingVoters), isDown) {
		return len(newest.Voters) > 0
	}
	// A restarted replica waits for a silent voter, so only the recovered ones count.
	recovered = slices.DeleteFunc(recovered, func(node topology.NodeID) bool { return !slices.Contains(newest.Voters, node) })
	return len(recovered) > len(newest.Voters)/2
}
