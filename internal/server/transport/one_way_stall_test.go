package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// stallingConn discards its writes while isStalled is set, and keeps reading.
type stallingConn struct {
	*memoryConn
	isStalled *atomic.Bool
}

func (conn stallingConn) Write(data []byte) (int, error) {
	if conn.isStalled.Load() {
		return len(data), nil
	}
	return conn.memoryConn.Write(data)
}

func (conn stallingConn) WriteWithoutWaiting(data []byte) (int, error) { return conn.Write(data) }

// startStallableLink starts all nodes, and returns the flag that stalls the direction between from and to.
func (network *testNetwork) startStallableLink(from, to topology.NodeID) *atomic.Bool {
	isStalled := &atomic.Bool{}
	// Only from can dial the link, so every write in its direction passes stallingConn.
	for id, peerID := range map[topology.NodeID]topology.NodeID{from: to, to: from} {
		dial, peerAddress := getDialer(network.listeners[id]), network.file.Cluster.GetNode(peerID).PeerAddress
		network.startNode(id, func(nodeConfig *Config) {
			nodeConfig.dialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
				if address == peerAddress && id == to {
					return nil, net.ErrClosed
				}
				conn, err := dial(ctx, protocol, address)
				if err == nil && address == peerAddress {
					conn = stallingConn{memoryConn: conn.(*memoryConn), isStalled: isStalled}
				}
				return conn, err
			}
		})
	}
	network.startAllNodes().requireResponse(from, to, testTimeout)
	return isStalled
}

func TestOneWayStallInsideASiteIsRelayed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 3, isInMemory: true})
		other := localNode + 1
		isStalled := network.startStallableLink(localNode, other)

		isStalled.Store(true)
		for range 5 {
			network.requireResponse(other, localNode, time.Second)
			network.requireResponse(localNode, other, time.Second)
		}
		if !network.getLink(localNode, other).Relayed {
			t.Errorf("links=%+v do not report the relay", network.nodes[localNode].GetLinks())
		}

		isStalled.Store(false)
		network.waitUntil("both ends report a direct link", func() bool {
			network.requireResponse(localNode, other, time.Second)
			return !network.getLink(localNode, other).Relayed && !network.getLink(other, localNode).Relayed
		})
	})
}
