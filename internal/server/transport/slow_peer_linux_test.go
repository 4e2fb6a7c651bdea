package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func (network *testNetwork) sendFor(duration time.Duration, destinations ...topology.NodeID) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(tickInterval) {
		for _, to := range destinations {
			network.nodes[localNode].Send(to, []byte("no response"))
		}
	}
}

// newConnectedPair returns the second node's end of its connection to localNode.
func newConnectedPair(t *testing.T) (*testNetwork, *peer) {
	t.Parallel()
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2, useTLS: true}).startAllNodes()
	network.requireResponse(localNode, localNode+1, testTimeout)
	return network, network.nodes[localNode+1].getPeer(localNode)
}

// countingListener counts the connections that it has accepted.
type countingListener struct {
	net.Listener
	count atomic.Int64
}

func (listener *countingListener) Accept() (net.Conn, error) {
	defer listener.count.Add(1)
	return listener.Listener.Accept()
}

// countDialsToSlowPeer returns the dials that one node makes to a local peer behind a TCP proxy, which is slow for duration.
func countDialsToSlowPeer(t *testing.T, siteSize int, duration time.Duration) int64 {
	t.Parallel()
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: siteSize})
	listener := &countingListener{Listener: network.listeners[localNode+1]}
	network.listeners[localNode+1] = listener
	network.startNodeBehindProxy(localNode, localNode+1, &atomic.Bool{})
	remoteEnd := network.startNode(localNode + 1).getPeer(localNode)
	network.requireResponse(localNode, localNode+1, testTimeout)
	initialCount := listener.count.Load()
	remoteEnd.mutex.Lock() // Stops its reader and its timers, as a lack of CPU does.
	network.sendFor(duration, localNode+1)
	remoteEnd.mutex.Unlock()
	network.requireResponse(localNode, localNode+1, healLimit)
	return listener.count.Load() - initialCount
}

func TestSlowPeerKeepsItsConnection(t *testing.T) {
	network, remoteEnd := newConnectedPair(t)
	dialCount := network.nodes[localNode].GetCounters().Dials
	remoteEnd.mutex.Lock() // Stops its reader and its timers, as a lack of CPU does.
	network.sendFor(3*time.Second, localNode+1)
	remoteEnd.mutex.Unlock()
	network.requireResponse(localNode, localNode+1, healLimit)
	if dialCount = network.nodes[localNode].GetCounters().Dials - dialCount; dialCount != 0 {
		t.Errorf("dialCount=%d, expected 0", dialCount)
	}
}

func TestSlowPeerOfALargeSiteKeepsItsConnectionBehindProxy(t *testing.T) {
	if dialCount := countDialsToSlowPeer(t, largestSiteSize, 3*time.Second); dialCount != 0 {
		t.Errorf("dialCount=%d, expected 0", dialCount)
	}
}

func TestSlowPeerGetsFewDialsFromItsSite(t *testing.T) {
	const seconds, maxSiteRate = 3, 25
	for _, siteSize := range []int{3, 20, 40} {
		t.Run(fmt.Sprint(siteSize), func(t *testing.T) {
			if dialCount := countDialsToSlowPeer(t, siteSize, seconds*time.Second); int(dialCount)*(siteSize-1) > seconds*maxSiteRate {
				t.Errorf("dialCount=%d from each node, expected at most %d a second from all", dialCount, maxSiteRate)
			}
		})
	}
}

// A firewall that has forgotten an idle connection drops its packets, and admits a new one.
func TestConnectionThatLosesEveryPacketIsReplaced(t *testing.T) {
	network, remoteEnd := newConnectedPair(t)
	remoteEnd.mutex.Lock()
	raw, err := remoteEnd.accepted.socket.tcpSocket.(kernelSocket).tcp.SyscallConn()
	remoteEnd.mutex.Unlock()
	network.requireNoError(err)
	network.requireNoError(raw.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	network.requireNoError(err)
	t.Log("first response:", network.requireResponse(localNode, localNode+1, healLimit))
}

func TestDeadPeersShareADialBudget(t *testing.T) {
	t.Parallel()
	const deadCount = 40
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 1 + deadCount})
	deadNodes := network.file.Cluster.ListNodes()[1:]
	for _, id := range deadNodes {
		network.requireNoError(network.listeners[id].Close())
	}
	startTime, sender := time.Now(), network.startNode(localNode)
	network.sendFor(3*time.Second, deadNodes...)
	dialCount, limit := sender.GetCounters().Dials, deadCount+suspicionThreshold+redialBurst+uint64(time.Since(startTime).Seconds()*float64(redialRate))
	if t.Logf("dialCount=%d", dialCount); dialCount > limit {
		t.Errorf("expected at most limit=%d", limit)
	}
}
