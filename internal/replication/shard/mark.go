package shard

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// marksName is the file that holds one recovery.Mark for each shard of the site. It exists only while a replica has one.
const marksName = "marks"

// diskMarks is the state of the file marksName, which has one writer at a time. Its slices are indexed by shard.
type diskMarks struct {
	current, saved []byte
	isWriting      bool
}

// loadMarks must precede any change to the directory's files. It blocks.
func (m *ReplicaManager) loadMarks() error {
	if err := m.readMarks(); err != nil {
		return err
	}
	return m.markCopiedDirectory()
}

func (m *ReplicaManager) readMarks() error {
	shardCount := m.config.Cluster.Sites[m.config.Node.GetSiteIndex()].GetInitialShardCount() + topology.MaxAddedShardCount
	m.marks = diskMarks{current: make([]byte, shardCount), saved: make([]byte, shardCount)}
	stored, err := storage.ReadAtomicFile(m.config.FS, marksName)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case m.isRepairable(err):
		m.config.Logger.Error("the marks file is damaged; every replica counts as damaged", "error", err)
		return m.markDamaged(listSiteShards(m.config.Cluster, m.config.Node)...)
	}
	copy(m.marks.current, stored)
	copy(m.marks.saved, stored)
	return err
}

// markDamaged durably marks the replicas of shards, which need not exist. It blocks, so only NewReplicaManager may call it. Call
// it before the step that erases the damage.
func (m *ReplicaManager) markDamaged(shards ...topology.ShardID) error {
	for _, shard := range shards {
		m.addMark(shard, recovery.MarkDamaged)
	}
	return m.saveMarks()
}

func (m *ReplicaManager) listReplicaShards() (shards []topology.ShardID) {
	for _, r := range m.replicas {
		shards = append(shards, r.shard)
	}
	return shards
}

func (m *ReplicaManager) addMark(shard topology.ShardID, mark recovery.Mark) {
	if !failpoint.IsEnabled("disk_not_marked") {
		m.marks.current[shard.GetIndex()] |= byte(mark)
	}
}

// saveMarks blocks.
func (m *ReplicaManager) saveMarks() error {
	if slices.Equal(m.marks.current, m.marks.saved) {
		return nil
	}
	m.marks.saved = slices.Clone(m.marks.current)
	return writeMarks(m.config.FS, m.marks.saved)
}

func writeMarks(fs disk.FS, marks []byte) error {
	if slices.Max(marks) != 0 {
		return storage.WriteAtomicFile(fs, marksName, marks)
	}
	if err := fs.Remove(marksName); err != nil {
		return err
	}
	return fs.SyncDirectory()
}

// advanceMarks ends the marks of the replicas whose recovered logs are durable, and saves any change.
func (m *ReplicaManager) advanceMarks() {
	for _, r := range m.replicas {
		if r.watermark.Member != 0 {
			r.clearMark()
			r.recordRecoveredRun()
		} else if r.recovery.Phase == recovery.PhaseRemoved {
			m.marks.current[r.shard.GetIndex()] &= byte(recovery.MarkDamaged) // A lost checkpoint may have been that of a later member.
		}
	}
	// The records that a halt has outdated are synced first, so that no disk has only the halt's mark.
	if m.err != nil || m.marks.isWriting || m.witness.outdatedOffset > m.log.durableOffset || slices.Equal(m.marks.current, m.marks.saved) {
		return
	}
	fs, marks := m.config.FS, slices.Clone(m.marks.current)
	m.marks.isWriting = true
	m.config.Executor.Submit(func() error { return writeMarks(fs, marks) }, func(err error) {
		if err != nil {
			m.setError(fmt.Errorf("write file=%q: %w", marksName, err))
			return
		}
		m.marks.saved, m.marks.isWriting = marks, false
	})
}

func (r *replica) clearMark() { r.manager.marks.current[r.shard.GetIndex()] = 0 }

func (r *replica) hasSavedMark() bool { return r.manager.marks.saved[r.shard.GetIndex()] != 0 }

// selectMark returns the mark of a disk that is behind the one which had committed point.
func (r *replica) selectMark(point recovery.CommitPoint) recovery.Mark {
	switch last := r.raft.GetLast(); {
	case last.Index == 0:
		return recovery.MarkRefilling // An empty directory is the operator's way to give a disk up, so a vouch stays possible.
	case r.recovery.Conflict == nil && point.Term > last.Term && point.Records.IsKnown() && point.Records.Length <= r.getLoggedRecordLength():
		return recovery.MarkSuspected
	}
	return recovery.MarkOld
}

// markHaltedDirectory marks the witness records, this replica, and those that its halt holds back. A conflict does not
// show which of the two histories has the old directory, so it marks no other replica.
func (r *replica) markHaltedDirectory() {
	if !failpoint.IsEnabled("halted_witness_confirms") {
		r.manager.markRecordsOutdated()
	}
	mark := r.selectMark(r.getEvidence().GetPoint())
	if mark == recovery.MarkOld && r.recovery.Conflict == nil && r.mayOnlyLag() {
		mark = recovery.MarkSuspected
	}
	r.distrustDisk(mark)
	for _, other := range r.manager.replicas {
		if r.recovery.Conflict == nil && other.recovery.FindHaltedNeighbor() != nil {
			other.distrustDisk(recovery.MarkSuspected)
		}
	}
}

// mayOnlyLag reports whether a halt is no sign that this disk was restored. Empty disks explain the halt if all the other
// responding voters have one, and the start has marked a disk that is behind its watermark.
func (r *replica) mayOnlyLag() bool {
	return r.recovery.FindLongestLog(r.recovery.HasResponded).Index == 0 || r.manager.loadWatermark(r.shard).Member == r.id
}

// distrustDisk marks a running replica, which gives up its proof and the result of its poll.
func (r *replica) distrustDisk(mark recovery.Mark) {
	previous := r.recovery.GetMark()
	r.manager.addMark(r.shard, mark)
	if failpoint.IsEnabled("disk_not_marked") || previous&mark != 0 {
		return
	}
	r.recovery.IsProven, r.watermark, r.deferred = false, watermark{}, nil
	if r.recovery.Phase != recovery.PhasePolling {
		r.raft.Stop()
		r.recovery.Phase = recovery.PhasePolling
		r.beginPollRound()
	}
}
