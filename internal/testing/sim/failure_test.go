package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestStoppedLeaderIsReplaced(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	for _, test := range []struct {
		name    string
		stop    func(*Simulator, topology.NodeID)
		maxWait time.Duration
	}{
		{"kill", (*Simulator).Kill, time.Second},
		{"pause", (*Simulator).Pause, time.Second},
		{"graceful", func(simulator *Simulator, id topology.NodeID) { simulator.StopGracefully(id, func() {}) }, 100 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			var calls []*Call
			for seed := range uint64(4) {
				scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{5, 3}}, 100_000)
				broker := scenario.GetCluster().GetBroker(showPool, 0)
				stopped := scenario.GetLeader(broker)
				entries := slices.DeleteFunc(scenario.ListSiteNodes(0), func(id topology.NodeID) bool { return id == stopped })
				scenario.Schedule(drawUniform(scenario.GetRandom(), 500*time.Millisecond, time.Second), func() { test.stop(scenario.Simulator, stopped) })
				calls = append(calls, scenario.runArrivals(10*time.Millisecond, 2*time.Second, func() *Call {
					return scenario.Submit(drawElement(scenario.GetRandom(), entries), makeGrant(scenario.MakeHomedID(broker), 1), nil)
				})...)
				for _, call := range calls {
					scenario.require(call.Response.Code == protocol.CodeOK && call.GetWait() <= test.maxWait, "%v, expected a grant within %v", call, test.maxWait)
				}
				scenario.finish()
			}
			t.Logf("maxWait=%v", getWaitQuantile(calls, 1))
		})
	}
}

func TestPoolSellsOutDuringLongPause(t *testing.T) {
	t.Parallel()
	const unitCount = 1000
	scenario := newScenario(t, Config{ShardCounts: []int{4, 4, 4}}, unitCount)
	origin := scenario.GetCluster().GetOrigin(showPool)
	paused, pausedAt := scenario.GetLeader(origin), scenario.GetTime()
	scenario.Pause(paused)
	// The paused node finds these in its queue, and still believes that it holds rights for them.
	var staleCalls []*Call
	for range 10 {
		staleCalls = append(staleCalls, scenario.Submit(paused, makeGrant(scenario.MakeHomedID(origin), 1), nil))
	}
	entries := scenario.listOtherNodes([]topology.NodeID{paused})
	calls := scenario.runArrivals(10*time.Millisecond, 8*time.Second, func() *Call {
		entry := drawElement(scenario.GetRandom(), entries)
		return scenario.Submit(entry, makeGrant(scenario.MakeID(entry.GetSiteIndex()), 2), nil)
	})
	scenario.expectUnits(unitCount, 0)
	for _, call := range calls {
		scenario.require(call.IsFinal() && call.GetWait() < time.Second, "%v, expected a final response within 1s", call)
	}
	scenario.RunFor(pausedAt + time.Minute - scenario.GetTime())
	scenario.Resume(paused)
	scenario.WaitForResponses(staleCalls...)
	scenario.require(len(selectCalls(staleCalls, protocol.CodeSoldOut)) == len(staleCalls), "staleCalls=%v, expected sold_out", staleCalls)
	scenario.finish()
}

func TestStandInMovesRightsForBrokerWithoutQuorum(t *testing.T) {
	t.Parallel()
	const shardCount = 7
	scenario := newScenario(t, Config{ShardCounts: []int{shardCount, shardCount}}, 200)
	siteIndex := 1 - scenario.GetCluster().GetOrigin(showPool).GetSiteIndex()
	broker := scenario.GetCluster().GetBroker(showPool, siteIndex)
	for _, replica := range scenario.GetCluster().GetInitialReplicas(broker)[:2] {
		scenario.Crash(replica)
	}
	reachableUnits := 200 - scenario.GetFreeUnits(broker, showPool)
	home := topology.MakeShardID(siteIndex, (broker.GetIndex()+4)%shardCount)
	for range reachableUnits / 10 {
		scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(scenario.MakeHomedID(home), 10))
	}
	call := scenario.submitOnce(home.GetPreferredNode(), makeGrant(scenario.MakeHomedID(home), 10))
	scenario.require(call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", call)
	scenario.Heal()
	scenario.expectCode(protocol.CodeOK, siteIndex, call.Request)
	scenario.finish()
}

func TestLastRunningShardOfASiteTransfersItsRights(t *testing.T) {
	runSeeds(t, 11, func(t *testing.T, seed uint64) {
		const shardCount = 12
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{1, shardCount}, ReplicaCount: 1}, 2000)
		scenario.waitForQuiescence()
		home, brokerIndex := topology.MakeShardID(0, 0), scenario.GetCluster().GetBroker(showPool, 1).GetIndex()
		running := topology.MakeShardID(1, (brokerIndex+1+int(seed))%shardCount)
		for _, id := range scenario.ListSiteNodes(1) {
			if id != running.GetPreferredNode() {
				scenario.Crash(id)
			}
		}
		remoteUnits := scenario.GetFreeUnits(running, showPool)
		scenario.require(remoteUnits > 0, "shard %s has no free units", formatID(running))
		call := scenario.submitOnce(home.GetPreferredNode(), makeGrant(scenario.MakeHomedID(home), scenario.GetFreeUnits(home, showPool)+remoteUnits))
		scenario.require(call.Response.Code == protocol.CodeOK, "%v, expected ok", call)
		scenario.finish()
	})
}

func TestCutOffSitesSellTheirShares(t *testing.T) {
	t.Parallel()
	const siteCount, share = 5, 40
	scenario := newScenario(t, Config{ShardCounts: slices.Repeat([]int{3}, siteCount)}, siteCount*share)
	for siteIndex := range siteCount {
		scenario.Partition(scenario.ListSiteNodes(siteIndex))
	}
	for siteIndex := range siteCount {
		for range share / 4 {
			scenario.expectCode(protocol.CodeOK, siteIndex, makeGrant(scenario.MakeID(siteIndex), 4))
		}
		call := scenario.submitOnce(scenario.drawSiteNode(siteIndex), makeGrant(scenario.MakeID(siteIndex), 1))
		scenario.require(call.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", call)
	}
	scenario.finish()
}

func TestShardThatLostEveryCopyHalts(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			scenario := newScenario(t, Config{ShardCounts: []int{7, 3}, ReplicaCount: replicaCount}, 1000)
			lost := topology.MakeShardID(0, (scenario.GetCluster().GetBroker(showPool, 0).GetIndex()+3)%7)
			grant := scenario.expectCode(protocol.CodeOK, 0, makeGrant(scenario.MakeHomedID(lost), 100))
			scenario.waitForQuiescence()

			scenario.DeclareLost(lost)
			replicas := scenario.GetCluster().GetInitialReplicas(lost)
			for _, replica := range replicas {
				scenario.WipeDisk(replica)
			}
			for _, replica := range replicas {
				scenario.Start(replica)
			}
			scenario.pollUntil("the shard reports that it has halted", 5*time.Second, func() bool {
				return slices.ContainsFunc(scenario.GetStatus(lost.GetPreferredNode()).Replicas, func(status protocol.ReplicaStatus) bool {
					return status.Shard == lost && strings.HasPrefix(status.Problem, "halted")
				})
			})
			var neighbors []topology.ShardID
			if replicaCount > 1 { // Two other shards have lost two disks each.
				neighbors = []topology.ShardID{topology.MakeShardID(0, (lost.GetIndex()+6)%7), topology.MakeShardID(0, (lost.GetIndex()+1)%7)}
			}
			reachableUnits := scenario.GetTotals(showPool).Free
			for _, id := range append(neighbors, lost) {
				reachableUnits -= scenario.GetFreeUnits(id, showPool)
			}
			_, err := scenario.Recover(disaster.RecoverOptions{Shards: neighbors})
			scenario.require(err == nil, "recover: %v", err)
			scenario.pollUntil("the halted shard's leader is ready", 10*time.Second, scenario.nodes[lost.GetPreferredNode()].isReady)
			// The last of these spares takes its readiness from the halted shard.
			for range lost.GetIndex() + 1 {
				scenario.AddSpare(0)
			}
			scenario.WaitUntilReady()
			retry := scenario.submitOnce(scenario.drawSiteNode(0), grant.Request)
			scenario.require(retry.Response.Code == protocol.CodeHomeUnreachable, "%v, expected home_unreachable", retry)

			scenario.expectCode(protocol.CodeOK, 1, makeGrant(scenario.MakeID(1), reachableUnits))
			excess := scenario.submitOnce(scenario.drawSiteNode(1), makeGrant(scenario.MakeID(1), 1))
			scenario.CheckHistory()
			scenario.require(excess.Response.Code == protocol.CodeRightsUnreachable, "%v, expected rights_unreachable", excess)
		})
	}
}

func TestThousandNodes(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	simulator := New(Config{Seed: *firstSeed, ShardCounts: slices.Repeat([]int{200}, 5), Trace: openTrace(t)})
	plan := drawPlan(simulator.GetRandom(), simulator.config)
	plan.arrivalInterval, plan.faultInterval, plan.faultDuration = 2*time.Millisecond, 100*time.Millisecond, 3*time.Second
	plan.hasEarlyFaults, plan.hasOutage = false, false
	simulator.runRandomized(&plan)
	if err := simulator.GetError(); err != nil {
		t.Fatal(err)
	}
	t.Logf("simulated time=%v\n%v", simulator.GetTime(), simulator.GetStatistics())
}

func TestLongLinkIsNotOverload(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3, 3}, MinRoundTrip: 600 * time.Millisecond, MaxRoundTrip: 601 * time.Millisecond}, 1_000_000)
	calls := scenario.runArrivals(time.Millisecond, 2*time.Second, func() *Call {
		return scenario.Submit(scenario.ListSiteNodes(0)[0], makeGrant(scenario.MakeHomedID(topology.MakeShardID(1, 0)), 1), nil)
	})
	grantCount := len(selectCalls(calls, protocol.CodeOK))
	scenario.require(grantCount == len(calls), "grantCount=%d, expected %d", grantCount, len(calls))
	scenario.finish()
}
