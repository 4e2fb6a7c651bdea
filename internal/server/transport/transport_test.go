package transport

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

func TestPayloadsArriveIntact(t *testing.T) {
	content := make([]byte, MaxPayloadSize)
	_, _ = rand.Read(content)
	for name, options := range map[string]networkOptions{
		"plaintext":        {siteCount: 2, nodesPerSite: 1},
		"TLS and emulated": {siteCount: 2, nodesPerSite: 1, useTLS: true, roundTrip: 2 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			network, receiver := newTestNetwork(t, options), topology.MakeNodeID(1, 0)
			var receivedSize atomic.Int64
			network.startNode(receiver, withReceive(func(from topology.NodeID, payload []byte) {
				if from != 0 || !bytes.HasPrefix(content, payload) {
					t.Errorf("payload of %d bytes from node %#x was altered", len(payload), from)
				}
				receivedSize.Add(int64(len(payload)))
			}))
			sender, sentSize := network.startNode(0), 0
			for _, sizes := range [][]int{{1}, {readBufferSize, 3 << 20, 5, 1 << 20, 100}, {MaxPayloadSize}} {
				for _, size := range sizes {
					sender.Send(receiver, content[:size])
					sentSize += size
				}
				network.waitUntil(fmt.Sprint("sizes=", sizes, " arrive"), func() bool { return receivedSize.Load() == int64(sentSize) })
			}
		})
	}
}

func TestIdleLinkCarriesNoTraffic(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 3, isInMemory: true}).startAllNodes()
		network.requireResponse(0, 1, testTimeout)
		network.nodes[0].Send(1, []byte("needs an acknowledgement"))
		time.Sleep(time.Second)
		before := network.sumCounters()
		time.Sleep(time.Second)
		if after := network.sumCounters(); after != before {
			t.Errorf("counters moved from %+v to %+v on idle links", before, after)
		}
		if links := network.nodes[0].GetLinks(); len(links) != 1 || !links[0].Reachable {
			t.Errorf("links=%+v, expected only node 1, reachable", links)
		}
	})
}

func TestResponsesCarryTheAcknowledgements(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2, isInMemory: true}).startAllNodes()
		const requestCount = 10
		for range requestCount {
			network.requireResponse(0, 1, testTimeout)
			time.Sleep(3 * tickInterval)
		}
		if sent := network.sumCounters().MessagesSent; sent > 2*requestCount+1 {
			t.Errorf("MessagesSent=%d for requestCount=%d, expected 2 each", sent, requestCount)
		}
	})
}

func TestSimultaneousDialsConvergeOnOneConnection(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		network := newTestNetwork(t, networkOptions{siteCount: 2, nodesPerSite: 1, roundTrip: 40 * time.Millisecond, isInMemory: true}).startAllNodes()
		network.nodes[remoteNode].Send(localNode, []byte("starts the second dial"))
		for range 3 {
			network.requireResponse(localNode, remoteNode, testTimeout)
		}
		getSocket := func(from, to topology.NodeID) net.Conn {
			peer := network.nodes[from].getPeer(to)
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			return peer.current.socket
		}
		if first, second := getSocket(localNode, remoteNode).LocalAddr(), getSocket(remoteNode, localNode).RemoteAddr(); first.String() != second.String() {
			t.Errorf("the nodes send on different connections, %s and %s", first, second)
		}
	})
}

func TestBlockedReceiverBoundsTheQueueAndKeepsTheConnection(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2})
	release := make(chan struct{})
	defer close(release)
	var isBlocked atomic.Bool
	network.startNode(1, withReceive(func(topology.NodeID, []byte) {
		isBlocked.Store(true)
		<-release
	}))
	sender, payload := network.startNode(0), make([]byte, 256<<10)
	sender.Send(1, payload)
	network.waitUntil("the receiver blocks", isBlocked.Load)
	before := sender.GetCounters()
	for range 300 {
		sender.Send(1, payload)
		time.Sleep(10 * time.Millisecond)
	}
	if after := sender.GetCounters(); after.MessagesDropped == 0 || after.Dials != before.Dials {
		t.Errorf("counters moved from %+v to %+v, expected drops and no dial", before, after)
	}
}

func TestRestartedPeerIsReachedAtItsNewAddress(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2}).startAllNodes()
	network.requireResponse(0, 1, testTimeout)
	network.nodes[1].Close()

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	network.requireNoError(err)
	network.listeners[1] = listener
	network.startNode(1)
	network.nodes[0].SetCluster(editCluster(network.file.Cluster, func(cluster *topology.Cluster) {
		cluster.GetNode(1).PeerAddress = listener.Addr().String()
	}))
	network.requireResponse(0, 1, healLimit)
}

func TestRemovedNodeIsDisconnected(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 2})
	var receivedCount atomic.Int32
	receiver := network.startNode(0, withReceive(func(topology.NodeID, []byte) { receivedCount.Add(1) }))
	network.startNode(1).Send(0, []byte("before the removal"))
	network.waitUntil("the first payload arrives", func() bool { return receivedCount.Load() == 1 })

	receiver.SetCluster(editCluster(network.file.Cluster, func(cluster *topology.Cluster) {
		cluster.GetNode(1).Drained, cluster.GetNode(1).PeerAddress = true, ""
	}))
	network.tryRequest(1, 0, time.Second)
	if count := receivedCount.Load(); count != 1 {
		t.Errorf("receivedCount=%d after the removal, expected 1", count)
	}
}

// editCluster returns an edited copy of a cluster with one site.
func editCluster(original *topology.Cluster, edit func(*topology.Cluster)) *topology.Cluster {
	cluster := *original
	cluster.Sites = slices.Clone(cluster.Sites)
	cluster.Sites[0].Nodes = slices.Clone(cluster.Sites[0].Nodes)
	edit(&cluster)
	return &cluster
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (buffer *logBuffer) Write(data []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.text.Write(data)
}

func (buffer *logBuffer) containsText(text string) bool {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return strings.Contains(buffer.text.String(), text)
}

func TestMisconfiguredPeerIsRefused(t *testing.T) {
	t.Parallel()
	useCluster := func(edit func(*topology.Cluster)) func(*testNetwork, *Config) {
		return func(_ *testNetwork, nodeConfig *Config) { nodeConfig.Cluster = editCluster(nodeConfig.Cluster, edit) }
	}
	useCertificateOfNode2 := func(network *testNetwork, nodeConfig *Config) { nodeConfig.Credentials = network.openCredentials(2) }
	for name, testCase := range map[string]struct {
		// Node 0 dials node 1.
		misconfiguredNode topology.NodeID
		misconfigure      func(*testNetwork, *Config)
		expectedLog       string
	}{
		"other cluster":            {0, useCluster(func(cluster *topology.Cluster) { cluster.ID = "other" }), "another cluster_id"},
		"other shard count":        {0, useCluster(func(cluster *topology.Cluster) { cluster.Sites[0].ShardCount-- }), "other sites, shards"},
		"other broker count":       {0, useCluster(func(cluster *topology.Cluster) { cluster.Sites[0].BrokerCount = 1 }), "brokers"},
		"other node at an address": {1, func(_ *testNetwork, nodeConfig *Config) { nodeConfig.Node = 2 }, "addressed node"},
		"dialler's certificate":    {0, useCertificateOfNode2, "not site0-0"},
		"acceptor's certificate":   {1, useCertificateOfNode2, "not site0-1"},
		"plaintext dialler":        {0, func(_ *testNetwork, nodeConfig *Config) { nodeConfig.Credentials = nil }, "TLS"},
		"plaintext acceptor":       {1, func(_ *testNetwork, nodeConfig *Config) { nodeConfig.Credentials = nil }, "TLS"},
		"foreign authority": {0, func(network *testNetwork, nodeConfig *Config) {
			// The dialler trusts both authorities, so only the acceptor can refuse.
			foreign := newTestNetwork(network.TB, networkOptions{siteCount: 1, nodesPerSite: 3, useTLS: true})
			authority, err := credentials.LoadAuthority(network.file.ResolvePath(credentials.DefaultAuthorityPath))
			network.requireNoError(err)
			network.requireNoError(authority.AddToBundle(foreign.file.ResolvePath(foreign.file.Security.CAFile)))
			nodeConfig.Credentials = foreign.openCredentials(0)
		}, "certificate"},
		"unsupported cluster version": {1, func(_ *testNetwork, nodeConfig *Config) {
			nodeConfig.GetClusterVersion = func() protocol.Version { return protocol.SupportedVersions.Max + 1 }
		}, "the peer supports versions="},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t, networkOptions{siteCount: 1, nodesPerSite: 3, useTLS: true})
			var log logBuffer
			for id := range topology.NodeID(2) {
				network.startNode(id, func(nodeConfig *Config) {
					nodeConfig.Logger = slog.New(slog.NewTextHandler(&log, nil))
					nodeConfig.Receive = func(topology.NodeID, []byte, bool) { t.Error("a payload was delivered") }
					if id == testCase.misconfiguredNode {
						testCase.misconfigure(network, nodeConfig)
					}
				})
			}
			network.tryRequest(0, 1, 2*retransmitInterval)
			network.waitUntil("a log contains "+testCase.expectedLog, func() bool { return log.containsText(testCase.expectedLog) })
		})
	}
}
