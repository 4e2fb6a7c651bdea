package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var slownessSeedCount = flag.Uint64("slowness-seed-count", 2, "number of seeds of each test of slow nodes")

// newSlownessScenario returns a site whose shards all hold enough units.
func newSlownessScenario(t *testing.T, seed uint64, nodeCount int) *scenario {
	scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{nodeCount}}, 1e9)
	scenario.RunFor(time.Second)
	return scenario
}

// runHashedGrants sends each shard's leader 200 grants a second.
func (scenario *scenario) runHashedGrants(duration time.Duration) []*Call {
	return scenario.runHashedGrantsAtInterval(5*time.Millisecond, duration)
}

func (scenario *scenario) runHashedGrantsAtInterval(shardInterval, duration time.Duration) []*Call {
	return scenario.runArrivals(shardInterval/time.Duration(scenario.config.ShardCounts[0]), duration, func() *Call {
		id := scenario.MakeID(0)
		return scenario.Submit(scenario.GetLeader(scenario.getHome(id)), makeGrant(id, 1), nil)
	})
}

func (scenario *scenario) countElections() uint64 { return scenario.GetStatistics()["event: election"] }

func (scenario *scenario) isLeader(id topology.NodeID) bool {
	return slices.ContainsFunc(scenario.cluster.ListShards(), func(shard topology.ShardID) bool { return scenario.GetLeader(shard) == id })
}

type slowdown func(*scenario, topology.NodeID)

func makeCPUSlowdown(stopDuration, runDuration time.Duration) slowdown {
	return func(scenario *scenario, id topology.NodeID) { scenario.SetCPUStalls(id, stopDuration, runDuration) }
}

// makeRandomSlowdown stops a node for exponentially distributed times, as CPU steal or an overloaded event loop does.
func makeRandomSlowdown(meanStop, meanRun time.Duration) slowdown {
	var slowDown slowdown
	slowDown = func(scenario *scenario, id topology.NodeID) {
		stopDuration := drawExponential(scenario.random, meanStop)
		scenario.SetCPUStalls(id, stopDuration, time.Hour)
		scenario.Schedule(stopDuration+drawExponential(scenario.random, meanRun), func() { slowDown(scenario, id) })
	}
	return slowDown
}

func listSlowdowns() map[string]slowdown {
	slowdowns := map[string]slowdown{}
	for _, millis := range []time.Duration{20, 50, 100, 200, 300, 450} {
		slowdowns[fmt.Sprint("stop=", millis*time.Millisecond)] = makeCPUSlowdown(millis*time.Millisecond, 100*time.Millisecond)
	}
	for _, latency := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		slowdowns[fmt.Sprint("disk=", latency)] = func(scenario *scenario, id topology.NodeID) { scenario.SetDiskLatency(id, latency) }
		slowdowns[fmt.Sprint("network=", latency/2)] = func(scenario *scenario, id topology.NodeID) { scenario.SetNetworkDelay(id, latency/2) }
	}
	return slowdowns
}

func runSlowdowns(t *testing.T, slowdowns map[string]slowdown, runSeed func(*testing.T, uint64, slowdown)) {
	t.Parallel()
	for name, slowDown := range slowdowns {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) { runSeed(t, seed, slowDown) })
		})
	}
}

func TestLeadershipLeavesSlowNode(t *testing.T) {
	longtest.SkipByDefault(t)
	runSlowdowns(t, listSlowdowns(), func(t *testing.T, seed uint64, slowDown slowdown) {
		nodeCount := []int{10, 3}[seed%2]
		scenario := newSlownessScenario(t, seed, nodeCount)
		healthyP99 := getWaitQuantile(scenario.runHashedGrants(3*time.Second), 0.99)
		slowNode, electionCount := scenario.drawSiteNode(0), scenario.countElections()
		slowDown(scenario, slowNode)
		scenario.Schedule(2*time.Second, func() { scenario.require(!scenario.isLeader(slowNode), "slow node=%d still leads", slowNode) })
		scenario.runHashedGrants(2 * time.Second)
		slowP99 := getWaitQuantile(scenario.runHashedGrants(6*time.Second), 0.99) // Outlasts the first backoff.
		electionCount = scenario.countElections() - electionCount
		t.Logf("healthyP99=%v slowP99=%v electionCount=%d", healthyP99, slowP99, electionCount)
		maxIncrease := healthyP99 / 4
		if nodeCount == 3 { // No shard can commit with the faster of two followers any more.
			maxIncrease = 4 * time.Millisecond
		}
		scenario.require(slowP99-healthyP99 <= maxIncrease && electionCount == 1, "expected at most maxIncrease=%v, and 1 election", maxIncrease)
		scenario.RestoreSpeed(slowNode)
		scenario.runHashedGrants(2 * time.Second)
		scenario.require(scenario.isLeader(slowNode), "node=%d does not lead after its recovery", slowNode)
	})
}

func TestYieldAndReturnDelayCallsBriefly(t *testing.T) {
	const stopDuration, maxWait = 25 * time.Millisecond, 60 * time.Millisecond
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		scenario := newSlownessScenario(t, seed, 3)
		electionCount := scenario.countElections()
		scenario.SetCPUStalls(0, stopDuration, 90*time.Millisecond)
		scenario.Schedule(3*time.Second, func() { scenario.RestoreSpeed(0) })
		longestWait := getWaitQuantile(scenario.runHashedGrants(7*time.Second), 1)
		electionCount = scenario.countElections() - electionCount
		t.Logf("longestWait=%v electionCount=%d", longestWait, electionCount)
		scenario.require(electionCount == 2 && longestWait <= maxWait, "expected 2 elections, and at most maxWait=%v", maxWait)
	})
}

func TestLeadershipLeavesAdjacentSlowNodes(t *testing.T) {
	longtest.SkipByDefault(t)
	runSlowdowns(t, listSlowdowns(), func(t *testing.T, seed uint64, slowDown slowdown) {
		scenario := newSlownessScenario(t, seed, 6)
		scenario.runHashedGrants(2 * time.Second)
		electionCount := scenario.countElections()
		slowDown(scenario, 0)
		scenario.Schedule(drawUniform(scenario.random, 0, 300*time.Millisecond), func() { slowDown(scenario, 1) })
		scenario.runHashedGrants(4 * time.Second)
		t.Logf("electionCount=%d", scenario.countElections()-electionCount)
		scenario.require(!scenario.isLeader(0) && !scenario.isLeader(1), "a slow node still leads")
	})
}

func TestUniformlySlowSiteKeepsItsLeaders(t *testing.T) {
	longtest.SkipByDefault(t)
	slowdowns := listSlowdowns()
	// These stops can outlast the election timeout.
	delete(slowdowns, "stop=300ms")
	delete(slowdowns, "stop=450ms")
	slowdowns["rare stalls"] = makeCPUSlowdown(50*time.Millisecond, 2*time.Second)
	slowdowns["10% steal"] = makeRandomSlowdown(10*time.Millisecond, 90*time.Millisecond)
	slowdowns["50% steal"] = makeRandomSlowdown(10*time.Millisecond, 10*time.Millisecond)
	slowdowns["overload"] = makeRandomSlowdown(20*time.Millisecond, time.Millisecond)
	slowdowns["rare long stalls"] = makeCPUSlowdown(200*time.Millisecond, time.Second)
	runSlowdowns(t, slowdowns, func(t *testing.T, seed uint64, slowDown slowdown) {
		scenario := newSlownessScenario(t, seed, []int{5, 3}[seed%2])
		scenario.runHashedGrants(2 * time.Second)
		electionCount := scenario.countElections()
		for _, id := range scenario.ListSiteNodes(0) {
			slowDown(scenario, id)
			stalls := &scenario.nodes[id].stalls
			stalls.startAt -= drawUniform(scenario.random, 0, stalls.period)
		}
		scenario.runHashedGrants(8 * time.Second)
		for _, id := range scenario.ListSiteNodes(0) {
			scenario.RestoreSpeed(id)
		}
		scenario.runHashedGrants(2 * time.Second)
		scenario.require(scenario.countElections() == electionCount, "electionCount=%d, expected 0", scenario.countElections()-electionCount)
	})
}

// A node that is slow only while it leads passes every check before a return.
func TestReturnsToSlowLeaderBackOff(t *testing.T) {
	longtest.SkipByDefault(t)
	slowdowns := map[string]slowdown{
		"yields":     makeCPUSlowdown(100*time.Millisecond, 100*time.Millisecond),
		"is deposed": makeCPUSlowdown(600*time.Millisecond, 100*time.Millisecond),
	}
	runSlowdowns(t, slowdowns, func(t *testing.T, seed uint64, slowDown slowdown) {
		scenario := newSlownessScenario(t, seed, 3)
		var returnTimes []time.Duration
		var followLeadership func(wasLeader bool)
		followLeadership = func(wasLeader bool) {
			isLeader := scenario.isLeader(0)
			if !isLeader {
				scenario.RestoreSpeed(0)
			} else if !wasLeader {
				slowDown(scenario, 0)
				returnTimes = append(returnTimes, scenario.GetTime())
			}
			scenario.Schedule(pollInterval, func() { followLeadership(isLeader) })
		}
		followLeadership(false)
		scenario.runHashedGrantsAtInterval(25*time.Millisecond, 100*time.Second)
		t.Logf("returnTimes=%v", returnTimes)
		scenario.require(len(returnTimes) >= 4 && len(returnTimes) <= 7, "expected 4 to 7 returnTimes")
		for index := 2; index < len(returnTimes); index++ {
			scenario.require(returnTimes[index]-returnTimes[index-1] > returnTimes[index-1]-returnTimes[index-2], "the interval before index=%d has not grown", index)
		}
	})
}

// startHostNoise makes all nodes of a host stall randomly in episodes of about 2 s, which take a fifth of the time.
func (scenario *scenario) startHostNoise(nodes []topology.NodeID) {
	random := scenario.random
	scenario.Schedule(drawExponential(random, 8*time.Second), func() {
		duration, meanStop := drawExponential(random, 2*time.Second), drawLogUniform(random, 4*time.Millisecond, 20*time.Millisecond)
		for _, id := range nodes {
			for offset := time.Duration(0); offset < duration; offset += drawExponential(random, 10*time.Millisecond) {
				stopDuration := drawExponential(random, meanStop)
				scenario.Schedule(offset, func() { scenario.SetCPUStalls(id, stopDuration, time.Hour) })
				offset += stopDuration
			}
		}
		scenario.Schedule(duration, func() { scenario.startHostNoise(nodes) })
	})
}

// measureYield stops nodes for 200 of every 300 ms under load, and returns the last time at which one of them led a shard.
func (scenario *scenario) measureYield(nodes []topology.NodeID, duration time.Duration) (yieldTime time.Duration) {
	startedAt := scenario.GetTime()
	for _, id := range nodes {
		scenario.SetCPUStalls(id, 200*time.Millisecond, 100*time.Millisecond)
		scenario.Schedule(duration, func() { scenario.RestoreSpeed(id) })
	}
	for offset := time.Duration(0); offset < duration; offset += pollInterval {
		scenario.Schedule(offset, func() {
			if slices.ContainsFunc(nodes, scenario.isLeader) {
				yieldTime = scenario.GetTime() - startedAt
			}
		})
	}
	scenario.runHashedGrantsAtInterval(30*time.Millisecond, duration)
	return yieldTime
}

const maxYieldTime = 2 * time.Second

func TestNoisyHostsKeepTheirLeaders(t *testing.T) {
	longtest.SkipByDefault(t)
	const hostCount, maxElectionCount = 10, 0
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{2 * hostCount}, HostCount: hostCount}, 1e9)
		for index := 1; index < hostCount; index++ {
			scenario.startHostNoise(scenario.ListHostNodes(topology.MakeNodeID(0, index)))
		}
		var electionCount uint64
		for range 3 {
			before := scenario.countElections()
			p99 := getWaitQuantile(scenario.runHashedGrantsAtInterval(30*time.Millisecond, 20*time.Second), 0.99)
			electionCount = scenario.countElections() - before
			t.Logf("electionCount=%d p99=%v", electionCount, p99.Round(time.Millisecond))
		}
		yieldTime := scenario.measureYield(scenario.ListHostNodes(0), 8*time.Second)
		t.Logf("yieldTime=%v", yieldTime)
		scenario.require(electionCount <= maxElectionCount && yieldTime <= maxYieldTime, "expected at most maxElectionCount=%d and maxYieldTime=%v", maxElectionCount, maxYieldTime)
	})
}

func TestLeadershipLeavesNodesThatAreSlowInTurn(t *testing.T) {
	longtest.SkipByDefault(t)
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		scenario := newSlownessScenario(t, seed, 3)
		var yieldTimes []time.Duration
		for index := range 23 {
			yieldTimes = append(yieldTimes, scenario.measureYield([]topology.NodeID{topology.MakeNodeID(0, index%3)}, 8*time.Second))
		}
		t.Logf("yieldTimes=%v", yieldTimes)
		scenario.require(slices.Max(yieldTimes) <= maxYieldTime, "expected at most maxYieldTime=%v", maxYieldTime)
		scenario.runHashedGrantsAtInterval(30*time.Millisecond, 35*time.Second)
		scenario.require(scenario.isLeader(0) && scenario.isLeader(1) && scenario.isLeader(2), "a node leads no shard")
	})
}

func TestIdleShardYieldsOnlyOnceItHasWrites(t *testing.T) {
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		scenario := newSlownessScenario(t, seed, 3)
		scenario.RunFor(2 * time.Second)
		scenario.SetCPUStalls(0, 200*time.Millisecond, 100*time.Millisecond)
		scenario.runArrivals(5*time.Millisecond, 5*time.Second, func() *Call {
			return scenario.submitWrite(topology.MakeShardID(0, 1+scenario.random.IntN(2)))
		})
		scenario.require(scenario.isLeader(0), "the idle shard has moved")
		yieldTime := scenario.measureYield([]topology.NodeID{0}, 5*time.Second)
		t.Logf("yieldTime=%v", yieldTime)
		scenario.require(yieldTime <= maxYieldTime, "expected at most maxYieldTime=%v", maxYieldTime)
	})
}

// Such a node is typically slow because it leads a busy shard, which would slow its successor as much.
func TestUnstableSiteKeepsALeaderThatIsAFewTimesSlower(t *testing.T) {
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		scenario := newSlownessScenario(t, seed, 6)
		scenario.Kill(3)
		scenario.RunFor(time.Second)
		scenario.runHashedGrants(3 * time.Second)
		scenario.requireNoYieldToSlowFollowers(22 * time.Millisecond)
	})
}

func TestStableSiteDoesNotYieldToALoadedFollower(t *testing.T) {
	runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
		newSlownessScenario(t, seed, 6).requireNoYieldToSlowFollowers(30 * time.Millisecond)
	})
}

// requireNoYieldToSlowFollowers gives every node diskLatency, and makes node 0 a few times slower than that.
func (scenario *scenario) requireNoYieldToSlowFollowers(diskLatency time.Duration) {
	electionCount := scenario.countElections()
	for _, id := range scenario.ListSiteNodes(0) {
		scenario.SetDiskLatency(id, diskLatency)
	}
	scenario.runHashedGrants(2 * time.Second)
	scenario.SetCPUStalls(0, 120*time.Millisecond, 30*time.Millisecond)
	scenario.runHashedGrants(6 * time.Second)
	scenario.require(scenario.countElections() == electionCount, "electionCount=%d, expected 0", scenario.countElections()-electionCount)
}
