package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// largestSiteSize is that of the runs in which prompt redials stopped all sales. See journal/probe-budget.md.
const largestSiteSize = 200

// cuttableWriter discards everything from the first write during a cut, as a TCP proxy whose far side is in backoff does.
type cuttableWriter struct {
	io.Writer
	isCut    *atomic.Bool
	isBroken bool
}

func (writer *cuttableWriter) Write(data []byte) (int, error) {
	if writer.isBroken = writer.isBroken || writer.isCut.Load(); writer.isBroken {
		return len(data), nil
	}
	return writer.Writer.Write(data)
}

// startProxy returns the address of a TCP proxy to target, which closes new connections during a cut.
func (network *testNetwork) startProxy(target string, isCut *atomic.Bool) string {
	listener := network.openListener()
	forward := func(to, from net.Conn) {
		writer := &cuttableWriter{Writer: to, isCut: isCut}
		_, _ = io.Copy(writer, from)
		if _ = from.Close(); !writer.isBroken {
			_ = to.Close()
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if isCut.Load() {
				_ = accepted.Close()
			} else if dialled, err := getDialer(listener)(context.Background(), "tcp", target); err == nil {
				go forward(accepted, dialled)
				go forward(dialled, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

// startNodeBehindProxy starts the node from, which dials the node to through a proxy.
func (network *testNetwork) startNodeBehindProxy(from, to topology.NodeID, isCut *atomic.Bool) {
	cluster := *network.file.Cluster
	cluster.Sites = slices.Clone(cluster.Sites)
	site := &cluster.Sites[to.GetSiteIndex()]
	site.Nodes = slices.Clone(site.Nodes)
	cluster.GetNode(to).PeerAddress = network.startProxy(cluster.GetNode(to).PeerAddress, isCut)
	network.startNode(from, func(nodeConfig *Config) { nodeConfig.Cluster = &cluster })
}

// startProxiedPair starts localNode and other, whose link goes through proxies.
func startProxiedPair(t *testing.T, options networkOptions, other topology.NodeID) (*testNetwork, *atomic.Bool) {
	network, isCut := newTestNetwork(t, options), &atomic.Bool{}
	for from, to := range map[topology.NodeID]topology.NodeID{localNode: other, other: localNode} {
		network.startNodeBehindProxy(from, to, isCut)
	}
	network.requireResponse(localNode, other, testTimeout)
	return network, isCut
}

func checkHealBehindProxy(t *testing.T, options networkOptions, other topology.NodeID) {
	network, isCut := startProxiedPair(t, options, other)
	isCut.Store(true)
	if _, isAnswered := network.tryRequest(localNode, other, 1500*time.Millisecond); isAnswered {
		t.Fatal("a request crossed the cut")
	}
	isCut.Store(false)
	t.Log("first response:", network.requireResponse(localNode, other, healLimit))
}

func TestLinkBetweenSitesHealsBehindProxy(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		checkHealBehindProxy(t, networkOptions{siteCount: 2, nodesPerSite: 1, useTLS: true, isInMemory: true}, remoteNode)
	})
}

func TestOnlyLinkInsideASiteHealsBehindProxy(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		checkHealBehindProxy(t, networkOptions{siteCount: 1, nodesPerSite: 2, useTLS: true, isInMemory: true}, localNode+1)
	})
}

// The other nodes do not run, so none relays.
func TestKnownBugOnlyLinkInsideALargeSiteHealsLateBehindProxy(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "got no response", func(t *testing.T) {
		fakeclock.RunTest(t, func(t *testing.T) {
			checkHealBehindProxy(t, networkOptions{siteCount: 1, nodesPerSite: largestSiteSize, isInMemory: true}, localNode+1)
		})
	})
}

func TestFailedLinkInsideASiteIsRelayed(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		other := localNode + 1
		network, isCut := startProxiedPair(t, networkOptions{siteCount: 1, nodesPerSite: 4, useTLS: true, isInMemory: true}, other)
		network.startAllNodes()
		isCut.Store(true)
		for range 3 {
			t.Log("response:", network.requireResponse(localNode, other, healLimit))
			t.Log("response in the other direction:", network.requireResponse(other, localNode, healLimit))
		}
		if !network.getLink(localNode, other).Relayed {
			t.Errorf("links=%+v do not report the relay", network.nodes[localNode].GetLinks())
		}
		relay := network.nodes[localNode].getPeer(other).returnHop.getNeighbour(network.nodes[localNode].getNow())
		if relay == nil {
			relay = network.nodes[localNode].getPeer(other + 1)
		}
		network.nodes[relay.id].Close()
		t.Log("response through another relay:", network.requireResponse(localNode, other, healLimit))
	})
}

func TestSilentLocalPeerCausesFewCopies(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 3, isInMemory: true})
		sender, relay := network.startNode(localNode), network.startNode(localNode+2)
		startTime := time.Now()
		for range 2000 {
			sender.Send(localNode+1, []byte("to the paused node"))
			time.Sleep(time.Millisecond)
		}
		// Each frame of the sender is a copy or an acknowledgement, since the paused node has no connection.
		count, limit := sender.GetCounters().MessagesSent, 2*uint64(time.Since(startTime)/holdCopyInterval+1)
		if count > limit {
			t.Errorf("sentCount=%d, expected at most %d; the relay has counters=%+v", count, limit, relay.GetCounters())
		}
	})
}
