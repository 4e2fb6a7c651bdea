package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// remoteDestination is not a gateway of localNode, whose first gateway is remoteNode.
var remoteDestination = remoteNode + gatewaysPerSite + 1

var relayNetworkOptions = networkOptions{siteCount: 2, nodesPerSite: 5, roundTrip: testRoundTrip, isInMemory: true}

// requireLosslessPath sends no request twice, and leaves gaps that keep localNode from dialling remoteDestination.
func (network *testNetwork) requireLosslessPath() {
	network.Helper()
	for range 3 {
		time.Sleep(2 * pathLifetime)
		for range 5 {
			network.requireResponse(localNode, remoteDestination, retransmitInterval)
		}
	}
}

func TestGatewayRelaysAroundAFailedLink(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network, isCut := newTestNetwork(t, relayNetworkOptions), &atomic.Bool{}
		network.startNodeBehindProxy(remoteNode, remoteDestination, isCut)
		network.startNodeBehindProxy(remoteDestination, remoteNode, isCut)
		network.startAllNodes().requireResponse(localNode, remoteDestination, testTimeout)

		time.Sleep(pathLifetime) // A frame that carries an acknowledgement would need none.
		isCut.Store(true)
		// The gateway detects the failure by this frame alone, and never learns a relay from the destination.
		network.nodes[localNode].Send(remoteDestination, []byte("lost"))
		network.requireLosslessPath()
	})
}

func TestGatewayRelaysAroundAOneWayStall(t *testing.T) {
	for name, link := range map[string][2]topology.NodeID{"requests": {remoteNode, remoteDestination}, "responses": {remoteDestination, remoteNode}} {
		t.Run(name, func(t *testing.T) {
			fakeclock.RunTest(t, func(t *testing.T) {
				network := newTestNetwork(t, relayNetworkOptions)
				isStalled := network.startStallableLink(link[0], link[1])
				network.requireResponse(localNode, remoteDestination, testTimeout)

				isStalled.Store(true)
				for range 3 {
					// The two ends learn the failed direction from their own traffic.
					for range 3 {
						network.requireResponse(link[1], link[0], time.Second)
						time.Sleep(pathLifetime / 2)
					}
					network.requireResponse(link[1], link[0], time.Second)
					network.requireResponse(localNode, remoteDestination, retransmitInterval)
				}
			})
		})
	}
}

func TestForwardedFrameIsRelayedOnce(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, relayNetworkOptions).startAllNodes()
		network.requireResponse(localNode, remoteDestination, testTimeout)
		network.nodes[remoteDestination].Close()
		sendFrame := func() (sentCount uint64) {
			countBefore := network.sumCounters().MessagesSent
			network.nodes[localNode].Send(remoteDestination, []byte("to the stopped node"))
			time.Sleep(2 * pathLifetime)
			return network.sumCounters().MessagesSent - countBefore
		}
		// Each frame shows one more node of the site that the destination is unresponsive.
		for range relayNetworkOptions.nodesPerSite {
			sendFrame()
		}
		if sentCount := sendFrame(); sentCount != 4 {
			t.Errorf("sentCount=%d, expected 4: a frame to the gateway, one to the relay, and their acknowledgements", sentCount)
		}
	})
}

func TestGatewayDoesNotDuplicateFramesForASlowPeer(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, relayNetworkOptions).startAllNodes()
		network.requireResponse(localNode, remoteDestination, testTimeout)
		network.listeners[remoteDestination].(*memoryListener).pauseProcess()
		network.tryRequest(localNode, remoteDestination, time.Second)
		if count := network.nodes[remoteNode+1].GetCounters().Dials; count != 0 {
			t.Errorf("the relay has Dials=%d, expected 0 while the destination's kernel acknowledges the data", count)
		}
	})
}
