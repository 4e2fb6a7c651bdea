package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Node 2 misses a term. It then wins the same one beside a restored and an empty disk, which is an undetectable loss,
// until the latest disk of node 0 returns.
func TestReturnedDiskJoinsNoOtherHistoryOfTheSameTerm(t *testing.T) {
	t.Parallel()
	const home, lostGrantCount = 2, 10
	for _, forkGrantCount := range []int{0, 3, 2 * lostGrantCount} {
		t.Run(fmt.Sprint("forkGrantCount=", forkGrantCount), func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{3}, SkipsStateChecks: true, Trace: openTrace(t)}, 9000)
			scenario.grantAtShard(home, 2)
			scenario.RunFor(3 * time.Second)
			restoreOld := scenario.BackUpDisk(1)
			scenario.Kill(2)
			lost := scenario.grantAtShard(home, lostGrantCount)
			scenario.RunFor(time.Second)
			restoreLatest := scenario.stopAndBackUp((*Simulator).Crash, initialVoters[:1])
			scenario.Crash(1)
			restoreOld()
			scenario.WipeDisk(0)
			scenario.startNodes(initialVoters)
			scenario.RunFor(3 * time.Second)
			scenario.grantAtShard(home, forkGrantCount)
			scenario.Crash(0)
			restoreLatest()
			scenario.Start(0)
			scenario.RunFor(4 * time.Second)

			if forkGrantCount > 0 {
				scenario.expectStoppedShard(home, "")
				scenario.require(slices.ContainsFunc(initialVoters, func(id topology.NodeID) bool {
					status, _ := scenario.nodes[id].findReplica(home)
					return status.IsHalted
				}), "no replica reports a halt")
				return
			}
			// The fork has decided nothing, so the latest disk prevails.
			scenario.expectReplay(lost)
			var grants []*Call
			for range 3 * lostGrantCount {
				grants = append(grants, scenario.grantAtShard(home, 1))
			}
			for _, stopped := range initialVoters {
				scenario.Kill(stopped)
				scenario.RunFor(time.Second)
				for _, grant := range append(grants, lost) {
					scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: grant.Request.ID})
				}
				scenario.Start(stopped)
				scenario.RunFor(time.Second)
			}
		})
	}
}
