package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// newSmallDiskScenario gives site 1 small disks, and returns the id of a hold there.
func newSmallDiskScenario(t *testing.T) (scenario *scenario, holdID string) {
	config := Config{ShardCounts: []int{3, 3}, SkipsStateChecks: true, Tuning: shard.Tuning{CheckpointBytes: 256 << 10, RecordSegmentBytes: 16 << 10, ChunkBytes: 8 << 10}}
	scenario = newScenario(t, config, 100_000)
	for _, node := range scenario.ListSiteNodes(1) {
		scenario.Kill(node)
		scenario.nodes[node].fs.SetFaults(disk.Faults{SizeBytes: 1 << 20})
		scenario.Start(node)
		scenario.WaitUntilReady()
	}
	hold := makeGrant(scenario.MakeHomedID(topology.MakeShardID(1, 0)), 1)
	hold.TTLMillis = time.Hour.Milliseconds()
	scenario.expectCode(protocol.CodeOK, 1, hold)
	return scenario, hold.ID
}

// createPoolsFromFirstSite sends creations whose origins are in site 0, and returns the last.
func (scenario *scenario) createPoolsFromFirstSite(poolCount int) *Call {
	var calls []*Call
	for index := 0; len(calls) < poolCount; index++ {
		if pool := fmt.Sprintf("%0120d", index); scenario.GetCluster().GetOrigin(pool).GetSiteIndex() == 0 {
			calls = append(calls, scenario.Submit(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: pool, Quantity: 1000}, nil))
			scenario.RunFor(10 * time.Millisecond)
		}
	}
	scenario.WaitForResponses(calls...)
	return calls[poolCount-1]
}

func (scenario *scenario) requireConfirm(holdID string) {
	confirm := scenario.submitOnce(topology.MakeNodeID(1, 0), protocol.Request{Operation: protocol.OperationConfirm, ID: holdID})
	scenario.require(confirm.Response.Code == protocol.CodeOK, "%v, expected a confirmed hold", confirm)
}

func TestPoolsOfAnotherSiteDoNotUseTheDiskReserve(t *testing.T) {
	t.Parallel()
	scenario, holdID := newSmallDiskScenario(t)
	creation := scenario.createPoolsFromFirstSite(1500)
	scenario.requireConfirm(holdID)
	scenario.require(creation.Response.Code == protocol.CodeOverloaded, "%v, expected overloaded", creation)
	for _, node := range scenario.ListSiteNodes(1) {
		scenario.nodes[node].fs.SetFaults(disk.Faults{SizeBytes: 1 << 30})
	}
	scenario.RunFor(4 * time.Second)
	creation = scenario.submitOnce(0, creation.Request)
	scenario.require(creation.Response.Code == protocol.CodeOK, "%v after the disks have grown, expected a new pool", creation)
}

// See journal/bug-remote-pools-use-disk-reserve.md.
func TestKnownBugPoolsCreatedDuringACutUseTheDiskReserve(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a confirmed hold", func(t *testing.T) {
		scenario, holdID := newSmallDiskScenario(t)
		heal := scenario.Partition(scenario.ListSiteNodes(0))
		scenario.createPoolsFromFirstSite(1500)
		heal()
		scenario.RunFor(10 * time.Second)
		scenario.requireConfirm(holdID)
	})
}
