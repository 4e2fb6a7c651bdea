package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// moveOntoSite gives the nodes of site 0 addresses on the machines of another site.
func (scenario *scenario) moveOntoSite(targetSiteIndex int) {
	scenario.editCluster(func(cluster *topology.Cluster) {
		for index := range cluster.Sites[0].Nodes {
			cluster.Sites[0].Nodes[index].PeerAddress = fmt.Sprintf("machine-%d:7403", index)
			cluster.Sites[targetSiteIndex].Nodes[index].PeerAddress = fmt.Sprintf("machine-%d:7401", index)
		}
	})
	scenario.RunFor(2 * time.Second)
}

func TestCopyLeavesASiteThatSharesItsShardsMachines(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 90)
	sharedSiteIndex := scenario.getHolder(0).GetSiteIndex()
	heal := scenario.Partition(scenario.ListSiteNodes(3 - sharedSiteIndex))
	scenario.moveOntoSite(sharedSiteIndex)
	request := makeRemote(makeGrant(scenario.MakeHomedID(0), 1))
	attempt, copyStatus := scenario.submitOnce(0, request), scenario.getClusterStatus().Shards[0].Copy
	scenario.require(attempt.Response.Code.IsRetryable() && copyStatus.Problem != "", "%v and copy=%+v, although only the shard's own machines are reachable", attempt, copyStatus)
	heal()
	grant := scenario.expectCode(protocol.CodeOK, 0, request)
	scenario.waitForHealthyStatus()
	scenario.destroySite(0)
	scenario.destroySite(sharedSiteIndex)
	scenario.restoreShards(disaster.RecoverOptions{Shards: append(scenario.listSiteShards(0), scenario.listSiteShards(sharedSiteIndex)...)})
	scenario.requireNoLoss(0, grant)
}

func TestSitesOnTheSameMachinesHoldCopiesIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 90)
	scenario.moveOntoSite(1)
	scenario.grantRemotely()
	scenario.waitForHealthyStatus()
}
