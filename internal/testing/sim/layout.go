package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// maxLayoutDelay is the longest that a running node takes to reload the layout.
const maxLayoutDelay = 500 * time.Millisecond

func buildCluster(config Config) *topology.Cluster {
	cluster := &topology.Cluster{ID: "simulated", ReplicaCount: config.ReplicaCount}
	for siteIndex, shardCount := range config.ShardCounts {
		cluster.Sites = append(cluster.Sites, config.buildSite(siteIndex, shardCount))
	}
	return cluster
}

func (config *Config) buildSite(siteIndex, shardCount int) topology.Site {
	site := topology.Site{Name: fmt.Sprintf("s%d", siteIndex), ShardCount: shardCount, BrokerCount: min(config.BrokerCount, shardCount)}
	for range shardCount {
		config.appendNode(&site)
	}
	return site
}

func (config *Config) appendNode(site *topology.Site) {
	name := fmt.Sprintf("%s-%d", site.Name, len(site.Nodes))
	host := name
	if config.HostCount > 0 {
		host = fmt.Sprintf("%s-host-%d", site.Name, len(site.Nodes)%config.HostCount)
	}
	site.Nodes = append(site.Nodes, topology.Node{Name: name, Host: host, ClientAddress: name, PeerAddress: name})
}

// ListSiteNodes returns the nodes of one site that have not been removed, in ascending order.
func (simulator *Simulator) ListSiteNodes(siteIndex int) (ids []topology.NodeID) {
	for index, node := range simulator.cluster.Sites[siteIndex].Nodes {
		if !node.IsRemoved() {
			ids = append(ids, topology.MakeNodeID(siteIndex, index))
		}
	}
	return ids
}

// ListHostNodes returns the nodes on the host of node id.
func (simulator *Simulator) ListHostNodes(id topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(simulator.ListSiteNodes(id.GetSiteIndex()), func(other topology.NodeID) bool {
		return simulator.cluster.GetNode(other).Host != simulator.cluster.GetNode(id).Host
	})
}

func (simulator *Simulator) listSiteShards(siteIndex int) []topology.ShardID {
	return slices.DeleteFunc(simulator.cluster.ListShards(), func(id topology.ShardID) bool { return id.GetSiteIndex() != siteIndex })
}

// AddSpare appends a node to a site and starts it.
func (simulator *Simulator) AddSpare(siteIndex int) {
	id := topology.MakeNodeID(siteIndex, len(simulator.cluster.Sites[siteIndex].Nodes))
	simulator.recordFault("add spare", id)
	simulator.editSite(siteIndex, simulator.config.appendNode)
}

// Drain makes a node give up its replicas.
func (simulator *Simulator) Drain(id topology.NodeID) {
	simulator.recordFault("drain", id)
	simulator.trackDrain(id)
	simulator.editSite(id.GetSiteIndex(), func(site *topology.Site) { site.Nodes[id.GetIndex()].Drained = true })
}

// Undrain lets a drained node hold replicas again.
func (simulator *Simulator) Undrain(id topology.NodeID) {
	simulator.recordFault("undrain", id)
	simulator.editSite(id.GetSiteIndex(), func(site *topology.Site) { site.Nodes[id.GetIndex()].Drained = false })
}

// Remove takes a drained node out of the layout, and stops it permanently.
func (simulator *Simulator) Remove(id topology.NodeID) {
	simulator.recordFault("remove", id)
	simulator.nodes[id].stopProcess()
	simulator.editSite(id.GetSiteIndex(), func(site *topology.Site) {
		site.Nodes[id.GetIndex()].ClientAddress, site.Nodes[id.GetIndex()].PeerAddress = "", ""
	})
}

func (simulator *Simulator) editSite(siteIndex int, edit func(*topology.Site)) {
	simulator.editCluster(func(cluster *topology.Cluster) { edit(&cluster.Sites[siteIndex]) })
}

// editCluster replaces the layout, and starts its new nodes. Each running node adopts it after a delay of its own.
func (simulator *Simulator) editCluster(edit func(*topology.Cluster)) {
	edited := *simulator.cluster
	edited.Sites = slices.Clone(edited.Sites)
	for siteIndex := range edited.Sites {
		edited.Sites[siteIndex].Nodes = slices.Clone(edited.Sites[siteIndex].Nodes)
	}
	edit(&edited)
	for _, id := range simulator.cluster.ListNodes() {
		if process := simulator.nodes[id].process; process != nil {
			simulator.Schedule(drawUniform(simulator.random, 0, maxLayoutDelay), process.reloadCluster)
		}
	}
	simulator.cluster = &edited
	simulator.addMissingNodes(true)
}

func (simulator *Simulator) addMissingNodes(isAdded bool) {
	for _, id := range simulator.cluster.ListNodes() {
		if simulator.nodes[id] == nil {
			simulator.addNode(id)
			simulator.nodes[id].isAdded = isAdded
		}
	}
}

func formatID[ID topology.NodeID | topology.ShardID](id ID) string {
	return fmt.Sprintf("s%d-%d", topology.NodeID(id).GetSiteIndex(), topology.NodeID(id).GetIndex())
}

func formatIDs[ID topology.NodeID | topology.ShardID](ids []ID) (names []string) {
	for _, id := range ids {
		names = append(names, formatID(id))
	}
	return names
}
