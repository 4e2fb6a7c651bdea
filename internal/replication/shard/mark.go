package shard

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// marksName is the file that holds one diskMark for each shard of the site. It exists only while a replica has one.
const marksName = "marks"

// diskMark is the set of reasons why a replica's disk may lack synced writes. Like an empty disk, a marked one confirms
// no other. The mark lasts until the replica has caught up, so neither a restart nor another voter's return ends it.
// Two unmarked disks share one with every commit's quorum, so the latest directories can return in any order.
type diskMark uint8

const (
	// markDamaged: the node has dropped damaged data, or a file is missing.
	markDamaged diskMark = 1 << iota
	// markOld: the disk is behind its watermark, or the shard has halted on it.
	markOld
	// markSuspected: another shard has halted on this data directory, or the disk is known to lack only an election.
	// An idle shard's latest disks do, after it has had a leader on restored ones. Or the member has recovered on another disk.
	markSuspected
	// markCopied: the files are copies, so the originals may have had later writes.
	markCopied
	// markRefilling: the voter began to catch up from an empty log.
	markRefilling
)

// isKnownLoss reports whether the mark contradicts a vouch, which states that no disk was restored or damaged.
func (mark diskMark) isKnownLoss() bool { return mark&(markDamaged|markOld) != 0 }

// isProofVoid reports whether the mark outranks a matching watermark, which is stale on a machine that the node had left.
func (mark diskMark) isProofVoid() bool { return mark&(markOld|markSuspected) != 0 }

// describeDisk completes "the disk ...".
func (mark diskMark) describeDisk() string {
	switch {
	case mark&markDamaged != 0:
		return "is damaged"
	case mark&markOld != 0:
		return "is old"
	case mark&markSuspected != 0:
		return "may be old"
	case mark&markCopied != 0:
		return "is a copy"
	}
	return "was empty"
}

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
		m.addMark(shard, markDamaged)
	}
	return m.saveMarks()
}

func (m *ReplicaManager) listReplicaShards() (shards []topology.ShardID) {
	for _, r := range m.replicas {
		shards = append(shards, r.shard)
	}
	return shards
}

func (m *ReplicaManager) addMark(shard topology.ShardID, mark diskMark) {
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
		} else if r.phase == phaseRemoved {
			m.marks.current[r.shard.GetIndex()] &= byte(markDamaged) // A lost checkpoint may have been that of a later member.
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

// getMark returns 0 for a proven replica, also while its file still has a mark.
func (r *replica) getMark() diskMark {
	if r.isProven {
		return 0
	}
	return diskMark(r.manager.marks.current[r.shard.GetIndex()])
}

func (r *replica) isMarkedOld() bool { return r.getMark()&markOld != 0 }

func (r *replica) clearMark() { r.manager.marks.current[r.shard.GetIndex()] = 0 }

func (r *replica) hasSavedMark() bool { return r.manager.marks.saved[r.shard.GetIndex()] != 0 }

// selectMark returns the mark of a disk that is behind the one which had committed point.
func (r *replica) selectMark(point commitPoint) diskMark {
	switch last := r.log.getLast(); {
	case last.Index == 0:
		return markRefilling // An empty directory is the operator's way to give a disk up, so a vouch stays possible.
	case r.recovery.conflict == nil && point.Term > last.Term && point.records.isKnown() && point.records.Length <= r.getLoggedRecordLength():
		return markSuspected
	}
	return markOld
}

// markHaltedDirectory marks the witness records, this replica, and those that its halt holds back. A conflict does not
// show which of the two histories has the old directory, so it marks no other replica.
func (r *replica) markHaltedDirectory() {
	if !failpoint.IsEnabled("halted_witness_confirms") {
		r.manager.markRecordsOutdated()
	}
	r.distrustDisk(r.selectMark(r.getEvidence().getPoint()))
	for _, other := range r.manager.replicas {
		if r.recovery.conflict == nil && other.findHaltedNeighbor() != nil {
			other.distrustDisk(markSuspected)
		}
	}
}

// distrustDisk marks a running replica, which gives up its proof and the result of its poll.
func (r *replica) distrustDisk(mark diskMark) {
	previous := r.getMark()
	r.manager.addMark(r.shard, mark)
	if failpoint.IsEnabled("disk_not_marked") || previous&mark != 0 {
		return
	}
	r.isProven, r.watermark, r.deferred = false, watermark{}, nil
	if r.phase != phasePolling {
		r.stopRaft()
		r.phase = phasePolling
		r.beginPollRound()
	}
}
