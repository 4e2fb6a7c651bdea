package sim

import (
	"archive/zip"
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// storedPool is a pool of a fixture. Its ids have idPrefix after their site.
type storedPool struct{ name, idPrefix string }

const storedPoolLimit = 600

// The simulators of commits 0bc6e99 and 8ae7aad wrote the fixtures. Every site had granted units of pools whose limit
// was lowered to 600, and the nodes were killed while they were sold out and releases were being handed to other sites.
func TestSoldOutPoolsOfEarlierFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, fixture := range []struct {
		name        string
		shardCounts []int
		pools       []storedPool
	}{
		{"sold-out-format-1", []int{3, 3, 3}, []storedPool{{name: showPool}}},
		{"sold-out-format-2", []int{3, 3, 3}, []storedPool{{name: showPool}}},
		// Shard s0/41, which is beyond a new site's brokers, brokers both pools and is the origin of the second.
		// They have 7 and 6 pending hand-offs.
		{"sold-out-42-shards-format-1", []int{42, 3, 3}, []storedPool{{"pool-34", "pool-34/"}, {"pool-48", "pool-48/"}}},
	} {
		t.Run(fixture.name, func(t *testing.T) {
			archive, err := zip.OpenReader("testdata/" + fixture.name + ".zip")
			if err != nil {
				t.Fatal(err)
			}
			defer archive.Close()
			// The state checks need every shard's history from its start.
			scenario := &scenario{Simulator: New(Config{ShardCounts: fixture.shardCounts, SkipsStateChecks: true, Trace: openTrace(t)}), t: t}
			for _, node := range scenario.GetCluster().ListNodes() {
				scenario.Kill(node)
				scenario.nodes[node].fs = loadArchivedDisk(t, archive, scenario.GetCluster().GetNode(node).Name)
				scenario.Start(node)
			}
			for _, pool := range fixture.pools {
				scenario.verifyStoredPool(pool)
				scenario.verifyStoredEvents(pool)
				scenario.deleteStoredPool(pool)
			}
		})
	}
}

// verifyStoredPool cancels every stored id, after which exactly the limit must be for sale.
func (scenario *scenario) verifyStoredPool(pool storedPool) {
	const orderCount, resaleCount = 300, 900
	expectGrantCode := func(code protocol.Code, siteIndex int, quantity int64) {
		request := makeGrant(scenario.MakeID(siteIndex), quantity)
		request.Pool = pool.name
		scenario.expectCode(code, siteIndex, request)
	}
	scenario.oversell.recordRequest(protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool.name, Quantity: storedPoolLimit})
	expectGrantCode(protocol.CodeSoldOut, 0, storedPoolLimit/10)

	var cancels []*Call
	for index := range orderCount + resaleCount {
		request := protocol.Request{Operation: protocol.OperationCancel, ID: fmt.Sprintf("@s%d:%sorder-%d", index%3, pool.idPrefix, index)}
		if index >= orderCount {
			request.ID = fmt.Sprintf("@s1:%sresale-%d", pool.idPrefix, index-orderCount)
		}
		cancels = append(cancels, scenario.SubmitUntilFinal(index%3, request, nil))
	}
	scenario.WaitForResponses(cancels...)
	for _, cancel := range cancels[:orderCount] {
		scenario.require(cancel.Response.Grant.Outcome == protocol.OutcomeGranted, "%v, expected a stored grant", cancel)
	}
	expectGrantCode(protocol.CodeOK, 2, storedPoolLimit)
	expectGrantCode(protocol.CodeSoldOut, 1, 1)
}

func (scenario *scenario) verifyStoredEvents(pool storedPool) {
	scenario.feed = newFeedConsumer()
	scenario.readFeedsToEnd()
	totals := getOrAddEntry(scenario.feed.totals, pool.name)
	scenario.require(totals.Allocated == storedPoolLimit && totals.Held == 0 && totals.Limit == storedPoolLimit, "pool=%q has totals=%+v in the feed", pool.name, *totals)
}

func (scenario *scenario) deleteStoredPool(pool storedPool) {
	before, deletion := scenario.countRecords(), makeDeletion(true)
	deletion.Pool = pool.name
	scenario.expectCode(protocol.CodeOK, 0, deletion)
	scenario.waitForCompaction()
	after := scenario.countRecords()
	scenario.require(after < before*2/3, "recordCount=%d of %d remains after the deletion of pool=%q", after, before, pool.name)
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
		scenario.startNodes(initialVoters)
		scenario.RunFor(2 * time.Second)
		scenario.stopAndBackUp(stopNode, initialVoters)
	}
	scenario.startNodes(nodes)
	scenario.WaitUntil("shard 0 has a leader", progressDelay, func() bool { return scenario.hasLeadership(0) })
	scenario.require(scenario.hasLeadership(0), "shard 0 has no leader")
}

func TestPowerLossBeforeTheFirstReportNeedsNoVouch(t *testing.T) {
	t.Parallel()
	scenario := &scenario{Simulator: New(Config{ShardCounts: []int{3, 3}, Trace: openTrace(t)}), t: t}
	scenario.WaitUntil("shard 0 has committed", progressDelay, func() bool { return scenario.getGroup(0).status.AppliedIndex > 0 })
	heal := scenario.Partition(initialVoters)
	scenario.RunFor(time.Second)
	scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
	heal()
	scenario.startNodes(initialVoters)
	scenario.WaitUntilReady()
	scenario.finish()
}
