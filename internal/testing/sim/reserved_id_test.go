package sim

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

// From seed 2 the off-site copy has the order, whose line the file then omits. On seed 2 it has the deletion too.
func TestReservedIDSurvivesTheLossOfItsSite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 90)
		scenario.cluster.EventRetention = timing.MinEventRetention
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: "old", Quantity: 90})
		scenario.RunFor(witnessDelay)
		lostSite := scenario.cluster.GetOrigin("old").GetSiteIndex()
		if seed < 2 {
			scenario.Partition(scenario.ListSiteNodes(lostSite))
		}
		order := protocol.Request{Operation: protocol.OperationGrant, ID: scenario.MakeID(lostSite), Pool: "old", Quantity: 1, IsRemote: seed >= 2}
		options := makeFile(scenario.recordWrite(lostSite, order))
		if options.Lines.Pools = []disaster.PoolLine{{Name: "old", IsDeleted: true}}; seed >= 2 {
			options.Lines.Orders = nil
		}
		if seed == 2 {
			scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationDeletePool, Pool: "old", Query: &protocol.Query{Force: true}})
			scenario.RunFor(witnessDelay)
		}
		scenario.replaceSite(lostSite)
		scenario.settle(options)
		scenario.RunFor(compactionTimeout)
		scenario.expectCode(protocol.CodeGrantNotFound, 0, protocol.Request{Operation: protocol.OperationGetGrant, ID: order.ID})
		scenario.expectCode(protocol.CodeIDConflict, 0, makeGrant(order.ID, 1))
	})
}

func TestSettlementOfALostRaiseOfADeletedPoolCanBeRepeated(t *testing.T) {
	t.Parallel()
	scenario, lostSite, _ := newCutOffSite(t, 1, true)
	origin := scenario.cluster.GetOrigin(showPool)
	options := makeFile(
		scenario.recordWrite(lostSite, makeGrant(scenario.MakeHomedID(origin), 1)), // Its import saves the tombstone before the raise.
		scenario.recordWrite(lostSite, protocol.Request{Operation: protocol.OperationAdjust, ID: scenario.MakeID(lostSite), Pool: showPool, Quantity: 1}))
	options.Lines.Pools = []disaster.PoolLine{{Name: showPool, IsDeleted: true}}
	scenario.replaceSite(lostSite)
	scenario.settle(options)
	scenario.RunFor(witnessDelay)
	scenario.replaceSite(lostSite)
	scenario.settle(options)
}
