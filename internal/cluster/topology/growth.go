package topology

import (
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The cluster map is the set of sites and shards. Version 0 is the initial one, and each later version appends one
// shard or one site. See spec/growth.md.

const (
	// UnknownMapVersion is the version of a shard that a layout does not list, and is above every other.
	UnknownMapVersion = math.MaxUint32
	// MaxAddedShardCount applies to each site. Every node reserves a watermark for that many.
	MaxAddedShardCount = 256
)

// AddedShard is a shard that was appended to an existing site. Only ids that name it are homed there.
type AddedShard struct {
	MapVersion uint32
	// Replicas holds the initial voters. The first is the preferred leader.
	Replicas []NodeID
}

// GetInitialShardCount returns the number of shards that the site was created with. Hashes select among those.
func (site *Site) GetInitialShardCount() int { return site.ShardCount - len(site.AddedShards) }

// GetInitialSiteCount returns the number of sites that the cluster was created with. Hashes select among those.
func (cluster *Cluster) GetInitialSiteCount() int {
	count := len(cluster.Sites)
	for count > 0 && cluster.Sites[count-1].MapVersion > 0 {
		count--
	}
	return count
}

// findAddedShard returns nil for an initial shard of its site, and for one that the layout does not list.
func (cluster *Cluster) findAddedShard(shard ShardID) *AddedShard {
	if !cluster.HasShard(shard) {
		return nil
	}
	site := &cluster.Sites[shard.GetSiteIndex()]
	if index := shard.GetIndex() - site.GetInitialShardCount(); index >= 0 {
		return &site.AddedShards[index]
	}
	return nil
}

// GetShardMapVersion returns the first version of the map that has shard.
func (cluster *Cluster) GetShardMapVersion(shard ShardID) uint32 {
	if !cluster.HasShard(shard) {
		return UnknownMapVersion
	}
	if added := cluster.findAddedShard(shard); added != nil {
		return added.MapVersion
	}
	return cluster.Sites[shard.GetSiteIndex()].MapVersion
}

// GetMapVersion returns the version of the layout's map.
func (cluster *Cluster) GetMapVersion() (version uint32) {
	for siteIndex := range cluster.Sites {
		version = max(version, cluster.GetShardMapVersion(MakeShardID(siteIndex, cluster.Sites[siteIndex].ShardCount-1)))
	}
	return version
}

// LimitToMapVersion returns the layout without the sites and shards of later versions.
func (cluster *Cluster) LimitToMapVersion(version uint32) *Cluster {
	if cluster.GetMapVersion() <= version {
		return cluster
	}
	limited := *cluster
	limited.Sites = slices.DeleteFunc(slices.Clone(cluster.Sites), func(site Site) bool { return site.MapVersion > version })
	for siteIndex := range limited.Sites {
		site := &limited.Sites[siteIndex]
		if count := slices.IndexFunc(site.AddedShards, func(added AddedShard) bool { return added.MapVersion > version }); count >= 0 {
			site.ShardCount, site.AddedShards = site.GetInitialShardCount()+count, site.AddedShards[:count]
		}
	}
	return &limited
}

// GetPreferredLeader returns the node that leads the shard whenever it is healthy.
func (cluster *Cluster) GetPreferredLeader(shard ShardID) NodeID {
	if added := cluster.findAddedShard(shard); added != nil {
		return added.Replicas[0]
	}
	return shard.GetPreferredNode()
}

// FindPreferredShard returns the shard whose preferred leader is node. A spare has none.
func (cluster *Cluster) FindPreferredShard(node NodeID) (shard ShardID, found bool) {
	site := &cluster.Sites[node.GetSiteIndex()]
	if node.GetIndex() < site.GetInitialShardCount() {
		return ShardID(node), true
	}
	index := slices.IndexFunc(site.AddedShards, func(added AddedShard) bool { return added.Replicas[0] == node })
	return MakeShardID(node.GetSiteIndex(), site.GetInitialShardCount()+index), index >= 0
}

// AppendShards adds a shard for each of a site's last count nodes, each as the next version of the map. Those nodes
// replicate each other in a ring. If they have too few hosts, the undrained nodes with the fewest initial replicas
// complete it. The layout must not be in use.
func (cluster *Cluster) AppendShards(siteIndex, count int) (shards []ShardID) {
	site := &cluster.Sites[siteIndex]
	nodes := slices.Collect(rangeRing(MakeNodeID(siteIndex, 0), len(site.Nodes)))
	leaders := nodes[len(nodes)-count:]
	others := slices.DeleteFunc(nodes[:len(nodes)-count], func(node NodeID) bool { return cluster.GetNode(node).Drained })
	for offset := range leaders {
		replicaCounts := cluster.countInitialReplicas(siteIndex)
		slices.SortStableFunc(others, func(left, right NodeID) int { return replicaCounts[left] - replicaCounts[right] })
		replicas := cluster.selectReplicas(slices.Values(slices.Concat(leaders[offset:], leaders[:offset], others)))
		shards = append(shards, MakeShardID(siteIndex, site.ShardCount))
		site.AddedShards = append(slices.Clip(site.AddedShards), AddedShard{MapVersion: cluster.GetMapVersion() + 1, Replicas: replicas})
		site.ShardCount++
	}
	return shards
}

func (cluster *Cluster) countInitialReplicas(siteIndex int) map[NodeID]int {
	counts := map[NodeID]int{}
	for index := range cluster.Sites[siteIndex].ShardCount {
		for _, node := range cluster.GetInitialReplicas(MakeShardID(siteIndex, index)) {
			counts[node]++
		}
	}
	return counts
}

// HashLayout covers what the nodes of two sites must agree on, whatever their versions of the map: the initial
// shards of the initial sites, and of those two.
func (cluster *Cluster) HashLayout(firstSiteIndex, secondSiteIndex int) uint64 {
	digest := xxhash.New()
	fmt.Fprint(digest, cluster.ReplicaCount)
	for siteIndex, site := range cluster.Sites {
		if site.MapVersion > 0 && siteIndex != firstSiteIndex && siteIndex != secondSiteIndex {
			continue
		}
		site.hashInitialShards(digest)
	}
	return digest.Sum64()
}

// HashMap identifies the additions up to version, and is 0 if there are none. It is part of the disk format.
func (cluster *Cluster) HashMap(version uint32) uint64 {
	if cluster = cluster.LimitToMapVersion(version); cluster.GetMapVersion() == 0 {
		return 0
	}
	digest := xxhash.New()
	for _, site := range cluster.Sites {
		site.hashInitialShards(digest)
		fmt.Fprintf(digest, " %d", site.MapVersion)
		for _, added := range site.AddedShards {
			fmt.Fprintf(digest, " %d %d", added.MapVersion, added.Replicas)
		}
	}
	return digest.Sum64()
}

func (site *Site) hashInitialShards(digest *xxhash.Digest) {
	fmt.Fprintf(digest, "\n%q %d", site.Name, site.GetBrokerCount())
	for _, node := range site.Nodes[:site.GetInitialShardCount()] {
		fmt.Fprintf(digest, " %q", node.Host)
	}
}
