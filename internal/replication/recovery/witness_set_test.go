package recovery

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func newTestCluster(nodeCounts ...int) *topology.Cluster {
	cluster := &topology.Cluster{ReplicaCount: 3}
	for siteIndex, nodeCount := range nodeCounts {
		site := topology.Site{Name: fmt.Sprint("s", siteIndex), ShardCount: max(3, nodeCount-3)}
		for index := range nodeCount {
			name := fmt.Sprintf("%s-%d", site.Name, index)
			site.Nodes = append(site.Nodes, topology.Node{Name: name, Host: name, PeerAddress: "unused"})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	return cluster
}

func TestWitnessSelection(t *testing.T) {
	cluster := newTestCluster(12, 6)
	nodes := cluster.Sites[0].Nodes
	nodes[9].Drained, nodes[9].PeerAddress = true, ""
	nodes[10].Drained = true
	nodes[5].Host = nodes[4].Host
	cluster.Sites[1].Nodes[1].Drained = true
	expected := WitnessSet{local: []topology.NodeID{6, 7, 8, 0, 1, 2, 3}, remote: []topology.NodeID{topology.MakeNodeID(1, 2), topology.MakeNodeID(1, 0), topology.MakeNodeID(1, 3)}}
	expected.former = []topology.NodeID{5, 10, 11, topology.MakeNodeID(1, 1), topology.MakeNodeID(1, 4), topology.MakeNodeID(1, 5)}
	if selected := selectWitnesses(cluster, 4, 4); fmt.Sprint(selected) != fmt.Sprint(expected) {
		t.Errorf("witnesses=%v, expected %v", selected, expected)
	}
}

func TestWitnessQuorumsIntersect(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := []topology.NodeID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}[:rapid.IntRange(2, 10).Draw(t, "count")]
		set := WitnessSet{local: nodes}
		if rapid.Bool().Draw(t, "isRemote") {
			set = WitnessSet{local: []topology.NodeID{10, 11}, remote: nodes}
		}
		drawQuorum := func(isQuorum func(func(topology.NodeID) bool) bool) (quorum []topology.NodeID) {
			order := rapid.Permutation(nodes).Draw(t, "order")
			for !isQuorum(func(id topology.NodeID) bool { return slices.Contains(quorum, id) }) {
				quorum = order[:len(quorum)+1]
			}
			return quorum
		}
		written := drawQuorum(set.HasWriteQuorum)
		read := drawQuorum(func(isMember func(topology.NodeID) bool) bool { return set.hasReadQuorum(isMember, isMember) })
		if !slices.ContainsFunc(read, func(id topology.NodeID) bool { return slices.Contains(written, id) }) {
			t.Fatalf("read=%v and written=%v of set=%v are disjoint", read, written, set)
		}
	})
}
