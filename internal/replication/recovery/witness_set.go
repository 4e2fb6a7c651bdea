package recovery

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

const (
	// maxLocalWitnesses leaves five witnesses outside any three voters.
	maxLocalWitnesses = 8
	// minRemoteWitnesses tolerates one that is down or has lost its record.
	minRemoteWitnesses = 3
	// maxFormerInitialWitnesses is the number of each site's undrained initial nodes that a poll asks, besides its spares.
	maxFormerInitialWitnesses = maxLocalWitnesses
)

// WitnessSet holds the witnesses of a shard, other than this node. It depends only on the configuration, so that
// former members ask the nodes that the current leader reports to.
type WitnessSet struct {
	// remote has equally many nodes of each other site.
	local, remote []topology.NodeID
	// former lists the nodes that may have been witnesses in another configuration. They can hold the latest record, so a poll asks
	// them, but they count for no quorum and get no reports.
	former []topology.NodeID
}

func selectWitnesses(cluster *topology.Cluster, shard topology.ShardID, self topology.NodeID) (selected WitnessSet) {
	cluster = limitToWitnessSites(cluster, shard)
	// Initial nodes precede spares, so that no node is a witness of every shard. The first node of each host precedes any
	// second one, and drained nodes come last.
	local := slices.DeleteFunc(listInitialNodesFirst(cluster, shard, shard.GetSiteIndex()), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
	hostCounts, ranks := map[string]int{}, map[topology.NodeID]int{}
	for _, id := range local {
		if node := cluster.GetNode(id); node.Drained {
			ranks[id] = len(local)
		} else {
			ranks[id] = hostCounts[node.Host]
			hostCounts[node.Host]++
		}
	}
	slices.SortStableFunc(local, func(left, right topology.NodeID) int { return cmp.Compare(ranks[left], ranks[right]) })
	selected.local = slices.DeleteFunc(local[:min(len(local), maxLocalWitnesses)], func(id topology.NodeID) bool { return id == self })

	for siteIndex := range cluster.Sites {
		if siteIndex != shard.GetSiteIndex() {
			selected.remote = append(selected.remote, selectRemoteWitnesses(cluster, shard, siteIndex)...)
		}
		initialCount := 0
		for _, id := range listInitialNodesFirst(cluster, shard, siteIndex) {
			node, isInitial := cluster.GetNode(id), id.GetIndex() < cluster.Sites[siteIndex].GetInitialShardCount()
			if isInitial && initialCount == maxFormerInitialWitnesses {
				continue
			}
			if isInitial && !node.Drained {
				initialCount++
			}
			if id != self && !node.IsRemoved() && !slices.Contains(selected.ListAll(), id) {
				selected.former = append(selected.former, id)
			}
		}
	}
	return selected
}

// limitToWitnessSites omits the sites that were added after shard. A quorum that included them need not intersect the
// one that saved the shard's last record.
func limitToWitnessSites(cluster *topology.Cluster, shard topology.ShardID) *topology.Cluster {
	return cluster.LimitToMapVersion(cluster.GetShardMapVersion(shard))
}

// listInitialNodesFirst returns a site's initial nodes, rotated by the shard's index, and then its other nodes.
func listInitialNodesFirst(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) (nodes []topology.NodeID) {
	site := &cluster.Sites[siteIndex]
	for index := range site.Nodes {
		if index < site.GetInitialShardCount() {
			index = (shard.GetIndex() + index) % site.GetInitialShardCount()
		}
		nodes = append(nodes, topology.MakeNodeID(siteIndex, index))
	}
	return nodes
}

// selectRemoteWitnesses takes the site's initial nodes before its spares, so that an added node displaces no witness.
func selectRemoteWitnesses(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) []topology.NodeID {
	nodes := slices.DeleteFunc(listInitialNodesFirst(cluster, shard, siteIndex), func(id topology.NodeID) bool { return cluster.GetNode(id).Drained })
	remoteSiteCount := max(len(limitToWitnessSites(cluster, shard).Sites)-1, 1)
	return nodes[:min(len(nodes), (minRemoteWitnesses+remoteSiteCount-1)/remoteSiteCount)]
}

// IsDeselected reports whether node is outside the site of shard, and is not its witness in cluster.
func IsDeselected(cluster *topology.Cluster, shard topology.ShardID, node topology.NodeID) bool {
	return node.GetSiteIndex() != shard.GetSiteIndex() && !slices.Contains(selectRemoteWitnesses(cluster, shard, node.GetSiteIndex()), node)
}

// ExcludeVoters returns the witnesses that can contradict voters.
func (set WitnessSet) ExcludeVoters(voters []group.MemberID) WitnessSet {
	nodes := group.ListNodes(voters)
	return set.excludeLocal(func(id topology.NodeID) bool { return slices.Contains(nodes, id) })
}

func (set WitnessSet) excludeLocal(isExcluded func(topology.NodeID) bool) WitnessSet {
	set.local = slices.DeleteFunc(slices.Clone(set.local), isExcluded)
	return set
}

// ListLocal returns the witnesses of the shard's own site.
func (set WitnessSet) ListLocal() []topology.NodeID { return set.local }

// ListAll returns the witnesses that get reports.
func (set WitnessSet) ListAll() []topology.NodeID {
	return slices.Concat(set.local, set.remote)
}

// listConfirming returns the witnesses that a read quorum consists of. A site's own nodes fail and are restored
// together, so they count only in a cluster of one site.
func (set WitnessSet) listConfirming() []topology.NodeID {
	if len(set.remote) > 0 {
		return set.remote
	}
	return set.local
}

// hasReadQuorum needs records on half of the remote witnesses. A cluster of one site needs them on a majority of the
// local ones, unless nobody is left to ask.
func (set WitnessSet) hasReadQuorum(hasRecord, hasResponded func(topology.NodeID) bool) bool {
	if len(set.remote) > 0 {
		return 2*group.CountMatches(set.remote, hasRecord) >= len(set.remote)
	}
	return 2*group.CountMatches(set.local, hasRecord) > len(set.local) || group.CountMatches(set.local, hasResponded) == len(set.local)
}

// HasWriteQuorum reports whether a joint membership is saved by a witness of every local or of every remote read quorum.
// Of one or two local witnesses a read quorum has all, the incoming voter included, so one may be missing here. Local
// ones suffice in any cluster, so that a site which is cut off can replace a voter.
func (set WitnessSet) HasWriteQuorum(hasSaved func(topology.NodeID) bool) bool {
	localCount := group.CountMatches(set.local, hasSaved)
	return 2*localCount > len(set.local) || localCount >= len(set.local)-1 || 2*group.CountMatches(set.remote, hasSaved) > len(set.remote)
}
