package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Only the last added site is up during the grant, so only its witnesses can reveal the restore.
func TestLastAddedSiteAloneMakesAWriteRemotelyDurable(t *testing.T) {
	t.Parallel()
	for _, initialShardCounts := range [][]int{{3}, {3, 3}} {
		t.Run(fmt.Sprint("initialSiteCount=", len(initialShardCounts)), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: initialShardCounts}, 9000)
			for len(scenario.cluster.Sites) < 3 {
				scenario.AddSite(3)
				scenario.finishGrowth()
			}
			scenario.RunFor(witnessDelay)
			heal := scenario.Partition(scenario.ListSiteNodes(1))
			scenario.grantAtShard(0, 1)
			scenario.RunFor(5 * time.Second)
			restoreOld := scenario.BackUpDisks(initialVoters)
			grant := scenario.submitOnce(0, makeRemote(makeGrant(scenario.MakeHomedID(0), 1)))
			scenario.require(grant.Response.Code == protocol.CodeOK, "%v, expected a grant", grant)
			scenario.stopAndBackUp((*Simulator).Crash, initialVoters)
			restoreOld()
			heal()
			heal = scenario.Partition(scenario.ListSiteNodes(2))
			scenario.startNodes(initialVoters)
			scenario.requireNoLoss(0, grant)
			heal()
			scenario.requireNoLoss(0, grant)
			scenario.expectStoppedShard(0, "halted")
		})
	}
}
