package offsite

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// ListHolderSites returns the sites that may hold the copies of a site's shards. One that shares a machine with it is in the
// same region, as after "Retire a region", so it counts only if every other site does too.
func ListHolderSites(cluster *topology.Cluster, ownSiteIndex int) []int {
	ownHosts := map[string]bool{}
	for _, node := range listUndrainedNodes(cluster, ownSiteIndex, 0) {
		ownHosts[cluster.GetNode(node).GetPeerHost()] = true
	}
	var separate, shared []int
	for siteIndex := range cluster.Sites {
		switch nodes := listUndrainedNodes(cluster, siteIndex, 0); {
		case siteIndex == ownSiteIndex || len(nodes) == 0:
		case slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return ownHosts[cluster.GetNode(node).GetPeerHost()] }):
			shared = append(shared, siteIndex)
		default:
			separate = append(separate, siteIndex)
		}
	}
	if len(separate) == 0 {
		return shared
	}
	return separate
}

// mayHoldCopy reports whether the current layout lets node be the holder.
func (s *Sender) mayHoldCopy(node topology.NodeID) bool {
	if s.holderSitesCluster != s.config.Cluster {
		s.holderSitesCluster, s.holderSites = s.config.Cluster, ListHolderSites(s.config.Cluster, s.id.Shard.GetSiteIndex())
		clear(s.distances) // Nodes may have moved.
	}
	return !s.config.Cluster.GetNode(node).Drained && slices.Contains(s.holderSites, node.GetSiteIndex())
}
