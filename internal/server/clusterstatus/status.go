// Package clusterstatus derives the state of every node and shard, and the operator's next action, from the nodes' own
// reports. It uses no cached route, so it never names a leader that has not just responded.
package clusterstatus

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Reports holds the report of each node that has responded.
type Reports = map[topology.NodeID]*protocol.NodeReport

// replicaReport is a replica's status, and the node that reported it.
type replicaReport struct {
	*protocol.ReplicaStatus
	node topology.NodeID
}

// shardReports is what the responding nodes hold of one shard, in the order of their ids.
type shardReports struct {
	replicas  []replicaReport
	witnesses []api.LogPosition
}

type survey struct {
	cluster         *topology.Cluster
	reports         Reports
	shards          map[topology.ShardID]shardReports
	respondingSites map[int]bool
	copies          copyIndex
}

// Summarize extends view, the document of the node that collected reports. Both were made with cluster.
func Summarize(cluster *topology.Cluster, view *api.Cluster, reports Reports) api.ClusterStatus {
	survey := indexReports(cluster, reports)
	status := api.ClusterStatus{ID: view.ID, Node: view.Node, Sites: view.Sites, Links: view.Links, Replicas: view.Replicas}
	var outages, warnings, copyWarnings findingList
	// The remedy of a stopped shard also makes its nodes ready, and it can require restarts.
	hasStoppedReplica := map[topology.NodeID]bool{}
	for _, id := range cluster.ListShards() {
		shard, finding := survey.describeShard(id)
		var copyFinding api.Finding
		shard.Copy, copyFinding = survey.describeCopy(id)
		copyWarnings.addFinding(copyFinding)
		outages.addFinding(survey.diagnoseSpace(id))
		status.Shards = append(status.Shards, shard)
		if shard.State == api.ShardStopped {
			for _, replica := range survey.shards[id].replicas {
				hasStoppedReplica[replica.node] = true
			}
		}
		if finding.Shards = []string{shard.Name}; shard.State == api.ShardDegraded {
			warnings.addFinding(finding)
		} else {
			outages.addFinding(finding)
		}
	}
	for _, node := range view.Nodes {
		id, _ := cluster.FindNode(node.Name)
		described, finding := describeNode(node, reports[id])
		if report := reports[id]; report != nil {
			described.MinClusterVersion, described.MaxClusterVersion = int(report.MinClusterVersion), int(report.MaxClusterVersion)
			status.ClusterVersion = max(status.ClusterVersion, int(report.ClusterVersion))
		}
		if node.Drained {
			described.DrainUnknownAt = survey.formatNodes(survey.listNodesWithoutDrain(id))
		}
		status.Nodes = append(status.Nodes, described)
		if finding.Nodes = []string{node.Name}; survey.respondingSites[id.GetSiteIndex()] && !node.Drained && !hasStoppedReplica[id] {
			warnings.addFinding(finding)
		}
	}
	status.Findings = slices.Concat(outages, warnings, copyWarnings)
	return status
}

func indexReports(cluster *topology.Cluster, reports Reports) *survey {
	survey := &survey{cluster: cluster, reports: reports, shards: map[topology.ShardID]shardReports{}, respondingSites: map[int]bool{}, copies: indexCopies(reports)}
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		report := reports[node]
		survey.respondingSites[node.GetSiteIndex()] = true
		for index, replica := range report.Replicas {
			shard := survey.shards[replica.Shard]
			shard.replicas = append(shard.replicas, replicaReport{&report.Replicas[index], node})
			survey.shards[replica.Shard] = shard
		}
		for _, record := range report.Witnessed {
			shard := survey.shards[record.Shard]
			shard.witnesses = append(shard.witnesses, api.LogPosition{
				Node: cluster.FormatNode(node), Role: "witness", Term: record.Term, Index: record.Index, AgeMillis: record.Age.Milliseconds(),
			})
			survey.shards[record.Shard] = shard
		}
	}
	return survey
}

func (survey *survey) describeShard(id topology.ShardID) (api.ShardStatus, api.Finding) {
	reports := survey.shards[id]
	shard := api.ShardStatus{Shard: api.Shard{
		Name: survey.cluster.FormatShard(id), Site: survey.cluster.Sites[id.GetSiteIndex()].Name, Index: id.GetIndex(), LeaderMissing: true,
		Incarnation: survey.cluster.GetRecoveryNumber(id),
	}}
	newest := reports.findNewestReplica()
	shard.Term, shard.Voters = newest.Term, survey.formatNodes(slices.Concat(newest.Voters, newest.TransitionVoters))
	if newest.IsLeader() {
		shard.Leader, shard.LeaderMissing = survey.cluster.FormatNode(newest.node), false
	}
	for _, replica := range reports.replicas {
		position := api.LogPosition{
			Node: survey.cluster.FormatNode(replica.node), Role: replica.Role, Term: replica.LastTerm, Index: replica.LastIndex,
			Proven: replica.IsProven, Problem: replica.Problem, CanVouch: replica.CanVouch,
		}
		if !replica.IsProven {
			position.AgeMillis = survey.reports[replica.node].DiskAge.Milliseconds()
		}
		shard.Positions = append(shard.Positions, position)
	}
	var finding api.Finding
	if shard.State, finding = survey.diagnoseShard(id, newest); !shard.IsServing() {
		shard.Positions = append(shard.Positions, reports.witnesses...)
		if shard.Unregistered = survey.isUnregistered(id); shard.Unregistered && len(shard.Voters) == 0 {
			shard.Voters = survey.formatNodes(survey.cluster.GetFoundingReplicas(id))
		}
	}
	return shard, finding
}

// findNewestReplica returns the leader of the highest term, or else the replica that has applied the most entries, or
// else an empty status.
func (reports shardReports) findNewestReplica() replicaReport {
	if len(reports.replicas) == 0 {
		return replicaReport{ReplicaStatus: &protocol.ReplicaStatus{}}
	}
	computeRank := func(replica replicaReport) []uint64 {
		if replica.IsLeader() {
			return []uint64{1, replica.Term}
		}
		return []uint64{0, replica.AppliedIndex}
	}
	return slices.MaxFunc(reports.replicas, func(left, right replicaReport) int { return slices.Compare(computeRank(left), computeRank(right)) })
}

func (survey *survey) formatNodes(nodes []topology.NodeID) (names []string) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		names = append(names, survey.cluster.FormatNode(node))
	}
	return names
}
