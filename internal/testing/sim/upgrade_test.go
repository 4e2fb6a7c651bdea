package sim

import (
	"archive/zip"
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// The simulators of commits 0bc6e99 and 8ae7aad wrote the fixtures. Every shard had granted units of a pool whose limit
// was lowered to 600, and the nodes were killed while it was sold out and releases were being handed to other sites.
func TestSoldOutPoolsOfEarlierFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	const limit, orderCount, resaleCount = 600, 300, 900
	for _, name := range []string{"sold-out-format-1", "sold-out-format-2"} {
		t.Run(name, func(t *testing.T) {
			archive, err := zip.OpenReader("testdata/" + name + ".zip")
			if err != nil {
				t.Fatal(err)
			}
			defer archive.Close()
			// The state checks need every shard's history from its start.
			scenario := &scenario{Simulator: New(Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true, Trace: openTrace(t)}), t: t}
			for _, node := range scenario.GetCluster().ListNodes() {
				scenario.Kill(node)
				scenario.nodes[node].fs = loadArchivedDisk(t, archive, scenario.GetCluster().GetNode(node).Name)
				scenario.Start(node)
			}
			scenario.oversell.recordRequest(protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit})
			scenario.expectCode(protocol.CodeSoldOut, 0, makeGrant(scenario.MakeID(0), limit/10))

			var cancels []*Call
			for index := range orderCount + resaleCount {
				request := protocol.Request{Operation: protocol.OperationCancel, ID: fmt.Sprintf("@s%d:order-%d", index%3, index)}
				if index >= orderCount {
					request.ID = fmt.Sprintf("@s1:resale-%d", index-orderCount)
				}
				cancels = append(cancels, scenario.SubmitUntilFinal(index%3, request, nil))
			}
			scenario.WaitForAnswers(cancels...)
			for _, cancel := range cancels[:orderCount] {
				scenario.require(cancel.Response.Grant.Outcome == protocol.OutcomeGranted, "%v, expected a stored grant", cancel)
			}
			scenario.expectCode(protocol.CodeOK, 2, makeGrant(scenario.MakeID(2), limit))
			scenario.expectCode(protocol.CodeSoldOut, 1, makeGrant(scenario.MakeID(1), 1))
		})
	}
}

// No witness has a record of a shard of format 1 before its first leader reports.
func TestRestartsDuringTheUpgradeFromFormat1NeedNoVouch(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/sold-out-format-1.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	scenario := &scenario{Simulator: New(Config{ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true, Trace: openTrace(t)}), t: t}
	nodes := scenario.GetCluster().ListNodes()
	for _, node := range nodes {
		scenario.Kill(node)
		scenario.nodes[node].fs = loadArchivedDisk(t, archive, scenario.GetCluster().GetNode(node).Name)
	}
	for _, stopNode := range []func(*Simulator, topology.NodeID){(*Simulator).Kill, (*Simulator).Crash} {
		scenario.startNodes(founders)
		scenario.RunFor(2 * time.Second)
		scenario.stopAndBackUp(stopNode, founders)
	}
	scenario.startNodes(nodes)
	scenario.WaitUntil("shard 0 has a leader", progressDelay, func() bool { return scenario.hasLeadership(0) })
	scenario.require(scenario.hasLeadership(0), "shard 0 has no leader")
}

func TestPowerLossBeforeTheFirstReportNeedsNoVouch(t *testing.T) {
	t.Parallel()
	scenario := &scenario{Simulator: New(Config{ShardCounts: []int{3, 3}, Trace: openTrace(t)}), t: t}
	scenario.WaitUntil("shard 0 has committed", progressDelay, func() bool { return scenario.getGroup(0).status.AppliedIndex > 0 })
	heal := scenario.Partition(founders)
	scenario.RunFor(time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, founders)
	heal()
	scenario.startNodes(founders)
	scenario.WaitUntilReady()
	scenario.finish()
}
