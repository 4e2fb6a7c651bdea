package sim

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// idleTime is longer than a node keeps its evidence about an unused route.
const idleTime = 12 * time.Second

// stopShard crashes two of a shard's three voters.
func (scenario *scenario) stopShard(id topology.ShardID) {
	for _, replica := range scenario.GetCluster().GetInitialReplicas(id)[:2] {
		scenario.Crash(replica)
	}
}

// findDistantShard returns a shard of id's site that keeps its quorum and its leader after stopShard(id).
func (scenario *scenario) findDistantShard(id topology.ShardID) topology.ShardID {
	return topology.MakeShardID(id.GetSiteIndex(), (id.GetIndex()+2)%scenario.GetCluster().Sites[id.GetSiteIndex()].ShardCount)
}

// newReportedHold sells out a pool with one hold at a member outside the origin's site, whose broker has its count.
func newReportedHold(t *testing.T, ttl time.Duration) (scenario *scenario, id string, broker topology.ShardID) {
	t.Parallel()
	scenario = newScenario(t, Config{ShardCounts: []int{5, 5}}, 10)
	siteIndex := 1 - scenario.GetCluster().GetOrigin(showPool).GetSiteIndex()
	broker = scenario.GetCluster().GetBroker(showPool, siteIndex)
	home := scenario.findDistantShard(broker)
	id = scenario.MakeHomedID(home)
	scenario.expectCode(protocol.CodeOK, siteIndex, makeHold(id, 10, ttl))
	scenario.expectCode(protocol.CodeSoldOut, siteIndex, makeGrant(scenario.MakeHomedID(home), 1))
	scenario.RunFor(2 * time.Second)
	return scenario, id, broker
}

func TestExpiryIsNotHandedToLongStoppedBroker(t *testing.T) {
	scenario, _, broker := newReportedHold(t, idleTime+3*time.Second)
	scenario.stopShard(broker)
	scenario.RunFor(idleTime + 4*time.Second)
	scenario.expectUnits(0, 0)
	scenario.finish()
}

// A release that no reachable shard can apply has had no effect, so its id can be read.
func TestReadPassesReleaseThatHasNoTarget(t *testing.T) {
	scenario, id, broker := newReportedHold(t, time.Hour)
	scenario.stopShard(broker)
	scenario.Partition(scenario.ListSiteNodes(broker.GetSiteIndex()))
	scenario.RunFor(idleTime)
	scenario.submitAtHome(makeRelease(id, "", 0), nil)
	scenario.RunFor(time.Second)
	read := scenario.submitAtHome(protocol.Request{Operation: protocol.OperationGetGrant, ID: id}, nil)
	scenario.WaitForResponses(read)
	scenario.require(read.Response.Code == protocol.CodeOK && read.Response.Grant.Remaining == 10, "%v, expected remaining=10", read)
	scenario.finish()
}

func TestNewUnitsAreNotSentToLongStoppedShard(t *testing.T) {
	t.Parallel()
	const limit = 10_000
	scenario := newEmptyScenario(t, Config{ShardCounts: []int{5}})
	origin := scenario.GetCluster().GetOrigin(showPool)
	scenario.stopShard(scenario.findDistantShard(origin))
	for _, request := range []protocol.Request{
		{Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: limit}, makeAdjustment(scenario.MakeHomedID(origin), limit),
	} {
		scenario.RunFor(idleTime)
		scenario.expectCode(protocol.CodeOK, 0, request)
		call := scenario.submitAtHome(makeGrant(scenario.MakeHomedID(origin), limit), nil)
		scenario.WaitForResponses(call)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant of all new units", call)
	}
	scenario.finish()
}

func TestEstimateFromBeforeReleaseRefusesNothing(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3, 3}}, 30)
	scenario.waitForQuiescence()
	scenario.Partition(scenario.ListSiteNodes(2))
	broker, member := scenario.GetCluster().GetBroker(showPool, 0), scenario.GetCluster().GetPoolShard(showPool, 0, 1)
	grantID := scenario.MakeHomedID(broker)
	scenario.expectCode(protocol.CodeOK, 0, makeGrant(grantID, 20))
	for _, releaseID := range []string{"first", "second", "third"} {
		refused := scenario.submitOnce(scenario.GetLeader(member), makeGrant(scenario.MakeHomedID(member), 1))
		scenario.require(refused.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", refused)
		scenario.expectCode(protocol.CodeOK, 0, makeRelease(grantID, releaseID, 1))
		call := scenario.submitOnce(scenario.GetLeader(member), makeGrant(scenario.MakeHomedID(member), 1))
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected the released unit", call)
	}
	scenario.finish()
}

// The units of a fallback broker's members count for a request in another site.
func TestRequestIsGatheredThroughFallbackBroker(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		const duration = 5 * time.Second
		scenario := newEmptyScenario(t, Config{Seed: seed, ShardCounts: []int{2, 3}, ReplicaCount: 1, MaxRoundTrip: 300 * time.Millisecond})
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
			Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 60_000, Query: &protocol.Query{SiteWeights: []int64{0, 1}},
		})
		scenario.waitForQuiescence()
		cluster, random := scenario.GetCluster(), scenario.GetRandom()
		scenario.Kill(cluster.GetBroker(showPool, 1).GetPreferredNode())
		makeID := scenario.drawIDSource(0)
		scenario.scheduleArrivals(5*time.Millisecond, duration, func() { scenario.submitAtHome(makeGrant(makeID(), 2), nil) })
		scenario.RunFor(duration / 2)
		call := scenario.submitAtHome(makeGrant(scenario.drawIDSource(0)(), drawUniform[int64](random, 5000, 17_000)), nil)
		scenario.RunFor(duration)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant", call)
		scenario.finish()
	})
}

// Beside a fallback broker too, a request that the reachable units cannot cover gets no priority.
func TestExcessiveRequestsBesideFallbackBrokerBlockNobody(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const limit, duration, maxMedianWait = 6000, 8 * time.Second, 300 * time.Millisecond
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{4, 4, 4}, ReplicaCount: 1}, limit)
		scenario.waitForQuiescence()
		cluster, random := scenario.GetCluster(), scenario.GetRandom()
		scenario.Kill(cluster.GetBroker(showPool, 2).GetPreferredNode())
		home := cluster.GetPoolShard(showPool, 0, int(seed%2))
		scenario.scheduleArrivals(70*time.Millisecond, duration, func() { scenario.submitAtHome(makeGrant(scenario.MakeShardID(home), limit-100), nil) })
		scenario.RunFor(2 * time.Second)
		calls := scenario.runArrivals(100*time.Millisecond, duration-3*time.Second, func() *Call {
			return scenario.submitAtHome(makeGrant(scenario.MakeID(random.IntN(2)), 1), nil)
		})
		grantCount, medianWait := len(selectCalls(calls, protocol.CodeOK)), getWaitQuantile(calls, 0.5)
		scenario.require(grantCount == len(calls) && medianWait < maxMedianWait,
			"grantCount=%d of %d with medianWait=%v, expected all with under %v", grantCount, len(calls), medianWait, maxMedianWait)
		scenario.finish()
	})
}

// Excessive requests at the members of all sites must neither hide the units nor keep them moving.
func TestExcessiveRequestsInFallbackSiteHideNoUnits(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const limit, duration, maxMedianWait = 6000, 8 * time.Second, 300 * time.Millisecond
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{6, 6, 6}, ReplicaCount: 1}, limit)
		scenario.waitForQuiescence()
		cluster, random := scenario.GetCluster(), scenario.GetRandom()
		scenario.Kill(cluster.GetBroker(showPool, 2).GetPreferredNode())
		scenario.scheduleArrivals(70*time.Millisecond, duration, func() {
			scenario.submitAtHome(makeGrant(scenario.MakeShardID(cluster.GetPoolShard(showPool, scenario.drawSite(), drawUniform(random, 1, 5))), limit-100), nil)
		})
		scenario.RunFor(2 * time.Second)
		calls := scenario.runArrivals(50*time.Millisecond, duration-3*time.Second, func() *Call {
			return scenario.submitAtHome(makeGrant(scenario.MakeID(random.IntN(2)), 1), nil)
		})
		for _, call := range calls {
			scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant", call)
		}
		medianWait := getWaitQuantile(calls, 0.5)
		scenario.require(medianWait < maxMedianWait, "medianWait=%v, expected under %v", medianWait, maxMedianWait)
		scenario.finish()
	})
}

// A large request gets priority over the small ones in a fallback broker's own site.
func TestLargeRequestInFallbackSiteIsGranted(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		const duration = 5 * time.Second
		scenario := newEmptyScenario(t, Config{Seed: seed, ShardCounts: []int{2, 3}, ReplicaCount: 1})
		scenario.expectCode(protocol.CodeOK, 0, protocol.Request{
			Operation: protocol.OperationCreatePool, Pool: showPool, Quantity: 60_000, Query: &protocol.Query{SiteWeights: []int64{0, 1}},
		})
		scenario.waitForQuiescence()
		cluster := scenario.GetCluster()
		scenario.Kill(cluster.GetBroker(showPool, 1).GetPreferredNode())
		home := cluster.GetPoolShard(showPool, 1, 1+int(seed%2))
		scenario.scheduleArrivals(time.Millisecond, duration, func() {
			scenario.submitAtHome(makeGrant(scenario.MakeShardID(cluster.GetPoolShard(showPool, 1, 1)), 1), nil)
		})
		scenario.RunFor(duration / 2)
		call := scenario.submitAtHome(makeGrant(scenario.MakeShardID(home), 12_000), nil)
		scenario.RunFor(duration)
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected a grant", call)
	})
}
