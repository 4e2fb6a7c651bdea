package transport

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/transport/emulation"
	"github.com/escrowd/escrowd/internal/testing/apitest"
)

const (
	retransmitInterval = 250 * time.Millisecond
	testTimeout        = 20 * time.Second

	requestTag, responseTag = 'Q', 'R'
)

// TestMain runs more tests at once than there are cores, since they mostly wait for timers.
func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "16")
	m.Run()
}

type networkOptions struct {
	siteCount, nodesPerSite int
	// roundTrip enables emulation if it is not 0.
	roundTrip time.Duration
	useTLS    bool
	// isInMemory is for runOnFakeClock.
	isInMemory bool
}

// testNetwork is a cluster of transports in one process. A node that has not been started accepts TCP
// connections and reads nothing, as a paused process does.
type testNetwork struct {
	testing.TB
	file      *config.File
	links     *emulation.Table
	memory    *memoryNetwork // nil on real sockets
	listeners map[topology.NodeID]net.Listener
	nodes     map[topology.NodeID]*Transport

	lastRequestID atomic.Uint64
	// responses maps a request id to the channel that its first response closes.
	responses sync.Map
}

func newTestNetwork(tb testing.TB, options networkOptions) *testNetwork {
	tb.Helper()
	cluster := &topology.Cluster{ID: "test", ReplicaCount: 1}
	network := &testNetwork{
		TB:        tb,
		file:      &config.File{Path: filepath.Join(tb.TempDir(), config.FileName), Cluster: cluster},
		listeners: map[topology.NodeID]net.Listener{},
		nodes:     map[topology.NodeID]*Transport{},
	}
	if options.isInMemory {
		network.memory = newMemoryNetwork()
	}
	for siteIndex := range options.siteCount {
		site := topology.Site{Name: fmt.Sprint("site", siteIndex), ShardCount: options.nodesPerSite}
		for index := range options.nodesPerSite {
			listener := network.openListener()
			network.listeners[topology.MakeNodeID(siteIndex, index)] = listener
			name, address := fmt.Sprintf("%s-%d", site.Name, index), listener.Addr().String()
			site.Nodes = append(site.Nodes, topology.Node{Name: name, Host: name, ClientAddress: address, PeerAddress: address})
		}
		cluster.Sites = append(cluster.Sites, site)
	}
	if options.useTLS {
		network.requireNoError(credentials.CreateAll(network.file))
	}
	if options.roundTrip > 0 {
		var err error
		network.links, err = emulation.Create(network.file.ResolvePath("links"), options.siteCount)
		network.requireNoError(err)
		for siteA := range options.siteCount {
			for siteB := range siteA {
				network.links.SetRoundTrip(siteA, siteB, options.roundTrip)
			}
		}
	}
	return network
}

func (network *testNetwork) openListener() net.Listener {
	if network.memory == nil {
		return apitest.Listen(network.TB, &topology.Node{})
	}
	listener := network.memory.openListener()
	network.Cleanup(func() { _ = listener.Close() })
	return listener
}

// getDialer returns the dial function of the process that owns listener.
func getDialer(listener net.Listener) func(ctx context.Context, network, address string) (net.Conn, error) {
	if owner, isInMemory := listener.(*memoryListener); isInMemory {
		return owner.dialAddress
	}
	return (&net.Dialer{}).DialContext
}

func (network *testNetwork) requireNoError(err error) {
	network.Helper()
	if err != nil {
		network.Fatal(err)
	}
}

func (network *testNetwork) openCredentials(id topology.NodeID) *credentials.Store {
	store, err := credentials.Open(network.file, id, false)
	network.requireNoError(err)
	return store
}

// startNode starts a node that responds to each request, unless an override replaces Receive.
func (network *testNetwork) startNode(id topology.NodeID, overrides ...func(*Config)) *Transport {
	var self atomic.Pointer[Transport]
	nodeConfig := Config{
		Cluster:     network.file.Cluster,
		Node:        id,
		Listener:    network.listeners[id],
		Credentials: network.openCredentials(id),
		Emulator:    network.links,
		Logger:      slog.New(slog.DiscardHandler),
		Receive: func(from topology.NodeID, payload []byte, _ bool) {
			if node := self.Load(); node != nil && payload[0] == requestTag {
				node.Send(from, append([]byte{responseTag}, payload[1:]...))
			} else if payload[0] == responseTag {
				if done, found := network.responses.LoadAndDelete(binary.LittleEndian.Uint64(payload[1:])); found {
					close(done.(chan struct{}))
				}
			}
		},
		GetClusterVersion: func() protocol.Version { return protocol.SupportedVersions.Max },
	}
	if network.memory != nil {
		nodeConfig.dialContext = getDialer(nodeConfig.Listener)
	}
	for _, override := range overrides {
		override(&nodeConfig)
	}
	node := New(nodeConfig)
	self.Store(node)
	network.nodes[id] = node
	network.Cleanup(node.Close)
	return node
}

func (network *testNetwork) startAllNodes() *testNetwork {
	for _, id := range network.file.Cluster.ListNodes() {
		if network.nodes[id] == nil {
			network.startNode(id)
		}
	}
	return network
}

// tryRequest retransmits a request, as the layers above do, and returns the time to its response.
func (network *testNetwork) tryRequest(from, to topology.NodeID, timeout time.Duration) (elapsed time.Duration, hasResponse bool) {
	id, done := network.lastRequestID.Add(1), make(chan struct{})
	network.responses.Store(id, done)
	startTime := time.Now()
	for time.Since(startTime) < timeout {
		network.nodes[from].Send(to, binary.LittleEndian.AppendUint64([]byte{requestTag}, id))
		select {
		case <-done:
			return time.Since(startTime), true
		case <-time.After(retransmitInterval):
		}
	}
	return timeout, false
}

func (network *testNetwork) requireResponse(from, to topology.NodeID, limit time.Duration) time.Duration {
	network.Helper()
	elapsed, hasResponse := network.tryRequest(from, to, limit)
	if !hasResponse {
		network.Fatalf("node %#x got no response from node %#x within %s", from, to, limit)
	}
	return elapsed
}

func (network *testNetwork) cutLink(siteA, siteB int) {
	network.links.SetCut(siteA, siteB, true)
	network.links.SetCut(siteB, siteA, true)
}

func (network *testNetwork) sumCounters() (total Counters) {
	for _, node := range network.nodes {
		counters := node.GetCounters()
		total.MessagesSent += counters.MessagesSent
		total.MessagesRelayed += counters.MessagesRelayed
		total.Dials += counters.Dials
	}
	return total
}

func (network *testNetwork) waitUntil(description string, condition func() bool) {
	network.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			network.Fatalf("timeout=%s expired waiting until %s", testTimeout, description)
		}
	}
}

func withReceive(receive func(from topology.NodeID, payload []byte)) func(*Config) {
	return func(nodeConfig *Config) {
		nodeConfig.Receive = func(from topology.NodeID, payload []byte, _ bool) { receive(from, payload) }
	}
}
