package shard

import (
	"fmt"
	"time"

	"github.com/escrowd/escrowd/internal/storage/wal"
)

const (
	// maxReusedBufferBytes is the largest scratch buffer that is kept for reuse.
	maxReusedBufferBytes = 1 << 20
	// maxLogBacklog is the size of non-durable WAL records at which this node stops proposing.
	maxLogBacklog = 16 << 20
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
	return m.log.durableOffset < m.log.flushedOffset && m.clock-m.log.progressTime >= timeouts.stall
}

// FlushLog starts one fsync for the records of all replicas. Call it after Advance, once the messages have been sent:
// a commit waits longer for a follower than for this disk.
func (m *ReplicaManager) FlushLog() {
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

// recordFlushProgress follows a flush's callback, which runs before the clock advances.
func (m *ReplicaManager) recordFlushProgress() {
	if m.log.hasProgressed {
		m.log.progressTime, m.log.hasProgressed = m.clock, false
	}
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
