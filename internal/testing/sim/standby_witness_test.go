package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// No leader runs after the drain, and two of the five witnesses stay down. The one that the drain adds completes the majority.
func TestDrainJustBeforeARestartLeavesEnoughRecords(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{4, 13} {
		t.Run(fmt.Sprint(hostCount), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{13}, HostCount: hostCount}, 9000)
			scenario.grantAndWaitForReports()
			witnesses := scenario.listLocalWitnesses(0, scenario.getGroup(0).status.Voters)
			scenario.stopAndBackUp((*Simulator).Kill, scenario.ListSiteNodes(0))
			scenario.Drain(witnesses[0])
			scenario.startNodes(slices.DeleteFunc(scenario.ListSiteNodes(0), func(id topology.NodeID) bool { return slices.Contains(witnesses[1:3], id) }))
			scenario.WaitForCommits("three of five witnesses respond with a record", 0)
		})
	}
}
