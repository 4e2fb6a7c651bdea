package shard

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// startSiteOnVolumes returns an idle site whose disks report sizeBytes.
func startSiteOnVolumes(t *testing.T, sizeBytes uint64) *testSite {
	return startClusterOnVolumes(t, newTestCluster(3, 0, 3), sizeBytes)
}

func startClusterOnVolumes(t *testing.T, cluster *topology.Cluster, sizeBytes uint64) *testSite {
	s := newTestSite(t, 1, cluster)
	s.tuning.CheckpointBytes, s.tuning.RecordSegmentBytes, s.tuning.LogCacheBytes = 1<<20, 1<<20, 1<<20
	for _, node := range s.nodes {
		node.fs.SetFaults(disk.Faults{SizeBytes: sizeBytes})
	}
	s.startAll()
	s.runFor(time.Second)
	s.requireSteadyState(5 * time.Second)
	s.writeInterval = 0
	return s
}

func (n *testNode) measureAvailableBytes() uint64 {
	_, availableBytes, err := n.fs.MeasureSpace()
	n.requireNoError(err)
	return availableBytes
}

func (n *testNode) setAvailableBytes(availableBytes uint64) {
	for range 2 { // After the first, the WAL removes its spare segments.
		n.resizeVolume(availableBytes)
		n.site.runFor(2 * tickInterval)
	}
}

func (n *testNode) resizeVolume(availableBytes uint64) {
	sizeBytes, previousBytes, err := n.fs.MeasureSpace()
	n.requireNoError(err)
	n.fs.SetFaults(disk.Faults{SizeBytes: sizeBytes - previousBytes + availableBytes})
}

func (s *testSite) getSpaceLevel() protocol.SpaceLevel {
	return s.findLeader(0).manager.findReplica(0).leadership.GetSpaceLevel()
}

// writeToFirstShard commits what write adds to a batch, and requires that no disk is full meanwhile.
func (s *testSite) writeToFirstShard(write func(*Leadership)) {
	s.t.Helper()
	leader := s.findLeader(0)
	leader.runOnLoop(leader.manager, func() { write(leader.manager.findReplica(0).leadership) })
	for range 20 {
		s.runFor(500 * time.Microsecond)
		for _, node := range s.nodes {
			if node.measureAvailableBytes() == 0 {
				s.t.Fatalf("node=%d has filled its disk at level=%d with files=%q", node.id, s.getSpaceLevel(), node.listFiles(""))
			}
		}
	}
}

func TestFloodIsRefusedUntilADeletionFreesSpace(t *testing.T) {
	const sizeBytes, valueBytes = 10 << 20, 16 << 10
	s := startSiteOnVolumes(t, sizeBytes)
	writeCount := 0
	for ; s.getSpaceLevel() < protocol.SpaceRefusesGrants; writeCount++ {
		s.writeToFirstShard(func(l *Leadership) { l.PutRecord(fmt.Sprint("refusal-", writeCount), make([]byte, valueBytes)) })
	}
	if writeCount*valueBytes < sizeBytes*3/4 {
		t.Errorf("recordBytes=%d, expected at least 3/4 of sizeBytes=%d", writeCount*valueBytes, sizeBytes)
	}
	for _, node := range s.nodes {
		node.restartWith(node.fs)
	}
	s.waitUntil(10*time.Second, "the shard has a leader", func() bool { return s.findLeader(0) != nil })
	s.deleteWrites()
	s.waitForCompactions()
	s.waitUntil(time.Second, "the shard admits writes", func() bool { return s.getSpaceLevel() == protocol.SpaceSufficient })
}

func TestAdmittedRowsLeaveSpaceForTheirCompletion(t *testing.T) {
	const sizeBytes, rowBytes = 12 << 20, 16 << 10
	s := startSiteOnVolumes(t, sizeBytes)
	rowCount := 0
	for ; s.getSpaceLevel() == protocol.SpaceSufficient; rowCount++ {
		s.writeToFirstShard(func(l *Leadership) {
			l.PutRow(fmt.Sprint("hold-", rowCount), make([]byte, rowBytes))
			l.PutRecord(fmt.Sprint("hold-", rowCount), make([]byte, 2*rowBytes))
		})
	}
	if rowCount*4*rowBytes < sizeBytes*2/3 { // The row, its copy in the next checkpoint, and the record.
		t.Errorf("rowCount=%d of rowBytes=%d is too low for sizeBytes=%d", rowCount, rowBytes, sizeBytes)
	}
	for index := range rowCount {
		s.writeToFirstShard(func(l *Leadership) {
			l.DeleteRow(fmt.Sprint("hold-", index))
			l.PutRecord(fmt.Sprint("hold-", index), make([]byte, 2*rowBytes))
		})
	}
}

func TestSpaceLevelIsThatOfAQuorum(t *testing.T) {
	for lowNodes := range 8 {
		s := startSiteOnVolumes(t, 100<<20)
		lowCount := bits.OnesCount(uint(lowNodes))
		runOnLowDisks := func(duration time.Duration) { // Takes away what the checkpoints free.
			for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
				for index, node := range s.nodes {
					if lowNodes&(1<<index) != 0 && node.manager != nil {
						node.resizeVolume(100 << 10)
					}
				}
			}
		}
		runOnLowDisks(7 * tickInterval)
		if level := s.getSpaceLevel(); (level == protocol.SpaceRefusesCompletions) != (lowCount >= 2) || lowCount < 2 && level != protocol.SpaceSufficient {
			t.Errorf("lowNodes=%03b has level=%d", lowNodes, level)
		}
		s.nodes[2].kill()
		runOnLowDisks(2 * responsiveTimeout)
		if level := s.getSpaceLevel(); (level == protocol.SpaceRefusesCompletions) != (lowNodes&0b011 != 0) {
			t.Errorf("lowNodes=%03b has level=%d without node 2", lowNodes, level)
		}
	}
}

func TestFormatLimitsRaiseTheSpaceLevel(t *testing.T) {
	s := startSiteOnVolumes(t, 100<<20)
	r := s.findLeader(0).manager.findReplica(0)
	for _, test := range []struct {
		rowBytes, recordLength int64
		expected               protocol.SpaceLevel
	}{
		{1500 << 20, 1000 << 30, protocol.SpaceSufficient},
		{math.MaxUint32 * 3 / 4, 0, protocol.SpaceRefusesRows},
		{0, recordlog.MaxLength - 15<<30, protocol.SpaceRefusesGrants},
		{0, recordlog.MaxLength - 10<<30, protocol.SpaceRefusesIDs},
		{0, recordlog.MaxLength - 1<<29, protocol.SpaceRefusesCompletions},
	} {
		r.checkpointer.currentRowBytes, r.state.recordLength = test.rowBytes, test.recordLength
		if level := r.leadership.GetSpaceLevel(); level != test.expected {
			t.Errorf("level=%d for %+v", level, test)
		}
	}
}

func (s *testSite) putLargeRows(totalBytes int) {
	const rowBytes = 64 << 10
	for index := range totalBytes / rowBytes {
		s.writeToFirstShard(func(l *Leadership) { l.PutRow(fmt.Sprint("hold-", index), make([]byte, rowBytes)) })
	}
	s.runFor(time.Second)
}

func TestDeletionWaitsForTheSpaceOfItsCheckpoint(t *testing.T) {
	s := startSiteOnVolumes(t, 100<<20)
	s.putLargeRows(4 << 20)
	for _, node := range s.nodes {
		node.setAvailableBytes(100 << 10)
	}
	s.deleteWrites()
	for range 100 {
		s.writeToFirstShard(func(*Leadership) {})
	}
	for _, node := range s.nodes {
		if !node.manager.findReplica(0).needsCompaction() {
			t.Errorf("node=%d has compacted without space", node.id)
		}
		node.setAvailableBytes(50 << 20)
	}
	s.waitForCompactions()
}

// slowCheckpointExecutor delays the first job that follows the start of a checkpoint.
type slowCheckpointExecutor struct {
	node       *testNode
	hasDelayed bool
}

func (e *slowCheckpointExecutor) Submit(work func() error, done func(error)) {
	if !e.hasDelayed && e.node.manager.findReplica(0).checkpointer.isWriting && !e.node.manager.space.isMeasuring {
		e.hasDelayed = true
		e.node.site.schedule(time.Second, func() { e.node.Submit(work, done) })
	} else {
		e.node.Submit(work, done)
	}
}

func TestWritesLeaveASlowCheckpointItsSpace(t *testing.T) {
	const rowBytes = 2 << 20
	for slowIndex := range 2 { // The leader, and a follower.
		s := startSiteOnVolumes(t, 100<<20)
		s.putLargeRows(rowBytes)
		node := s.nodes[slowIndex]
		node.setAvailableBytes(rowBytes + 1<<20)
		executor := &slowCheckpointExecutor{node: node}
		node.manager.config.Executor = executor
		r := node.manager.findReplica(0)
		isWritten := false
		node.runOnLoop(node.manager, func() {
			r.writeCurrentCheckpoint(func(err error) {
				node.requireNoError(err)
				isWritten = true
			})
		})
		for index := 0; !isWritten; index++ {
			s.writeToFirstShard(func(l *Leadership) {
				if l.CanPropose() {
					l.PutRecord(fmt.Sprint("confirm-", index), make([]byte, 8<<10))
				}
			})
		}
		if !executor.hasDelayed {
			t.Errorf("slowIndex=%d: the checkpoint was not delayed", slowIndex)
		}
		node.setAvailableBytes(50 << 20)
		s.writeInterval = 10 * time.Millisecond
		s.requireSteadyState(15 * time.Second)
	}
}

// checkpointFaultFS fails one write to a checkpoint of shard 0 with ENOSPC, after writeCount others.
type checkpointFaultFS struct {
	disk.FS
	writeCount int
}

type checkpointFaultFile struct {
	disk.File
	fs *checkpointFaultFS
}

func (fs *checkpointFaultFS) OpenFile(name string) (disk.File, error) {
	file, err := fs.FS.OpenFile(name)
	if strings.HasPrefix(name, getCheckpointName(0)) {
		file = checkpointFaultFile{file, fs}
	}
	return file, err
}

func (file checkpointFaultFile) WriteAt(data []byte, offset int64) (int, error) {
	if file.fs.writeCount--; file.fs.writeCount == -1 {
		return 0, syscall.ENOSPC
	}
	return file.File.WriteAt(data, offset)
}

func TestENOSPCAtEachWriteOfACheckpointStopsNoNode(t *testing.T) {
	const rowBytes = 2 * storage.MaxBulkWriteSize
	for writeCount := range rowBytes/storage.MaxBulkWriteSize + 1 {
		s := startSiteOnVolumes(t, 100<<20)
		s.putLargeRows(rowBytes)
		node := s.nodes[writeCount%3]
		fs := &checkpointFaultFS{node.fs, writeCount}
		node.manager.config.FS = fs
		s.deleteWrites()
		s.waitUntil(5*time.Second, "the write fails", func() bool { return fs.writeCount < 0 })
		if s.runFor(tickInterval); len(node.listFiles(getCheckpointName(0)+storage.TemporarySuffix)) > 0 {
			t.Errorf("writeCount=%d: the temporary file remains", writeCount)
		}
		if writeCount%2 == 1 {
			node.restartWith(node.fs)
		}
		s.waitForCompactions()
		s.writeInterval = 10 * time.Millisecond
		s.requireSteadyState(15 * time.Second)
	}
}

func TestReplicasTakeTurnsToCompact(t *testing.T) {
	s := startTestSite(t, 3, 0)
	s.writeInterval = 0
	m := s.nodes[0].manager
	m.compactor.replica = m.replicas[0] // Holds back the real compactions.
	s.deleteWrites()
	s.runFor(compactionInterval)
	compactionCounts := map[*replica]int{}
	for range 2 * len(m.replicas) {
		r := m.selectReplicaToCompact()
		compactionCounts[r]++
		m.compactor.replica = r
		m.endCompaction(nil)
		m.clock += compactionInterval // Each is due again once the next has ended.
	}
	for _, r := range m.replicas {
		if compactionCounts[r] != 2 {
			t.Errorf("shard=%d has compactionCount=%d, expected 2", r.shard, compactionCounts[r])
		}
	}
}

func TestMemberThatFailsInEachSnapshotIsReplaced(t *testing.T) {
	s := startTestSite(t, 3, 2)
	s.nodes[2].crash()
	full, restartCount := s.nodes[3], 0
	s.isDropped = func(from, _ topology.NodeID, sent *envelope) bool {
		if from == full.id && sent.Shard == 0 && sent.ChunkRequest != nil && sent.ChunkRequest.Offset > int64(s.tuning.ChunkBytes) {
			restartCount++
			s.schedule(0, full.kill) // The disk has space for two chunks, and a restart drops them.
			s.schedule(time.Second, full.start)
		}
		return false
	}
	s.waitUntil(45*time.Second, "node 4 is a voter", func() bool {
		membership := s.nodes[0].manager.findReplica(0).state.membership
		member, _ := membership.FindMember(s.nodes[4].id)
		return membership.HasVoter(member)
	})
	if restartCount < 5 {
		t.Errorf("restartCount=%d, expected repeated transfers", restartCount)
	}
}

// requireFreeSpace stands in for ENOSPC, which disk.Faults.SizeBytes does not cause.
func (s *testSite) requireFreeSpace() {
	s.t.Helper()
	for _, node := range s.nodes {
		if node.manager != nil && node.measureAvailableBytes() == 0 {
			s.t.Fatalf("node=%d has filled its disk with files=%q", node.id, node.listFiles(""))
		}
	}
}

// writeIgnoringSpaceLevel calls write on the first shard's leader every 2 ms, if it can propose.
func (s *testSite) writeIgnoringSpaceLevel(duration time.Duration, write func(l *Leadership, index int)) {
	s.t.Helper()
	writeCount := 0
	for end := s.now + duration; s.now < end; s.requireFreeSpace() {
		if leader := s.findLeader(0); leader != nil {
			leader.runOnLoop(leader.manager, func() {
				if l := leader.manager.findReplica(0).leadership; l != nil && l.CanPropose() {
					write(l, writeCount)
					writeCount++
				}
			})
		}
		s.runFor(2 * time.Millisecond)
	}
}

func TestFullVotersWaitForSpace(t *testing.T) {
	const availableBytes, valueBytes = 1 << 20, 8 << 10
	for fullNodes := uint(1); fullNodes < 8; fullNodes++ {
		t.Run(fmt.Sprintf("%03b", fullNodes), func(t *testing.T) {
			s := startSiteOnVolumes(t, 100<<20)
			for index, node := range s.nodes {
				if fullNodes&(1<<index) != 0 {
					node.setAvailableBytes(availableBytes)
				}
			}
			s.writeIgnoringSpaceLevel(time.Second, func(l *Leadership, index int) { l.PutRecord(fmt.Sprint("grant-", index), make([]byte, valueBytes)) })
			if s.writeInterval = 10 * time.Millisecond; bits.OnesCount(fullNodes) == 1 {
				for range 3 { // The preferred leader must not return while it is full.
					s.runFor(time.Second)
					for _, shard := range s.cluster.ListShards() {
						s.waitForCommit(100*time.Millisecond, shard)
					}
				}
			}
			s.requireFreeSpace()
			for _, node := range s.nodes {
				node.setAvailableBytes(50 << 20)
			}
			s.requireSteadyState(15 * time.Second)
		})
	}
}

// The messages of other shards rewrite rows at every level.
func TestRewrittenRowsDoNotExhaustTheReserve(t *testing.T) {
	for _, availableBytes := range []uint64{500 << 10, 640 << 10, 960 << 10} {
		s := startSiteOnVolumes(t, 100<<20)
		for _, node := range s.nodes {
			node.setAvailableBytes(availableBytes)
		}
		s.writeIgnoringSpaceLevel(2*time.Second, func(l *Leadership, index int) {
			if l.PutRow(fmt.Sprint("pool-", index%100), make([]byte, 100)); l.GetSpaceLevel() >= protocol.SpaceRefusesCompletions {
				t.Fatalf("availableBytes=%d: the shard refuses completions at index=%d", availableBytes, index)
			}
		})
	}
}

func TestGrantsLeaveTheSpaceOfHolds(t *testing.T) {
	const sizeBytes, rowBytes = 12 << 20, 16 << 10
	s := startSiteOnVolumes(t, sizeBytes)
	holdCount := 0
	for ; s.getSpaceLevel() == protocol.SpaceSufficient; holdCount++ {
		s.writeToFirstShard(func(l *Leadership) {
			l.PutRow(fmt.Sprint("hold-", holdCount), make([]byte, rowBytes))
			l.PutRecord(fmt.Sprint("hold-", holdCount), make([]byte, 2*rowBytes))
		})
	}
	for index := 0; s.getSpaceLevel() < protocol.SpaceRefusesIDs; index++ {
		s.writeToFirstShard(func(l *Leadership) { l.PutRecord(fmt.Sprint("grant-", index), make([]byte, rowBytes)) })
	}
	for index := range holdCount {
		if s.getSpaceLevel() >= protocol.SpaceRefusesCompletions {
			t.Fatalf("the shard refuses completions after confirmCount=%d of holdCount=%d", index, holdCount)
		}
		s.writeToFirstShard(func(l *Leadership) {
			l.DeleteRow(fmt.Sprint("hold-", index))
			l.PutRecord(fmt.Sprint("hold-", index), make([]byte, 2*rowBytes))
		})
	}
}

// fillEachShard writes records of about totalBytes to each shard.
func (s *testSite) fillEachShard(totalBytes int) {
	const valueBytes = 32 << 10
	for index := range totalBytes / valueBytes {
		for _, node := range s.nodes {
			node.runOnLoop(node.manager, func() {
				for _, l := range node.manager.GetLeaderships() {
					l.PutRecord(fmt.Sprint("grant-", index), make([]byte, valueBytes))
				}
			})
		}
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(time.Second)
}

func (s *testSite) countVotingReplicas(node *testNode) (count int) {
	for _, r := range node.manager.replicas {
		if r.state.membership.HasVoter(r.id) && r.state.recordLength > 0 {
			count++
		}
	}
	return count
}

func TestLearnersFetchOnlyTheReplicasThatFit(t *testing.T) {
	const shardBytes, reserveBytes = 2 << 20, 512 << 10
	for fittingCount := range 3 {
		s := startClusterOnVolumes(t, newTestCluster(3, 1, 3), 100<<20)
		s.fillEachShard(shardBytes)
		spare := s.nodes[3]
		spare.setAvailableBytes(uint64(reserveBytes + fittingCount*shardBytes + shardBytes/2))
		s.nodes[2].crash()
		for end := s.now + s.nodes[0].manager.config.Tuning.ReplacementTimeout + 10*time.Second; s.now < end; s.runFor(tickInterval) {
			if level := spare.manager.space.level; level != protocol.SpaceSufficient {
				t.Fatalf("fittingCount=%d: the spare has level=%d", fittingCount, level)
			}
		}
		if count := s.countVotingReplicas(spare); count != fittingCount {
			t.Errorf("the spare votes in count=%d shards, expected %d", count, fittingCount)
		}
		spare.setAvailableBytes(50 << 20)
		s.waitUntil(10*time.Second, "the spare votes in every shard", func() bool { return s.countVotingReplicas(spare) == 3 })
	}
}

func TestVoterWaitsForTheSpaceOfItsSnapshot(t *testing.T) {
	for _, hasRows := range []bool{false, true} {
		s := startSiteOnVolumes(t, 100<<20)
		node := s.nodes[2]
		if hasRows {
			s.putLargeRows(2 << 20)
		} else {
			s.fillEachShard(2 << 20)
		}
		emptyFS := disk.NewMemoryFS()
		emptyFS.SetFaults(disk.Faults{SizeBytes: 1 << 20})
		node.restartWith(emptyFS)
		for range 50 {
			s.runFor(tickInterval)
			s.requireFreeSpace()
		}
		node.setAvailableBytes(50 << 20)
		s.writeInterval = 10 * time.Millisecond
		if s.requireSteadyState(15 * time.Second); node.manager.GetCounters().SnapshotsInstalled == 0 {
			t.Errorf("hasRows=%t: the voter needed no snapshot", hasRows)
		}
	}
}

func TestBufferedRecordsCountAsWritten(t *testing.T) {
	const valueBytes = 32 << 10 // Less than starts a write.
	s := startSiteOnVolumes(t, 100<<20)
	s.writeToFirstShard(func(l *Leadership) { l.PutRecord("grant", make([]byte, valueBytes)) })
	node := s.findLeader(0)
	node.setAvailableBytes(1 << 20)
	m := node.manager
	if limit := m.space.availableBytes - m.getMinReserve()/8 - valueBytes; m.getWritableBytes() > limit {
		t.Errorf("writableBytes=%d, expected at most limit=%d", m.getWritableBytes(), limit)
	}
}
