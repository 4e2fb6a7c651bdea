package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/api"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// joinRegion puts sites 0 and 1 as close as two availability zones, and changes the addresses of site 0 as "Retire a region" does.
func (scenario *scenario) joinRegion() {
	scenario.network.roundTrips[0][1], scenario.network.roundTrips[1][0] = 2*time.Millisecond, 2*time.Millisecond
	for _, node := range scenario.ListSiteNodes(0) {
		scenario.Kill(node)
		scenario.editCluster(func(cluster *topology.Cluster) {
			cluster.Sites[0].Nodes[node.GetIndex()].PeerAddress = fmt.Sprintf("machine-%d:7401", node.GetIndex())
		})
		scenario.RunFor(2 * time.Second)
		scenario.Start(node)
		scenario.WaitUntilReady()
	}
}

// newRegionScenario has the copies of site 0 in site 1. The log of 5,000 grants exceeds what a leader resumes at once.
func newRegionScenario(t *testing.T, grantCount int) (scenario *scenario, heal func()) {
	scenario = newScenario(t, Config{ShardCounts: []int{3, 3, 3}, HasLongNames: true, SkipsStateChecks: true}, 90_000)
	heal = scenario.Partition(scenario.ListSiteNodes(2))
	for range grantCount {
		scenario.expectCode(protocol.CodeOK, 0, makeGrant(fmt.Sprintf("%s-%0230d", scenario.MakeHomedID(0), 0), 1))
	}
	scenario.grantRemotely()
	scenario.joinRegion()
	return scenario, heal
}

func (scenario *scenario) destroyAndRecoverRegion() {
	scenario.destroySite(0)
	scenario.destroySite(1)
	scenario.restoreShards(disaster.RecoverOptions{Shards: append(scenario.listSiteShards(0), scenario.listSiteShards(1)...)})
}

func TestCopyLeavesASiteInItsShardsRegion(t *testing.T) {
	t.Parallel()
	for _, grantCount := range []int{0, 5000} {
		scenario, heal := newRegionScenario(t, grantCount)
		heal()
		scenario.RunFor(70 * time.Second)
		for _, shard := range append(scenario.listSiteShards(0), scenario.listSiteShards(1)...) {
			holder := scenario.getHolder(shard)
			scenario.require(holder.GetSiteIndex() == 2, "grantCount=%d: shard=%v has holder=%v in its own region", grantCount, shard, holder)
		}
		grant := scenario.expectCode(protocol.CodeOK, 0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
		scenario.destroyAndRecoverRegion()
		scenario.requireNoLoss(0, grant)
	}
}

func TestReplacementOfAHolderAvoidsTheShardsRegion(t *testing.T) {
	t.Parallel()
	scenario, heal := newRegionScenario(t, 0)
	heal()
	scenario.RunFor(70 * time.Second)
	scenario.Kill(scenario.getHolder(0))
	scenario.grantRemotely()
	holder := scenario.getHolder(0)
	scenario.require(holder.GetSiteIndex() == 2, "holder=%v is in the shard's own region", holder)
}

// A leader cannot tell a silent site in another region from one in its own.
func TestKnownBugRegionThatIsCutOffHoldsItsOwnCopies(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "is in the shard's own region", func(t *testing.T) {
		scenario, _ := newRegionScenario(t, 0)
		attempt := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
		scenario.require(attempt.Response.Code.IsRetryable(), "the only copy of %v is in the shard's own region", attempt)
	})
}

func TestCopyStaysInItsRegionOnlyWhileDistantDisksAreFull(t *testing.T) {
	t.Parallel()
	scenario, heal := newRegionScenario(t, 0)
	for _, node := range scenario.ListSiteNodes(2) {
		scenario.Kill(node)
		scenario.nodes[node].fs.SetFaults(disk.Faults{SizeBytes: 1 << 10})
		scenario.Start(node)
	}
	heal()
	for range 70 {
		call := scenario.Submit(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)), nil)
		scenario.RunFor(time.Second)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v waits for a holder", call)
	}
	findings := scenario.getClusterStatus().Findings
	isReported := slices.ContainsFunc(findings, func(finding api.Finding) bool { return strings.Contains(finding.Problem, "own region") })
	scenario.require(isReported, "findings=%+v, expected a copy in the shard's own region", findings)

	for _, node := range scenario.ListSiteNodes(2) {
		scenario.nodes[node].fs.SetFaults(disk.Faults{SizeBytes: 1 << 40})
	}
	scenario.RunFor(70 * time.Second)
	scenario.waitForHealthyStatus()
	holder := scenario.getHolder(0)
	scenario.require(holder.GetSiteIndex() == 2, "holder=%v is in the shard's own region", holder)
}
