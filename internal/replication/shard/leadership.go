package shard

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

const (
	maxInflightBatches = 4
	// With bulkBytes in flight, a smaller batch waits for their commit. Each batch rewrites the rows of its
	// pools on every replica, so small ones lower the throughput. journal/cpu-per-response.md has the measurements.
	bulkBytes = 64 << 10
)

// Leadership is the right to write to one shard during one Raft term. Writes go into an open batch,
// which Propose seals as one atomic log entry.
//
// A Leadership can end during any call on its ReplicaManager. Its methods then stay safe to call, but nothing
// more commits through it, so any result derived from it since its last committed batch is void.
type Leadership struct {
	replica *replica
	// records outlives replica.state.records, for the reads that follow the end.
	records  *recordlog.Store
	term     uint64
	hasEnded bool

	open           *batch
	inflight       []*batch // Oldest first.
	spareBatches   []*batch
	committedCount uint64
	lookup         kindLookup

	isCopying bool

	urgentReport urgentReport
}

func (r *replica) beginLeadership() {
	r.leadership = &Leadership{replica: r, records: r.state.records, term: r.raft.GetTerm(), open: newBatch()}
	r.manager.refreshLeaderships()
	r.logger.Info("leadership began", "term", r.raft.GetTerm())
}

func (r *replica) endLeadership() {
	if r.leadership == nil {
		return
	}
	r.logger.Info("leadership ended", "term", r.leadership.term)
	r.leadership.hasEnded = true
	r.leadership = nil
	r.manager.refreshLeaderships()
}

// GetShard returns the shard that is led.
func (l *Leadership) GetShard() topology.ShardID { return l.replica.shard }

// GetTerm returns a number that is higher than that of any earlier Leadership of the shard, in any incarnation.
func (l *Leadership) GetTerm() uint64 { return protocol.MakeTerm(l.replica.recoveryNumber, l.term) }

// GetRows returns the committed rows, which change as batches commit. The caller must not modify them.
func (l *Leadership) GetRows() *rowtable.Table { return l.replica.state.rows.Table }

// PutRow copies a row into the open batch.
func (l *Leadership) PutRow(key string, value []byte) {
	l.open.data = appendOperation(l.open.data, operationPutRow, key, value)
}

// DeleteRow adds a row's deletion to the open batch.
func (l *Leadership) DeleteRow(key string) {
	l.open.data = appendOperation(l.open.data, operationDeleteRow, key, nil)
}

// PutRecord copies a record into the open batch, within the limits of recordlog. The key recordlog.DigestKey is reserved.
func (l *Leadership) PutRecord(key string, value []byte) {
	if len(key) > recordlog.MaxKeySize || len(value) > recordlog.MaxValueSize {
		// Stopping this node is better than committing a batch that no replica can apply.
		l.replica.manager.setError(fmt.Errorf("record has keySize=%d and valueSize=%d, limits=%d and %d", len(key), len(value), recordlog.MaxKeySize, recordlog.MaxValueSize))
	}
	l.lookup = kindLookup{}
	l.open.putRecord(key, value)
}

// GetRecord returns the latest value of key, committed or not. The value is valid until the next call
// on the Leadership or its ReplicaManager. An error also stops the ReplicaManager.
func (l *Leadership) GetRecord(key string) (value []byte, found bool, err error) {
	if l.lookup.lacksKey(key) {
		return nil, false, nil
	}
	hash := hashBatchKey(key)
	if _, value, found = l.open.findRecord(hash, key); found || l.hasEnded {
		return value, found, nil
	}
	for _, pending := range slices.Backward(l.inflight) {
		if _, value, found = pending.findRecord(hash, key); found {
			return value, true, nil
		}
	}
	if value, found, err = l.records.Get(key); err != nil {
		err = l.replica.manager.wrapShardError(l.replica.shard, err)
		l.replica.manager.setError(err)
	}
	return value, found, err
}

// CanPropose reports whether Propose may be called. It is false while the pipeline is full, the disk is behind, or the
// leader or the membership is changing. It can become true only after ReplicaManager.Advance or when the open batch grows.
func (l *Leadership) CanPropose() bool {
	return !l.isBlocked() && len(l.inflight) < maxInflightBatches && !l.isWaitingForBulkCommit() && !l.replica.manager.log.isBacklogged() &&
		l.replica.manager.hasSpaceForEntries(len(l.open.data))
}

func (l *Leadership) isWaitingForBulkCommit() bool {
	inflightBytes := 0
	for _, pending := range l.inflight {
		inflightBytes += len(pending.data)
	}
	return inflightBytes >= bulkBytes && len(l.open.data) < bulkBytes
}

func (l *Leadership) isBlocked() bool {
	return l.hasEnded || l.replica.manager.err != nil || l.replica.supervisor.isBlockingProposals()
}

// Propose seals the open batch, which may be empty, as batch number GetProposedCount()+1. Its commit also
// proves that this Leadership was current at some instant after the call. If the leader or the membership
// is changing, the call has no effect.
func (l *Leadership) Propose() {
	r := l.replica
	if l.isBlocked() {
		return
	}
	if len(l.open.data) > 0 && !l.isCopying && !failpoint.IsEnabled("rows_without_digest") {
		l.open.putDigest()
	}
	if err := r.raft.Propose(l.open.data); err != nil { // The library copies the data.
		// The caller would send the batch's responses once the previous batch has committed.
		r.manager.setError(r.manager.wrapShardError(r.shard, fmt.Errorf("propose a batch in term=%d: %w", l.term, err)))
		return
	}
	l.open.proposedAt = r.manager.now
	l.inflight = append(l.inflight, l.open)
	if spareCount := len(l.spareBatches); spareCount > 0 {
		l.open, l.spareBatches = l.spareBatches[spareCount-1], l.spareBatches[:spareCount-1]
	} else {
		l.open = newBatch()
	}
}

// commitBatch records that the oldest proposal has been applied.
func (l *Leadership) commitBatch() {
	oldest := l.inflight[0]
	l.inflight = slices.Delete(l.inflight, 0, 1)
	l.committedCount++
	l.lookup = kindLookup{} // The batch may have appended a chunk of records.
	m := l.replica.manager
	m.pacer.recordCommit(m.now, m.now-oldest.proposedAt, len(oldest.data))
	if cap(oldest.data) <= maxReusedBufferBytes {
		oldest.reset()
		l.spareBatches = append(l.spareBatches, oldest)
	}
}

// GetProposedCount returns the number of the last proposed batch.
func (l *Leadership) GetProposedCount() uint64 { return l.committedCount + uint64(len(l.inflight)) }

// GetCommittedCount returns the number of the last batch that is durable on a quorum and applied here.
func (l *Leadership) GetCommittedCount() uint64 { return l.committedCount }

// GetOpenBatchSize returns the size of the open batch in bytes.
func (l *Leadership) GetOpenBatchSize() int { return len(l.open.data) }
