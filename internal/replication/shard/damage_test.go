package shard

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

func (n *testNode) requireNoError(errs ...error) {
	n.site.t.Helper()
	if err := errors.Join(errs...); err != nil {
		n.site.t.Fatalf("node=%d: %v", n.id, err)
	}
}

func (n *testNode) readFile(name string) []byte {
	file, err := n.fs.OpenFile(name)
	n.requireNoError(err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	n.requireNoError(err, file.Close())
	return data
}

func (n *testNode) writeFileAt(name string, data []byte, offset int64) {
	file, err := n.fs.OpenFile(name)
	n.requireNoError(err)
	n.requireNoError(disk.WriteAndSync(file, data, offset), file.Close(), n.fs.SyncDirectory())
}

func (n *testNode) copyFile(oldName, newName string) {
	_ = n.fs.Remove(newName) // It need not exist.
	n.writeFileAt(newName, n.readFile(oldName), 0)
}

func (n *testNode) listFiles(substring string) []string {
	names, err := n.fs.List()
	n.requireNoError(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, substring) })
}

// listUsedSegments returns the WAL segments whose first frame is not zeros.
func (n *testNode) listUsedSegments() []string {
	return slices.DeleteFunc(n.listFiles("wal-"), func(name string) bool {
		return !strings.HasSuffix(name, ".log") || slices.Max(n.readFile(name)[disk.BlockSize:][:8]) == 0
	})
}

// startSiteWithLongLog returns a site whose nodes have checkpoints with records, and several WAL segments after them.
func startSiteWithLongLog(t *testing.T) *testSite {
	s := newTestSite(t, 1, newTestCluster(3, 0, 3))
	s.startAll()
	s.waitUntil(time.Minute, "the record logs have several blocks", func() bool {
		return !slices.ContainsFunc(s.nodes[0].manager.replicas, func(r *replica) bool { return r.state.recordLength < 8*disk.BlockSize })
	})
	s.tuning.CheckpointBytes = 1 << 30
	for _, node := range s.nodes {
		node.manager.config.Tuning.CheckpointBytes = s.tuning.CheckpointBytes
	}
	s.runFor(time.Second)
	return s
}

func TestDamageIsMarkedAndKeptUntilTheReplicaHasRecovered(t *testing.T) {
	records, tail := formatRecordsName(0, 0), formatRecordsName(0, 0)+".tail"
	for name, damage := range map[string]func(*testNode){
		"missing checkpoint": func(n *testNode) { n.requireNoError(n.fs.Remove(getCheckpointName(0))) },
		"missing replica": func(n *testNode) {
			n.requireNoError(n.fs.Remove(getCheckpointName(0)), recordlog.Remove(n.fs, records))
		},
		"missing record log":    func(n *testNode) { n.requireNoError(n.fs.Remove(records)) },
		"missing first segment": func(n *testNode) { n.requireNoError(n.fs.Remove(n.listUsedSegments()[0])) },
		"missing last segment":  func(n *testNode) { n.requireNoError(n.fs.Remove(slices.Max(n.listUsedSegments()))) },
		"missing WAL":           func(n *testNode) { n.removeFiles("wal") },
		"gap in an earlier format": func(n *testNode) {
			for _, name := range append(n.listUsedSegments()[:3], "wal.bounds") { // The checkpoint may cover the first segment.
				n.requireNoError(n.fs.Remove(name))
			}
		},
		"checkpoint of other shard": func(n *testNode) { n.copyFile(getCheckpointName(1), getCheckpointName(0)) },
		"unreadable checkpoint":     func(n *testNode) { n.fs.FailReadsAt(getCheckpointName(0), 100) },
		"unreadable record log":     func(n *testNode) { n.fs.FailReadsAt(records, 100) },
		"unreadable tail":           func(n *testNode) { n.fs.FailReadsAt(tail, 0) },
		"unreadable segment":        func(n *testNode) { n.fs.FailReadsAt(n.listUsedSegments()[1], disk.BlockSize) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSiteWithLongLog(t)
			for _, node := range s.nodes {
				node.crash()
			}
			node := s.nodes[1]
			damage(node)
			node.requireNoError(node.fs.SyncDirectory())
			for range 2 {
				node.restartWith(node.fs)
				s.runFor(time.Second)
				hasFiles := len(node.listFiles(storage.QuarantineInfix)) > 0 || name == "missing WAL"
				if mark := node.manager.findReplica(0).recovery.GetMark(); mark&recovery.MarkDamaged == 0 || !hasFiles {
					t.Fatalf("mark=%b files=%q, expected markDamaged and quarantined files", mark, node.listFiles(""))
				}
			}
			s.startAll()
			s.requireSteadyState(10 * time.Second)
			s.waitUntil(time.Second, "the quarantined files are deleted", func() bool { return len(node.listFiles(storage.QuarantineInfix)) == 0 })
			node.restartWith(node.fs)
			if count := node.manager.GetCounters().Rebuilds; count > 0 {
				t.Errorf("rebuildCount=%d at the next start, expected 0", count)
			}
			s.requireSteadyState(10 * time.Second)
		})
	}
}

func (n *testNode) removeFiles(substring string) {
	for _, name := range n.listFiles(substring) {
		n.requireNoError(n.fs.Remove(name))
	}
}

func TestIntactRecordLogOfAnotherHistoryIsDamage(t *testing.T) {
	s := startSiteWithLongLog(t)
	node := s.nodes[1]
	saved, err := node.manager.readCheckpoint(0, getCheckpointName(0))
	node.crash()
	node.requireNoError(err, recordlog.Remove(node.fs, formatRecordsName(0, 0)))
	executor := &disk.QueueExecutor{}
	foreign, err := recordlog.Open(node.fs, executor, formatRecordsName(0, 0), recordlog.Options{})
	node.requireNoError(err)
	node.requireNoError(foreign.Put(nil, make([]byte, saved.Image.RecordLength-recordlog.RecordOverhead)))
	foreign.Sync(func(err error) { node.requireNoError(err) })
	executor.Drain()
	if node.start(); node.manager.GetCounters().Rebuilds != 1 {
		t.Fatalf("rebuildCount=%d, expected 1", node.manager.GetCounters().Rebuilds)
	}
	s.requireSteadyState(5 * time.Second)
}

func TestDamagedLeaderDoesNotStopAnIntactFollower(t *testing.T) {
	s := startSiteWithLongLog(t)
	leader, follower := s.nodes[0], s.nodes[2]
	follower.kill()
	s.runFor(3 * time.Second)
	leader.manager.findReplica(0).writeCurrentCheckpoint(func(error) {}) // The WAL can then no longer replace the damaged records.
	s.runFor(time.Second)
	follower.start()
	leader.mayFail = true
	leader.writeFileAt(formatRecordsName(0, 0), make([]byte, 64), follower.manager.findReplica(0).state.records.GetLength()-32)
	s.requireSteadyState(10 * time.Second)
	if count := leader.manager.GetCounters().Rebuilds; count != 1 || follower.manager.GetCounters().Rebuilds != 0 {
		t.Errorf("rebuildCount=%d on the leader, expected it alone to rebuild", count)
	}
}

// Earlier builds skipped the records after a gap, left them in the WAL, and drew their sequence numbers again.
func TestRecordOfAnAbandonedHistoryIsNotReplayed(t *testing.T) {
	for name, listRecords := range map[string]func(*replica) []logRecord{
		"compacted entry": func(r *replica) []logRecord {
			return []logRecord{{Sequence: r.sequence + 1, Entries: []raftnode.Entry{{Position: group.Position{Term: 1, Index: 1}}}}}
		},
		"repeated sequence number": func(r *replica) []logRecord {
			return []logRecord{{Sequence: r.sequence + 1}, {Sequence: r.sequence + 1, HardState: r.raft.GetHardState()}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSiteWithLongLog(t)
			node := s.nodes[1]
			r := node.manager.findReplica(0)
			for _, record := range listRecords(r) {
				record.Epoch = r.epoch
				node.manager.log.appendRecord(&record)
			}
			s.runFor(100 * time.Millisecond)
			if node.restartWith(node.fs); node.manager.findReplica(0).epoch == r.epoch {
				t.Error("the replica has kept its epoch")
			}
			s.requireSteadyState(5 * time.Second)
		})
	}
}

func TestDiskWhoseReadsAllFailIsNotRepaired(t *testing.T) {
	s := startSiteWithLongLog(t)
	node := s.nodes[1]
	node.crash()
	expected := node.listFiles("")
	node.fs.SetFaults(disk.Faults{FailRead: true})
	if _, err := NewReplicaManager(node.getConfig()); err == nil || !slices.Equal(node.listFiles(""), expected) {
		t.Fatalf("err=%v files=%q, expected an error and files=%q", err, node.listFiles(""), expected)
	}
}

func TestUndecodableCheckpointIsNotRepaired(t *testing.T) {
	s := startTestSite(t, 3, 0)
	node := s.nodes[1]
	node.crash()
	node.requireNoError(storage.WriteAtomicFile(node.fs, getCheckpointName(0), []byte{diskVersion, 0}))
	if _, err := NewReplicaManager(node.getConfig()); err == nil || len(node.listFiles(storage.QuarantineInfix)) > 0 {
		t.Fatalf("err=%v files=%q, expected an error and no repair", err, node.listFiles(""))
	}
}

// restartWithCrash ends a first start after mutationCount changes to the disk.
func (n *testNode) restartWithCrash(mutationCount int, isPowerLoss bool) {
	n.kill()
	n.fs.HaltAfter(mutationCount)
	_, _ = NewReplicaManager(n.getConfig())
	if n.kill(); isPowerLoss {
		n.crash()
	}
	n.start()
}

// TestEveryRecordLogDamaged follows the runbook, with a crash at a random step of each repair.
func TestEveryRecordLogDamaged(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		s, nodes := startSiteWithDamagedRecordLogs(t, seed)
		for _, node := range nodes[:2] {
			node.repairRecordLog(nodes[2].readFile(getQuarantinedRecordsName()), seed%2 == 0)
		}
		s.requireSteadyState(15 * time.Second) // It looks up every acknowledged write.
	})
}

// The operator cannot know which follower lagged. If that one halts on its repaired log, the shard needs the third repair, but no vouch.
func TestRecordLogsAreRepairedInAnyOrder(t *testing.T) {
	orders := [][]int{{2, 0, 1}, {0, 2, 1}, {2, 1, 0}, {1, 2, 0}, {0, 1, 2}, {1, 0, 2}}
	runSeeds(t, func(t *testing.T, seed uint64) {
		s, nodes := startSiteWithDamagedRecordLogs(t, seed)
		var donorLogs [][]byte
		for index := range nodes {
			donorLogs = append(donorLogs, nodes[(index+1)%len(nodes)].readFile(getQuarantinedRecordsName()))
		}
		for _, index := range orders[seed%uint64(len(orders))] {
			if s.findLeader(0) == nil {
				nodes[index].repairRecordLog(donorLogs[index], seed/6%2 == 0)
				s.runFor(2 * time.Second)
			}
		}
		s.requireSteadyState(15 * time.Second)
	})
}

func getQuarantinedRecordsName() string {
	return formatRecordsName(0, 0) + storage.QuarantineInfix + "-1"
}

func (n *testNode) getDamagedBlockOffset() int64 { return int64(n.id.GetIndex()+1) * disk.BlockSize }

// startSiteWithDamagedRecordLogs damages another block of each voter's log of shard 0. The last of nodes can lack the last commit.
func startSiteWithDamagedRecordLogs(t *testing.T, seed uint64) (s *testSite, nodes []*testNode) {
	s = startSiteWithLongLog(t)
	s.runFor(time.Duration(seed) * 7 * time.Millisecond)
	nodes = slices.Clone(s.nodes)
	if nodes[0].manager.findReplica(0).supervisor.primary.GetNode() == nodes[2].id {
		nodes[1], nodes[2] = nodes[2], nodes[1]
	}
	for _, node := range nodes {
		node.kill()
		node.fs.FlipBit(formatRecordsName(0, 0), node.getDamagedBlockOffset()+9, 0)
	}
	s.tuning = testTuning
	for _, node := range s.nodes {
		node.restartWithCrash(s.random.IntN(60), seed%2 == 0)
	}
	s.runFor(5 * time.Second) // The checkpoints of the other shards retire the WAL.
	if s.findLeader(0) != nil {
		t.Fatal("the shard has a leader without an intact disk")
	}
	return s, nodes
}

// repairRecordLog supplies the damaged log first, and then replaces its damaged block with that of donorLog.
func (n *testNode) repairRecordLog(donorLog []byte, isPowerLoss bool) {
	repaired, offset := getRepairedName(0), n.getDamagedBlockOffset()
	n.copyFile(getQuarantinedRecordsName(), repaired)
	n.copyFile(formatRecordsName(0, 0)+".tail"+storage.QuarantineInfix+"-1", repaired+".tail")
	if n.restartWith(n.fs); n.manager.findReplica(0).raft.GetLast().Index > 0 {
		n.site.t.Fatal("the node has restored a log that is still damaged")
	}
	n.writeFileAt(repaired, donorLog[offset:][:disk.BlockSize], offset)
	n.restartWithCrash(n.site.random.IntN(60), isPowerLoss)
}

// loopGuardFS reports the calls that would block the event loop on a frozen file system.
type loopGuardFS struct {
	disk.FS
	disk.Executor
	t         *testing.T
	isOffLoop bool
}

func (fs *loopGuardFS) Submit(work func() error, done func(error)) {
	fs.Executor.Submit(func() error {
		fs.isOffLoop = true
		defer func() { fs.isOffLoop = false }()
		return work()
	}, done)
}

func (fs *loopGuardFS) requireOffLoop(name string) disk.FS {
	if !fs.isOffLoop {
		fs.t.Errorf("file=%q was opened or removed on the event loop", name)
	}
	return fs.FS
}

func (fs *loopGuardFS) OpenFile(name string) (disk.File, error) {
	return fs.requireOffLoop(name).OpenFile(name)
}
func (fs *loopGuardFS) Remove(name string) error { return fs.requireOffLoop(name).Remove(name) }

func TestReplicasMoveWithoutFileOperationsOnTheEventLoop(t *testing.T) {
	s := newTestSite(t, 1, newTestCluster(3, 1, 3))
	for _, node := range s.nodes {
		config, guard := node.getConfig(), &loopGuardFS{FS: node.fs, Executor: node, t: t, isOffLoop: true}
		config.FS, config.Executor = guard, guard
		manager, err := NewReplicaManager(config)
		node.requireNoError(err)
		node.manager, node.timerAt, guard.isOffLoop = manager, -1, false
		node.runOnLoop(manager, func() {})
		node.scheduleWrite(manager)
	}
	s.requireSteadyState(5 * time.Second)
	s.setDrained(0, true)
	s.waitUntil(time.Minute, "node 0 has no record log", func() bool { return len(s.nodes[0].listFiles(".records")) == 0 })
	s.setDrained(0, false)
	s.requireSteadyState(time.Minute)
}

// An operator is likely to copy the directory off a failing disk first.
func TestRepairedRecordLogOfACopiedDirectoryKeepsThatMark(t *testing.T) {
	s := startSiteWithLongLog(t)
	for _, node := range s.nodes {
		node.crash()
	}
	node, records := s.nodes[0], formatRecordsName(0, 0)
	node.requireNoError(writeMarks(node.fs, []byte{byte(recovery.MarkCopied), 0, 0}))
	node.copyFile(records, getRepairedName(0))
	node.copyFile(records+".tail", getRepairedName(0)+".tail")
	node.fs.FlipBit(records, 100, 0)
	node.start()
	if r := node.manager.findReplica(0); r.state.recordLength == 0 || r.recovery.GetMark() != recovery.MarkCopied {
		t.Errorf("recordLength=%d mark=%b, expected the records and markCopied", r.state.recordLength, r.recovery.GetMark())
	}
}

// Each entry is intact in two of the WALs, but nothing merges them.
func TestKnownBugDifferentDamageToEveryWALHaltsTheSite(t *testing.T) {
	knownbug.ExpectFailure(t, "while waiting until shard=0 commits", func(t *testing.T) {
		s := startSiteWithLongLog(t)
		for _, node := range s.nodes {
			node.kill()
		}
		for index, node := range s.nodes {
			segments := node.listUsedSegments()
			node.fs.FlipBit(segments[(index+1)*len(segments)/4], disk.BlockSize+40, 0)
		}
		s.startAll()
		s.waitForCommit(10*time.Second, 0)
	})
}

// Without its checkpoint the node first creates the initial member, which then learns that it was removed.
func TestMemberThatHasReturnedKeepsItsDamageMark(t *testing.T) {
	s := startTestSite(t, 3, 1)
	node := s.nodes[1]
	s.setDrained(1, true)
	s.waitUntil(time.Minute, "node 1 has no record log", func() bool { return len(node.listFiles(".records")) == 0 })
	s.setDrained(1, false)
	s.requireSteadyState(time.Minute)
	member := node.manager.findReplica(0).id
	for _, stopped := range s.nodes {
		stopped.crash()
	}
	node.requireNoError(node.fs.Remove(getCheckpointName(0)))
	node.start()
	s.nodes[2].start()
	s.runFor(3 * time.Second)
	if r := node.manager.findReplica(0); r.id != member || r.recovery.GetMark()&recovery.MarkDamaged == 0 || len(node.listFiles("shard-0.records.quarantine")) == 0 {
		t.Fatalf("member=%d mark=%b files=%q, expected member=%d, markDamaged and quarantined files", r.id, r.recovery.GetMark(), node.listFiles("shard-0"), member)
	}
	s.startAll()
	s.requireSteadyState(15 * time.Second)
	s.waitUntil(time.Second, "the quarantined files and the marks are deleted", func() bool {
		return len(node.listFiles(storage.QuarantineInfix))+len(node.listFiles(marksName)) == 0
	})
}

// Node 2 knows that the initial member was removed, but not that node 1 has returned since.
func TestTombstoneKeepsQuarantinedFiles(t *testing.T) {
	s := startTestSite(t, 3, 1)
	node := s.nodes[1]
	s.setDrained(1, true)
	s.waitUntil(time.Minute, "node 1 has no record log", func() bool { return len(node.listFiles(".records")) == 0 })
	s.runFor(time.Second)
	s.nodes[2].crash()
	s.setDrained(1, false)
	s.waitUntil(time.Minute, "node 1 is a voter", func() bool {
		r := node.manager.findReplica(0)
		return r.recovery.Phase == recovery.PhaseActive && r.recovery.Newest.HasVoter(r.id)
	})
	for _, stopped := range s.nodes {
		stopped.crash()
	}
	node.removeFiles("wal") // With its witness records.
	node.requireNoError(node.fs.Remove(getCheckpointName(0)))
	node.start()
	s.nodes[2].start()
	s.runFor(3 * time.Second)
	if r := node.manager.findReplica(0); r.recovery.Phase != recovery.PhaseRemoved || len(node.listFiles("shard-0.records.quarantine")) == 0 {
		t.Fatalf("phase=%d files=%q, expected a tombstone beside quarantined files", r.recovery.Phase, node.listFiles("shard-0"))
	}
}

// damageLastFrameOfTwoWALs returns a stopped site. Only nodes 0 and 1 synced the row "hold", which committed at index.
func damageLastFrameOfTwoWALs(t *testing.T, rowSize int) (s *testSite, index uint64) {
	s = startSiteWithLongLog(t)
	s.nodes[2].crash()
	s.runFor(time.Second)
	s.writeInterval = 0
	s.runFor(time.Second)
	leader := s.nodes[0]
	r := leader.manager.findReplica(0)
	index = r.state.applied.Index + 1
	leader.runOnLoop(leader.manager, func() { r.leadership.PutRow("hold", make([]byte, rowSize)) })
	s.waitUntil(time.Second, "the write has committed", func() bool { return r.state.applied.Index == index })
	damagedCount := 0
	for _, node := range s.nodes[:2] {
		node.crash()
		for _, name := range node.listUsedSegments() {
			if offset := bytes.LastIndex(node.readFile(name), []byte("hold")); offset >= 0 {
				node.fs.FlipBit(name, int64(offset), 0)
				damagedCount++
			}
		}
	}
	if damagedCount != 2 {
		t.Fatalf("damagedCount=%d, expected 2", damagedCount)
	}
	s.model.isDivergenceAllowed = true
	return s, index
}

func TestDamageToTheLastFrameOfTwoWALsIsRepairedFromItsCopy(t *testing.T) {
	s, index := damageLastFrameOfTwoWALs(t, 1)
	s.startAll()
	s.waitUntil(5*time.Second, "the shard has a leader", func() bool { return s.findLeader(0) != nil })
	if _, hasRow := s.findLeader(0).manager.CloneCommittedRows(0).Get("hold"); !hasRow {
		t.Errorf("the leader lacks the committed row of index=%d", index)
	}
}

func TestDamageToTheLastFrameOfTwoWALsStopsTheShard(t *testing.T) {
	s, index := damageLastFrameOfTwoWALs(t, 64<<10) // The frame is too large for a copy.
	s.startAll()
	if s.runFor(5 * time.Second); s.findLeader(0) != nil {
		t.Fatalf("the shard has a leader without an intact copy of index=%d", index)
	}
	for _, node := range s.nodes[:2] {
		if mark := node.manager.findReplica(0).recovery.GetMark(); mark&recovery.MarkDamaged == 0 {
			t.Errorf("node=%d has mark=%d, expected markDamaged", node.id, mark)
		}
	}
}

// Without wal.bounds, a damaged last frame equals a torn write.
func TestTwoWALsWithoutLastFrameAndBoundsLoseNoCommit(t *testing.T) {
	s, index := damageLastFrameOfTwoWALs(t, 1)
	for _, node := range s.nodes[:2] {
		node.requireNoError(node.fs.Remove("wal.bounds"))
	}
	for range 2 { // The first start creates the file again.
		s.startAll()
		s.runFor(5 * time.Second)
		s.requireHoldAtAnyLeader(index)
		for _, node := range s.nodes {
			node.crash()
		}
	}
}

// A flush writes its frame and one slot concurrently, so a power loss can tear both.
func TestAssumptionTwoWALsWithoutLastFrameAndItsSlotLoseACommit(t *testing.T) {
	knownbug.ExpectFailure(t, "the leader lacks the committed row", func(t *testing.T) {
		s, index := damageLastFrameOfTwoWALs(t, 1)
		for _, node := range s.nodes[:2] {
			node.fs.FlipBit("wal.bounds", int64(bytes.LastIndex(node.readFile("wal.bounds"), []byte("hold"))), 0)
		}
		s.startAll()
		s.runFor(5 * time.Second)
		s.requireHoldAtAnyLeader(index)
	})
}

func (s *testSite) requireHoldAtAnyLeader(index uint64) {
	if leader := s.findLeader(0); leader != nil {
		if _, hasRow := leader.manager.CloneCommittedRows(0).Get("hold"); !hasRow {
			s.t.Fatalf("the leader lacks the committed row of index=%d", index)
		}
	}
}

func TestPowerLossesBeforeTheFirstBoundsMarkNoDisk(t *testing.T) {
	for round := range 30 {
		s := newTestSite(t, uint64(round), newTestCluster(3, 0, 3))
		for range 4 {
			s.startAll()
			for _, node := range s.nodes {
				if node.manager.restoreMarker.isCopy {
					t.Fatalf("round=%d: node=%d counts as a copy", round, node.id)
				}
			}
			s.runFor(s.drawDelay(3 * time.Millisecond))
			for _, node := range s.nodes {
				node.crash()
			}
		}
	}
}

func TestPowerLossOfAllNodesDuringFlushesMarksNoDisk(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = time.Millisecond // Every WAL is always writing a frame or its bounds.
	for round := range 50 {
		s.runFor(s.drawDelay(10 * time.Millisecond))
		for _, node := range s.nodes {
			node.crash()
		}
		s.startAll()
		for _, node := range s.nodes {
			if marks := node.manager.marks.current; slices.Max(marks) != 0 {
				t.Fatalf("round=%d: node=%d has marks=%v, expected none", round, node.id, marks)
			}
		}
		s.waitForCommit(2*time.Second, 0)
	}
}
