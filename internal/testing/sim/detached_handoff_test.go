package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// expectState reads an id once.
func (scenario *scenario) expectState(id string, state protocol.State, remaining int64) {
	scenario.t.Helper()
	read := scenario.submitOnce(scenario.GetLeader(scenario.getHome(id)), protocol.Request{Operation: protocol.OperationGetGrant, ID: id})
	grant := read.Response.Grant
	scenario.require(grant.State == state && grant.Remaining == remaining, "%v with grant=%+v, expected state=%d remaining=%d", read, grant, state, remaining)
}

func (scenario *scenario) expectDetachedHandoff(shard topology.ShardID, hasDetached, hadDetached bool) {
	scenario.t.Helper()
	request := protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Shard: shard, Pools: []string{showPool}}}
	counters := scenario.expectCode(protocol.CodeOK, shard.GetSiteIndex(), request).Response.Report.Pools[0]
	scenario.require(counters.HasDetachedHandoff == hasDetached && counters.HadDetachedHandoff == hadDetached,
		"counters=%+v, expected HasDetachedHandoff=%t HadDetachedHandoff=%t", counters, hasDetached, hadDetached)
}

// The home shard cannot tell whether the target has applied the handoff, and resold the unit.
func TestHandoffInFlightEndsDuringCut(t *testing.T) {
	t.Parallel()
	for bits := range 16 {
		isApplied, isExpiry, isMember, hasFailover := bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0
		t.Run(fmt.Sprintf("isApplied=%t isExpiry=%t isMember=%t hasFailover=%t", isApplied, isExpiry, isMember, hasFailover), func(t *testing.T) {
			resale := newResale(t, 1)
			homeSite, expectedState := resale.home.GetSiteIndex(), protocol.StateExpired
			if resale.home = resale.GetCluster().GetBroker(showPool, homeSite); isMember {
				resale.home = resale.findDistantShard(resale.home)
			}
			id := resale.MakeHomedID(resale.home)
			resale.expectCode(protocol.CodeOK, homeSite, makeHold(id, 1, 2*time.Second))
			resale.startRequests(5 * time.Millisecond)
			if !isExpiry {
				expectedState = protocol.StateReleased
				resale.Schedule(1200*time.Millisecond, func() { resale.submitAtHome(makeRelease(id, "", 0), nil) })
			}
			resale.waitForHandoff(isApplied)
			resale.Partition(resale.ListSiteNodes(resale.requestSite))
			resale.isStopped = true
			restartLeader := func() {
				leader := resale.GetLeader(resale.home)
				resale.Kill(leader)
				resale.RunFor(time.Second)
				resale.Start(leader)
			}
			if isApplied {
				restartLeader() // The target's response has left before the cut.
			}
			resale.expectState(id, expectedState, 0)
			if hasFailover {
				restartLeader()
			}
			resale.expectCode(protocol.CodeOK, homeSite, makeRelease(id, "", 0))
			resale.expectDetachedHandoff(resale.home, true, true)
			for siteIndex := range resale.GetCluster().Sites {
				buyer := resale.submitAtHome(makeGrant(resale.MakeID(siteIndex), 1), nil)
				resale.WaitForResponses(buyer)
				resale.require(buyer.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", buyer)
			}

			resale.Heal()
			resale.RunFor(progressDelay)
			resale.expectDetachedHandoff(resale.home, false, true)
			if len(resale.stopRequests()) == 0 {
				resale.expectCode(protocol.CodeOK, resale.requestSite, makeGrant(resale.MakeID(resale.requestSite), 1))
			}
			resale.expectCode(protocol.CodeSoldOut, resale.requestSite, makeGrant(resale.MakeID(resale.requestSite), 1))
			resale.expectUnits(1, 0)
			resale.RunFor(protocol.RecentCreditInterval)
			resale.expectDetachedHandoff(resale.home, false, false)
			resale.finish()
		})
	}
}

// The release completes when the pool's last lease ends, so no other timer or request advances the pool again.
func TestIdlePoolSettlesDetachedHandoff(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const roundTrip = 80 * time.Millisecond
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip}, 1)
		origin := scenario.GetCluster().GetOrigin(showPool)
		resale := &resale{scenario: scenario, home: origin, requestSite: 1 - origin.GetSiteIndex()}
		id := resale.grantAll(origin, 1)[0].Request.ID
		resale.RunFor(idleTime)
		resale.runArrivals(5*time.Millisecond, 5*time.Second, func() *Call {
			return resale.submitAtHome(makeGrant(resale.MakeID(resale.requestSite), 1), nil)
		})
		release := resale.submitAtHome(makeRelease(id, "", 0), nil)
		resale.waitForHandoff(false)
		resale.Partition(resale.ListSiteNodes(resale.requestSite))
		for _, node := range resale.ListSiteNodes(resale.requestSite) {
			resale.Kill(node)
		}
		resale.WaitForResponses(release)
		resale.expectDetachedHandoff(origin, true, true)
		resale.RunFor(idleTime)
		resale.Heal()
		resale.RunFor(progressDelay)
		resale.expectDetachedHandoff(origin, false, true)
		resale.expectUnits(0, 0)
	})
}

func TestIDOfHandoffInFlightIsNotFoundAfterForcedDeletion(t *testing.T) {
	resale := newResale(t, 1)
	id := resale.grantAll(resale.home, 1)[0].Request.ID
	resale.startRequests(5 * time.Millisecond)
	resale.RunFor(time.Second)
	resale.submitAtHome(makeRelease(id, "", 0), nil)
	resale.waitForHandoff(false)
	resale.Partition(resale.ListSiteNodes(resale.requestSite))
	resale.isStopped = true
	resale.submitOnce(resale.GetLeader(resale.home), makeDeletion(true))
	read := resale.submitOnce(resale.GetLeader(resale.home), protocol.Request{Operation: protocol.OperationGetGrant, ID: id})
	resale.require(read.Response.Code == protocol.CodeGrantNotFound, "%v, expected grant_not_found", read)
	resale.finish()
}

// stopBrokerDuringHandoff sells the pool's only unit at a member of broker, and stops broker while the release is handed to it.
func (scenario *scenario) stopBrokerDuringHandoff(broker topology.ShardID) (release *Call) {
	resale := &resale{scenario: scenario, home: scenario.findDistantShard(broker)}
	id := scenario.grantAll(resale.home, 1)[0].Request.ID
	scenario.expectCode(protocol.CodeSoldOut, broker.GetSiteIndex(), makeGrant(scenario.MakeHomedID(resale.home), 1))
	release = scenario.submitAtHome(makeRelease(id, "", 0), nil)
	scenario.WaitUntil("home has committed a handoff", time.Second, resale.hasHandoff)
	scenario.stopShard(broker)
	return release
}

func TestHandoffInFlightEndsWhileItsBrokerIsStopped(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{5, 5}}, 1)
	cluster := scenario.GetCluster()
	release := scenario.stopBrokerDuringHandoff(cluster.GetBroker(showPool, 1-cluster.GetOrigin(showPool).GetSiteIndex()))
	scenario.WaitForResponses(release)
	scenario.require(release.Response.Released == 1, "%v, expected released=1", release)
	scenario.expectState(release.Request.ID, protocol.StateReleased, 0)
	scenario.finish()
}
