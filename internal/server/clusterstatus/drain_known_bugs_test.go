package clusterstatus

import (
	"slices"
	"testing"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// `node remove` waits only for the nodes in DrainUnknownAt. The report of an earlier build has no Map.
func TestKnownBugStatusOmitsAnUnreachableOrOlderNodeThatMayLackADrain(t *testing.T) {
	knownbug.ExpectFailure(t, "drain_unknown_at=[]", func(t *testing.T) {
		cluster := apitest.NewCluster(4, "fra")
		reports := makeHealthyReports(cluster)
		reports[0].Map, reports[2].Map = &protocol.MapReport{DrainedNodes: []topology.NodeID{1}}, nil
		delete(reports, 3)
		status := Summarize(cluster, &api.Cluster{Nodes: []api.Node{{Name: "fra-1", Drained: true}}}, reports)
		if names, expected := status.Nodes[0].DrainUnknownAt, []string{"fra-2", "fra-3"}; !slices.Equal(names, expected) {
			t.Errorf("drain_unknown_at=%q, expected %q", names, expected)
		}
	})
}
