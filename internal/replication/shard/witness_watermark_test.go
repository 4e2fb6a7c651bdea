package shard

import (
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// Four nodes reboot on snapshots, so only the watermarks of node 4 know of the later commits.
func TestSurvivingWatermarkOfAWitnessHaltsRestoredVoters(t *testing.T) {
	for name, replaceDisk := range map[string]func(*testNode){
		"damaged": (*testNode).corruptLastSegment,
		"empty":   func(witness *testNode) { witness.fs = disk.NewMemoryFS() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestSite(t, 3, 2)
			s.runFor(5 * reportInterval)
			snapshots := s.cloneDisks()
			s.runFor(2 * reportInterval)
			s.restoreDisksAndRebootAllButLast(snapshots)
			replaceDisk(s.nodes[4])
			s.startAll()
			s.requireNoLeader(2 * time.Second)
		})
	}
}

// The snapshot of node 3 is from its time as a witness, and it has had no report since its reboot.
func TestSurvivingWatermarkOfAPromotedSpareHaltsRestoredVoters(t *testing.T) {
	s := startTestSite(t, 3, 1)
	s.runFor(2 * reportInterval)
	snapshots := s.cloneDisks()
	s.nodes[2].crash()
	s.waitForVoters(20*time.Second, 0, 1, 3)
	s.runFor(time.Second)
	s.nodes[3].crash()
	s.nodes[3].start()
	s.runFor(2 * time.Second)
	s.restoreDisksAndRebootAllButLast(snapshots)
	s.startAll()
	s.requireNoLeader(2 * time.Second)
}

// The spare gets no report at first, so its snapshot has neither a replica nor a record.
func TestWatermarkOfAPromotedSpareWithoutARecordHaltsRestoredVoters(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(recovery.MaxLocalWitnesses, 1, 3))
	s.writeInterval = 200 * time.Millisecond
	s.isDropped = func(_, to topology.NodeID, sent *envelope) bool {
		return to == recovery.MaxLocalWitnesses && sent.Witness != nil && sent.Witness.Evidence.Committed.Index > 0
	}
	s.startAll()
	s.runFor(3 * reportInterval)
	snapshots := s.cloneDisks()
	s.isDropped = nil
	s.setDrained(2, true)
	s.waitForVoters(20*time.Second, 0, 1, recovery.MaxLocalWitnesses)
	s.nodes[recovery.MaxLocalWitnesses].restartWith(s.nodes[recovery.MaxLocalWitnesses].fs) // Erases the watermarks of the reports during the drain.
	s.runFor(2 * time.Second)
	s.restoreDisksAndRebootAllButLast(snapshots)
	s.setDrained(2, false)
	s.startAll()
	if s.runFor(3 * time.Second); !s.nodes[0].manager.findReplica(0).recovery.IsHalted() {
		t.Errorf("shard 0 is not halted on old disks\n%s", s.describe())
	}
}

// The witnesses of shard 0 are down when node 2 is replaced, so an initial node that gets no reports becomes a voter.
func TestWatermarkOfAPromotedInitialNodeHaltsRestoredVoters(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(recovery.MaxLocalWitnesses+4, 0, 3))
	s.writeInterval = 200 * time.Millisecond
	s.startAll()
	s.runFor(3 * reportInterval)
	snapshots, promoted := s.cloneDisks(), s.nodes[recovery.MaxLocalWitnesses]
	for _, node := range s.nodes[2:recovery.MaxLocalWitnesses] {
		node.kill()
	}
	s.waitUntil(time.Minute, "a replacement is selected", func() bool { return promoted.manager.findReplica(0) != nil })
	for _, node := range s.nodes[3:recovery.MaxLocalWitnesses] {
		node.start()
	}
	s.waitForVoters(time.Minute, 0, 1, promoted.id)
	s.runFor(2 * time.Second)
	for index, node := range s.nodes {
		if node == promoted {
			node.kill()
		} else {
			node.crash()
		}
		node.fs = snapshots[index]
	}
	s.startAll()
	s.requireNoLeader(3 * time.Second)
}

// The snapshot of node 2 is from its time as a voter. It saves a record of that log when it learns of its removal.
func TestRecordOfARemovedVoterHidesNoWitnessWatermark(t *testing.T) {
	s := startTestSite(t, 3, 1)
	witness, voters := s.nodes[2], []*testNode{s.nodes[0], s.nodes[1], s.nodes[3]}
	voterSnapshot := witness.fs.Clone()
	s.setDrained(2, true)
	s.waitForVoters(20*time.Second, 0, 1, 3)
	s.runFor(3 * time.Second)
	witness.restartWith(witness.fs) // Erases the watermark of its replica.
	snapshots := s.cloneDisks()
	s.runFor(2 * reportInterval)
	witness.kill()
	witness.fs = voterSnapshot
	for range 2 { // The second restore erases what the voters have learned from the witness.
		for _, voter := range voters {
			voter.crash()
			voter.fs = snapshots[voter.id].Clone()
		}
		s.startAll()
		s.requireNoLeader(3 * time.Second)
	}
}

func (s *testSite) cloneDisks() (snapshots []*disk.MemoryFS) {
	for _, node := range s.nodes {
		snapshots = append(snapshots, node.fs.Clone())
	}
	return snapshots
}

func (s *testSite) restoreDisksAndRebootAllButLast(snapshots []*disk.MemoryFS) {
	for index, node := range s.nodes {
		if index == len(s.nodes)-1 {
			node.kill()
		} else {
			node.crash()
		}
		node.fs = snapshots[index]
	}
}

// The node was emptied after a vouch that lost its grants. Their commit point would halt the shard at each restart.
func TestReportOfALaterTermSupersedesAFormerReplicasWatermark(t *testing.T) {
	s := startTestSite(t, 3, 1)
	witness := s.nodes[3]
	lost := witness.manager.witness.getRecord(0).getWatermark()
	lost.Committed.Index, lost.Records.Length = lost.Committed.Index+1e6, lost.Records.Length+1e9
	s.nodes[0].kill()
	s.waitForCommit(2*time.Second, 0)
	s.nodes[0].start()
	s.runFor(2 * reportInterval)
	witness.manager.writeWatermark(0, &lost)
	witness.kill()
	witness.start()
	s.runFor(2 * reportInterval)
	s.waitForCommit(2*time.Second, 0)
}
