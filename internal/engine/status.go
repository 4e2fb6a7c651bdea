package engine

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// IsReady reports whether the node's replicas have caught up and have leaders, and its own shard is being served. A
// halted shard does not count, since waiting cannot change that. Readiness depends on
// nothing outside the site, except while a shard needs its witnesses. While the result is false, calling
// it also makes the node look for that shard's leader.
func (engine *Engine) IsReady() bool {
	node := engine.config.Node
	ownShard := topology.MakeShardID(node.GetSiteIndex(), node.GetIndex()%engine.config.Cluster.Sites[node.GetSiteIndex()].ShardCount)
	route, replicas := engine.directory.getRoute(ownShard), engine.getReplicaStatuses()
	if !route.hasStarted || len(replicas) == 0 { // Only probes tell a node without replicas that its site has stopped.
		engine.directory.expectReply(route)
		return route.hasStarted && (route.isHalted || engine.directory.isReachable(route))
	}
	for _, replica := range replicas {
		if replica.Problem != "" && !replica.IsHalted {
			return false
		}
	}
	return true
}

// GetStatus returns the node's view of the cluster, without the transport's part.
func (engine *Engine) GetStatus() protocol.NodeStatus {
	status := protocol.NodeStatus{Node: engine.config.Node, Replicas: engine.getReplicaStatuses(), Counters: engine.counters}
	hostCounters := engine.host.GetCounters()
	status.Counters.Fsyncs, status.Counters.Elections = hostCounters.Fsyncs, hostCounters.Elections
	for _, shard := range engine.config.Cluster.ListShards() {
		notice := engine.directory.describeLeader(shard)
		route := engine.directory.routes[shard]
		isLeaderMissing := route != nil && route.probeCount >= unreachableProbeCount
		if slices.ContainsFunc(status.Replicas, func(replica protocol.ReplicaStatus) bool { return replica.Shard == shard }) {
			_, _, hasLeader := engine.host.GetLeader(shard)
			isLeaderMissing = !hasLeader
		}
		status.Shards = append(status.Shards, protocol.ShardStatus{Shard: shard, Leader: notice.Node, Term: notice.Term, IsLeaderMissing: isLeaderMissing})
	}
	return status
}

func (engine *Engine) getReplicaStatuses() []protocol.ReplicaStatus {
	var statuses []protocol.ReplicaStatus
	for _, replica := range engine.host.GetStatus() {
		status := protocol.ReplicaStatus{
			Shard: replica.Shard, Role: replica.Role, Term: replica.Term,
			AppliedIndex: replica.AppliedIndex, Voters: replica.Voters, HealthyVoterCount: replica.HealthyVoterCount,
			Problem: replica.Problem, CanVouch: replica.CanVouch, IsHalted: replica.IsHalted, IsStalled: replica.IsStalled,
			LastTerm: replica.LastTerm, LastIndex: replica.LastIndex, IsProven: replica.IsProven,
			TransitionVoters: slices.Concat(replica.OutgoingVoters, replica.PendingVoters),
		}
		if leader := engine.findLeader(replica.Shard); leader != nil && status.Problem == "" {
			status.Problem, status.IsHalted = leader.GetProblem(), leader.IsHalted()
		}
		statuses = append(statuses, status)
	}
	return statuses
}
