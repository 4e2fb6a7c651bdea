package recovery

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
)

const (
	// MaxLocalWitnesses leaves five witnesses outside any three voters.
	MaxLocalWitnesses = 8
	// minRemoteWitnesses tolerates one that is down or has lost its record.
	minRemoteWitnesses = 3
	// substituteCount is the number of each other site's undrained initial nodes that a poll asks, besides its spares.
	substituteCount = MaxLocalWitnesses
)

// WitnessSet holds the witnesses of a shard, other than this node. It depends only on the configuration, so that
// former members ask the nodes that the current leader reports to.
type WitnessSet struct {
	// Remote has equally many nodes of each other site.
	Local, Remote []topology.NodeID
	// Substitutes may have been voters, or witnesses in another configuration. They can know the latest commit, so a poll
	// asks them, but they count for no read quorum and get no reports.
	Substitutes []topology.NodeID
	// Late is an exception: those of the Substitutes in added sites, which get reports, so that any one site makes a write remotely durable.
	Late []topology.NodeID
	// Standby also gets reports while Remote is empty: the Substitutes that the drain of one node would add to Local.
	Standby []topology.NodeID
}

// SelectLocalWitnesses returns the witnesses in the shard's own site.
func SelectLocalWitnesses(cluster *topology.Cluster, shard topology.ShardID) []topology.NodeID {
	return selectLocalWitnesses(cluster, shard, func(id topology.NodeID) bool { return cluster.GetNode(id).Drained })
}

func selectLocalWitnesses(cluster *topology.Cluster, shard topology.ShardID, isDrained func(topology.NodeID) bool) []topology.NodeID {
	// Initial nodes precede spares, so that no node is a witness of every shard. The first node of each host precedes any
	// second one, and drained nodes come last.
	local := slices.DeleteFunc(listInitialNodesFirst(cluster, shard, shard.GetSiteIndex()), func(id topology.NodeID) bool { return cluster.GetNode(id).IsRemoved() })
	hostCounts, ranks := map[string]int{}, map[topology.NodeID]int{}
	for _, id := range local {
		if node := cluster.GetNode(id); isDrained(id) {
			ranks[id] = len(local)
		} else {
			ranks[id] = hostCounts[node.Host]
			hostCounts[node.Host]++
		}
	}
	slices.SortStableFunc(local, func(left, right topology.NodeID) int { return cmp.Compare(ranks[left], ranks[right]) })
	return local[:min(len(local), MaxLocalWitnesses)]
}

// SelectWitnesses omits the node self.
func SelectWitnesses(cluster *topology.Cluster, shard topology.ShardID, self topology.NodeID) (selected WitnessSet) {
	selected.Late = selectLateWitnesses(cluster, shard)
	selected.Substitutes = slices.Clone(selected.Late)
	siteCount := len(limitToWitnessSites(cluster, shard).Sites)
	if len(selected.Late) > 0 {
		siteCount = selected.Late[len(selected.Late)-1].GetSiteIndex() + 1
	}
	selected.Local = slices.DeleteFunc(SelectLocalWitnesses(cluster, shard), func(id topology.NodeID) bool { return id == self })
	for siteIndex := range siteCount {
		if siteIndex != shard.GetSiteIndex() {
			selected.Remote = append(selected.Remote, SelectRemoteWitnesses(cluster, shard, siteIndex)...)
		}
		initialCount := 0
		for _, id := range listInitialNodesFirst(cluster, shard, siteIndex) {
			node, isInitial := cluster.GetNode(id), id.GetIndex() < cluster.Sites[siteIndex].GetInitialShardCount()
			if isInitial && initialCount == substituteCount && siteIndex != shard.GetSiteIndex() {
				continue
			}
			if isInitial && !node.Drained {
				initialCount++
			}
			if id != self && !node.IsRemoved() && !slices.Contains(selected.ListAll(), id) && !slices.Contains(selected.Late, id) {
				selected.Substitutes = append(selected.Substitutes, id)
			}
		}
	}
	if len(selected.Remote) == 0 && !failpoint.IsEnabled("standby_witness_gets_no_reports") {
		selected.Standby = slices.DeleteFunc(selectStandbyWitnesses(cluster, shard), func(id topology.NodeID) bool { return id == self })
	}
	return selected
}

// selectStandbyWitnesses lets a drain take effect while the shard is stopped. A drained local witness cannot pass its
// record on, since it may have been restored with the voters.
func selectStandbyWitnesses(cluster *topology.Cluster, shard topology.ShardID) (standby []topology.NodeID) {
	current := SelectLocalWitnesses(cluster, shard)
	for _, drained := range current {
		for _, id := range selectLocalWitnesses(cluster, shard, func(id topology.NodeID) bool { return id == drained || cluster.GetNode(id).Drained }) {
			if !slices.Contains(current, id) && !slices.Contains(standby, id) {
				standby = append(standby, id)
			}
		}
	}
	return standby
}

// selectLateWitnesses returns nodes of each site that was added after the shard. A further site displaces none.
func selectLateWitnesses(cluster *topology.Cluster, shard topology.ShardID) (late []topology.NodeID) {
	if failpoint.IsEnabled("added_site_gets_no_reports") {
		return nil
	}
	for siteIndex := len(limitToWitnessSites(cluster, shard).Sites); siteIndex < len(cluster.Sites); siteIndex++ {
		late = append(late, selectSiteShare(listUndrainedNodes(cluster, shard, siteIndex), siteIndex)...)
	}
	return late
}

// selectSiteShare returns the first of a site's nodes, enough for remoteSiteCount sites to have minRemoteWitnesses.
func selectSiteShare(nodes []topology.NodeID, remoteSiteCount int) []topology.NodeID {
	return nodes[:min(len(nodes), (minRemoteWitnesses+remoteSiteCount-1)/remoteSiteCount)]
}

func listUndrainedNodes(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) []topology.NodeID {
	return slices.DeleteFunc(listInitialNodesFirst(cluster, shard, siteIndex), func(id topology.NodeID) bool { return cluster.GetNode(id).Drained })
}

// limitToWitnessSites omits the sites that were added after shard. A quorum that included them need not intersect the
// one that saved the shard's last record.
func limitToWitnessSites(cluster *topology.Cluster, shard topology.ShardID) *topology.Cluster {
	return cluster.LimitToMapVersion(cluster.GetShardMapVersion(shard))
}

// listInitialNodesFirst returns a site's initial nodes, rotated by the shard's index, and then its spares.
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

// SelectRemoteWitnesses takes the site's initial nodes before its spares, so that an added node displaces no witness.
func SelectRemoteWitnesses(cluster *topology.Cluster, shard topology.ShardID, siteIndex int) []topology.NodeID {
	if cluster = limitToWitnessSites(cluster, shard); siteIndex >= len(cluster.Sites) {
		return nil
	}
	return selectSiteShare(listUndrainedNodes(cluster, shard, siteIndex), len(cluster.Sites)-1)
}

// ExcludeVoters returns the witnesses that can contradict voters.
func (set WitnessSet) ExcludeVoters(voters []group.MemberID) WitnessSet {
	nodes := group.ListNodes(voters)
	return set.excludeLocal(func(id topology.NodeID) bool { return slices.Contains(nodes, id) })
}

func (set WitnessSet) excludeLocal(isExcluded func(topology.NodeID) bool) WitnessSet {
	set.Local = slices.DeleteFunc(slices.Clone(set.Local), isExcluded)
	set.Standby = slices.DeleteFunc(slices.Clone(set.Standby), isExcluded)
	return set
}

// ListAll omits the substitutes.
func (set WitnessSet) ListAll() []topology.NodeID {
	return slices.Concat(set.Local, set.Remote)
}

// ListConfirming returns the witnesses that a read quorum consists of. A site's own nodes fail and are restored
// together, so they count only in a cluster of one site.
func (set WitnessSet) ListConfirming() []topology.NodeID {
	if len(set.Remote) > 0 {
		return set.Remote
	}
	return set.Local
}

// HasReadQuorum needs records on half of the remote witnesses. A cluster of one site needs them on a majority of the
// local ones, or on one of them once all have responded. A site that has only the voters has no witness to ask.
func (set WitnessSet) HasReadQuorum(hasRecord, hasResponded func(topology.NodeID) bool) bool {
	if len(set.Remote) > 0 {
		return 2*group.CountMatches(set.Remote, hasRecord) >= len(set.Remote)
	}
	recordCount := group.CountMatches(set.Local, hasRecord)
	hasAnyRecord := recordCount > 0 || len(set.Local) == 0 || failpoint.IsEnabled("local_witnesses_without_records")
	return 2*recordCount > len(set.Local) || (hasAnyRecord && group.CountMatches(set.Local, hasResponded) == len(set.Local))
}

// HasWriteQuorum reports whether a joint membership is saved by a witness of every local or of every remote read quorum.
// Of one or two local witnesses a read quorum has all, the incoming voter included, so one may be missing here. Local
// ones suffice in any cluster, so that a site which is cut off can replace a voter.
func (set WitnessSet) HasWriteQuorum(hasSaved func(topology.NodeID) bool) bool {
	localCount := group.CountMatches(set.Local, hasSaved)
	return 2*localCount > len(set.Local) || localCount >= len(set.Local)-1 || 2*group.CountMatches(set.Remote, hasSaved) > len(set.Remote)
}
