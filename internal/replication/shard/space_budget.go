package shard

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// The voters of a shard store the same bytes, so their disks fill together, and a failed write stops a node. A shard therefore
// refuses new ids while the rest of the disk still suffices to complete its grants and to delete pools: docs/storage.md#low-disk-space.
const (
	// Unless the holds need more, the reserve is at most 1/reserveDivisor of the disk, so that a small volume stays usable.
	reserveDivisor = 10
	// maxReserveFactor times Tuning.CheckpointBytes is what a compaction needs for its largest file.
	maxReserveFactor = 6
	// Below spareSegmentFactor times Tuning.CheckpointBytes of headroom, the WAL keeps only one spare segment.
	spareSegmentFactor = 4
	// measurementsPerCheckpoint bounds the WAL's growth between two measurements, which otherwise run once per tick.
	measurementsPerCheckpoint = 32
	// A new WAL segment takes at most 1/allocationDivisor of the free space, and the WAL's frames about 1/walDivisor.
	allocationDivisor, walDivisor = 16, 8

	// maxAdmittedRowBytes is half of what a checkpoint can hold. The rest is for the pools that other shards create.
	maxAdmittedRowBytes = 2 << 30
	// recordLengthReserve is the end of a record log's offsets that grants leave to the other writes.
	recordLengthReserve = 16 << 30
	// rowOverheadBytes approximates what getOperationSize adds to a key and a value.
	rowOverheadBytes = 4
)

// spaceBudget compares a node's free disk space with the needs of its replicas.
type spaceBudget struct {
	// isEnabled is false on a file system that reports no size.
	isEnabled   bool
	isMeasuring bool
	// startedOffset and measuredOffset are getWriteOffset at the start of the last measurement, and of the last finished one.
	startedOffset, measuredOffset int64
	// unwrittenBytes is countUnwrittenRecordBytes at measuredOffset.
	unwrittenBytes int64
	// downloadedBytes counts the record chunks of snapshots.
	downloadedBytes int64
	// temporaryBytes is the size of the checkpoints that are being written. The budget already includes it.
	temporaryBytes atomic.Int64
	// pendingBytes is their expected final size.
	pendingBytes int64

	sizeBytes, availableBytes int64
	// headroomBytes is what can be written before level rises above protocol.SpaceSufficient.
	headroomBytes int64
	level         protocol.SpaceLevel
}

// loadSpaceBudget blocks.
func (m *ReplicaManager) loadSpaceBudget() {
	m.measureRows()
	sizeBytes, availableBytes, err := m.config.FS.MeasureSpace()
	m.space.isEnabled = err == nil && sizeBytes > 0 && sizeBytes < math.MaxInt64
	if m.space.availableBytes, m.space.headroomBytes = math.MaxInt64, math.MaxInt64; m.space.isEnabled {
		m.updateSpaceBudget(int64(sizeBytes), int64(availableBytes))
	}
}

// minEstimatedHeadroom dwarfs the excess of GetMaxSize. The exact size would apply the queued rows on the event loop.
const minEstimatedHeadroom = 64 << 20

func (m *ReplicaManager) measureRows() {
	for _, r := range m.replicas {
		switch rows := r.state.rows; {
		case rows.Table == nil:
		case m.space.headroomBytes > minEstimatedHeadroom:
			r.checkpointer.currentRowBytes = estimateRowBytes(rows.GetMaxSize())
		default:
			r.checkpointer.currentRowBytes = estimateRowBytes(rows.GetSize())
		}
	}
}

func estimateRowBytes(size rowtable.Size) int64 {
	return size.ByteCount + rowOverheadBytes*int64(size.RowCount)
}

// advanceSpaceBudget measures off the event loop, which a frozen disk must not block.
func (m *ReplicaManager) advanceSpaceBudget(isTick bool) {
	if isTick {
		m.measureRows()
	}
	budget, fs := &m.space, m.config.FS
	isDue := isTick || m.getWriteOffset()-budget.startedOffset >= int64(m.config.Tuning.CheckpointBytes/measurementsPerCheckpoint)
	if !budget.isEnabled || !isDue || budget.isMeasuring || m.err != nil {
		return
	}
	budget.isMeasuring, budget.startedOffset = true, m.getWriteOffset()
	unwrittenBytes := m.countUnwrittenRecordBytes()
	var sizeBytes, availableBytes uint64
	m.config.Executor.Submit(func() (err error) {
		sizeBytes, availableBytes, err = fs.MeasureSpace()
		availableBytes += uint64(budget.temporaryBytes.Load())
		return err
	}, func(err error) {
		if budget.isMeasuring = false; err == nil && m.err == nil { // The next write reports a failed disk.
			budget.measuredOffset, budget.unwrittenBytes = budget.startedOffset, unwrittenBytes
			m.updateSpaceBudget(int64(sizeBytes), int64(availableBytes))
		}
	})
}

// getWriteOffset counts the bytes of snapshots and of the WAL's records, and a block of padding for each flush.
func (m *ReplicaManager) getWriteOffset() int64 {
	return m.space.downloadedBytes + int64(m.log.appendedOffset) + int64(m.log.syncCount)*disk.BlockSize
}

// countUnwrittenRecordBytes bounds what the accepted entries have yet to add to the record files.
func (m *ReplicaManager) countUnwrittenRecordBytes() (total int64) {
	for _, r := range m.replicas {
		if r.state.records == nil {
			continue
		}
		total += int64(r.state.records.GetBufferedSize())
		for entry := range r.raft.RangeEntriesAfter(r.state.applied.Index) {
			total += int64(len(entry.Data))
		}
	}
	return total
}

// getWritableBytes returns what replication may still write. The rest of the disk is for elections and a restart.
func (m *ReplicaManager) getWritableBytes() int64 {
	if !m.space.isEnabled {
		return math.MaxInt64
	}
	return m.space.availableBytes - m.space.unwrittenBytes - m.getMinReserve()/8 - 2*(m.getWriteOffset()-m.space.measuredOffset)
}

// hasSpaceForEntries is the last check before ENOSPC, for the writes that no level refuses, and for a node that fills before its
// peers. Each entry is written twice: to the WAL and to a record log.
func (m *ReplicaManager) hasSpaceForEntries(dataBytes int) bool {
	return m.getWritableBytes() >= 2*int64(dataBytes) && !m.isLogPausedForCheckpoint()
}

// reserveDownloadSpace reports whether the rest of a snapshot fits beside the node's other downloads. A part of one would only take
// the space of the other replicas. A learner must also leave them the reserve: its shard serves without it, and its leader
// tries another node after Tuning.ReplacementTimeout.
func (r *replica) reserveDownloadSpace(received *chunk) bool {
	m, d, chunkBytes := r.manager, r.download, int64(len(received.Data))
	if !m.space.isEnabled {
		return true
	}
	// A compaction keeps the offsets, so the files can be much smaller than TotalSize.
	recordBytes := min(received.TotalSize-received.Offset, received.DiskBytes-r.state.records.MeasureUsage().DiskBytes)
	requiredBytes, usableBytes := max(chunkBytes, recordBytes)+received.RowBytes, m.getWritableBytes()
	if !received.IsUrgent && !r.recovery.Newest.HasVoter(r.id) {
		requiredBytes += received.RowBytes // The reserve grows with the rows.
		usableBytes = min(usableBytes, m.space.headroomBytes)
	}
	for _, other := range m.replicas {
		if other != r && other.download != nil {
			usableBytes -= other.download.reservedBytes
		}
	}
	if requiredBytes > usableBytes {
		if !d.isWaitingForSpace {
			r.logger.Warn("snapshot waits for disk space", "required_bytes", requiredBytes, "usable_bytes", usableBytes)
		}
		d.reservedBytes, d.isWaitingForSpace = 0, true
		return false
	}
	d.reservedBytes, d.isWaitingForSpace = requiredBytes-chunkBytes, false
	m.space.downloadedBytes += chunkBytes
	return true
}

// getLowSpaceCheckpointBytes returns the size of the WAL at which a node without headroom checkpoints.
func (m *ReplicaManager) getLowSpaceCheckpointBytes() int64 {
	checkpointBytes := int64(m.config.Tuning.CheckpointBytes)
	return min(checkpointBytes/segmentsPerCheckpoint, max(checkpointBytes/measurementsPerCheckpoint, m.space.availableBytes/walDivisor))
}

// getMinReserve covers the WAL's next segment, and the copy of its last one that a restart makes.
func (m *ReplicaManager) getMinReserve() int64 {
	return 2 * int64(m.config.Tuning.CheckpointBytes/segmentsPerCheckpoint)
}

func (m *ReplicaManager) updateSpaceBudget(sizeBytes, availableBytes int64) {
	// The next checkpoints add the growth of the rows. Their temporary files, and later the records that complete the holds, take
	// about the size of the rows.
	var rowNeedBytes int64
	for _, r := range m.replicas {
		rowNeedBytes += r.checkpointer.currentRowBytes + max(0, r.checkpointer.currentRowBytes-int64(r.checkpointer.rowBytes))
	}
	checkpointBytes := int64(m.config.Tuning.CheckpointBytes)
	minReserve := m.getMinReserve()
	baseReserve := min(sizeBytes/reserveDivisor, maxReserveFactor*checkpointBytes+rowNeedBytes)
	// A completed hold frees its row only at the next checkpoint, so the writes between two need a second minimum.
	marginBytes := min(rowNeedBytes, minReserve)
	completionReserve := minReserve + rowNeedBytes + marginBytes
	rowReserve := max(baseReserve, completionReserve+marginBytes/2)
	grantReserve := max(baseReserve, completionReserve)
	level := protocol.SpaceSufficient
	switch {
	case availableBytes < minReserve*5/8:
		level = protocol.SpaceRefusesCompletions
	case availableBytes < max(baseReserve*3/4, completionReserve-minReserve/4):
		level = protocol.SpaceRefusesIDs
	case availableBytes < grantReserve:
		level = protocol.SpaceRefusesGrants
	case availableBytes < rowReserve:
		level = protocol.SpaceRefusesRows
	}
	if level > m.space.level {
		m.config.Logger.Warn("disk space is low", "space_level", level, "available_bytes", availableBytes, "grant_reserve_bytes", grantReserve, "hold_reserve_bytes", rowReserve)
	} else if level < m.space.level && level == protocol.SpaceSufficient {
		m.config.Logger.Info("disk space is sufficient again", "available_bytes", availableBytes)
	}
	m.space.sizeBytes, m.space.availableBytes, m.space.headroomBytes, m.space.level = sizeBytes, availableBytes, availableBytes-rowReserve, level
	m.log.wal.LimitAllocation(availableBytes / allocationDivisor)
	m.log.wal.SetLowSpace(m.space.headroomBytes < spareSegmentFactor*checkpointBytes)
}

// GetSpaceReserve returns the free bytes below which the node's level exceeds protocol.SpaceSufficient, or 0 without a budget.
func (m *ReplicaManager) GetSpaceReserve() int64 {
	return m.space.availableBytes - m.space.headroomBytes
}

// GetMeasuredSpace returns the last measurement of the disk. Without a budget, the size is 0 and the space is unlimited.
func (m *ReplicaManager) GetMeasuredSpace() (sizeBytes, availableBytes uint64) {
	return uint64(m.space.sizeBytes), uint64(m.space.availableBytes)
}

// getCheckpointMargin returns the space that a checkpoint must leave to the WAL. A small one needs little, so that it can
// still free the WAL of a nearly full disk.
func (r *replica) getCheckpointMargin() int64 {
	return min(r.checkpointer.currentRowBytes, r.manager.getMinReserve()/2)
}

// hasSpaceForCheckpoint uses the last measurement.
func (r *replica) hasSpaceForCheckpoint() bool {
	return r.manager.space.availableBytes >= r.getCheckpointRequirement()
}

func (r *replica) getCheckpointRequirement() int64 {
	return r.checkpointer.currentRowBytes + r.getCheckpointMargin()
}

// hasSpaceForCheckpointRound includes the WAL segment that a round starts with, whose failed allocation would stop the node.
func (m *ReplicaManager) hasSpaceForCheckpointRound() bool {
	availableBytes := m.space.availableBytes - m.log.wal.GetRotationSize()
	return !slices.ContainsFunc(m.replicas, func(r *replica) bool { return availableBytes < r.getCheckpointRequirement() })
}

// checkpointFS fails the writes of a checkpoint before they take the space of the WAL and the record logs.
type checkpointFS struct {
	disk.FS
	budget                     *spaceBudget
	expectedBytes, marginBytes int64
	writtenBytes               int64
}

type checkpointFile struct {
	disk.File
	fs *checkpointFS
}

func (fs *checkpointFS) OpenFile(name string) (disk.File, error) {
	file, err := fs.FS.OpenFile(name)
	return checkpointFile{file, fs}, err
}

func (file checkpointFile) WriteAt(data []byte, offset int64) (int, error) {
	fs := file.fs
	requiredBytes := max(int64(len(data)), fs.expectedBytes-offset) + fs.marginBytes
	if _, availableBytes, err := fs.MeasureSpace(); err == nil && availableBytes < uint64(requiredBytes) {
		return 0, fmt.Errorf("availableBytes=%d is below requiredBytes=%d: %w", availableBytes, requiredBytes, syscall.ENOSPC)
	}
	fs.writtenBytes += int64(len(data))
	fs.budget.temporaryBytes.Add(int64(len(data)))
	return file.File.WriteAt(data, offset)
}

// makeCheckpointFS returns the directory for one checkpoint of the current rows, and a function to call after its last write.
func (r *replica) makeCheckpointFS() (fs disk.FS, finishWrites func()) {
	m := r.manager
	if !m.space.isEnabled {
		return m.config.FS, func() {}
	}
	checked := &checkpointFS{FS: m.config.FS, budget: &m.space, expectedBytes: r.checkpointer.currentRowBytes, marginBytes: r.getCheckpointMargin() / 2}
	m.space.pendingBytes += checked.expectedBytes
	return checked, func() {
		m.space.pendingBytes -= checked.expectedBytes
		m.space.temporaryBytes.Add(-checked.writtenBytes)
	}
}

// isLogPausedForCheckpoint reports whether new entries must wait, because they could take the space of a checkpoint in progress.
// Only a checkpoint frees the WAL and completed holds, so after its failure the disk would fill.
func (m *ReplicaManager) isLogPausedForCheckpoint() bool {
	pendingBytes := m.space.pendingBytes
	return pendingBytes > 0 && m.space.availableBytes < pendingBytes+min(2*pendingBytes, 2*m.getMinReserve())
}

// GetSpaceLevel returns the lowest level at which a quorum has space, or a higher one near a limit of the file formats. One
// full disk thus pauses only its node's replicas.
func (l *Leadership) GetSpaceLevel() protocol.SpaceLevel {
	r := l.replica
	if l.hasEnded {
		return protocol.SpaceSufficient
	}
	return max(r.supervisor.getQuorumSpaceLevel(), getFormatSpaceLevel(r.checkpointer.currentRowBytes, r.state.recordLength))
}

func (s *supervisor) getQuorumSpaceLevel() (level protocol.SpaceLevel) {
	r := s.replica
	highest := r.manager.space.level
	for _, member := range s.followerList {
		if member.spaceLevel > highest && r.state.membership.HasVoter(member.id) && s.isResponsive(member.id) {
			highest = member.spaceLevel
		}
	}
	hasSpace := func(id group.MemberID) bool {
		if id == r.id {
			return r.manager.space.level <= level
		}
		return s.isResponsive(id) && s.getFollower(id).spaceLevel <= level
	}
	for level < highest && !r.state.membership.HasQuorum(hasSpace) {
		level++
	}
	return level
}

// isNearlyFull reports whether a member may soon have to refuse entries.
func (s *supervisor) isNearlyFull(id group.MemberID) bool {
	if id == s.replica.id {
		return s.replica.manager.space.level >= protocol.SpaceRefusesCompletions
	}
	return s.getFollower(id).spaceLevel >= protocol.SpaceRefusesCompletions
}

func getFormatSpaceLevel(rowBytes, recordLength int64) protocol.SpaceLevel {
	switch remainingLength := recordlog.MaxLength - recordLength; {
	case remainingLength < recordLengthReserve/16:
		return protocol.SpaceRefusesCompletions
	case remainingLength < recordLengthReserve*3/4:
		return protocol.SpaceRefusesIDs
	case remainingLength < recordLengthReserve:
		return protocol.SpaceRefusesGrants
	case rowBytes >= maxAdmittedRowBytes:
		return protocol.SpaceRefusesRows
	default:
		return protocol.SpaceSufficient
	}
}
