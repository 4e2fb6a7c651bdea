package engine

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

const meteredNodeCount = 3

// meteredSite runs a site in simulated time. It measures the work of a loop iteration by the bytes that it
// allocates, which, unlike its duration, does not depend on the machine.
type meteredSite struct {
	t       *testing.T
	cluster *topology.Cluster
	nodes   [meteredNodeCount]*meteredNode
	now     Time

	pendingCallCount  int
	lastResponse      protocol.Response
	isMetering        bool
	maxIterationBytes uint64
}

type meteredNode struct {
	engine *Engine
	// events run in the next loop iteration, and backgroundWork outside any.
	events, backgroundWork []func()
}

func (node *meteredNode) Submit(work func() error, done func(error)) {
	node.backgroundWork = append(node.backgroundWork, func() {
		err := work()
		node.events = append(node.events, func() { done(err) })
	})
}

func startMeteredSite(t *testing.T) *meteredSite {
	layout := topology.Site{Name: "fra", ShardCount: meteredNodeCount}
	for index := range meteredNodeCount {
		name := fmt.Sprint("fra-", index)
		layout.Nodes = append(layout.Nodes, topology.Node{Name: name, Host: name})
	}
	site := &meteredSite{t: t, cluster: &topology.Cluster{ID: "metered", ReplicaCount: meteredNodeCount, Sites: []topology.Site{layout}}}
	site.now.WallMillis = fixtureWallMillis
	for id := range topology.NodeID(meteredNodeCount) {
		site.startEmptyNode(id)
	}
	site.runUntil("the shards have been created", func() bool { return len(site.nodes[0].engine.GetReplicaManager().Bootstrap(false)) == 0 })
	return site
}

func (site *meteredSite) startEmptyNode(id topology.NodeID) {
	node := &meteredNode{}
	var err error
	node.engine, err = New(Config{
		Cluster: site.cluster, Node: id, FS: disk.NewMemoryFS(), Executor: node, Logger: slog.New(slog.DiscardHandler),
		Random: rand.New(rand.NewPCG(uint64(id), uint64(site.now.Monotonic))),
		Tuning: shard.Tuning{CheckpointBytes: 256 << 10, LogCacheBytes: 64 << 10, ChunkBytes: 16 << 10},
		Send:   func(to topology.NodeID, packet *protocol.Packet) { site.sendPacket(id, to, packet) },
		Respond: func(_ uint64, response *protocol.Response) {
			if site.pendingCallCount--; response.Code != protocol.CodeOK {
				site.t.Fatalf("response=%+v at time=%v, expected success", *response, site.now.Monotonic)
			}
			site.lastResponse = *response
		},
	})
	if err != nil {
		site.t.Fatal(err)
	}
	site.nodes[id] = node
}

func (site *meteredSite) sendPacket(from, to topology.NodeID, packet *protocol.Packet) {
	node := site.nodes[to]
	if node == nil {
		return
	}
	data, _ := packet.MarshalMsg(nil)
	node.events = append(node.events, func() {
		var received protocol.Packet
		if _, err := received.UnmarshalMsg(data); err != nil {
			site.t.Fatal(err)
		}
		node.engine.Receive(site.now, from, &received)
	})
}

func runAndClear(queue *[]func()) {
	functions := *queue
	*queue = nil
	for _, function := range functions {
		function()
	}
}

func (site *meteredSite) getAllocatedBytes() uint64 {
	var stats runtime.MemStats
	if site.isMetering {
		runtime.ReadMemStats(&stats)
	}
	return stats.TotalAlloc
}

func (site *meteredSite) runUntil(description string, isDone func() bool) {
	site.t.Helper()
	for timeout := site.now.Monotonic + time.Minute; !isDone(); site.now.Monotonic += 2 * time.Millisecond {
		if site.now.Monotonic > timeout {
			site.t.Fatalf("timeout while waiting until %s", description)
		}
		for _, node := range site.nodes {
			if node == nil {
				continue
			}
			runAndClear(&node.backgroundWork)
			bytesBefore := site.getAllocatedBytes()
			runAndClear(&node.events)
			if err := node.engine.Advance(site.now); err != nil {
				site.t.Fatal(err)
			}
			site.maxIterationBytes = max(site.maxIterationBytes, site.getAllocatedBytes()-bytesBefore)
		}
	}
}

// executeRequests submits requests to node 1, and waits until all have succeeded.
func (site *meteredSite) executeRequests(requestCount, groupSize int, makeRequest func(index int) protocol.Request) {
	for index := range requestCount {
		site.pendingCallCount++
		site.nodes[1].engine.Submit(site.now, 0, new(makeRequest(index)))
		if site.pendingCallCount == groupSize || index == requestCount-1 {
			site.runUntil("every call has a response", func() bool { return site.pendingCallCount == 0 })
		}
	}
}

func TestLoopIterationsDoNotGrowWithStoredState(t *testing.T) {
	longtest.SkipByDefault(t)
	// Each shard has over 1 MiB of rows.
	const poolCount, holdCount, maxIterationBytes = 5000, 30_000, 1 << 20
	site := startMeteredSite(t)
	grantCount := 0
	makeHold := func(int) protocol.Request {
		grantCount++
		return protocol.Request{
			Operation: protocol.OperationGrant, ID: fmt.Sprintf("%0100d", grantCount), Pool: fmt.Sprint("show-", grantCount%poolCount),
			Quantity: 1, TTLMillis: 60_000,
		}
	}
	site.executeRequests(poolCount, 500, func(index int) protocol.Request {
		return protocol.Request{Operation: protocol.OperationCreatePool, Pool: fmt.Sprint("show-", index), Quantity: 1_000_000}
	})
	site.executeRequests(holdCount, 500, makeHold)

	site.isMetering = true
	checkIterations := func(phase string) {
		t.Helper()
		if t.Logf("phase=%q: iterationBytes=%d", phase, site.maxIterationBytes); site.maxIterationBytes > maxIterationBytes {
			t.Errorf("phase=%q: one loop iteration allocated %d bytes, expected at most %d", phase, site.maxIterationBytes, maxIterationBytes)
		}
		site.maxIterationBytes = 0
	}
	replicas := site.nodes[1].engine.GetReplicaManager()
	for checkpointCount := replicas.GetCounters().Checkpoints; replicas.GetCounters().Checkpoints == checkpointCount; {
		site.executeRequests(50, 50, makeHold)
	}
	checkIterations("checkpoint")

	site.nodes[0] = nil
	site.executeRequests(50, 50, makeHold)
	checkIterations("failover")

	site.startEmptyNode(0)
	rebuilt := site.nodes[0].engine.GetReplicaManager()
	site.runUntil("node 0 has installed every snapshot and leads again", func() bool {
		return rebuilt.GetCounters().SnapshotsInstalled >= meteredNodeCount && len(rebuilt.GetLeaderships()) > 0
	})
	site.executeRequests(50, 50, makeHold)
	checkIterations("snapshot and leadership return")

	site.executeRequests(1, 1, func(int) protocol.Request {
		return protocol.Request{Operation: protocol.OperationReadPools, Query: &protocol.Query{Cursor: "show-998"}}
	})
	if pools := site.lastResponse.Report.Pools; len(pools) != 2 || pools[0].Free == 0 {
		t.Errorf("the last page of the rebuilt leader has pools=%+v, expected show-998 and show-999 with free units", pools)
	}
}
