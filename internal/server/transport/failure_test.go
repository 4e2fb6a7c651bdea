package transport

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

const (
	testRoundTrip = 80 * time.Millisecond
	// healLimit is the progress guarantee. The tests log the times that they measure.
	healLimit = 2 * time.Second
)

var localNode, remoteNode = topology.MakeNodeID(0, 0), topology.MakeNodeID(1, 0)

func newWideAreaNetwork(t *testing.T, siteCount int) *testNetwork {
	return newTestNetwork(t, networkOptions{siteCount: siteCount, nodesPerSite: 3, roundTrip: testRoundTrip, useTLS: true, isInMemory: true})
}

// getLink returns the zero value if from does not list to.
func (network *testNetwork) getLink(from, to topology.NodeID) protocol.LinkStatus {
	for _, link := range network.nodes[from].GetLinks() {
		if link.Peer == to {
			return link
		}
	}
	return protocol.LinkStatus{}
}

// requireDirectPath waits until requests use no relay any more.
func (network *testNetwork) requireDirectPath(from, to topology.NodeID) {
	network.Helper()
	network.waitUntil("no frame is relayed", func() bool {
		before := network.sumCounters().MessagesRelayed
		for range 3 {
			network.requireResponse(from, to, healLimit)
		}
		return network.sumCounters().MessagesRelayed == before && !network.getLink(from, to).Relayed
	})
}

func TestRoundTripIsEmulatedAndMeasured(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newWideAreaNetwork(t, 2).startAllNodes()
		for _, roundTrip := range []time.Duration{testRoundTrip, 20 * time.Millisecond, 600 * time.Millisecond} {
			network.links.SetRoundTrip(0, 1, roundTrip)
			fastest := time.Hour
			for range 5 {
				fastest = min(fastest, network.requireResponse(localNode, remoteNode, testTimeout))
			}
			measured := network.getLink(localNode, remoteNode).RoundTrip
			t.Logf("roundTrip=%s: fastest request %s, reported %s", roundTrip, fastest, measured)
			if fastest < roundTrip || fastest > roundTrip+20*time.Millisecond || measured < roundTrip/3 || measured > 2*roundTrip {
				t.Errorf("roundTrip=%s: fastest request %s, reported %s", roundTrip, fastest, measured)
			}
		}
	})
}

func TestFailedLinkIsRelayedUntilItHeals(t *testing.T) {
	for name, cutLinks := range map[string]func(*testNetwork){
		"both directions":    func(network *testNetwork) { network.cutLink(0, 1) },
		"request direction":  func(network *testNetwork) { network.links.SetCut(0, 1, true) },
		"response direction": func(network *testNetwork) { network.links.SetCut(1, 0, true) },
		"one usable relay site": func(network *testNetwork) {
			network.cutLink(0, 1)
			network.cutLink(0, 2)
			network.cutLink(3, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.RunTest(t, func(t *testing.T) {
				network := newWideAreaNetwork(t, 5).startAllNodes()
				network.requireResponse(localNode, remoteNode, testTimeout)
				cutLinks(network)
				t.Log("connected pair:", network.requireResponse(localNode, remoteNode, healLimit))
				t.Log("new pair:", network.requireResponse(localNode+1, remoteNode+1, healLimit))
				t.Log("second peer:", network.requireResponse(localNode, remoteNode+1, healLimit))
				t.Log("third peer, in a suspected site:", network.requireResponse(localNode, remoteNode+2, healLimit))

				var slowest time.Duration
				for range 20 {
					slowest = max(slowest, network.requireResponse(localNode, remoteNode, healLimit))
				}
				t.Log("slowest later request:", slowest)
				if !network.getLink(localNode, remoteNode).Relayed {
					t.Errorf("links=%+v do not report the relay", network.nodes[localNode].GetLinks())
				}
				network.links.HealAll()
				network.requireDirectPath(localNode, remoteNode)
			})
		})
	}
}

// The peer's frames arrive directly until it closes the connection, and only later does it count as silent.
func TestOneWayCutIsReportedAsRelayedThroughout(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newWideAreaNetwork(t, 3).startAllNodes()
		network.requireDirectPath(localNode, remoteNode)
		network.links.SetCut(0, 1, true)
		for range 3 {
			network.requireResponse(localNode, remoteNode, testTimeout)
		}
		for startTime := time.Now(); time.Since(startTime) < 2*disconnectDelay; {
			network.requireResponse(localNode, remoteNode, testTimeout)
			if link := network.getLink(localNode, remoteNode); !link.Relayed {
				t.Errorf("link=%+v at elapsed=%v, expected a relayed link", link, time.Since(startTime))
			}
		}
	})
}

func TestFailedRelayIsReplaced(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newWideAreaNetwork(t, 3).startAllNodes()
		network.cutLink(0, 1)
		network.requireResponse(localNode, remoteNode, healLimit)
		network.nodes[topology.MakeNodeID(2, 0)].Close()
		t.Log("first response through another relay:", network.requireResponse(localNode, remoteNode, healLimit))
	})
}

func TestFlappingLinkKeepsDelivering(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newWideAreaNetwork(t, 3).startAllNodes()
		var slowest time.Duration
		for _, periodMillis := range []time.Duration{100, 300, 700, 200, 1100, 400} {
			for _, isCut := range []bool{true, false} {
				network.links.SetCut(0, 1, isCut)
				network.links.SetCut(1, 0, isCut && periodMillis%200 == 0)
				for deadline := time.Now().Add(periodMillis * time.Millisecond); time.Now().Before(deadline); {
					slowest = max(slowest, network.requireResponse(localNode, remoteNode, healLimit))
				}
			}
		}
		t.Log("slowest request:", slowest)
		network.requireDirectPath(localNode, remoteNode)
	})
}

func TestHealDeliversFreshTrafficWithoutTheBacklog(t *testing.T) {
	for name, receiver := range map[string]topology.NodeID{"between sites": remoteNode, "inside a site": localNode + 1} {
		t.Run(name, func(t *testing.T) { fakeclock.RunTest(t, func(t *testing.T) { checkTrafficAfterHeal(t, receiver) }) })
	}
}

func checkTrafficAfterHeal(t *testing.T, receiver topology.NodeID) {
	network := newWideAreaNetwork(t, 2)
	startTime := time.Now()
	var lastSendTime, oldestAge atomic.Int64
	network.startNode(receiver, withReceive(func(_ topology.NodeID, payload []byte) {
		sendTime := int64(binary.LittleEndian.Uint64(payload))
		oldestAge.Store(max(oldestAge.Load(), int64(time.Since(startTime))-sendTime))
		lastSendTime.Store(sendTime)
	}))
	sender := network.startNode(localNode)
	sendUntil := func(description string, condition func() bool) {
		network.waitUntil(description, func() bool {
			sender.Send(receiver, binary.LittleEndian.AppendUint64(nil, uint64(time.Since(startTime))))
			return condition()
		})
	}
	sendUntil("traffic flows", func() bool { return lastSendTime.Load() > 0 })

	// The emulated TCP backoff retransmits 6.2 s and 12.6 s after the cut.
	const cutDuration = 6500 * time.Millisecond
	network.cutLink(0, receiver.GetSiteIndex())
	healTime := time.Since(startTime) + cutDuration
	sendUntil("the cut ends", func() bool { return time.Since(startTime) > healTime })
	network.links.HealAll()
	sendUntil("fresh traffic arrives", func() bool { return lastSendTime.Load() > int64(healTime) })

	elapsed, age := time.Since(startTime)-healTime, time.Duration(oldestAge.Load())
	t.Logf("fresh traffic %s after the heal; oldest payload %s", elapsed, age)
	if elapsed > healLimit || age > healLimit {
		t.Errorf("fresh traffic %s after the heal, oldest payload %s; expected both within %s", elapsed, age, healLimit)
	}
}

func TestFailedPeersCauseNoStorm(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newWideAreaNetwork(t, 4)
		pausedNode, deadNode := remoteNode+1, remoteNode+2
		network.requireNoError(network.listeners[deadNode].Close())
		for _, id := range network.file.Cluster.ListNodes() {
			if id != pausedNode && id != deadNode {
				network.startNode(id)
			}
		}
		network.requireResponse(localNode, remoteNode, testTimeout)
		startTime, sentCount := time.Now(), uint64(0)
		for range 40 {
			for range 10 {
				network.nodes[localNode].Send(pausedNode, []byte("to the paused node"))
				network.nodes[localNode].Send(deadNode, []byte("to the dead node"))
				sentCount += 2
			}
			network.requireResponse(localNode, remoteNode, healLimit)
		}
		counters, seconds := network.sumCounters(), time.Since(startTime).Seconds()
		t.Logf("%+v for %d undeliverable payloads in %.1f s", counters, sentCount, seconds)
		if counters.MessagesRelayed > sentCount/2 || float64(counters.Dials) > 25*seconds {
			t.Errorf("counters=%+v for %d undeliverable payloads in %.1f s", counters, sentCount, seconds)
		}

		network.startNode(pausedNode)
		t.Log("first response after the pause:", network.requireResponse(localNode, pausedNode, healLimit))
	})
}

func TestCutOffNodeLimitsItsDialRate(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const peerCount = 50
		network := newTestNetwork(t, networkOptions{siteCount: 2, nodesPerSite: peerCount, roundTrip: testRoundTrip, isInMemory: true})
		network.cutLink(0, 1)
		sender := network.startNode(localNode)
		sendToAllFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(retransmitInterval) {
				for index := range peerCount {
					sender.Send(topology.MakeNodeID(1, index), []byte("undeliverable"))
				}
			}
		}
		sendToAllFor(2 * time.Second)
		before, startTime := sender.GetCounters().Dials, time.Now()
		sendToAllFor(2 * time.Second)
		dialCount, limit := sender.GetCounters().Dials-before, uint64(time.Since(startTime)/siteDialInterval)+1
		if dialCount == 0 || dialCount > limit {
			t.Errorf("dialCount=%d, expected 1 to %d", dialCount, limit)
		}
	})
}
