package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/timing"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// These tests detect the failpoints of package core. Most of their assertions are the simulator's own checks.

func TestReleaseWaitsForAHolderBehindACut(t *testing.T) {
	// The seeds make each shard of the other site the holder.
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		sale := newLeasedSellOut(t, seed)
		sale.Partition(sale.ListSiteNodes(sale.origin.GetSiteIndex()))
		sale.releaseGrant()
		sale.requireNoRefusalAtHolder()
		sale.finish()
	})
}

func TestReleaseRaisesTheBoundOfEveryShard(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		sale := newLeasedSellOut(t, seed)
		sale.releaseGrant()
		sale.expectCode(protocol.CodeOK, sale.holder.GetSiteIndex(), makeGrant(sale.MakeHomedID(sale.holder), 1))
		sale.finish()
	})
}

func TestUnitsLeaveOnlyAfterTheirDebitCommits(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}}, 10)
	origin := scenario.GetCluster().GetOrigin(showPool)
	for _, node := range scenario.ListSiteNodes(origin.GetSiteIndex()) {
		scenario.SetDiskLatency(node, 150*time.Millisecond)
	}
	scenario.expectCode(protocol.CodeOK, 1-origin.GetSiteIndex(), makeGrant(scenario.MakeID(1-origin.GetSiteIndex()), 10))
	scenario.finish()
}

func TestSmallerCartDoesNotMatchTheReleaseOfALargerOne(t *testing.T) {
	t.Parallel()
	const firstPool, secondPool = "first", "second"
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{3, 3}})
	scenario.createPoolAt(0, firstPool, 1)
	scenario.createPoolAt(0, secondPool, 2)
	home, holder := scenario.GetCluster().GetBroker(firstPool, 0), scenario.GetCluster().GetBroker(secondPool, 1)
	makeSmallCart := func(home topology.ShardID) protocol.Request {
		return makeCart(scenario.MakeShardID(home), 0, 1, firstPool, secondPool)
	}
	submitGrantAtHolder := func(pool string) *Call {
		request := makeGrant(scenario.MakeShardID(holder), 1)
		request.Pool = pool
		return scenario.Submit(scenario.GetLeader(holder), request, nil)
	}
	large := makeSmallCart(home)
	large.Cart.Items[1].Quantity = 2
	scenario.expectCode(protocol.CodeOK, 0, large)
	scenario.WaitForResponses(submitGrantAtHolder(firstPool), submitGrantAtHolder(secondPool))
	// These refusals make the release wait for a match.
	for range 20 {
		scenario.expectCode(protocol.CodeSoldOut, 0, makeSmallCart(home))
	}

	scenario.Partition(scenario.ListSiteNodes(0))
	release := scenario.Submit(scenario.GetLeader(home), makeRelease(large.ID, "", 0), nil)
	scenario.RunFor(5 * time.Millisecond)
	scenario.Submit(scenario.GetLeader(home), makeSmallCart(home), nil)
	scenario.WaitForResponses(release)
	scenario.require(release.Response.Code == protocol.CodeOK, "%v, expected ok", release)
	attempt := submitGrantAtHolder(secondPool)
	scenario.WaitForResponses(attempt)
	scenario.require(attempt.Response.Code.IsRetryable(), "%v, expected a retryable code", attempt)
	scenario.finish()
}

func TestFrozenOriginProvesNoSellOutAfterALostRelease(t *testing.T) {
	t.Parallel()
	const shardCount = 5
	scenario := newScenario(t, Config{Seed: 1, ShardCounts: []int{shardCount, shardCount}}, 1)
	origin := scenario.GetCluster().GetOrigin(showPool)
	siteIndex, order := origin.GetSiteIndex(), makeGrant(scenario.MakeShardID(origin), 1)
	scenario.expectCode(protocol.CodeOK, siteIndex, order)
	scenario.RunFor(witnessDelay + 2*timing.LeaseDuration)
	lost := []topology.NodeID{topology.NodeID(origin), topology.NodeID(topology.MakeShardID(siteIndex, (origin.GetIndex()+1)%shardCount))}
	heal := scenario.Partition(lost)
	release := scenario.submitOnce(lost[0], makeRelease(order.ID, "", 0))
	scenario.require(release.Response.Code == protocol.CodeOK, "%v, expected ok from two voters", release)
	scenario.Destroy(lost...)
	heal()
	scenario.startNodes(lost)
	scenario.RunFor(witnessDelay)
	scenario.recoverSite(siteIndex)

	scenario.expectUnavailable(scenario.ListSiteNodes(1 - siteIndex)[0], makeGrant(scenario.MakeID(1-siteIndex), 1))
	scenario.settleFromHistory()
	scenario.expectCode(protocol.CodeOK, 1-siteIndex, makeGrant(scenario.MakeID(1-siteIndex), 1))
	scenario.finish()
}

func TestTotalsInFlightDoNotReachADeletedPool(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3, 3}}, 200)
		scenario.Schedule(300*time.Millisecond, func() {
			scenario.SubmitUntilFinal(0, protocol.Request{Operation: protocol.OperationDeletePool, Pool: showPool, Query: &protocol.Query{Force: true}}, nil)
		})
		siteIndex := (scenario.GetCluster().GetOrigin(showPool).GetSiteIndex() + 1) % 3
		calls := scenario.runArrivals(4*time.Millisecond, time.Second, func() *Call {
			return scenario.SubmitUntilFinal(siteIndex, makeGrant(scenario.MakeID(siteIndex), 1), nil)
		})
		last := calls[len(calls)-1]
		scenario.require(last.Response.Code == protocol.CodePoolNotFound, "%v, expected pool_not_found", last)
		scenario.finish()
	})
}

func TestUnitsArriveAfterTheirReceiverLosesAnUncommittedCredit(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 2)
		origin := scenario.GetCluster().GetOrigin(showPool)
		receiver := scenario.GetCluster().GetBroker(showPool, 1-origin.GetSiteIndex())
		scenario.RunFor(time.Second)
		leader := scenario.GetLeader(receiver)
		followers := slices.DeleteFunc(scenario.ListSiteNodes(receiver.GetSiteIndex()), func(node topology.NodeID) bool { return node == leader })
		scenario.expectCode(protocol.CodeOK, origin.GetSiteIndex(), makeAdjustment(scenario.MakeShardID(origin), 20))
		scenario.WaitUntil("the debit", time.Second, func() bool { return scenario.GetFreeUnits(origin, showPool) == 11 })
		heal := scenario.Cut([]topology.NodeID{leader}, followers)
		scenario.RunFor(250 * time.Millisecond)
		scenario.Crash(leader)
		heal()
		scenario.RunFor(10 * time.Second)
		freeUnits := scenario.GetFreeUnits(receiver, showPool)
		scenario.require(freeUnits == 11, "freeUnits=%d at the receiver, expected 11", freeUnits)
		scenario.finish()
	})
}
