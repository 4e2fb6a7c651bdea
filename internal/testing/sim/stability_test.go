package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

type packetCounts struct {
	byNode map[topology.NodeID]int
	byKind map[string]int
}

func classifyPacket(packet *protocol.Packet) string {
	switch {
	case len(packet.Replication) > 0:
		return "replication"
	case len(packet.Requests)+len(packet.Responses) > 0:
		return "call"
	case len(packet.Envelopes) > 0:
		return "envelope"
	default:
		return "probe"
	}
}

func (scenario *scenario) countPackets(duration time.Duration) packetCounts {
	counts := packetCounts{map[topology.NodeID]int{}, map[string]int{}}
	scenario.network.observePacket = func(from, _ topology.NodeID, packet *protocol.Packet) {
		counts.byNode[from]++
		counts.byKind[classifyPacket(packet)]++
	}
	scenario.RunFor(duration)
	scenario.network.observePacket = nil
	return counts
}

// startSkewedSale creates poolCount pools, and sends each node 30 grants a second, as in a site of 200 nodes at its
// peak. One grant in ten enters at a random node, and the others at their shard's leader.
func (scenario *scenario) startSkewedSale(poolCount int, limit int64) {
	var creations []*Call
	for index := range poolCount {
		creations = append(creations, scenario.SubmitUntilFinal(0, protocol.Request{Operation: protocol.OperationCreatePool, Pool: fmt.Sprint("pool-", index), Quantity: limit}, nil))
	}
	scenario.WaitForResponses(creations...)
	nodes, random := scenario.cluster.ListNodes(), scenario.random
	var submitGrant func()
	submitGrant = func() {
		request := makeGrant(scenario.MakeID(drawElement(random, nodes).GetSiteIndex()), 2)
		request.Pool = fmt.Sprint("pool-", random.IntN(1+random.IntN(poolCount)))
		node := scenario.GetLeader(scenario.getHome(request.ID))
		if drawBool(random, 0.1) {
			node = drawElement(random, nodes)
		}
		scenario.Submit(node, request, nil)
		scenario.Schedule(drawExponential(random, time.Second/time.Duration(30*len(nodes))), submitGrant)
	}
	submitGrant()
}

func TestSlownessCreatesNoPackets(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const maxRatio, shortDuration, slowDuration = 1.25, 4 * time.Second, 12 * time.Second
	for _, test := range []struct {
		name  string
		limit int64
		// Delays inside a site also stop its commits, whose packets could hide others.
		delaysOwnSite  bool
		windowDuration time.Duration
	}{
		{"large pools", 1e6, true, shortDuration},
		{"small pools", 1500, true, shortDuration},
		{"sold-out pools", 10, true, shortDuration},
		{"large pools and fast sites", 1e6, false, slowDuration},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(t, Config{ShardCounts: []int{12, 12, 12}}, 1)
			scenario.startSkewedSale(40, test.limit)
			scenario.RunFor(3 * time.Second)
			// A shorter baseline would add its own sampling error to the highest ratio of 36 nodes.
			healthy := scenario.countPackets(test.windowDuration)
			t.Logf("healthy for %v: %v", test.windowDuration, healthy.byKind)
			scenario.network.drawQueueingDelay = func(from, to topology.NodeID) time.Duration {
				if from.GetSiteIndex() == to.GetSiteIndex() && !test.delaysOwnSite {
					return 0
				}
				return drawUniform(scenario.random, 300*time.Millisecond, 3*time.Second)
			}
			for range slowDuration / test.windowDuration {
				slow, highestRatio := scenario.countPackets(test.windowDuration), 0.0
				for node, count := range slow.byNode {
					highestRatio = max(highestRatio, float64(count)/float64(healthy.byNode[node]))
				}
				t.Logf("slow for %v: highestRatio=%.2f %v", test.windowDuration, highestRatio, slow.byKind)
				if highestRatio > maxRatio {
					t.Errorf("expected at most maxRatio=%v", maxRatio)
				}
			}
		})
	}
}

// measureUntilCode sends node 0 a write for each shard every 20 ms, and returns the time until each has had a response with code.
func (scenario *scenario) measureUntilCode(code protocol.Code, shards []topology.ShardID) time.Duration {
	startedAt, respondedAt := scenario.GetTime(), map[topology.ShardID]time.Duration{}
	var lastResponseAt time.Duration
	scenario.pollUntil("each shard has code="+codeNames[code], 20*time.Second, func() bool {
		for _, shard := range shards {
			scenario.Submit(0, protocol.Request{Operation: protocol.OperationCancel, ID: scenario.MakeHomedID(shard)}, func(call *Call) {
				if call.Response.Code == code && respondedAt[shard] == 0 {
					respondedAt[shard], lastResponseAt = call.End, call.End
				}
			})
		}
		return len(respondedAt) == len(shards)
	})
	return lastResponseAt - startedAt
}

// The probe budget must not delay the detection of a failure, or of its end, however many routes it affects.
func TestFailuresOfManyRoutesAreDetectedQuickly(t *testing.T) {
	longtest.SkipByDefault(t)
	t.Parallel()
	const shardCount = 40
	for _, test := range []struct {
		name              string
		isCut, isMeasured func(siteIndex, index int) bool
		expectedCode      protocol.Code
		maxDetectionTime  time.Duration
	}{
		{"one leader", func(site, index int) bool { return site == 1 && index == 7 }, nil, protocol.CodeOK, 600 * time.Millisecond},
		{"20 leaders", func(site, index int) bool { return site > 0 && index%4 == 0 }, nil, protocol.CodeOK, 800 * time.Millisecond},
		{"one quorum", func(site, index int) bool { return site == 1 && index < 2 }, func(site, index int) bool { return site == 1 && index == 0 }, protocol.CodeHomeUnreachable, time.Second},
		{"19 quorums", func(site, index int) bool { return site == 1 && index < 20 }, func(site, index int) bool { return site == 1 && index < 19 }, protocol.CodeHomeUnreachable, time.Second},
		{"two sites", func(site, _ int) bool { return site > 0 }, nil, protocol.CodeHomeUnreachable, time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSeeds(t, *slownessSeedCount, func(t *testing.T, seed uint64) {
				scenario := newScenario(t, Config{Seed: seed, ShardCounts: []int{3, shardCount, shardCount}}, 1)
				scenario.RunFor(2 * time.Second)
				var cutNodes []topology.NodeID
				var shards []topology.ShardID
				for _, shard := range scenario.cluster.ListShards() {
					if site, index := shard.GetSiteIndex(), shard.GetIndex(); test.isCut(site, index) {
						cutNodes = append(cutNodes, shard.GetPreferredNode())
						if test.isMeasured == nil || test.isMeasured(site, index) {
							shards = append(shards, shard)
						}
					}
				}
				heal := scenario.Partition(cutNodes)
				detectionTime := scenario.measureUntilCode(test.expectedCode, shards)
				for end := scenario.GetTime() + 4*time.Second; scenario.GetTime() < end && scenario.GetError() == nil; scenario.RunFor(100 * time.Millisecond) {
					scenario.measureUntilCode(test.expectedCode, shards) // Exhausts the budget.
				}
				heal()
				recoveryTime := scenario.measureUntilCode(protocol.CodeOK, shards)
				t.Logf("milliseconds: detection=%d recovery=%d", detectionTime.Milliseconds(), recoveryTime.Milliseconds())
				scenario.require(detectionTime <= test.maxDetectionTime && recoveryTime <= progressDelay, "expected at most maxDetectionTime=%v and progressDelay=%v", test.maxDetectionTime, progressDelay)
			})
		})
	}
}

func TestRestartedSpareBecomesReadyUnderLoad(t *testing.T) {
	t.Parallel()
	scenario := newScenario(t, Config{ShardCounts: []int{3}}, 1e6)
	scenario.AddSpare(0)
	scenario.WaitUntilReady()
	spare := topology.MakeNodeID(0, 3)
	scenario.Kill(spare)
	scenario.Start(spare)
	isReady := false
	scenario.runArrivals(5*time.Millisecond, 2*time.Second, func() *Call {
		isReady = scenario.nodes[spare].isReady()
		return scenario.Submit(spare, makeGrant(scenario.MakeID(0), 1), nil)
	})
	scenario.require(isReady, "the spare is not ready")
}
