package shard

import (
	"cmp"
	"errors"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// testTuning reaches checkpoints and multi-chunk snapshots within a few dozen batches.
var testTuning = Tuning{CheckpointBytes: 64 << 10, LogCacheBytes: 2 << 10, ChunkBytes: 4 << 10}

// testSite simulates one site's hosts, network and disks from a seed, and checks them with a model.
type testSite struct {
	t       testing.TB
	random  *rand.Rand
	cluster *topology.Cluster
	tuning  Tuning
	nodes   []*testNode
	model   *model

	now    time.Duration
	events []event // Ordered by time, latest first.

	lossRate, duplicationRate, mutationRate float64
	maxNetworkDelay                         time.Duration
	// isDropped, if set, selects the envelopes whose messages are lost.
	isDropped func(from, to topology.NodeID, sent *envelope) bool
	// writeInterval is the mean time between a leader's writes, or 0 for none.
	writeInterval time.Duration
	messageCount  int
	trace         hash.Hash64
}

type event struct {
	at  time.Duration
	run func()
}

// testNode is one machine. Its process is running if manager is not nil.
type testNode struct {
	machineID string

	areWatermarksRestorable bool

	site                       *testSite
	id                         topology.NodeID
	fs                         *disk.MemoryFS
	births                     map[string]int64 // If it is not nil, fs has birth times. See timedFS.
	hasOnlyGenerations         bool
	volumeID                   disk.VolumeID
	watermarks                 MemoryWatermarks
	manager                    *ReplicaManager
	minDiskDelay, maxDiskDelay time.Duration
	crashCount                 int
	isPaused                   bool
	backlog                    []func() // Events that arrived during a pause.
	timerAt                    time.Duration
	writers                    []*writer
	// err is the error that last stopped the process. It fails the test unless mayFail is set.
	err     error
	mayFail bool
	// isKilledOnFailure keeps the watermarks and unsynced writes after an error, which otherwise cuts the power.
	isKilledOnFailure bool
}

func newTestCluster(shardCount, spareCount, replicaCount int) *topology.Cluster {
	site := topology.Site{Name: "fra", ShardCount: shardCount}
	for index := range shardCount + spareCount {
		site.Nodes = append(site.Nodes, topology.Node{Name: fmt.Sprintf("fra-%d", index), Host: fmt.Sprintf("host-%d", index), PeerAddress: "unused"})
	}
	return &topology.Cluster{ID: "test", ReplicaCount: replicaCount, Sites: []topology.Site{site}}
}

func newTestSite(t testing.TB, seed uint64, cluster *topology.Cluster) *testSite {
	s := &testSite{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), cluster: cluster, tuning: testTuning, model: newModel(t),
		maxNetworkDelay: 500 * time.Microsecond, writeInterval: 10 * time.Millisecond, trace: xxhash.New(),
	}
	for _, id := range cluster.ListNodes() {
		s.addNode(id)
	}
	s.scheduleBootstrap()
	return s
}

// scheduleBootstrap repeats the operator's command in the background, until each shard has had a leader.
func (s *testSite) scheduleBootstrap() {
	pending := s.cluster.ListShards()
	var runAttempt func()
	runAttempt = func() {
		if pending = slices.DeleteFunc(pending, func(shard topology.ShardID) bool { return s.findLeader(shard) != nil }); len(pending) == 0 {
			return
		}
		for _, node := range s.nodes {
			if !node.isPaused {
				node.runOnLoop(node.manager, func() { node.manager.createShards(false) })
			}
		}
		s.schedule(10*time.Millisecond, runAttempt)
	}
	s.schedule(time.Millisecond, runAttempt)
}

// startTestSite returns a site in its steady state, with some batches committed.
func startTestSite(t testing.TB, shardCount, spareCount int) *testSite {
	s := newTestSite(t, 1, newTestCluster(shardCount, spareCount, 3))
	s.startAll()
	s.runFor(2 * time.Second)
	s.requireSteadyState(0)
	return s
}

func (s *testSite) addNode(id topology.NodeID) *testNode {
	node := &testNode{site: s, id: id, fs: disk.NewMemoryFS(), watermarks: MemoryWatermarks{}, maxDiskDelay: time.Millisecond}
	s.nodes = append(s.nodes, node)
	return node
}

func (s *testSite) startAll() {
	for _, node := range s.nodes {
		node.resume()
		node.start()
	}
}

// editNodes gives every process a layout with the node list that edit returns.
func (s *testSite) editNodes(edit func([]topology.Node) []topology.Node) {
	edited, site := *s.cluster, s.cluster.Sites[0]
	site.Nodes = edit(slices.Clone(site.Nodes))
	edited.Sites = []topology.Site{site}
	s.cluster = &edited
	for _, node := range s.nodes {
		if node.manager != nil {
			node.manager.SetCluster(s.cluster)
		}
	}
}

func (s *testSite) setDrained(index int, isDrained bool) {
	s.editNodes(func(nodes []topology.Node) []topology.Node {
		nodes[index].Drained = isDrained
		return nodes
	})
}

func (s *testSite) drawDelay(maxDelay time.Duration) time.Duration {
	return maxDelay/4 + time.Duration(s.random.Int64N(int64(maxDelay*3/4)))
}

func (s *testSite) schedule(delay time.Duration, run func()) {
	added := event{at: s.now + delay, run: run}
	index, _ := slices.BinarySearchFunc(s.events, added, func(left, right event) int { return cmp.Compare(right.at, left.at) })
	s.events = slices.Insert(s.events, index, added)
}

func (s *testSite) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[len(s.events)-1].at <= end {
		next := s.events[len(s.events)-1]
		s.events = s.events[:len(s.events)-1]
		s.now = next.at
		next.run()
	}
	s.now = end
}

// waitUntil runs until isDone holds, and returns the time that took.
func (s *testSite) waitUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	s.t.Helper()
	start := s.now
	for !isDone() {
		if s.now-start >= timeout {
			s.t.Fatalf("timeout=%v while waiting until %s\n%s", timeout, description, s.describe())
		}
		s.runFor(max(time.Millisecond, (s.now-start)/100))
	}
	return s.now - start
}

func (s *testSite) describe() (description string) {
	for _, node := range s.nodes {
		if node.manager != nil {
			for _, status := range node.manager.GetStatus() {
				description += fmt.Sprintf("node=%d %+v\n", node.id, status)
			}
		}
	}
	return description
}

func (s *testSite) sumCounter(selectCounter func(Counters) uint64) (sum uint64) {
	for _, node := range s.nodes {
		if node.manager != nil {
			sum += selectCounter(node.manager.GetCounters())
		}
	}
	return sum
}

func (s *testSite) countElections() uint64 {
	return s.sumCounter(func(counters Counters) uint64 { return counters.Elections })
}

func (s *testSite) send(from, to topology.NodeID, message []byte) {
	s.messageCount++
	_, _ = s.trace.Write(message)
	isLost := s.random.Float64() < s.lossRate
	if s.isDropped != nil {
		if err := decodeEnvelopes(message, func(sent *envelope) { isLost = isLost || s.isDropped(from, to, sent) }); err != nil {
			s.t.Fatalf("node=%d sent a malformed message: %v", from, err)
		}
	}
	if isLost {
		return
	}
	message = slices.Clone(message)
	if s.random.Float64() < s.mutationRate {
		message[s.random.IntN(min(len(message), 64))] ^= 1 << s.random.IntN(8)
	}
	receiver := s.nodes[to.GetIndex()]
	deliver := func() {
		receiver.runOnLoop(receiver.manager, func() { receiver.manager.Receive(s.now, from, message) })
	}
	s.schedule(s.drawDelay(s.maxNetworkDelay), deliver)
	if s.random.Float64() < s.duplicationRate {
		s.schedule(s.drawDelay(time.Second), deliver) // Late enough to outlive a restart.
	}
}

func (n *testNode) getConfig() Config {
	s := n.site
	handler := slog.DiscardHandler
	if os.Getenv("SHARD_TEST_LOG") != "" {
		handler = slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey {
				return slog.Duration(attr.Key, s.now)
			}
			return attr
		}})
	}
	var fs disk.FS = n.fs
	if n.births != nil {
		fs = timedFS{n.fs, n.births}
	}
	if n.hasOnlyGenerations {
		fs = generationFS{timedFS{n.fs, n.births}}
	}
	if n.volumeID != (disk.VolumeID{}) {
		fs = volumeFS{fs, n.volumeID}
	}
	return Config{
		Cluster: s.cluster, Node: n.id, FS: fs, Executor: n, Random: s.random, Tuning: s.tuning,
		OpenWatermarks: n.watermarks.Open, AreWatermarksRestorable: n.areWatermarksRestorable, MachineID: n.machineID,
		ReadIncarnation: readTestIncarnation, RankRow: rankTestRow, Retention: testRetention{},
		Logger: slog.New(handler).With("node", n.id),
		Send:   func(to topology.NodeID, message []byte) { s.send(n.id, to, message) },
	}
}

// start starts the process unless it is running.
func (n *testNode) start() {
	if n.manager != nil {
		return
	}
	manager, err := NewReplicaManager(n.getConfig())
	if err != nil {
		n.recordFailure(err)
		return
	}
	n.manager, n.err, n.timerAt = manager, nil, -1
	n.runOnLoop(manager, func() {})
	n.scheduleWrite(manager)
}

func (n *testNode) recordFailure(err error) {
	if n.err = err; !n.mayFail {
		n.site.t.Fatalf("node=%d failed at time=%v: %v", n.id, n.site.now, err)
	}
}

// kill ends the process. Its watermarks and unsynced writes survive.
func (n *testNode) kill() {
	n.manager, n.isPaused, n.backlog, n.writers = nil, false, nil, nil
	n.crashCount++
	n.fs.Restart()
}

// crash cuts the machine's power.
func (n *testNode) crash() {
	n.kill()
	n.watermarks = MemoryWatermarks{}
	n.fs.Crash(n.site.random)
}

// restartWith restarts the machine with another disk.
func (n *testNode) restartWith(fs *disk.MemoryFS) {
	n.crash()
	n.fs = fs
	n.start()
}

func (n *testNode) resume() {
	backlog := n.backlog
	n.isPaused, n.backlog = false, nil
	n.runOnLoop(n.manager, func() {}) // Timers fire before the queued messages are read.
	for _, run := range backlog {
		run()
	}
}

// runOnLoop runs one turn of the event loop of manager, unless that process has ended.
func (n *testNode) runOnLoop(manager *ReplicaManager, handleEvent func()) {
	s := n.site
	if manager == nil || n.manager != manager {
		return
	}
	if n.isPaused {
		n.backlog = append(n.backlog, func() { n.runOnLoop(manager, handleEvent) })
		return
	}
	handleEvent()
	err := manager.Advance(s.now)
	if err == nil {
		n.writers = s.model.runWriters(manager, n.writers)
		err = manager.Advance(s.now)
	}
	if err != nil {
		if n.recordFailure(err); n.isKilledOnFailure {
			n.kill()
		} else {
			n.crash()
		}
		if errors.Is(err, storage.ErrCorrupt) {
			n.start()
		}
		return
	}
	s.model.checkReplicas(manager)
	deadline := manager.GetNextDeadline()
	if deadline <= s.now {
		s.t.Fatalf("node=%d has deadline=%v at time=%v", n.id, deadline, s.now)
	}
	if n.timerAt <= s.now || deadline < n.timerAt {
		n.timerAt = deadline
		s.schedule(deadline-s.now, func() {
			if n.timerAt == deadline {
				n.runOnLoop(manager, func() {})
			}
		})
	}
}

func (n *testNode) scheduleWrite(manager *ReplicaManager) {
	s := n.site
	s.schedule(s.drawDelay(cmp.Or(s.writeInterval, 10*time.Millisecond)*8/5), func() {
		if n.manager != manager {
			return
		}
		n.scheduleWrite(manager)
		if s.writeInterval > 0 && !n.isPaused {
			n.runOnLoop(manager, func() {
				for _, current := range n.writers {
					current.write(s.random)
				}
			})
		}
	})
}

// Submit implements disk.Executor.
func (n *testNode) Submit(work func() error, done func(error)) {
	s, crashCount := n.site, n.crashCount
	s.schedule(0, func() { // Work that NewReplicaManager submits belongs to the manager that it returns.
		manager := n.manager
		s.schedule(n.minDiskDelay+s.drawDelay(n.maxDiskDelay-n.minDiskDelay), func() {
			if manager != nil && n.crashCount == crashCount {
				err := work()
				s.schedule(s.drawDelay(100*time.Microsecond), func() { n.runOnLoop(manager, func() { done(err) }) })
			}
		})
	})
}

// findLeader returns the running node with the newest Leadership of shard, or nil.
func (s *testSite) findLeader(shard topology.ShardID) (leader *testNode) {
	var term uint64
	for _, node := range s.nodes {
		for _, current := range node.writers {
			if leadership := current.leadership; !node.isPaused && leadership.GetShard() == shard && leadership.GetTerm() > term {
				leader, term = node, leadership.GetTerm()
			}
		}
	}
	return leader
}

// waitForCommit runs until shard acknowledges a write that is issued after the call.
func (s *testSite) waitForCommit(timeout time.Duration, shard topology.ShardID) time.Duration {
	s.t.Helper()
	writeCount := s.model.writeCount
	return s.waitUntil(timeout, fmt.Sprintf("shard=%d commits", shard), func() bool {
		return s.model.getShard(shard).lastAcknowledged > writeCount
	})
}

func (s *testSite) hasInitialPlacement(shard topology.ShardID) bool {
	initial := slices.Sorted(slices.Values(s.cluster.GetInitialReplicas(shard)))
	for _, node := range s.nodes {
		if node.manager == nil {
			return false
		}
		if !slices.Contains(initial, node.id) {
			continue
		}
		r := node.manager.findReplica(shard)
		if r == nil || r.recovery.Phase != recovery.PhaseActive || len(r.state.membership.Learners) > 0 || !slices.Equal(group.ListNodes(r.state.membership.Voters), initial) {
			return false
		}
	}
	return s.findLeader(shard) == s.nodes[s.cluster.GetPreferredLeader(shard)]
}

// requireSteadyState waits until every shard has its initial voters and its preferred leader, and commits.
// It then checks that the replicas are identical and that other nodes hold no records of the shard.
func (s *testSite) requireSteadyState(timeout time.Duration) {
	s.t.Helper()
	s.waitUntil(timeout, "the initial placement is restored", func() bool {
		return !slices.ContainsFunc(s.cluster.ListShards(), func(shard topology.ShardID) bool { return !s.hasInitialPlacement(shard) })
	})
	for _, shard := range s.cluster.ListShards() {
		s.waitForCommit(2*time.Second, shard)
	}
	writeInterval := s.writeInterval
	s.writeInterval = 0
	s.waitUntil(5*time.Second, "the replicas are identical", func() bool {
		return !slices.ContainsFunc(s.cluster.ListShards(), func(shard topology.ShardID) bool { return !s.hasConverged(shard) })
	})
	for _, node := range s.nodes {
		for _, r := range node.manager.replicas {
			if r.recovery.Phase == recovery.PhaseActive {
				s.model.getShard(r.shard).checkRecords(r.state.records.Get, ^uint64(0), 0)
			}
		}
	}
	s.writeInterval = writeInterval
}

func (s *testSite) hasConverged(shard topology.ShardID) bool {
	last := s.nodes[s.cluster.GetPreferredLeader(shard)].manager.findReplica(shard).raft.GetLast()
	for _, node := range s.nodes {
		names, _ := node.fs.List()
		if slices.Contains(s.cluster.GetInitialReplicas(shard), node.id) {
			if node.manager.findReplica(shard).state.applied != last {
				return false
			}
		} else if recordlog.ContainsStore(names, formatRecordsName(shard, 0)) {
			return false
		}
	}
	return true
}
