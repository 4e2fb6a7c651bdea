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

func TestOneWayStallInsideASiteIsRelayed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 3, isInMemory: true})
		other, isStalled := localNode+1, &atomic.Bool{}
		otherAddress, localAddress := network.file.Cluster.GetNode(other).PeerAddress, network.file.Cluster.GetNode(localNode).PeerAddress
		// Only localNode can dial the link, so every write in its direction passes stallingConn.
		for id, peerAddress := range map[topology.NodeID]string{localNode: otherAddress, other: localAddress} {
			dial := getDialer(network.listeners[id])
			network.startNode(id, func(nodeConfig *Config) {
				nodeConfig.dialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
					if address == peerAddress && id == other {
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
		network.startAllNodes().requireResponse(localNode, other, testTimeout)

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
