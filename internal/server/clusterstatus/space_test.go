package clusterstatus

import (
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

func TestStatusReportsAShardThatRefusesWritesForLackOfSpace(t *testing.T) {
	cluster := apitest.NewCluster(3, "fra")
	for level, expectedProblem := range map[protocol.SpaceLevel]string{
		protocol.SpaceRefusesRows: "new holds", protocol.SpaceRefusesGrants: "new grants are", protocol.SpaceRefusesIDs: "new grants are",
		protocol.SpaceRefusesCompletions: "confirms",
	} {
		reports := makeHealthyReports(cluster)
		reports[topology.MakeNodeID(0, 1)].Replicas[0].SpaceLevel = level
		status := summarizeReports(cluster, reports)
		if len(status.Findings) != 1 || !strings.Contains(status.Findings[0].Problem, expectedProblem) || !slices.Equal(status.Findings[0].Shards, []string{"fra/1"}) {
			t.Errorf("level=%d: got findings=%+v, expected one for shard=fra/1 with problem=%q", level, status.Findings, expectedProblem)
		}
		if !status.Shards[1].IsServing() {
			t.Errorf("level=%d: got state=%q, expected a serving shard", level, status.Shards[1].State)
		}
	}
}
