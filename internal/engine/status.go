package engine

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// GetStatus returns the node's view of the cluster, without the transport's part.
func (engine *Engine) GetStatus() protocol.NodeStatus {
	status := protocol.NodeStatus{Node: engine.config.Node, Replicas: engine.getReplicaStatuses(), Counters: engine.counters}
	status.ServingMapVersion, status.ConfiguredMapVersion = engine.servingMapVersion, engine.config.Cluster.GetMapVersion()
	status.KnownMapVersion, status.IsMapUnconfirmed = engine.getKnownMapVersion(), engine.isMapUnconfirmed()
	replicaCounters := engine.replicas.GetCounters()
	status.Counters.Fsyncs, status.Counters.Elections = replicaCounters.Fsyncs, replicaCounters.Elections
	status.Counters.Compactions = replicaCounters.Compactions
	usage := engine.replicas.MeasureStorage()
	status.Storage = protocol.StorageUsage{RecordCount: usage.RecordCount, DiskBytes: usage.DiskBytes, IndexBytes: usage.IndexBytes, PendingCompactions: usage.PendingCompactions}
	status.Storage.CopyBytes = engine.copies.MeasureDiskBytes()
	for _, shard := range engine.config.Cluster.ListShards() {
		notice := engine.directory.describeLeader(shard)
		route := engine.directory.routes[shard]
		isLeaderMissing := route != nil && route.probeCount >= unreachableProbeCount
		if slices.ContainsFunc(status.Replicas, func(replica protocol.ReplicaStatus) bool { return replica.Shard == shard }) {
			_, _, hasLeader := engine.replicas.GetLeader(shard)
			isLeaderMissing = !hasLeader
		}
		_, term := protocol.SplitTerm(notice.Term)
		status.Shards = append(status.Shards, protocol.ShardStatus{Shard: shard, Leader: notice.Node, Term: term, IsLeaderMissing: isLeaderMissing, IsSpaceLow: engine.isSpaceLow(shard)})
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
			status.Problem, status.IsHalted, status.Phase = leader.GetProblem(), leader.IsHalted(), leader.GetPhase()
			status.SpaceLevel = leader.leadership.GetSpaceLevel()
		}
		if leader := engine.findLeader(replica.Shard); leader != nil && leader.copySender != nil {
			status.Copy = leader.copySender.GetStatus()
		}
		statuses = append(statuses, status)
	}
	return statuses
}
