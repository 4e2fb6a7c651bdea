package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// Under the load of TestSeeds, later messages repair a link that has missed one. Here each fault meets a single call, and no
// further request arrives until every link has settled.
func TestLinksSettleWithoutFurtherRequests(t *testing.T) {
	runSeeds(t, 96, func(t *testing.T, seed uint64) {
		scenario := newEmptyScenario(t, Config{Seed: seed, ShardCounts: [][]int{{3}, {3, 3}, {4, 3, 3}}[seed%3]})
		random := scenario.GetRandom()
		limit := drawElement(random, []int64{2, 30, 1000})
		creation := protocol.Request{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit}
		scenario.submitDuringFault(creation)
		var grantIDs []string
		for index := range 8 {
			id, quantity := scenario.MakeID(scenario.drawSite()), drawUniform(random, 1, limit)
			requests := []protocol.Request{makeGrant(id, quantity), makeHold(id, quantity, 300*time.Millisecond), makeAdjustment(id, quantity), makeAdjustment(id, -quantity)}
			if len(grantIDs) > 0 {
				requests = append(requests, makeRelease(drawElement(random, grantIDs), "", 0))
			}
			if index == 7 {
				requests = append(requests, protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Force: drawBool(random, 0.5)}})
			}
			request := drawElement(random, requests)
			if scenario.submitDuringFault(request); request.Operation == protocol.OperationGrant {
				grantIDs = append(grantIDs, id)
			}
		}
		scenario.finish()
	})
}

// submitDuringFault returns once the cluster is idle again, and has passed the checks of that state.
func (scenario *scenario) submitDuringFault(request protocol.Request) {
	scenario.t.Helper()
	random := scenario.GetRandom()
	call := scenario.SubmitUntilFinal(scenario.drawSite(), request, nil)
	scenario.RunFor(drawLogUniform(random, time.Millisecond, 400*time.Millisecond))
	target := scenario.GetCluster().GetPoolShard(showPool, scenario.drawSite(), drawElement(random, []int{0, 0, 0, 1, 2}))
	leader := scenario.GetLeader(target)
	siteNodes := scenario.ListSiteNodes(target.GetSiteIndex())
	var heal func()
	switch random.IntN(3) {
	case 0:
		heal = scenario.Partition(siteNodes)
	case 1:
		heal = scenario.Partition([]topology.NodeID{leader})
	default: // The leader still hears the other sites, but commits nothing.
		heal = scenario.Cut([]topology.NodeID{leader}, slices.DeleteFunc(slices.Clone(siteNodes), func(node topology.NodeID) bool { return node == leader }))
	}
	scenario.RunFor(drawLogUniform(random, 100*time.Millisecond, 4*time.Second))
	if drawBool(random, 0.5) {
		scenario.Crash(leader)
		scenario.RunFor(drawLogUniform(random, 10*time.Millisecond, 2*time.Second))
		scenario.Start(leader)
	}
	heal()
	scenario.WaitForResponses(call)
	scenario.RunFor(progressDelay)
	scenario.waitForQuiescence()
	scenario.checkSettledRows()
	scenario.require(call.IsFinal(), "%v, expected a final response", call)
}
