package clusterstatus

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// ErrOutdatedConfiguration means that only a node with a newer configuration can give a final response.
var ErrOutdatedConfiguration = errors.New("this node's configuration is outdated; copy the latest cluster.toml to every host, or ask another node")

// CheckMapVersion returns ErrOutdatedConfiguration if cluster lacks knownMapVersion, or the version of one of reports.
func CheckMapVersion(cluster *topology.Cluster, knownMapVersion uint32, reports Reports) error {
	for _, report := range reports {
		knownMapVersion = max(knownMapVersion, report.Map.KnownMapVersion)
	}
	if knownMapVersion > cluster.GetMapVersion() {
		return fmt.Errorf("the cluster has map_version=%d, but %w", knownMapVersion, ErrOutdatedConfiguration)
	}
	return nil
}

// checkNodesAreListed returns ErrOutdatedConfiguration if a responding node lists a node that cluster lacks.
func checkNodesAreListed(cluster *topology.Cluster, reports Reports) error {
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		for siteIndex, nodeCount := range reports[node].Map.NodeCounts {
			if siteIndex >= len(cluster.Sites) || nodeCount > len(cluster.Sites[siteIndex].Nodes) {
				return fmt.Errorf("node=%s lists more nodes, so %w", cluster.FormatNode(node), ErrOutdatedConfiguration)
			}
		}
	}
	return CheckMapVersion(cluster, 0, reports)
}

// listNodesWithoutDrain returns the other nodes whose configuration may not mark drained as drained.
func (survey *survey) listNodesWithoutDrain(drained topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(survey.cluster.ListNodes(), func(id topology.NodeID) bool {
		if report := survey.reports[id]; report != nil {
			return id == drained || slices.Contains(report.Map.DrainedNodes, drained)
		}
		// An unreachable node may lack it. Only one that can lead a shard of the site chooses its voters.
		return survey.cluster.GetNode(id).Drained || id == drained || id.GetSiteIndex() != drained.GetSiteIndex()
	})
}

// isUnregistered reports whether a shard is known never to have served, because a shard that serves has not committed its
// version: see rule 2 of spec/growth.md.
func (survey *survey) isUnregistered(id topology.ShardID) (hasServingLeader bool) {
	isServing := func(replica protocol.ReplicaStatus) bool { return replica.IsLeader() && replica.Problem == "" }
	for _, report := range survey.reports {
		if report.Map.KnownMapVersion >= survey.cluster.GetShardMapVersion(id) {
			return false
		}
		hasServingLeader = hasServingLeader || slices.ContainsFunc(report.Replicas, isServing)
	}
	return hasServingLeader
}
