package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// TestFailoverWaits cuts the power of a hot pool's broker. Nothing closes its connections, so only timeouts reveal that.
func TestFailoverWaits(t *testing.T) {
	const maxWait, roundTrip = 500 * time.Millisecond, 150 * time.Millisecond
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		config := Config{Seed: seed, ShardCounts: []int{10, 3, 3, 3, 3}, MinRoundTrip: roundTrip, MaxRoundTrip: roundTrip, DiskLatency: 3 * time.Millisecond}
		scenario := newScenario(t, config, 24000)
		broker := scenario.cluster.GetBroker(showPool, 0)
		failedNode := scenario.GetLeader(broker)
		scenario.runArrivals(5*time.Millisecond, 10*time.Second, func() *Call { return scenario.submitWrite(broker) })
		var failedAt, electedAt time.Duration
		var pollLeader func()
		pollLeader = func() {
			if electedAt = scenario.GetTime(); !scenario.hasLeadership(broker) {
				scenario.Schedule(time.Millisecond, pollLeader)
			}
		}
		scenario.Schedule(drawUniform(scenario.random, 0, 2*time.Second), func() {
			scenario.Crash(failedNode)
			failedAt = scenario.GetTime()
			pollLeader()
		})
		callsByKind := map[string][]*Call{}
		scenario.runArrivals(500*time.Microsecond, 3*time.Second, func() *Call {
			id, kind, siteIndex := scenario.MakeID(0), "member", 0
			if drawBool(scenario.random, 0.01) {
				id, kind, siteIndex = scenario.MakeHomedID(broker), "remote", 1
			} else if scenario.getHome(id) == broker {
				kind = "home"
			}
			running := slices.DeleteFunc(scenario.ListSiteNodes(siteIndex), func(node topology.NodeID) bool { return node == failedNode })
			call := scenario.Submit(drawElement(scenario.random, running), makeGrant(id, 3), nil)
			callsByKind[kind] = append(callsByKind[kind], call)
			return call
		})
		getLongestWait := func(kind string) time.Duration {
			scenario.require(len(selectCalls(callsByKind[kind], protocol.CodeOK)) == len(callsByKind[kind]), "a call of kind=%s has failed", kind)
			return getWaitQuantile(callsByKind[kind], 1)
		}
		home, member, remote := getLongestWait("home"), getLongestWait("member"), getLongestWait("remote")
		t.Logf("milliseconds: election=%d home=%d member=%d remote=%d", (electedAt - failedAt).Milliseconds(), home.Milliseconds(), member.Milliseconds(), remote.Milliseconds())
		scenario.require(max(home, member, remote) <= maxWait, "expected at most maxWait=%v", maxWait)
	})
}

func TestLeaderWithHungDiskIsReplacedWithinOneSecond(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		scenario, interval := newSlownessScenario(t, seed, 3), []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, time.Second}[seed]
		scenario.runHashedGrantsAtInterval(interval, 2*time.Second)
		scenario.HangDisk(0)
		for _, call := range scenario.runHashedGrantsAtInterval(interval, 8*time.Second) {
			scenario.require(call.Response.Code == protocol.CodeOK && call.GetWait() <= time.Second, "%v, expected a grant within 1 s", call)
		}
		scenario.require(!scenario.isLeader(0), "the node with the hung disk still leads")
	})
}
