package shard

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	// maxLocalWitnesses leaves five witnesses outside any three voters.
	maxLocalWitnesses = 8
	// minRemoteWitnesses tolerates one that is down or has lost its record.
	minRemoteWitnesses = 3
	// substituteFounders is the number of each other site's undrained founders that a poll asks, besides its spares.
	substituteFounders = maxLocalWitnesses
)

// witnessSet holds the witnesses of a shard, other than this node. It depends only on the configuration, so that
// former members ask the nodes that the current leader reports to.
type witnessSet struct {
	// remote has equally many nodes of each other site.
	local, remote []topology.NodeID
	// substitutes may have been voters, or witnesses in another configuration. They can know the latest commit, so a poll
	// asks them, but they count for no quorum and get no reports.
	substitutes []topology.NodeID
}

func selectLocalWitnesses(cluster *topology.Cluster, shard topology.ShardID) []topology.NodeID {
	// Founders precede spares, so that no node is a witness of every shard. The first node of each host precedes any
	// second one, and drained nodes come last.
	local := slices.DeleteFunc(listFoundersFirst(cluster, shard, shard.GetSiteIndex()), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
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
	return local[:min(len(local), maxLocalWitnesses)]
}

func selectWitnesses(cluster *topology.Cluster, shard topology.ShardID, self topology.NodeID) (selected witnessSet) {
	cluster = limitToWitnessSites(cluster, shard)
	cluster = cluster.LimitToMapVersion(cluster.GetShardMapVersion(shard))
	selected.local = slices.DeleteFunc(selectLocalWitnesses(cluster, shard), func(id topology.NodeID) bool { return id == self })
	for siteIndex := range cluster.Sites {
		if siteIndex != shard.GetSiteIndex() {
			selected.remote = append(selected.remote, selectRemoteWitnesses(cluster, shard, siteIndex)...)
		}
		founderCount := 0
		for _, id := range listFoundersFirst(cluster, shard, siteIndex) {
			node, isFounder := cluster.GetNode(id), id.GetIndex() < cluster.Sites[siteIndex].GetInitialShardCount()
			if isFounder && founderCount == substituteFounders && siteIndex != shard.GetSiteIndex() {
				continue
			}
			if isFounder && !node.Drained {
				founderCount++
			}
			if id != self && !node.IsRemoved() && !slices.Contains(selected.listAll(), id) {
				selected.substitutes = append(selected.substitutes, id)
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

// listFoundersFirst returns a site's founders, rotated by the shard's index, and then its spares.
func listFoundersFirst(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) (nodes []topology.NodeID) {
	site := &cluster.Sites[siteIndex]
	for index := range site.Nodes {
		if index < site.GetInitialShardCount() {
			index = (shard.GetIndex() + index) % site.GetInitialShardCount()
		}
		nodes = append(nodes, topology.MakeNodeID(siteIndex, index))
	}
	return nodes
}

// selectRemoteWitnesses takes the site's founders before its spares, so that an added node displaces no witness.
func selectRemoteWitnesses(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) []topology.NodeID {
	if cluster = limitToWitnessSites(cluster, shard); siteIndex >= len(cluster.Sites) {
		return nil
	}
	nodes := slices.DeleteFunc(listFoundersFirst(cluster, shard, siteIndex), func(id topology.NodeID) bool { return cluster.GetNode(id).Drained })
	remoteSiteCount := len(cluster.Sites) - 1
	return nodes[:min(len(nodes), (minRemoteWitnesses+remoteSiteCount-1)/remoteSiteCount)]
}

// excludeVoters returns the witnesses that can contradict voters.
func (set witnessSet) excludeVoters(voters []memberID) witnessSet {
	nodes := listNodes(voters)
	return set.excludeLocal(func(id topology.NodeID) bool { return slices.Contains(nodes, id) })
}

func (set witnessSet) excludeLocal(isExcluded func(topology.NodeID) bool) witnessSet {
	set.local = slices.DeleteFunc(slices.Clone(set.local), isExcluded)
	return set
}

func (set witnessSet) listAll() []topology.NodeID {
	return slices.Concat(set.local, set.remote)
}

// listConfirming returns the witnesses that a read quorum consists of. A site's own nodes fail and are restored
// together, so they count only in a cluster of one site.
func (set witnessSet) listConfirming() []topology.NodeID {
	if len(set.remote) > 0 {
		return set.remote
	}
	return set.local
}

// hasReadQuorum needs records on half of the remote witnesses. A cluster of one site needs them on a majority of the
// local ones, or on one of them once all have responded. A site that has only the voters has no witness to ask.
func (set witnessSet) hasReadQuorum(hasRecord, hasResponded func(topology.NodeID) bool) bool {
	if len(set.remote) > 0 {
		return 2*countMatches(set.remote, hasRecord) >= len(set.remote)
	}
	recordCount := countMatches(set.local, hasRecord)
	hasAnyRecord := recordCount > 0 || len(set.local) == 0 || failpoint.IsEnabled("local_witnesses_without_records")
	return 2*recordCount > len(set.local) || (hasAnyRecord && countMatches(set.local, hasResponded) == len(set.local))
}

// hasWriteQuorum reports whether a joint membership is saved by a witness of every local or of every remote read quorum.
// Of one or two local witnesses a read quorum has all, the incoming voter included, so one may be missing here. Local
// ones suffice in any cluster, so that a site which is cut off can replace a voter.
func (set witnessSet) hasWriteQuorum(hasSaved func(topology.NodeID) bool) bool {
	localCount := countMatches(set.local, hasSaved)
	return 2*localCount > len(set.local) || localCount >= len(set.local)-1 || 2*countMatches(set.remote, hasSaved) > len(set.remote)
}
