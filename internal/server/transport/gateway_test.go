package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

const largeSiteSize = 16

func newLargeNetwork(t *testing.T, siteCount int) *testNetwork {
	return newTestNetwork(t, networkOptions{siteCount: siteCount, nodesPerSite: largeSiteSize, roundTrip: testRoundTrip, isInMemory: true})
}

// requestFromSite sends a request to every node of site 1 at once, and returns the number of responses.
func (network *testNetwork) requestFromSite(from topology.NodeID, timeout time.Duration) (responseCount int) {
	var requests sync.WaitGroup
	responses := make(chan struct{}, largeSiteSize)
	for index := range largeSiteSize {
		requests.Go(func() {
			if _, hasResponse := network.tryRequest(from, topology.MakeNodeID(1, index), timeout); hasResponse {
				responses <- struct{}{}
			}
		})
	}
	requests.Wait()
	return len(responses)
}

func (network *testNetwork) countConnections(from topology.NodeID, siteIndex int) (connectionCount int) {
	for _, link := range network.nodes[from].GetLinks() {
		if link.Peer.GetSiteIndex() == siteIndex && link.Reachable && !link.Relayed {
			connectionCount++
		}
	}
	return connectionCount
}

func TestHealNeedsFewConnections(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2).startAllNodes()
		requireAllResponses := func(stage string) {
			responseCount := network.requestFromSite(localNode, healLimit)
			// The other site dials this node too, and a cut adds the few peers that were being dialled.
			const limit = 2*gatewaysPerSite - 1 + int(demandLifetime/extraGatewayInterval) + 1 + bypassBurst
			if connectionCount := network.countConnections(localNode, 1); responseCount != largeSiteSize || connectionCount > limit {
				t.Errorf("%s: responseCount=%d and connectionCount=%d, expected %d and at most %d", stage, responseCount, connectionCount, largeSiteSize, limit)
			}
		}
		requireAllResponses("at the start")
		network.cutLink(0, 1)
		if responseCount := network.requestFromSite(localNode, 4*time.Second); responseCount != 0 {
			t.Fatalf("responseCount=%d during the cut", responseCount)
		}
		network.links.HealAll()
		requireAllResponses("after the heal")
	})
}

func TestUnresponsiveGatewayIsBypassed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2).startAllNodes()
		destination := remoteNode + largeSiteSize/2
		network.requireResponse(localNode, destination, testTimeout)

		// After this frame, the next request would carry an acknowledgement and need none.
		network.nodes[remoteNode].Send(localNode, []byte("from the gateway"))
		time.Sleep(testRoundTrip)

		network.listeners[remoteNode].(*memoryListener).pauseProcess()
		t.Log("first response through the second gateway:", network.requireResponse(localNode, destination, time.Second))
	})
}

func TestSlowGatewayIsAvoided(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2)
		network.startNode(remoteNode, withReceive(func(topology.NodeID, []byte) { time.Sleep(2 * slowAllowance) }))
		network.startAllNodes()
		destination := remoteNode + largeSiteSize/2
		network.requireResponse(localNode, destination, testTimeout)
		network.waitUntil("both gateways are connected", func() bool { return network.countConnections(localNode, 1) >= gatewaysPerSite })
		network.requireResponse(localNode, destination, testTimeout)

		network.nodes[localNode].Send(remoteNode, []byte("blocks the gateway's reader"))
		network.requireResponse(localNode, destination, testTimeout)

		local := network.nodes[localNode]
		if gateway := local.selectGateway(local.getNow(), local.layout.Load().sites[1]); gateway.id != remoteNode+1 {
			t.Errorf("gateway=%#x, expected the second one", gateway.id)
		}
	})
}

func TestGatewayThatDoesNotDeliverIsBypassed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2).startAllNodes()
		destination := remoteNode + largeSiteSize/2
		network.requireResponse(localNode, destination, testTimeout)
		network.nodes[remoteNode].getPeer(destination).closePermanently()
		t.Log("first response on a direct connection:", network.requireResponse(localNode, destination, healLimit))
	})
}

func TestSiteIsReachedWithoutItsGateways(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2).startAllNodes()
		for index := range topology.NodeID(largeSiteSize / 2) {
			network.nodes[remoteNode+index].Close()
		}
		t.Log("first response:", network.requireResponse(localNode, remoteNode+largeSiteSize/2, healLimit))
	})
}

func TestFailedLinkIsRelayedToEveryNode(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 3).startAllNodes()
		network.requestFromSite(localNode, testTimeout)
		network.cutLink(0, 1)
		if responseCount := network.requestFromSite(localNode, healLimit); responseCount != largeSiteSize {
			t.Errorf("responseCount=%d, expected %d", responseCount, largeSiteSize)
		}
	})
}

func TestCutOffSiteCausesFewRelayedFrames(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 3).startAllNodes()
		network.cutLink(0, 1)
		network.cutLink(2, 1)
		startTime := time.Now()
		network.requestFromSite(localNode, 3*time.Second)
		limit := searchBurst + uint64(time.Since(startTime).Seconds()*float64(searchRate))
		if relayedCount := network.sumCounters().MessagesRelayed; relayedCount == 0 || relayedCount > limit {
			t.Errorf("MessagesRelayed=%d, expected 1 to %d", relayedCount, limit)
		}
	})
}

func TestBypassIsRepeatedAfterACut(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newLargeNetwork(t, 2).startAllNodes()
		destination := remoteNode + largeSiteSize/2
		network.requireResponse(localNode, destination, testTimeout)
		network.nodes[remoteNode].getPeer(destination).closePermanently()
		network.nodes[remoteNode+1].getPeer(destination).closePermanently()
		network.cutLink(0, 1)
		const cutDuration = 2 * demandLifetime
		heal := time.AfterFunc(cutDuration, network.links.HealAll)
		defer heal.Stop()
		t.Log("first response after the heal:", network.requireResponse(localNode, destination, cutDuration+2*healLimit)-cutDuration)
	})
}
