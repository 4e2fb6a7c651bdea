package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// duplicateWithDelay delivers a second copy of each packet from site 1 to site 0 at a random time within a minute.
func (scenario *scenario) duplicateWithDelay() (removeFault func()) {
	return scenario.AddLinkFault(LinkFault{From: scenario.ListSiteNodes(1), To: scenario.ListSiteNodes(0), DuplicateProbability: 1, MaxDelay: time.Minute})
}

// Each call is sent once and succeeds. Its second copy arrives after the deletion, before or after another grant with its id.
func TestDelayedCopyLeavesTheIDOfADeletedOrderReserved(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 1000)
		scenario.cluster.EventRetention = timing.MinEventRetention
		home, router, hourMillis := topology.MakeShardID(0, 0), scenario.ListSiteNodes(1)[0], time.Hour.Milliseconds()
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "old", Quantity: 1000})
		writes := slices.Repeat([]protocol.Request{
			{Operation: protocol.OperationCancel},
			{Operation: protocol.OperationRelease},
			{Operation: protocol.OperationConfirm},
			{Operation: protocol.OperationExtend, ReleaseID: "payment", TTLMillis: 2 * hourMillis},
			{Operation: protocol.OperationAmend, ReleaseID: "extra", Pool: "old", Cart: &protocol.Cart{Items: []protocol.Item{{Pool: "old", Quantity: 1}}}},
			{Operation: protocol.OperationGrant, Pool: "old", Quantity: 2, TTLMillis: hourMillis},
		}, 4)
		grantHold := func(id, pool string) {
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationGrant, ID: id, Pool: pool, Quantity: 2, TTLMillis: hourMillis})
		}
		removeFault := scenario.duplicateWithDelay()
		for index := range writes {
			if writes[index].ID = scenario.MakeShardID(home); writes[index].Quantity == 0 {
				grantHold(writes[index].ID, "old")
			}
			call := scenario.submitOnce(router, writes[index])
			scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected CodeOK", call)
		}
		removeFault()
		scenario.expectCode(protocol.CodeOK, 0, makeForcedDeletion("old"))
		if seed%2 == 1 {
			leader := scenario.GetLeader(home)
			scenario.Kill(leader)
			scenario.Start(leader)
		}
		for quantity := range int64(3) { // The refusal of each quantity is saved.
			for _, write := range writes {
				scenario.expectCode(protocol.CodeIDConflict, 0, makeGrant(write.ID, 1+quantity))
			}
			scenario.RunFor(31 * time.Second)
		}
		scenario.finish()
	})
}
