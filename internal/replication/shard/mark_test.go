package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

// startSiteWithLaggingNode returns a site without power, in which only nodes 0 and 1 hold the last batches of shard 0.
func startSiteWithLaggingNode(t *testing.T) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	s.tuning = Tuning{} // Every batch stays in the WAL.
	s.startAll()
	s.runFor(2 * time.Second)
	s.nodes[2].crash()
	for _, node := range s.nodes[:2] {
		node.kill()
		node.start() // Begins the segment that corruptLastSegment damages.
	}
	s.waitForCommit(2*time.Second, 0)
	s.runFor(time.Second)
	s.nodes[0].crash()
	s.nodes[1].crash()
	return s
}

func (n *testNode) corruptLastSegment() {
	names, _ := n.fs.List()
	segments := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "wal-") })
	for _, name := range segments[1:] {
		n.fs.FlipBit(name, disk.BlockSize+30, 0)
	}
}

func TestTwoDamagedDisksElectNoLaggingVoter(t *testing.T) {
	s := startSiteWithLaggingNode(t)
	intactDisk := s.nodes[0].fs.Clone()
	s.nodes[0].corruptLastSegment()
	s.nodes[1].corruptLastSegment()
	for range 2 { // The second start finds no damage.
		s.startAll()
		s.requireNoLeader(2 * time.Second)
		for _, node := range s.nodes {
			node.requireVouchError("is damaged")
			if status := node.manager.GetStatus()[0]; !status.IsHalted {
				t.Errorf("node=%d has status=%+v, expected a halted shard", node.id, status)
			}
		}
		for _, node := range s.nodes {
			node.crash()
		}
	}
	s.nodes[0].fs = intactDisk
	s.startAll()
	s.requireSteadyState(5 * time.Second)
	if names, _ := s.nodes[1].fs.List(); slices.Contains(names, marksName) {
		t.Errorf("names=%q, expected no marks after the replicas have caught up", names)
	}
}

func TestDamagedDiskRefusesAVouchAfterARestart(t *testing.T) {
	s := startSiteWithLaggingNode(t)
	s.nodes[1].corruptLastSegment()
	s.nodes[2].start()
	for _, damagesMarks := range []bool{false, false, true} {
		if damagesMarks {
			s.nodes[1].fs.FlipBit(marksName, 2, 0)
		}
		s.nodes[1].restartWith(s.nodes[1].fs)
		s.runFor(time.Second)
		s.nodes[1].requireVouchError("is damaged")
	}
	s.startAll()
	s.requireSteadyState(5 * time.Second)
}

// Node 1 never learns that its last batch has committed, so only its watermark's sequence number shows the loss.
func TestDiskBehindItsWatermarkRefusesAVouchAfterAReboot(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(time.Second)
	node, oldDisk := s.nodes[1], s.nodes[1].fs.Clone()
	s.isDropped = isolateNode(2)
	s.nodes[0].runOnLoop(s.nodes[0].manager, func() { s.nodes[0].writers[0].write(s.random) })
	s.waitUntil(time.Second, "the batch commits", func() bool { return len(s.nodes[0].writers[0].pending) == 0 })
	s.nodes[0].kill()
	node.kill()
	s.isDropped, node.fs = nil, oldDisk
	node.start()
	node.restartWith(node.fs)
	s.runFor(time.Second)
	node.requireVouchError("is old")
	s.writeInterval = 10 * time.Millisecond
	s.startAll()
	s.requireSteadyState(5 * time.Second)
}

// The watermark of node 2 halts the shard. It knows of no batch that its own latest directory lacks.
func TestLatestDirectoriesReturnInAnyOrder(t *testing.T) {
	longtest.SkipByDefault(t)
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			s := startTestSite(t, 3, 0)
			var otherDisks []*disk.MemoryFS
			for _, node := range s.nodes {
				otherDisks = append(otherDisks, node.fs.Clone())
			}
			s.runFor(time.Second)
			s.commitWithoutNode2()
			s.nodes[0].crash()
			s.nodes[1].crash()
			for index, node := range s.nodes {
				node.kill()
				node.fs, otherDisks[index] = otherDisks[index], node.fs
			}
			s.startAll()
			s.requireNoLeader(time.Second)
			for _, node := range s.nodes {
				node.restartWith(node.fs)
			}
			s.nodes[order[0]].restartWith(otherDisks[order[0]])
			s.requireNoLeader(2 * time.Second)
			s.nodes[order[0]].requireVouchError("is old")
			s.nodes[order[1]].restartWith(otherDisks[order[1]])
			s.requireSteadyState(5 * time.Second)
			s.nodes[order[2]].restartWith(otherDisks[order[2]])
			s.requireSteadyState(5 * time.Second)
		})
	}
}

func TestPartlyRefilledDiskConfirmsNoOther(t *testing.T) {
	s := startSiteWithLaggingNode(t)
	node := s.nodes[1]
	node.fs = disk.NewMemoryFS()
	s.isDropped = func(_, to topology.NodeID, sent *envelope) bool { return to != 0 && sent.Raft != nil }
	s.startAll()
	s.waitUntil(2*time.Second, "node 1 has ended its poll", func() bool { return node.manager.findReplica(0).recovery.Phase == recovery.PhaseCatchingUp })
	r, first := node.manager.findReplica(0), s.nodes[0].manager.findReplica(0).raft.GetEntry(1)
	node.deliverEnvelope(&envelope{From: group.MakeMemberID(0, 0), To: r.id, Raft: &raftMessage{Type: raftnode.Append, Term: r.raft.GetTerm() + 1, Entries: []raftnode.Entry{first}}})
	s.runFor(tickInterval)
	if r.raft.GetLast().Index != 1 {
		t.Fatalf("last=%v, expected index 1", r.raft.GetLast())
	}
	for _, stopped := range s.nodes {
		stopped.crash()
	}
	s.nodes[0].fs, s.isDropped = disk.NewMemoryFS(), nil
	s.startAll()
	s.requireNoLeader(3 * time.Second)
}

func TestCommitAfterTheResponsesHaltsNoShard(t *testing.T) {
	s := startTestSite(t, 3, 0)
	node := s.nodes[2]
	s.isDropped = func(_, to topology.NodeID, _ *envelope) bool { return to == node.id }
	node.restartWith(node.fs)
	r := node.manager.findReplica(0)
	var responses []*envelope
	for _, voter := range s.nodes[:2] {
		other := voter.manager.findReplica(0)
		responses = append(responses, &envelope{From: other.id, To: r.id, RunID: other.recovery.RunID, Runs: other.recovery.Runs, PollResponse: &recovery.PollResponse{
			Nonce: r.recovery.Nonce, Term: other.raft.GetTerm(), Last: other.raft.GetLast(), IsVoter: true, IsProven: true, IsActive: true, Evidence: other.getEvidence(),
		}})
	}
	s.waitForCommit(time.Second, 0)
	node.runOnLoop(node.manager, func() {
		r.receiveWitnessResponse(0, &witnessMessage{IsResponse: true, Nonce: r.recovery.WitnessNonce, Evidence: s.nodes[0].manager.findReplica(0).getEvidence()})
	})
	for _, response := range responses {
		node.deliverEnvelope(response)
	}
	if status := node.manager.GetStatus()[0]; status.IsHalted || r.recovery.GetMark() != 0 {
		t.Fatalf("status=%+v and mark=%d, expected no halt and no mark", status, r.recovery.GetMark())
	}
	s.isDropped = nil
	s.requireSteadyState(3 * time.Second)
}

// The copies match the watermarks, and advance them without an entry.
func TestLatestDisksOfAnIdleShardAreNotOlderThanItsCopies(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(time.Second)
	var latestDisks []*disk.MemoryFS
	for _, node := range s.nodes {
		node.kill()
		latestDisks, node.fs = append(latestDisks, node.fs), node.fs.Clone()
	}
	s.isDropped = func(topology.NodeID, topology.NodeID, *envelope) bool { return true }
	s.startAll()
	for _, node := range s.nodes {
		node.runOnLoop(node.manager, func() { node.manager.findReplica(0).writeLogRecord(nil) })
	}
	s.runFor(time.Second)
	for index, node := range s.nodes {
		node.kill()
		node.fs = latestDisks[index]
	}
	s.isDropped, s.writeInterval = nil, 10*time.Millisecond
	s.startAll()
	s.requireSteadyState(3 * time.Second)
}

// The other two wait for its log, and hold whatever it has lost.
func TestMarkedDiskBesideTwoUnmarkedOnesAcceptsAVouch(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.isDropped = func(from, _ topology.NodeID, _ *envelope) bool { return from == 0 }
	s.runFor(tickInterval) // Node 0 appends entries that no other voter has.
	for _, node := range s.nodes {
		node.crash()
	}
	s.isDropped = nil
	s.nodes[0].requireNoError(storage.WriteAtomicFile(s.nodes[0].fs, marksName, []byte{byte(recovery.MarkDamaged), 0, 0}))
	for _, node := range s.nodes[:3] {
		node.start()
	}
	s.requireNoLeader(time.Second)
	for _, node := range s.nodes[:3] {
		node.requireVouch()
	}
	s.waitForCommit(time.Second, 0)
}

// The shard has no witness, but each former disk knows that the nodes which had moved before it have recovered elsewhere.
func TestFormerMachinesOfASequentialMoveElectNoLeader(t *testing.T) {
	for seed := range longtest.SampleSeeds(12) {
		s := newTestSite(t, seed, newTestCluster(3, 0, 3))
		s.writeInterval = 100 * time.Millisecond
		s.startAll()
		s.requireSteadyState(5 * time.Second)
		var machines []testNode
		for _, node := range s.nodes {
			if node.kill(); seed%2 == 0 {
				node.crash()
			}
			machines = append(machines, *node)
			node.fs, node.watermarks = disk.NewMemoryFS(), MemoryWatermarks{}
			node.start()
			s.requireSteadyState(10 * time.Second)
		}
		swapMachines := func() {
			for _, node := range s.nodes {
				node.kill()
			}
			for _, index := range s.random.Perm(len(s.nodes)) {
				node, machine := s.nodes[index], &machines[index]
				node.fs, node.watermarks, machine.fs, machine.watermarks = machine.fs, machine.watermarks, node.fs, node.watermarks
				for range 1 + seed%3 { // Each start without proof draws a later run id.
					node.kill()
					node.start()
					s.runFor(s.drawDelay(time.Second))
				}
			}
		}
		swapMachines()
		s.requireNoLeader(3 * time.Second)
		swapMachines()
		s.requireSteadyState(10 * time.Second)
	}
}

func TestPendingHaltDelaysNoShardThatHasAnActiveVoter(t *testing.T) {
	s := startTestSite(t, 5, 0)
	node, backup := s.nodes[2], s.nodes[2].fs.Clone()
	s.runFor(2 * time.Second)
	for _, stopped := range s.nodes[:3] {
		stopped.kill()
	}
	node.fs = backup
	node.start()
	s.runFor(3 * time.Second)
	s.nodes[4].kill()
	s.waitForCommit(2*time.Second, 2)
	node.kill()
	node.start()
	s.waitForCommit(3*time.Second, 2)
}

// Shard 0 has no voter on the nodes whose watermarks show the restore, so no halt holds it back.
func TestHaltedNodesConfirmNoOtherShardOfTheirSite(t *testing.T) {
	s := startTestSite(t, 6, 0)
	s.writeInterval = 0
	s.runFor(2 * time.Second)
	var backups []*disk.MemoryFS
	for _, node := range s.nodes {
		backups = append(backups, node.fs.Clone())
	}
	for _, leader := range []*testNode{s.nodes[0], s.nodes[3]} {
		leader.runOnLoop(leader.manager, func() { leader.writers[0].write(s.random) })
	}
	s.runFor(2 * time.Second)
	for index, node := range s.nodes {
		if node.kill(); index < 3 {
			node.crash()
		}
		node.fs = backups[index]
	}
	s.startAll()
	if s.runFor(3 * time.Second); s.findLeader(0) != nil {
		t.Errorf("shard 0 has a leader on old disks\n%s", s.describe())
	}
}

// The next node of a move can stop as soon as this one is ready.
func TestPeersLearnARecoveredRunAtOnce(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	moved := s.nodes[0]
	moved.restartWith(disk.NewMemoryFS())
	for _, shard := range s.cluster.ListShards() {
		s.waitUntil(5*time.Second, "the replica has recovered", func() bool { return moved.manager.findReplica(shard).describeProblem() == "" })
	}
	s.runFor(3 * time.Millisecond)
	for _, r := range moved.manager.replicas {
		for _, peer := range s.nodes[1:] {
			if known := peer.manager.findReplica(r.shard).recovery.Runs.GetRun(r.id); known.RecoveredID != r.recovery.RunID {
				t.Errorf("node=%d has run=%+v in shard=%d, expected recoveredID=%d", peer.id, known, r.shard, r.recovery.RunID)
			}
		}
	}
}
