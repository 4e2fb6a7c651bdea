package engine

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

<<<<<<< HEAD
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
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

=======
// IsReady reports whether the node's replicas have caught up and have leaders, and its own shard is being served. A
// halted shard does not count, since waiting cannot change that. Readiness depends on
// nothing outside the site, except while a shard needs its witnesses. While the result is false, calling
// it also makes the node look for that shard's leader.
func (engine *Engine) IsReady() bool {
	cluster, node := engine.config.Cluster, engine.config.Node
	ownShard, found := cluster.FindPreferredShard(node)
	if !found {
		ownShard = topology.MakeShardID(node.GetSiteIndex(), node.GetIndex()%cluster.Sites[node.GetSiteIndex()].GetInitialShardCount())
	}
	route := engine.directory.getRoute(ownShard)
	// A shard that is being added must not take the nodes of other shards out of a load balancer.
	replicas := slices.DeleteFunc(engine.getReplicaStatuses(), func(replica protocol.ReplicaStatus) bool { return !engine.servingCluster.HasShard(replica.Shard) })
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

>>>>>>> 57ca07e (Keep the unreleased feature work in history)
// GetStatus returns the node's view of the cluster, without the transport's part.
func (engine *Engine) GetStatus() protocol.NodeStatus {
	status := protocol.NodeStatus{Node: engine.config.Node, Replicas: engine.getReplicaStatuses(), Counters: engine.counters}
	status.ServingMapVersion, status.ConfiguredMapVersion = engine.servingMapVersion, engine.config.Cluster.GetMapVersion()
	replicaCounters := engine.replicas.GetCounters()
	status.Counters.Fsyncs, status.Counters.Elections = replicaCounters.Fsyncs, replicaCounters.Elections
	status.Counters.Compactions = replicaCounters.Compactions
	usage := engine.replicas.MeasureStorage()
	status.Storage = protocol.StorageUsage{RecordCount: usage.RecordCount, DiskBytes: usage.DiskBytes, IndexBytes: usage.IndexBytes, PendingCompactions: usage.PendingCompactions}
	for _, shard := range engine.config.Cluster.ListShards() {
		notice := engine.directory.describeLeader(shard)
		route := engine.directory.routes[shard]
		isLeaderMissing := route != nil && route.probeCount >= unreachableProbeCount
		if slices.ContainsFunc(status.Replicas, func(replica protocol.ReplicaStatus) bool { return replica.Shard == shard }) {
			_, _, hasLeader := engine.replicas.GetLeader(shard)
			isLeaderMissing = !hasLeader
		}
		status.Shards = append(status.Shards, protocol.ShardStatus{Shard: shard, Leader: notice.Node, Term: notice.Term, IsLeaderMissing: isLeaderMissing})
	}
	return status
}

func (engine *Engine) getReplicaStatuses() []protocol.ReplicaStatus {
	var statuses []protocol.ReplicaStatus
	for _, replica := range engine.replicas.GetStatus() {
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
