package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func (s *testSite) requireNoLeader(duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		if s.findLeader(0) != nil {
			s.t.Fatalf("shard 0 has a leader\n%s", s.describe())
		}
	}
}

func TestTwoOfThreeServeAfterProcessCrashes(t *testing.T) {
	longtest.SkipByDefault(t)
	orders := [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
	for _, order := range longtest.SelectSweep(orders[:1], orders) {
		for _, gap := range []time.Duration{0, 7 * time.Second} {
			for absent := range 3 {
				t.Run(fmt.Sprintf("order=%v,gap=%v,absent=%d", order, gap, absent), func(t *testing.T) {
					s := startTestSite(t, 3, 0)
					for _, index := range order {
						s.nodes[index].kill()
						s.runFor(gap)
					}
					s.nodes[(absent+1)%3].start()
					s.runFor(gap)
					s.nodes[(absent+2)%3].start()
					s.waitForCommit(time.Second, 0)
					s.startAll()
					s.requireSteadyState(5 * time.Second)
				})
			}
		}
	}
}

// commitWithoutNode2 leaves acknowledged batches on nodes 0 and 1 alone, and stops both.
func (s *testSite) commitWithoutNode2() {
	s.isDropped = isolateNode(2)
	s.waitForCommit(2*time.Second, 0)
	s.runFor(time.Second)
	s.nodes[0].kill()
	s.nodes[1].kill()
	s.isDropped = nil
}

func TestOldDiskDoesNotMatchTheWatermark(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	node, oldDisk := s.nodes[1], s.nodes[1].fs.Clone()
	// Node 1 acknowledges one batch, and never learns that it has committed.
	s.isDropped = isolateNode(2)
	s.nodes[0].runOnLoop(s.nodes[0].manager, func() { s.nodes[0].writers[0].write(s.random) })
	s.waitUntil(time.Second, "the batch commits", func() bool { return len(s.nodes[0].writers[0].pending) == 0 })
	s.nodes[0].kill()
	node.kill()
	s.isDropped, node.fs = nil, oldDisk
	for range 2 { // The first start must not leave a proof for the second.
		node.start()
		s.requireNoLeader(2 * time.Second)
		node.kill()
	}
	s.writeInterval = 10 * time.Millisecond
	s.startAll()
	s.requireSteadyState(5 * time.Second)
}

// moveToAnotherMachine restarts the node on a copy of its disk, and returns the machine that it leaves.
func (n *testNode) moveToAnotherMachine() machine {
	n.kill()
	former := machine{n.fs.Clone(), n.watermarks}
	n.restartWith(n.fs)
	return former
}

func TestWatermarkOfAFormerMachineIsNoProof(t *testing.T) {
	s := startTestSite(t, 3, 0)
	node := s.nodes[1]
	former := node.moveToAnotherMachine()
	s.requireSteadyState(3 * time.Second)
	s.commitWithoutNode2()
	node.fs, node.watermarks = former.fs, former.watermarks
	s.nodes[2].kill() // It must have saved the later run.
	s.nodes[2].start()
	node.start()
	s.requireNoLeader(3 * time.Second)
	s.startAll()
	s.requireSteadyState(5 * time.Second)
}

// The WAL holds a membership with an older run table than a later record's.
func TestProofSurvivesRestartsAfterAMembershipChange(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(3, 1, 3))
	s.tuning = Tuning{}
	s.startAll()
	s.runFor(time.Second)
	s.setDrained(2, true)
	s.waitForVoters(5*time.Second, 0, 1, 3)
	s.runFor(time.Second)
	s.nodes[3].moveToAnotherMachine()
	for restartIndex := range 3 {
		s.runFor(time.Second)
		for _, index := range []int{0, 1, 3} {
			s.nodes[index].kill()
			s.nodes[index].start()
			if !s.nodes[index].manager.findReplica(0).recovery.IsProven {
				t.Fatalf("node=%d has no proof at restartIndex=%d", index, restartIndex)
			}
		}
	}
}

func TestPausedProcessOfAReplacedMachineIsIgnored(t *testing.T) {
	s := startTestSite(t, 3, 0)
	paused := s.nodes[1]
	paused.isPaused = true
	replacement := s.addNode(paused.id)
	s.nodes = []*testNode{s.nodes[0], replacement, s.nodes[2]}
	replacement.start()
	s.requireSteadyState(5 * time.Second)
	s.commitWithoutNode2()
	s.nodes[1] = paused
	s.isDropped = func(_, to topology.NodeID, _ *envelope) bool { return to == 1 }
	paused.resume()
	term := s.nodes[2].manager.GetStatus()[0].Term
	paused.runOnLoop(paused.manager, func() {
		paused.manager.findReplica(0).sendEnvelope(&envelope{To: group.MakeMemberID(0, 2), Raft: &raftMessage{Type: raftnode.Heartbeat, Term: term + 1}})
	})
	s.runFor(tickInterval)
	if status := s.nodes[2].manager.GetStatus()[0]; status.Term != term {
		t.Errorf("node 2 has followed the superseded process: status=%+v", status)
	}
	s.isDropped = nil
	s.requireNoLeader(3 * time.Second)
	s.startAll()
	s.requireSteadyState(5 * time.Second)
}

func TestHaltOutlivesTheWatermarks(t *testing.T) {
	s := startTestSite(t, 3, 0)
	for _, node := range s.nodes {
		node.kill()
		node.fs = disk.NewMemoryFS()
	}
	s.startAll()
	s.runFor(time.Second)
	for _, node := range s.nodes {
		node.crash()
	}
	s.startAll()
	s.requireNoLeader(3 * time.Second)
}

func TestWipedSparesReportAHalt(t *testing.T) {
	s := startTestSite(t, 3, 3)
	s.replaceInitialVoters()
	for _, node := range s.nodes[3:] {
		node.kill()
		node.fs = disk.NewMemoryFS()
	}
	s.startAll()
	s.waitUntil(2*time.Second, "node 3 reports the halt", func() bool { return s.nodes[3].manager.IsHalted(0) })
}

func TestMembershipNamesTheRunsOfItsMembers(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.setDrained(2, true)
	s.waitForVoters(5*time.Second, 0, 1, 3)
	member := s.nodes[1].manager.findReplica(0)
	if saved := s.nodes[0].manager.findReplica(0).recovery.Newest.Runs.GetID(member.id); saved != member.recovery.RunID {
		t.Errorf("the membership has runID=%#x for node 1, expected %#x", saved, member.recovery.RunID)
	}
}

func TestWatermarksHaltASiteOnTheWrongDisks(t *testing.T) {
	for _, name := range []string{"wiped", "restored"} {
		t.Run(name, func(t *testing.T) {
			s := startTestSite(t, 3, 0)
			var otherDisks []*disk.MemoryFS
			for _, node := range s.nodes {
				otherDisks = append(otherDisks, map[string]*disk.MemoryFS{"wiped": disk.NewMemoryFS(), "restored": node.fs.Clone()}[name])
			}
			swapDisks := func() {
				for index, node := range s.nodes {
					node.kill()
					node.fs, otherDisks[index] = otherDisks[index], node.fs
				}
				s.startAll()
			}
			s.waitForCommit(time.Second, 0)
			swapDisks()
			s.requireNoLeader(3 * time.Second)
			for _, node := range s.nodes {
				if status := node.manager.GetStatus()[0]; !status.IsHalted || status.CanVouch {
					t.Errorf("node=%d has status=%+v, expected a halted shard", node.id, status)
				}
			}
			swapDisks()
			s.requireSteadyState(3 * time.Second)
		})
	}
}

func TestInterruptedStoreLeavesAWatermark(t *testing.T) {
	r := startTestSite(t, 3, 0).nodes[0].manager.findReplica(0)
	slot, previous := r.manager.getWatermarkSlot(r.shard), r.watermark
	before := slices.Clone(slot)
	r.state.applied = group.Position{Term: math.MaxUint64, Index: math.MaxUint64}
	r.storeWatermark(watermark{Member: math.MaxUint64, RunID: math.MaxUint64, Sequence: math.MaxUint64})
	after := slices.Clone(slot)
	for storedCount := range len(slot) + 1 {
		copy(slot, before)
		copy(slot, after[:storedCount])
		if loaded := r.manager.loadWatermark(r.shard); loaded != r.watermark && (loaded != previous || storedCount >= watermarkCopySize) {
			t.Fatalf("storedCount=%d: watermark=%+v", storedCount, loaded)
		}
	}
}

func TestRebootedLearnerDoesNotWaitForTheVoterThatItReplaces(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.nodes[2].crash()
	s.waitUntil(17*time.Second, "node 3 has a replica", func() bool { return s.nodes[3].manager.findReplica(topology.ShardID(0)) != nil })
	s.nodes[3].restartWith(disk.NewMemoryFS())
	s.waitForVoters(5*time.Second, 0, 1, 3)
}

// An upgrade without a reboot must keep the proof.
func TestWatermarkOfFormat2IsRead(t *testing.T) {
	manager := startTestSite(t, 3, 0).nodes[0].manager
	slot := manager.getWatermarkSlot(0)
	clear(slot)
	payload := slot[watermarkChecksumSize:watermarkCopySize]
	copy(payload, "\x96\x01\xc3\x02\x03\x04\x92\x05\x06")
	binary.LittleEndian.PutUint32(slot, uint32(xxhash.Sum64(payload)))
	expected := watermark{Incarnation: 1, HasServed: true, Member: 2, RunID: 3, Sequence: 4, Committed: group.Position{Term: 5, Index: 6}}
	if loaded := manager.loadWatermark(0); loaded != expected {
		t.Errorf("watermark=%+v, expected %+v", loaded, expected)
	}
}

// A failed write can end a batch after some of its records, and no replica has ever committed that record log.
func TestInterruptedBatchLeavesNoRecordsInTheWatermark(t *testing.T) {
	r := startTestSite(t, 3, 0).nodes[0].manager.findReplica(0)
	r.state.applied.Index++
	r.state.recordLength += 100
	r.manager.setError(errors.New("injected write failure"))
	r.storeCommittedPosition()
	if loaded := r.manager.loadWatermark(0); loaded.Committed != r.state.applied || loaded.Records.IsKnown() {
		t.Errorf("watermark=%+v, expected position=%v without records", loaded, r.state.applied)
	}
}

// A peer may have saved the first run, and would void the proof of an earlier one.
func TestRestartBeforeTheRunIsSavedDrawsALaterRun(t *testing.T) {
	node := startTestSite(t, 3, 0).nodes[1]
	node.restartWith(node.fs)
	for range 20 {
		previousID := node.manager.findReplica(0).recovery.RunID
		node.kill()
		node.start()
		if r := node.manager.findReplica(0); r.recovery.RunID <= previousID || r.recovery.IsProven {
			t.Fatalf("runID=%#x and isProven=%t, expected no proof and a run after %#x", r.recovery.RunID, r.recovery.IsProven, previousID)
		}
	}
}

// Only the leader's watermark has the commit. Those of its followers show just that their disks are old.
func TestIdleShardsAwaitThePollOfAnOldNeighbor(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	s.runFor(time.Second + tickInterval/2)
	var backups []*disk.MemoryFS
	for _, node := range s.nodes {
		backups = append(backups, node.fs.Clone())
	}
	leader := s.nodes[0]
	r := leader.manager.findReplica(0)
	index := r.state.applied.Index + 1
	leader.runOnLoop(leader.manager, func() { r.leadership.PutRow("hold", []byte{1}) })
	s.waitUntil(time.Second, "the write has committed", func() bool { return r.state.applied.Index == index })
	for nodeIndex, node := range s.nodes {
		node.kill()
		node.fs = backups[nodeIndex]
	}
	s.nodes[1].start()
	s.nodes[2].start()
	s.runFor(recovery.WitnessTimeout / 2)
	leader.start()
	s.runFor(3 * time.Second)
	if count := s.countElections(); count != 0 || !leader.manager.findReplica(0).recovery.IsHalted() {
		t.Fatalf("electionCount=%d, expected 0 and a halt of shard 0\n%s", count, s.describe())
	}
}
