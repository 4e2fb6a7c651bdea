package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const absentPool = "absent"

// selectRemoteMember returns a shard that is not a broker of showPool, in another site than its origin.
func (scenario *scenario) selectRemoteMember() topology.ShardID {
	cluster := scenario.GetCluster()
	siteIndex := (cluster.GetOrigin(showPool).GetSiteIndex() + 1) % len(cluster.Sites)
	return topology.MakeShardID(siteIndex, (cluster.GetBroker(showPool, siteIndex).GetIndex()+1)%cluster.Sites[siteIndex].ShardCount)
}

// expectAdjustment adjusts showPool with a new id of the given home shard.
func (scenario *scenario) expectAdjustment(expected protocol.Code, home topology.ShardID, delta int64) {
	scenario.t.Helper()
	scenario.expectCode(expected, home.GetSiteIndex(), makeAdjustment(scenario.MakeHomedID(home), delta))
}

func (scenario *scenario) expectLimit(expected int64) {
	scenario.t.Helper()
	limit := scenario.GetTotals(showPool).Limit
	scenario.require(limit == expected, "limit=%d, expected %d", limit, expected)
}

func TestRejectedAdjustmentLeavesItsIDToOtherParameters(t *testing.T) {
	scenario := newCheckout(t, 100)
	const deletedPool = "deleted"
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: deletedPool})
	scenario.expectCode(protocol.CodeOK, 0, protocol.Request{Operation: protocol.OperationDeletePool, Pool: deletedPool, Query: &protocol.Query{Force: true}})
	limit := int64(100)
	for _, rejection := range []struct {
		pool  string
		delta int64
		code  protocol.Code
	}{
		{absentPool, 5, protocol.CodePoolNotFound}, {absentPool, -5, protocol.CodePoolNotFound},
		{deletedPool, 5, protocol.CodePoolNotFound}, {showPool, protocol.MaxUnits, protocol.CodeLimitTooLarge},
	} {
		for _, home := range scenario.GetCluster().ListShards() {
			id := scenario.MakeHomedID(home)
			rejected := protocol.Request{Operation: protocol.OperationAdjust, ID: id, Pool: rejection.pool, Quantity: rejection.delta}
			scenario.expectCode(rejection.code, 0, rejected)
			scenario.expectCode(rejection.code, 1, rejected)
			for _, isReplay := range []bool{false, true} {
				raise := scenario.expectCode(protocol.CodeOK, 2, makeAdjustment(id, 5))
				scenario.require(raise.Response.Replayed == isReplay, "%v, expected replayed=%t", raise, isReplay)
			}
			scenario.require(scenario.expectCode(rejection.code, 0, rejected).Response.Replayed, "the refusal of %+v is no replay", rejected)
			limit += 5
			scenario.expectLimit(limit)
		}
	}
	scenario.finish()
}

func TestOverlappingRepeatOfARefusedRaiseIsAReplay(t *testing.T) {
	scenario := newCheckout(t, 100)
	for _, pool := range []string{absentPool, showPool} {
		for _, home := range scenario.GetCluster().ListShards() {
			raise := protocol.Request{Operation: protocol.OperationAdjust, ID: scenario.MakeHomedID(home), Pool: pool, Quantity: protocol.MaxUnits}
			first, second := scenario.SubmitUntilFinal(0, raise, nil), scenario.SubmitUntilFinal(1, raise, nil)
			scenario.WaitForResponses(first, second)
			scenario.require(first.Response.Code != protocol.CodeOK && first.Response.Code == second.Response.Code, "%v and %v, expected one refusal", first, second)
			scenario.require(first.Response.Replayed != second.Response.Replayed, "%v and %v, expected one replay", first, second)
		}
	}
	scenario.finish()
}

// Each id is sent as a raise of a pool that is being created, and as a raise of another pool.
func TestRaiseTakesEffectOnceWhileItsRejectionRacesRetries(t *testing.T) {
	t.Parallel()
	const idCount, duration = 12, 2 * time.Second
	for seed := range longtest.SampleSeeds(30) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}}, 0)
		random, latePool := scenario.GetRandom(), fmt.Sprint("late-", seed)
		nodes := append(scenario.ListSiteNodes(0), scenario.ListSiteNodes(1)...)
		scenario.AddLinkFault(LinkFault{
			From: nodes, To: nodes, LossProbability: 0.01, DuplicateProbability: 0.3, DelayProbability: 0.05, MaxDelay: 600 * time.Millisecond,
		})
		var calls []*Call
		scheduleCall := func(delay time.Duration, request protocol.Request) {
			scenario.Schedule(delay, func() { calls = append(calls, scenario.SubmitUntilFinal(scenario.drawSite(), request, nil)) })
		}
		scheduleCall(duration/2, protocol.Request{Operation: protocol.OperationCreatePool, Pool: latePool})
		for index := range idCount {
			// Each id has its own bit in the limits.
			raise := makeAdjustment(scenario.MakeBareID(), 1<<index)
			scheduleCall(drawUniform(random, duration/2, duration), raise)
			raise.Pool = latePool
			for range 4 {
				scheduleCall(drawUniform(random, 0, duration), raise)
			}
		}
		scenario.Schedule(drawUniform(random, 0, duration), func() { scenario.Crash(scenario.drawSiteNode(scenario.drawSite())) })
		scenario.RunFor(duration)
		scenario.Heal()
		scenario.WaitForResponses(calls...)
		scenario.RunFor(time.Second)
		acknowledged := map[string]int64{}
		for _, call := range selectCalls(calls, protocol.CodeOK) {
			acknowledged[call.Request.Pool] |= call.Request.Quantity
		}
		scenario.require(acknowledged[showPool]&acknowledged[latePool] == 0, "acknowledged=%v: an id has raised both pools", acknowledged)
		for _, pool := range []string{showPool, latePool} {
			limit := scenario.GetTotals(pool).Limit
			scenario.require(limit == acknowledged[pool], "pool=%q has limit=%b, expected %b", pool, limit, acknowledged[pool])
		}
	}
}

func TestMaxLimitCountsDecreasesAtOtherShards(t *testing.T) {
	scenario := newCheckout(t, protocol.MaxUnits)
	origin, member := scenario.GetCluster().GetOrigin(showPool), scenario.selectRemoteMember()
	scenario.expectAdjustment(protocol.CodeOK, member, -1)
	scenario.expectAdjustment(protocol.CodeOK, origin, 1)
	scenario.expectAdjustment(protocol.CodeLimitTooLarge, origin, 1)

	heal := scenario.Partition(scenario.ListSiteNodes(member.GetSiteIndex()))
	scenario.expectAdjustment(protocol.CodeOK, member, -2)
	raise := makeAdjustment(scenario.MakeHomedID(origin), 2)
	call := scenario.submitOnce(scenario.GetLeader(origin), raise)
	scenario.require(call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", call)
	heal()
	scenario.expectCode(protocol.CodeOK, 0, raise)
	scenario.expectLimit(protocol.MaxUnits)
	scenario.finish()
}

func TestAlternatingAdjustmentsDoNotOverflow(t *testing.T) {
	t.Parallel()
	// The raises add up to more than 2^64, and so do the decreases.
	const cycleCount, delta = 2100, protocol.MaxUnits - 10
	scenario := newScenario(t, Config{ShardCounts: []int{1, 1}, ReplicaCount: 1}, 10)
	origin, member := scenario.GetCluster().GetOrigin(showPool), scenario.selectRemoteMember()
	for cycle := 1; cycle <= cycleCount; cycle++ {
		scenario.expectAdjustment(protocol.CodeOK, origin, delta)
		scenario.expectAdjustment(protocol.CodeOK, member, -delta)
		if cycle%300 == 0 {
			// Without the member's floor, the bound is the origin's counter alone.
			scenario.RunFor(3 * time.Second)
			heal := scenario.Partition(scenario.ListSiteNodes(member.GetSiteIndex()))
			scenario.expectCode(protocol.CodeSoldOut, origin.GetSiteIndex(), makeGrant(scenario.MakeHomedID(origin), 11))
			heal()
		}
	}
	scenario.expectLimit(10)
	scenario.finish()
}

// expectKnownLimit reads each of shards, which must all have had rights.
func (scenario *scenario) expectKnownLimit(expected int64, shards ...topology.ShardID) {
	scenario.t.Helper()
	for _, shard := range shards {
		read := scenario.expectCode(protocol.CodeOK, shard.GetSiteIndex(), protocol.Request{
			Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: shard, Pools: []string{showPool}},
		})
		known := read.Response.Report.Pools[0].KnownLimit
		scenario.require(known.GetLimit() == expected, "shard %s has knownLimit=%+v, expected %d", formatID(shard), known, expected)
	}
}

func TestEveryShardLearnsTheLimit(t *testing.T) {
	scenario := newCheckout(t, 60_000)
	cluster, member := scenario.GetCluster(), scenario.selectRemoteMember()
	origin := cluster.GetOrigin(showPool)
	scenario.RunFor(time.Second)
	scenario.expectKnownLimit(60_000, cluster.ListShards()...)
	scenario.expectAdjustment(protocol.CodeOK, member, 5000)
	scenario.expectAdjustment(protocol.CodeOK, member, -300)
	scenario.RunFor(300 * time.Millisecond)
	scenario.expectKnownLimit(64_700, cluster.ListShards()...)

	heal := scenario.Partition(scenario.ListSiteNodes(origin.GetSiteIndex()))
	scenario.expectAdjustment(protocol.CodeOK, member, -20)
	scenario.expectAdjustment(protocol.CodeOK, origin, -1)
	scenario.Crash(scenario.GetLeader(origin))
	scenario.Crash(scenario.GetLeader(member))
	scenario.RunFor(15 * time.Second)
	scenario.expectKnownLimit(64_680, member)
	scenario.expectKnownLimit(64_699, origin)
	heal()
	scenario.RunFor(progressDelay)
	scenario.expectKnownLimit(64_679, cluster.ListShards()...)
	scenario.finish()
}

// A decrease outside the origin does not raise its shard's count, so a match would break the floor.
func TestDecreaseIsNoMatchForRelease(t *testing.T) {
	scenario := newCheckout(t, 10)
	member := scenario.selectRemoteMember()
	siteIndex, id := member.GetSiteIndex(), scenario.MakeHomedID(member)
	scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(id, 10))
	scenario.expectCode(protocol.CodeSoldOut, siteIndex, makeGrant(scenario.MakeHomedID(member), 1))
	leader := scenario.GetLeader(member)
	scenario.WaitForResponses(scenario.Submit(leader, makeRelease(id, "refund", 4), nil),
		scenario.Submit(leader, makeAdjustment(scenario.MakeHomedID(member), -4), nil))
	matchedCount := scenario.GetStatus(leader).Counters.MatchedReleases
	scenario.require(matchedCount == 0, "matchedCount=%d, expected 0", matchedCount)
	scenario.finish()
}

func TestCreditIsRecentAfterATransferOrALeaderChange(t *testing.T) {
	scenario := newCheckout(t, 60_000)
	member := scenario.selectRemoteMember()
	expectRecentCredit := func(expected bool) {
		t.Helper()
		counters := scenario.expectCode(protocol.CodeOK, member.GetSiteIndex(), protocol.Request{
			Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: member, Pools: []string{showPool}},
		}).Response.Report.Pools[0]
		scenario.require(counters.HasRecentCredit == expected, "counters=%+v, expected HasRecentCredit=%t", counters, expected)
	}
	scenario.RunFor(time.Minute)
	expectRecentCredit(false)
	scenario.expectAdjustment(protocol.CodeOK, member, -50_000)
	expectRecentCredit(true)
	scenario.RunFor(time.Minute)
	expectRecentCredit(false)
	scenario.Crash(scenario.GetLeader(member))
	expectRecentCredit(true)
}
