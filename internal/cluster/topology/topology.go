// Package topology describes a cluster: its configuration file, where replicas are placed, and
// which shard decides each id and brokers each pool.
package topology

import "cmp"

// NodeID identifies a node: the site index in the high 16 bits, the index in the site's node list
// in the low 16 bits. Nodes are only ever appended to a site, so an id is never reused.
type NodeID uint32

// ShardID identifies a shard. It is numbered like the node that prefers to lead it.
type ShardID uint32

const indexBits = 16

// MakeNodeID returns the id of the node at index in the site at siteIndex.
func MakeNodeID(siteIndex, index int) NodeID { return NodeID(siteIndex<<indexBits | index) }

// MakeShardID returns the id of the shard at index in the site at siteIndex.
func MakeShardID(siteIndex, index int) ShardID { return ShardID(MakeNodeID(siteIndex, index)) }

// GetSiteIndex returns the index of the node's site.
func (id NodeID) GetSiteIndex() int { return int(id >> indexBits) }

// GetIndex returns the node's index in its site.
func (id NodeID) GetIndex() int { return int(id & (1<<indexBits - 1)) }

// GetSiteIndex returns the index of the shard's site.
func (id ShardID) GetSiteIndex() int { return NodeID(id).GetSiteIndex() }

// GetIndex returns the shard's index in its site.
func (id ShardID) GetIndex() int { return NodeID(id).GetIndex() }

// GetPreferredNode returns the node that leads the shard whenever it is healthy.
func (id ShardID) GetPreferredNode() NodeID { return NodeID(id) }

// Cluster is an immutable cluster layout.
type Cluster struct {
	// ID distinguishes this cluster's data directories and peers from those of any other.
	ID string
	// ReplicaCount is the number of replicas per shard: 3, or 1 for the single-disk form.
	ReplicaCount int
	// Sites is the founding site list. Its order and each ShardCount and BrokerCount are fixed at creation.
	Sites []Site
	// SharedNames are the DNS names and IP addresses that lead to any node, such as a load balancer's.
	SharedNames []string
}

// Site is a region. Nodes beyond the first ShardCount are spares that prefer no shard.
type Site struct {
	Name       string
	ShardCount int
	// BrokerCount limits the site's brokers to its first shards. If it is 0, every shard is a broker.
	BrokerCount int
	Nodes       []Node
}

// GetBrokerCount returns the number of shards that broker pools.
func (site *Site) GetBrokerCount() int { return cmp.Or(site.BrokerCount, site.ShardCount) }

// LimitBrokerCount gives a new site at most maxCount brokers.
func (site *Site) LimitBrokerCount(maxCount int) {
	if maxCount < site.ShardCount {
		site.BrokerCount = maxCount
	}
}

// Node is one server process.
type Node struct {
	Name string
	// Host is the failure domain: replicas of a shard are placed on distinct hosts.
	Host          string
	ClientAddress string
	PeerAddress   string
	// Drained makes the node give up its replicas and receive no new ones.
	Drained bool
}

// GetNode returns the node with the given id, or nil if the layout does not list it.
func (cluster *Cluster) GetNode(id NodeID) *Node {
	if id.GetSiteIndex() >= len(cluster.Sites) || id.GetIndex() >= len(cluster.Sites[id.GetSiteIndex()].Nodes) {
		return nil
	}
	return &cluster.Sites[id.GetSiteIndex()].Nodes[id.GetIndex()]
}

// HasShard reports whether the layout contains the shard.
func (cluster *Cluster) HasShard(id ShardID) bool {
	return id.GetSiteIndex() < len(cluster.Sites) && id.GetIndex() < cluster.Sites[id.GetSiteIndex()].ShardCount
}

// FindSite returns the index of the site with the given name.
func (cluster *Cluster) FindSite(name string) (siteIndex int, found bool) {
	for index := range cluster.Sites {
		if cluster.Sites[index].Name == name {
			return index, true
		}
	}
	return 0, false
}

// FindNode returns the id of the node with the given name.
func (cluster *Cluster) FindNode(name string) (id NodeID, found bool) {
	for _, candidate := range cluster.ListNodes() {
		if cluster.GetNode(candidate).Name == name {
			return candidate, true
		}
	}
	return 0, false
}

// ListNodes returns every node id in ascending order.
func (cluster *Cluster) ListNodes() []NodeID {
	var ids []NodeID
	for siteIndex, site := range cluster.Sites {
		for index := range site.Nodes {
			ids = append(ids, MakeNodeID(siteIndex, index))
		}
	}
	return ids
}

// ListShards returns every shard id in ascending order.
func (cluster *Cluster) ListShards() []ShardID {
	var ids []ShardID
	for siteIndex, site := range cluster.Sites {
		for index := range site.ShardCount {
			ids = append(ids, MakeShardID(siteIndex, index))
		}
	}
	return ids
}

// GetFoundingReplicas returns the nodes that hold a shard when the cluster is created: the
// preferred node, then the next founding nodes around the site's ring that add a new host. The ring
// keeps each node's set of replica partners small. The result is shorter than ReplicaCount only if
// the site has too few hosts.
func (cluster *Cluster) GetFoundingReplicas(shard ShardID) []NodeID {
	site := &cluster.Sites[shard.GetSiteIndex()]
	var replicas []NodeID
	usedHosts := map[string]bool{}
	for offset := 0; offset < site.ShardCount && len(replicas) < cluster.ReplicaCount; offset++ {
		index := (shard.GetIndex() + offset) % site.ShardCount
		if host := site.Nodes[index].Host; !usedHosts[host] {
			usedHosts[host] = true
			replicas = append(replicas, MakeNodeID(shard.GetSiteIndex(), index))
		}
	}
	return replicas
}
