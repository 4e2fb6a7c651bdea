package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/storage/wal"
)

const (
	// maxLogBacklog is the size of non-durable WAL records at which this node stops proposing.
	maxLogBacklog = 16 << 20
	// stallTimeout is the time without a completed write or commit after which the status reports a stall.
	stallTimeout = 3 * time.Second
)

// sharedLog is the node's WAL. Offsets count the record bytes appended since the ReplicaManager was created.
type sharedLog struct {
	wal            *wal.WAL
	appendedOffset int
	flushedOffset  int
	durableOffset  int
	buffer         []byte
	// progressTime is the ReplicaManager.clock value since which the oldest incomplete flush has been the next to complete.
	progressTime  time.Duration
	hasProgressed bool
	// syncTime is the ReplicaManager.clock value at which the WAL's count of completed writes became syncCount.
	syncTime  time.Duration
	syncCount uint64
	// flushDuration is that of the last flush. It estimates a peer's, for the timeouts that await one.
	flushDuration time.Duration
	// recentFlushDurations ends with flushDuration.
	recentFlushDurations [8]time.Duration

	// checkpointOffset and checkpointTime are appendedOffset and ReplicaManager.clock when the last checkpoint round began.
	checkpointOffset int
	checkpointTime   time.Duration
	// checkpointSegment is the first segment that the current checkpoint round retains, or 0.
	checkpointSegment uint64
	// witnessCopyOffset is the offset after that round's copy of the witness records.
	witnessCopyOffset int
}

func (l *sharedLog) hasUnflushedRecords() bool { return l.appendedOffset > l.flushedOffset }
func (l *sharedLog) isBacklogged() bool        { return l.appendedOffset-l.durableOffset > maxLogBacklog }

func (m *ReplicaManager) isDiskStalled() bool {
	return m.log.durableOffset < m.log.flushedOffset && m.clock-max(m.log.progressTime, m.log.syncTime) >= stallTimeout
}

// flushLog starts one fsync for the records of all replicas.
func (m *ReplicaManager) flushLog() {
	if m.err != nil || !m.log.hasUnflushedRecords() {
		return
	}
	if m.log.durableOffset == m.log.flushedOffset {
		m.log.progressTime = m.clock
	}
	offset := m.log.appendedOffset
	m.log.flushedOffset = offset
	m.log.wal.Flush(func(err error) {
		if err != nil {
			m.setError(fmt.Errorf("flush the WAL: %w", err))
			return
		}
		m.log.durableOffset, m.log.hasProgressed = offset, true
	})
}

// measureFlush follows a flush's callback, which runs before the clock advances.
func (m *ReplicaManager) measureFlush() {
	if count := m.log.wal.GetSyncCount(); count != m.log.syncCount {
		m.log.syncCount, m.log.syncTime = count, m.clock
	}
	if m.log.hasProgressed {
		duration := m.clock - m.log.progressTime
		recent := m.log.recentFlushDurations[:]
		copy(recent, recent[1:])
		m.log.flushDuration, recent[len(recent)-1] = duration, duration
		m.log.progressTime, m.log.hasProgressed = m.clock, false
	}
}

// getSustainedFlushDuration returns the second longest of the recent flushes, so that one stall of this disk delays no election.
func (l *sharedLog) getSustainedFlushDuration() time.Duration {
	durations := l.recentFlushDurations
	slices.Sort(durations[:])
	return durations[len(durations)-2]
}

// appendRecord returns the offset after record.
func (l *sharedLog) appendRecord(record *logRecord) int {
	l.buffer = encodeForDisk(l.buffer[:0], record)
	l.wal.Append(l.buffer)
	l.appendedOffset += len(l.buffer)
	if cap(l.buffer) > maxReusedBufferBytes {
		l.buffer = nil
	}
	return l.appendedOffset
}

// writeLogRecord appends the replica's hard state and entries to the WAL.
func (r *replica) writeLogRecord(entries []raftnode.Entry) {
	r.sequence++
	record := logRecord{Epoch: r.epoch, Sequence: r.sequence, HardState: r.raft.GetHardState(), Entries: entries}
	if r.hasUnsavedMembers {
		record.Runs, record.Newest, r.hasUnsavedMembers = r.recovery.Runs, &r.recovery.Newest, false
		record.IsUnwitnessed, record.WitnessedNodeCount, record.DiskRunID = r.recovery.IsUnwitnessed, r.recovery.WitnessedNodeCount, r.recovery.DiskRunID
		record.HasJoinedCreation = r.recovery.HasJoinedCreation
	}
	r.writtenOffset = r.manager.log.appendRecord(&record)
	r.deferWatermark()
}

func (r *replica) isLogDurable() bool { return r.writtenOffset <= r.manager.log.durableOffset }

// deferredOutput is a Raft message, an envelope or else a watermark. It must not leave before the WAL is durable up
// to offset.
type deferredOutput struct {
	offset    int
	to        group.MemberID
	message   *raftMessage
	envelope  *envelope
	watermark watermark
}

// deferOutput holds output until everything that the replica has written so far is durable.
func (r *replica) deferOutput(output deferredOutput) {
	output.offset = r.writtenOffset
	r.deferred = append(r.deferred, output)
}

func (r *replica) releaseDurableOutputs() {
	for len(r.deferred) > 0 && r.deferred[0].offset <= r.manager.log.durableOffset {
		output := r.deferred[0]
		r.deferred = removeFirst(r.deferred)
		switch {
		case output.envelope != nil:
			r.sendEnvelope(output.envelope)
		case output.message == nil:
			r.storeWatermark(output.watermark)
		case output.to != r.id:
			r.sendRaftMessage(output.to, output.message)
			r.recordSentMessage(output.message)
		case r.supervisor != nil && output.message.Type == raftnode.AppendResponse:
			r.supervisor.acknowledgeOwnWrite(output.message)
		default:
			r.stepRaft(r.id, output.message)
		}
	}
}
