package clusterstatus

import (
	"errors"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestFinalizationIsRefusedIfAPeerKnowsOfMoreNodes(t *testing.T) {
	for name, peerMap := range map[string]protocol.MapReport{
		"added spare":  {NodeCounts: []int{4}},
		"listed site":  {NodeCounts: []int{3, 3}},
		"serving site": {NodeCounts: []int{3}, KnownMapVersion: 1},
	} {
		fake := &fakeUpgrader{cluster: apitest.NewCluster(3, "fra"), reports: Reports{}}
		for _, id := range fake.cluster.ListNodes() {
			fake.reports[id] = &protocol.NodeReport{ClusterVersion: 4, MaxClusterVersion: 5, Map: protocol.MapReport{NodeCounts: []int{3}}}
		}
		fake.reports[2].Map = peerMap
		if _, err := FinalizeUpgrade(fake); !errors.Is(err, ErrOutdatedConfiguration) || fake.raisedVersion != 0 {
			t.Errorf("%s: err=%v raised_version=%d, expected ErrOutdatedConfiguration and 0", name, err, fake.raisedVersion)
		}
	}
}

func TestStatusNamesTheNodesThatLackADrain(t *testing.T) {
	cluster := apitest.NewCluster(4, "fra")
	reports := makeHealthyReports(cluster)
	reports[0].Map, reports[1].Map, reports[3].Map = protocol.MapReport{DrainedNodes: []topology.NodeID{1}}, protocol.MapReport{}, protocol.MapReport{}
	reports[2].Map = reports[0].Map
	status := Summarize(cluster, &api.Cluster{Nodes: []api.Node{{Name: "fra-1", Drained: true}}}, reports)
	if names := status.Nodes[0].DrainUnknownAt; !slices.Equal(names, []string{"fra-3"}) {
		t.Errorf("drain_unknown_at=%q, expected fra-3", names)
	}
}

func TestStatusNamesUnreachableAndOutdatedNodesThatMayLackADrain(t *testing.T) {
	cluster := apitest.NewCluster(5, "fra", "iad")
	reports := makeHealthyReports(cluster)
	cluster.GetNode(4).Drained = true
	for id, report := range reports {
		if id != 2 {
			report.Map.DrainedNodes = []topology.NodeID{1}
		}
	}
	for _, id := range []topology.NodeID{3, 4, topology.MakeNodeID(1, 0)} {
		delete(reports, id)
	}
	status := Summarize(cluster, &api.Cluster{Nodes: []api.Node{{Name: "fra-1", Drained: true}}}, reports)
	if names, expected := status.Nodes[0].DrainUnknownAt, []string{"fra-2", "fra-3"}; !slices.Equal(names, expected) {
		t.Errorf("drain_unknown_at=%q, expected %q", names, expected)
	}
}

func TestShardIsUnregisteredOnlyIfAServingLeaderLacksItsVersion(t *testing.T) {
	for name, test := range map[string]struct {
		firstMap, secondMap protocol.MapReport
		expected            bool
	}{
		"uncommitted": {protocol.MapReport{}, protocol.MapReport{}, true},
		"committed":   {protocol.MapReport{}, protocol.MapReport{KnownMapVersion: 1}, false},
	} {
		cluster := apitest.NewCluster(3, "fra")
		reports := makeHealthyReports(cluster)
		reports[0].Map, reports[1].Map = test.firstMap, test.secondMap
		cluster.Sites[0].Nodes = append(cluster.Sites[0].Nodes, topology.Node{Name: "fra-3", Host: "fra-3"})
		cluster.AppendShards(0, 1)
		shard := summarizeReports(cluster, reports).Shards[3]
		if shard.Unregistered != test.expected || test.expected && !slices.Contains(shard.Voters, "fra-3") {
			t.Errorf("%s: shard=%+v, expected unregistered=%t", name, shard, test.expected)
		}
	}
}
