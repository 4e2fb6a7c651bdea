package transport

import (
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

// A firewall that has forgotten an idle connection drops its packets, and admits a new one.
func TestConnectionThatLosesEveryPacketIsReplaced(t *testing.T) {
	network, remoteEnd := newConnectedPair(t)
	remoteEnd.mutex.Lock()
	raw, err := remoteEnd.accepted.socket.tcp.SyscallConn()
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
