package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// grantAtShard sends grantCount sequential grants of one unit to a shard, and returns the last.
func (scenario *scenario) grantAtShard(home topology.ShardID, grantCount int) (last *Call) {
	for range grantCount {
		last = scenario.expectCode(protocol.CodeOK, home.GetSiteIndex(), makeGrant(scenario.MakeHomedID(home), 1))
	}
	return last
}

func (scenario *scenario) crashNodes(ids []topology.NodeID) {
	for _, id := range ids {
		scenario.Crash(id)
	}
}

// expectStoppedShard checks that a shard of site 0 decides no grant, and that node 0 reports a problem with the text.
func (scenario *scenario) expectStoppedShard(id topology.ShardID, text string) {
	scenario.t.Helper()
	call := scenario.submitOnce(0, makeGrant(scenario.MakeHomedID(id), 1))
	scenario.require(!call.IsFinal(), "%v, expected a retryable response", call)
	status, _ := scenario.nodes[0].findReplica(id)
	scenario.require(strings.Contains(status.Problem, text), "problem=%q, expected text=%q", status.Problem, text)
}

func (scenario *scenario) expectReplay(grant *Call) {
	scenario.t.Helper()
	retry := scenario.expectCode(protocol.CodeOK, 0, grant.Request)
	scenario.require(retry.Response.Replayed, "%v, expected a replay", retry)
}

// The old machines never rebooted, so their disks still match their watermarks.
func TestRevertedMoveSellsNothing(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}, SkipsStateChecks: true}, 90_000)
		scenario.RunFor(3 * time.Second)
		var moveBacks []func()
		for _, id := range founders {
			moveBacks = append(moveBacks, scenario.MoveToNewMachine(id))
		}
		scenario.startNodes(founders)
		scenario.grantAtShard(0, 5)
		scenario.RunFor(witnessDelay)
		for _, moveBack := range moveBacks {
			moveBack()
		}
		scenario.startNodes(founders)
		calls := scenario.runArrivals(2*time.Millisecond, time.Second, func() *Call { return scenario.Submit(0, makeGrant(scenario.MakeHomedID(0), 1), nil) })
		grantCount := len(selectCalls(calls, protocol.CodeOK))
		scenario.require(grantCount == 0, "the old disks acknowledged grantCount=%d", grantCount)
		scenario.expectStoppedShard(0, "halted")
	})
}
