package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestFailingCompactionBacksOffUntilTheNextDeletion(t *testing.T) {
	var attempt compactionAttempt
	startCount, failedAt := 0, time.Duration(0)
	for ; attempt.getStartTime(1) < time.Hour; startCount++ {
		failedAt = attempt.getStartTime(1)
		attempt.recordStart(1)
		attempt.nextStartAt = failedAt + compactionInterval
	}
	if delay := attempt.getStartTime(2) - failedAt; startCount > 12 || delay != compactionInterval {
		t.Fatalf("startCount=%d in an hour, and delay=%v after another deletion", startCount, delay)
	}
}

func TestRecordLogDropsObsoleteRecords(t *testing.T) {
	const valueBytes, writeCount = 32 << 10, 100
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	leader := s.nodes[0]
	for range writeCount {
		leader.runOnLoop(leader.manager, func() { leader.manager.findReplica(0).leadership.PutRecord("key", make([]byte, valueBytes)) })
		s.runFor(20 * time.Millisecond)
	}
	s.deleteWrites()
	s.waitForCompactions()
	for _, node := range s.nodes {
		size := 0
		for _, name := range node.listFiles(formatRecordsName(0, 0)) {
			size += len(node.readFile(name))
		}
		if size > valueBytes {
			t.Errorf("node=%d: fileSize=%d includes obsolete records", node.id, size)
		}
	}
}

func TestRandomFaultsDuringCompactions(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s := newRandomSite(t, seed)
		s.tuning.RecordSegmentBytes = 2000 << (seed % 5)
		for second := range time.Duration(20) {
			s.schedule(second*time.Second, s.deleteWrites)
		}
		s.runRandomFaults()
		s.deleteWrites()
		writeInterval := s.writeInterval
		s.writeInterval = 0
		s.waitForCompactions()
		s.writeInterval = writeInterval
		s.requireSteadyState(15 * time.Second)
	})
}

func TestFollowerFetchesASnapshotOfACompactedLog(t *testing.T) {
	s := startCompactedSite(t, 1)
	follower := s.nodes[2]
	follower.crash()
	s.runFor(time.Second)
	s.deleteWrites()
	s.waitForCompactions()
	follower.start()
	s.requireSteadyState(15 * time.Second)
	if counters := follower.manager.GetCounters(); counters.SnapshotsInstalled == 0 || counters.Rebuilds > 0 {
		t.Errorf("counters=%+v, expected a snapshot and no damage", counters)
	}
}

func TestDamageThatACompactionFindsIsQuarantined(t *testing.T) {
	longtest.SkipByDefault(t)
	for name, damage := range map[string]func(*testNode){
		"flipped bit":      func(n *testNode) { n.fs.FlipBit(n.listSegments()[0], 100, 0) },
		"unreadable block": func(n *testNode) { n.fs.FailReadsAt(n.listSegments()[0], 100) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startCompactedSite(t, 1)
			node := s.nodes[1]
			node.mayFail = true
			damage(node)
			segments, previous := node.listSegments(), node.manager
			s.deleteWrites()
			s.waitUntil(2*compactionInterval, "the node restarts", func() bool { return node.manager != previous })
			for _, segment := range segments {
				if len(node.listFiles(segment+storage.QuarantineInfix)) == 0 {
					t.Errorf("files=%q lack segment=%q", node.listFiles(storage.QuarantineInfix), segment)
				}
			}
			s.requireSteadyState(15 * time.Second)
			s.waitUntil(time.Second, "the quarantined files are deleted", func() bool { return len(node.listFiles(storage.QuarantineInfix)) == 0 })
		})
	}
}

// TestEveryCompactedRecordLogDamaged follows the runbook, with a crash at a random step of each quarantine and repair.
func TestEveryCompactedRecordLogDamaged(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s := startCompactedSite(t, seed)
		for index, node := range s.nodes {
			node.kill()
			node.fs.FlipBit(node.listSegments()[0], int64(index+1)*1000, 0)
		}
		for _, node := range s.nodes {
			node.restartWithCrash(s.random.IntN(100), seed%2 == 0)
		}
		s.runFor(3 * time.Second) // The checkpoints of the other shards retire the WAL.
		if s.findLeader(0) != nil {
			t.Fatal("the shard has a leader without an intact disk")
		}
		repairNode := func(node, donor *testNode) {
			for _, name := range donor.listFiles(formatRecordsName(0, 0)) {
				node.writeFileAt(name+recordlog.DonorSuffix, donor.readFile(name), 0)
			}
			node.restartWithCrash(s.random.IntN(200), seed%2 == 0)
			if node.manager.findReplica(0).state.recordLength == 0 {
				t.Fatalf("node=%d has not restored its replica", node.id)
			}
		}
		repairNode(s.nodes[0], s.nodes[2])
		repairNode(s.nodes[1], s.nodes[2])
		// The third node is needed only if it, and not node 1, was in the last commit's quorum.
		if !s.nodes[2].manager.findReplica(0).recovery.ReachesEvidence(s.nodes[1].manager.findReplica(0).raft.GetLast()) {
			repairNode(s.nodes[2], s.nodes[0])
		}
		s.requireSteadyState(15 * time.Second) // It looks up every acknowledged write.
	})
}

func TestStartResumesTheRenameOfARepairedLog(t *testing.T) {
	s := startCompactedSite(t, 1)
	node := s.nodes[1]
	node.kill()
	node.requireNoError(recordlog.Rename(node.fs, formatRecordsName(0, 0), getRepairedName(0)))
	node.fs.HaltAfter(8)
	err := recordlog.Rename(node.fs, getRepairedName(0), formatRecordsName(0, 0))
	if node.crash(); err == nil || len(node.listSegments()) == 0 {
		t.Fatalf("err=%v files=%q, expected segments under both names", err, node.listFiles(formatRecordsName(0, 0)))
	}
	if node.start(); node.manager.GetCounters().Rebuilds > 0 {
		t.Errorf("files=%q count as damaged", node.listFiles(storage.QuarantineInfix))
	}
	s.requireSteadyState(15 * time.Second)
}

func TestCompactionKeepsHistoriesDistinct(t *testing.T) {
	s := startTestSite(t, 3, 0)
	leader := s.nodes[0]
	s.writeInterval = 0
	var points []recovery.CommitPoint
	for index := range 20 {
		leader.runOnLoop(leader.manager, func() {
			leadership := leader.manager.findReplica(0).leadership
			if leadership.PutRecord("obsolete", make([]byte, 100)); index%2 == 0 {
				leadership.PutRow("row", nil)
			}
		})
		s.runFor(20 * time.Millisecond)
		points = append(points, leader.manager.findReplica(0).getAppliedPoint())
	}
	s.deleteWrites()
	s.waitForCompactions()
	leader.restartWith(leader.fs)
	r := leader.manager.findReplica(0)
	for _, point := range points {
		fork := recovery.CommitPoint{Position: point.Position, Records: recovery.RecordPrefix{Length: point.Records.Length - 50, Checksum: 1}}
		if r.readRecordPrefix(fork.Records.Length).IsKnown() {
			t.Fatalf("length=%d is not inside a gap", fork.Records.Length)
		}
		if own, other := r.compareHistory(point), r.compareHistory(fork); own != relationCovered || other != relationConflicting {
			t.Errorf("point=%+v has relation=%d, and its fork %d; expected %d and %d", point, own, other, relationCovered, relationConflicting)
		}
	}
}

// A witness or a stopped node can keep a point from before the upgrade.
func TestCompactedBatchWithoutADigestIsNoFork(t *testing.T) {
	s := startTestSite(t, 3, 0)
	leader := s.nodes[0]
	s.writeInterval = 0
	s.runFor(tickInterval)
	var points []recovery.CommitPoint
	for range 3 {
		r := leader.manager.findReplica(0)
		leader.runOnLoop(leader.manager, func() {
			r.leadership.inflight = append(r.leadership.inflight, newBatch())
			leader.requireNoError(r.raft.Propose(appendOperation(nil, operationPutRecord, "obsolete", nil)))
		})
		s.runFor(20 * time.Millisecond)
		points = append(points, r.getAppliedPoint())
	}
	s.writeInterval = 10 * time.Millisecond
	s.deleteWrites()
	s.waitForCompactions()
	s.nodes[1].restartWith(s.nodes[1].fs)
	s.nodes[2].restartWith(disk.NewMemoryFS())
	s.requireSteadyState(15 * time.Second)
	for _, node := range s.nodes {
		r := node.manager.findReplica(0)
		if prefix, relation := r.readRecordPrefix(points[1].Records.Length), r.compareHistory(points[1]); prefix.IsKnown() || relation != relationCovered {
			t.Errorf("node=%d: prefix=%+v relation=%d, expected a gap and %d", node.id, prefix, relation, relationCovered)
		}
	}
}

// A reader would take a digest's random bytes for a malformed record of its own.
func TestScanReturnsEveryWriteAndNoDigest(t *testing.T) {
	s := startCompactedSite(t, 1)
	s.writeInterval = 0
	s.runFor(tickInterval)
	leadership, shard := s.nodes[0].manager.findReplica(0).leadership, s.model.getShard(0)
	var keys, expected []string
	var offset int64
	for ; offset < leadership.GetRecordLength(); s.runFor(10 * time.Millisecond) {
		leadership.ScanRecords(offset, 1<<20, func(stored recordlog.Record) bool {
			keys = append(keys, string(stored.Key))
			return true
		}, func(endOffset int64, err error) {
			s.nodes[0].requireNoError(err)
			offset = endOffset
		})
	}
	for _, acknowledged := range shard.acknowledged {
		if !shard.deleted.includesWrite(acknowledged.number) {
			expected = append(expected, acknowledged.getKey())
		}
	}
	if count := leadership.records.MeasureUsage().RecordCount; !slices.Equal(keys, expected) || int(count) != len(expected) {
		t.Errorf("keys=%q and recordCount=%d, expected keys=%q", keys, count, expected)
	}
}
