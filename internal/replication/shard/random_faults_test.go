package shard

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the randomized tests")
	seedCount = flag.Uint64("seed-count", longtest.SampleSeeds(24), "number of seeds of the randomized tests")
)

// faultInjector draws faults. Any number of nodes may be down, but only one disk at a time may have lost
// data that its node has not recovered.
type faultInjector struct {
	*testSite
	backups        map[topology.NodeID]*disk.MemoryFS
	formerMachines map[topology.NodeID]machine
	damagedNode    *testNode
	// damagedIDs holds every node that has been damagedNode.
	damagedIDs []topology.NodeID
}

type machine struct {
	fs         *disk.MemoryFS
	watermarks MemoryWatermarks
}

func runSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range longtest.SampleSeeds(2) {
		if first, second := runRandomFaults(t, seed), runRandomFaults(t, seed); first != second {
			t.Errorf("seed=%d has message trace hashes %x and %x", seed, first, second)
		}
	}
}

func runRandomFaults(t *testing.T, seed uint64) (traceHash uint64) {
	return newRandomSite(t, seed).runRandomFaults()
}

func newRandomSite(t *testing.T, seed uint64) *testSite {
	return newTestSite(t, seed, newTestCluster(3+int(seed%2), int(seed/2%3), 3))
}

func (s *testSite) runRandomFaults() (traceHash uint64) {
	s.tuning.ReplacementTimeout = 300*time.Millisecond + s.drawDelay(2*time.Second)
	s.writeInterval = s.drawDelay(40 * time.Millisecond)
	s.startAll()
	injector := faultInjector{testSite: s, backups: map[topology.NodeID]*disk.MemoryFS{}, formerMachines: map[topology.NodeID]machine{}}
	meanGap := s.drawDelay(time.Second)
	for s.now < 20*time.Second {
		s.runFor(time.Duration(s.random.ExpFloat64() * float64(meanGap)))
		injector.injectFault()
	}

	injector.healNetwork()
	for index, node := range s.nodes {
		s.setDrained(index, false)
		node.maxDiskDelay = time.Millisecond
		node.crashIfHalted()
	}
	s.startAll()
	s.runFor(time.Second) // Delayed duplicates arrive.
	injector.vouchForLostWitnessRecords()
	s.requireSteadyState(15 * time.Second)
	return s.trace.Sum64()
}

// vouchForLostWitnessRecords ends the only stall that these faults permit: no voter has proof, and every witness has lost
// its latest record to a disk fault. No node can tell that from a restore of the site.
func (f *faultInjector) vouchForLostWitnessRecords() {
	hasLostRecord := func(id topology.NodeID, shard topology.ShardID) bool {
		record := f.nodes[id.GetIndex()].manager.witness.getRecord(shard)
		return slices.Contains(f.damagedIDs, id) && (record.Evidence.Committed.Index == 0 || record.IsOutdated)
	}
	for _, node := range f.nodes {
		for _, r := range node.manager.replicas {
			witnesses := r.recovery.SelectIndependentWitnesses(r.recovery.Newest.Voters).ListAll()
			if r.recovery.Phase == recovery.PhasePolling && len(witnesses) > 0 && !r.recovery.HasPolledQuorum(r.recovery.HasProof) && len(r.recovery.ListUnresponsiveVoters()) == 0 &&
				!slices.ContainsFunc(witnesses, func(id topology.NodeID) bool { return !hasLostRecord(id, r.shard) }) {
				node.runOnLoop(node.manager, func() {
					f.t.Logf("vouch at node=%d for shard=%d: err=%v", node.id, r.shard, node.manager.Vouch(r.shard))
				})
			}
		}
	}
}

func (n *testNode) crashIfHalted() {
	if n.mayFail {
		n.crash()
		n.mayFail = false
	}
}

func (f *faultInjector) healNetwork() {
	f.lossRate, f.duplicationRate, f.maxNetworkDelay, f.isDropped = 0, 0, 500*time.Microsecond, nil
}

func (f *faultInjector) injectFault() {
	index := f.random.IntN(len(f.nodes))
	node := f.nodes[index]
	action := f.random.IntN(24)
	f.t.Logf("time=%v node=%d action=%d", f.now, node.id, action)
	switch action {
	case 0:
		node.crash()
	case 1:
		node.restartWith(node.fs)
	case 2:
		node.isPaused = node.manager != nil
	case 3:
		for _, other := range f.nodes {
			other.crash()
		}
		f.startAll()
	case 4:
		f.backups[node.id] = node.fs.Clone()
	case 5, 6:
		f.damageDisk(node)
	case 7:
		f.lossRate, f.duplicationRate = f.random.Float64()*0.3, f.random.Float64()*0.2
		f.maxNetworkDelay = f.drawDelay(100 * time.Millisecond)
	case 8:
		cuts := f.random.Uint64() & f.random.Uint64() // One bit per direction of each link.
		f.isDropped = func(from, to topology.NodeID, _ *envelope) bool { return cuts>>(from*8+to)&1 == 1 }
	case 9:
		f.isDropped = isolateNode(node.id)
	case 10:
		node.maxDiskDelay = f.drawDelay(300 * time.Millisecond)
	case 11:
		f.setDrained(index, !f.cluster.GetNode(node.id).Drained)
	case 12:
		if node.manager != nil {
			node.mayFail = true
			node.fs.HaltAfter(f.random.IntN(30)) // A crash in the middle of some disk operation.
		}
	case 13, 14, 15:
		f.healNetwork()
		node.maxDiskDelay = time.Millisecond
	case 16, 17:
		node.kill()
	case 18:
		node.kill()
		node.start()
	case 19:
		f.formerMachines[node.id] = node.moveToAnotherMachine()
	default:
		f.startAll()
	}
}

func (f *faultInjector) damageDisk(node *testNode) {
	if f.damagedNode != nil && f.damagedNode != node && !f.hasRecovered(f.damagedNode) {
		return
	}
	f.damagedNode, f.damagedIDs = node, append(f.damagedIDs, node.id)
	node.kill()
	if f.random.IntN(2) == 0 {
		node.crash()
	}
	backup, former := f.backups[node.id], f.formerMachines[node.id]
	switch kind := f.random.IntN(4); {
	case kind == 0:
		f.t.Logf("corrupted file=%q", node.fs.FlipRandomBit(f.random))
	case kind == 1 && backup != nil:
		node.fs = backup.Clone()
	case kind == 2 && former.fs != nil:
		node.fs, node.watermarks = former.fs, former.watermarks
		delete(f.formerMachines, node.id)
	default:
		node.fs = disk.NewMemoryFS()
	}
	node.start()
}

// hasRecovered reports whether node has caught up in every shard whose leader lists it.
func (f *faultInjector) hasRecovered(node *testNode) bool {
	return node.manager != nil && !slices.ContainsFunc(f.cluster.ListShards(), func(shard topology.ShardID) bool {
		leader := f.findLeader(shard)
		if leader == nil {
			return true
		}
		member, isMember := leader.manager.findReplica(shard).recovery.Newest.FindMember(node.id)
		r := node.manager.findReplica(shard)
		return isMember && (r == nil || r.id != member || r.recovery.Phase != recovery.PhaseActive || !r.isLogDurable())
	})
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // A test site has a small heap and allocates fast.
	m.Run()
}
