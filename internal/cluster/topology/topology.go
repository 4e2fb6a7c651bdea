// Package topology describes a cluster: its sites and nodes, where replicas are placed, and
// which shard decides each id and brokers each pool.
package topology

import (
	"cmp"
	"iter"
	"net"
	"time"
)

// NodeID identifies a node: the site index in the high 16 bits, the index in the site's node list
// in the low 16 bits. Nodes are only ever appended to a site, so an id is never reused.
type NodeID uint32

// ShardID identifies a shard. A site's shards have consecutive indexes from 0.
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

// GetPreferredNode is Cluster.GetPreferredLeader for an initial shard, which is numbered like that node.
func (id ShardID) GetPreferredNode() NodeID { return NodeID(id) }

// Cluster is an immutable cluster layout.
type Cluster struct {
	// ID distinguishes this cluster's data directories and peers from those of any other.
	ID string
	// ReplicaCount is the number of replicas per shard: 3, or 1 for the single-disk form.
	ReplicaCount int
	// Sites holds the initial sites, and then the added ones.
	Sites []Site
	// SharedNames are the DNS names and IP addresses that lead to any node, such as a load balancer's.
	SharedNames []string
	// EventRetention is how long a deleted pool's events stay readable, its ids stay reserved, and its records use space.
	EventRetention time.Duration
	// Recoveries only grows.
	Recoveries []Recovery
}

// Site is a region.
type Site struct {
	Name string
	// MapVersion is the first version of the cluster map that has the site.
	MapVersion uint32
	// ShardCount includes AddedShards, which have the last indexes.
	ShardCount  int
	AddedShards []AddedShard
	// BrokerCount limits the site's brokers to its first shards. If it is 0, every initial shard is a broker.
	BrokerCount int
	Nodes       []Node
}

// GetBrokerCount returns the number of shards that broker pools.
func (site *Site) GetBrokerCount() int { return cmp.Or(site.BrokerCount, site.GetInitialShardCount()) }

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

// GetPeerHost returns the machine of a node that is not removed. After a move, the Host label names the former one.
func (node *Node) GetPeerHost() string {
	if host, _, err := net.SplitHostPort(node.PeerAddress); err == nil {
		return host
	}
	return node.PeerAddress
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

// GetInitialReplicas returns the nodes that hold a shard when it is created. For an initial shard they are the
// preferred node, then the next initial nodes around the site's ring that add a new host. The ring
// keeps each node's set of replica partners small. The result must not be modified.
func (cluster *Cluster) GetInitialReplicas(shard ShardID) []NodeID {
	if added := cluster.findAddedShard(shard); added != nil {
		return added.Replicas
	}
	return cluster.selectReplicas(rangeRing(shard.GetPreferredNode(), cluster.Sites[shard.GetSiteIndex()].GetInitialShardCount()))
}

// rangeRing yields the first nodeCount nodes of a site, from first on.
func rangeRing(first NodeID, nodeCount int) iter.Seq[NodeID] {
	return func(yield func(NodeID) bool) {
		for offset := range nodeCount {
			if !yield(MakeNodeID(first.GetSiteIndex(), (first.GetIndex()+offset)%nodeCount)) {
				return
			}
		}
	}
}

// selectReplicas returns the first ReplicaCount candidates on distinct hosts, or fewer if they have too few hosts.
func (cluster *Cluster) selectReplicas(candidates iter.Seq[NodeID]) (replicas []NodeID) {
	usedHosts := map[string]bool{}
	for node := range candidates {
		if host := cluster.GetNode(node).Host; !usedHosts[host] {
			usedHosts[host] = true
			if replicas = append(replicas, node); len(replicas) == cluster.ReplicaCount {
				break
			}
		}
	}
	return replicas
}
