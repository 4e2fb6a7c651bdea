package shard

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

const (
	// compactionInterval separates the compactions of one replica, so that a series of deletions shares them.
	compactionInterval = 10 * time.Second
	// A failed compaction is repeated at doubling intervals up to maxCompactionBackoff, or after another deletion.
	maxCompactionBackoff = 10 * time.Minute
	// A step is followed by a pause as long as itself, or busyPauseFactor times as long if the node has written to its WAL
	// since the previous one.
	busyPauseFactor    = 12
	minCompactionPause = 500 * time.Microsecond
	maxCompactionPause = 100 * time.Millisecond
)

// compactor drops obsolete records from one replica at a time. Each replica compacts by itself, and logs nothing.
//
// A compaction starts with a checkpoint, and uses only that checkpoint's rows and records. No restart can therefore
// return to a state that needs a dropped record. journal/compaction.md has the alternatives.
type compactor struct {
	// replica is nil between compactions, and job while the checkpoint is written.
	replica *replica
	job     *recordlog.Compaction
	// nextStepAt is a ReplicaManager.clock value, or deadline.Never unless a step is waiting.
	nextStepAt    time.Duration
	stepStartedAt time.Duration
	// hasStepEnded defers the pause to Advance, because the clock is not current in a callback.
	hasStepEnded bool
	// fsyncCount is Counters.Fsyncs at the end of the previous step.
	fsyncCount uint64
}

// compactionAttempt schedules the next compaction of a replica.
type compactionAttempt struct {
	generation uint64
	// nextStartAt is a ReplicaManager.clock value. backoff is added to it while the generation stays the same.
	nextStartAt, backoff time.Duration
}

func (attempt *compactionAttempt) getStartTime(generation uint64) time.Duration {
	if generation == attempt.generation {
		return attempt.nextStartAt + attempt.backoff
	}
	return attempt.nextStartAt
}

func (attempt *compactionAttempt) recordStart(generation uint64) {
	if attempt.backoff = min(2*attempt.backoff+compactionInterval, maxCompactionBackoff); generation != attempt.generation {
		*attempt = compactionAttempt{generation: generation}
	}
}

func newCompactor() compactor { return compactor{nextStepAt: deadline.Never} }

func (c *compactor) scheduleStep(now time.Duration, fsyncCount uint64) {
	pause := max(now-c.stepStartedAt, minCompactionPause)
	if fsyncCount != c.fsyncCount {
		pause *= busyPauseFactor
	}
	c.hasStepEnded, c.fsyncCount, c.nextStepAt = false, fsyncCount, now+min(pause, maxCompactionPause)
}

func (m *ReplicaManager) advanceCompaction(isTick bool) {
	if m.err != nil {
		return
	}
	if m.compactor.hasStepEnded {
		m.compactor.scheduleStep(m.clock, m.GetCounters().Fsyncs)
	} else if m.clock >= m.compactor.nextStepAt {
		m.runCompactionStep()
	}
	if isTick && m.compactor.replica == nil {
		if r := m.selectReplicaToCompact(); r != nil {
			m.startCompaction(r)
		}
	}
}

// selectReplicaToCompact returns the due replica whose last attempt is the oldest, so that none starves, or nil.
func (m *ReplicaManager) selectReplicaToCompact() (selected *replica) {
	for _, r := range m.replicas {
		if r.needsCompaction() && r.canStartCompaction() &&
			(selected == nil || r.checkpointer.lastCompaction.nextStartAt < selected.checkpointer.lastCompaction.nextStartAt) {
			selected = r
		}
	}
	return selected
}

func (r *replica) needsCompaction() bool {
	retention := r.manager.config.Retention
	return retention != nil && r.state.records != nil && retention.GetGeneration(r.state.rows.Table) > r.state.records.GetCompactedGeneration()
}

func (r *replica) canStartCompaction() bool {
	startAt := r.checkpointer.lastCompaction.getStartTime(r.manager.config.Retention.GetGeneration(r.state.rows.Table))
	return r.recovery.Phase == recovery.PhaseActive && r.manager.clock >= startAt && !r.checkpointer.isWriting &&
		r.download == nil && r.state.records.GetLength() == r.state.recordLength
}

func (m *ReplicaManager) startCompaction(r *replica) {
	records, length, rows := r.state.records, r.state.recordLength, r.state.rows.Clone()
	m.compactor.replica = r
	generation := m.config.Retention.GetGeneration(rows)
	r.checkpointer.lastCompaction.recordStart(generation)
	if !r.hasSpaceForCheckpoint() {
		m.endCompaction(fmt.Errorf("availableBytes=%d is too low for a checkpoint of rowBytes=%d: %w", m.space.availableBytes, r.checkpointer.currentRowBytes, syscall.ENOSPC))
		return
	}
	records.SealSegment()
	r.writeCurrentCheckpoint(func(spaceErr error) {
		if spaceErr != nil {
			m.endCompaction(spaceErr)
			return
		}
		m.compactor.job, m.compactor.nextStepAt = records.StartCompaction(generation, length, m.config.Retention.NewFilter(rows)), m.clock
	})
}

func (m *ReplicaManager) runCompactionStep() {
	m.compactor.stepStartedAt, m.compactor.nextStepAt = m.clock, deadline.Never
	m.compactor.job.RunStep(func(isFinished bool, err error) {
		if isFinished || err != nil {
			m.endCompaction(err)
		} else {
			m.compactor.hasStepEnded, m.compactor.nextStepAt = true, m.clock
		}
	})
}

func (m *ReplicaManager) endCompaction(err error) {
	r := m.compactor.replica
	switch {
	case err == nil:
		failpoint.Count("compaction_finished")
		m.counters.Compactions++
	case errors.Is(err, storage.ErrCorrupt):
		m.setError(m.wrapShardError(r.shard, err))
	case !errors.Is(err, storage.ErrClosed):
		r.logger.Warn("compaction failed, and will be repeated", "error", err)
	}
	m.compactor, r.checkpointer.lastCompaction.nextStartAt = newCompactor(), m.clock+compactionInterval
}

// StorageUsage sums the record stores of a node's replicas.
type StorageUsage struct {
	recordlog.Usage
	// PendingCompactions counts the replicas that may have obsolete records.
	PendingCompactions int
}

// MeasureStorage does no I/O.
func (m *ReplicaManager) MeasureStorage() (total StorageUsage) {
	for _, r := range m.replicas {
		if r.state.records != nil {
			usage := r.state.records.MeasureUsage()
			total.RecordCount += usage.RecordCount
			total.DiskBytes += usage.DiskBytes
			total.IndexBytes += usage.IndexBytes
		}
		if r.needsCompaction() {
			total.PendingCompactions++
		}
	}
	return total
}
