package shard

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/escrowd/escrowd/internal/storage"
)

// maxLogBacklog is the size of non-durable WAL records at which this node stops proposing.
const maxLogBacklog = 16 << 20

// sharedLog is the node's WAL. Offsets count the record bytes appended since the Host was created.
type sharedLog struct {
	wal            *storage.WAL
	appendedOffset int
	flushedOffset  int
	durableOffset  int
	buffer         []byte

	// checkpointOffset and checkpointTime are appendedOffset and Host.clock when the last checkpoint round began.
	checkpointOffset int
	checkpointTime   time.Duration
	// checkpointSegment is the first segment that the current checkpoint round retains, or 0.
	checkpointSegment uint64
}

func (l *sharedLog) hasUnflushedRecords() bool { return l.appendedOffset > l.flushedOffset }
func (l *sharedLog) isBacklogged() bool        { return l.appendedOffset-l.durableOffset > maxLogBacklog }

// flushLog starts one fsync for the records of all replicas.
func (h *Host) flushLog() {
	if h.err != nil || !h.log.hasUnflushedRecords() {
		return
	}
	offset := h.log.appendedOffset
	h.log.flushedOffset = offset
	h.log.wal.Flush(func(err error) {
		if err != nil {
			h.setError(fmt.Errorf("flush the WAL: %w", err))
			return
		}
		h.log.durableOffset = offset
	})
}

// writeLogRecord appends the replica's hard state and entries to the WAL.
func (r *replica) writeLogRecord(entries []*raftpb.Entry) {
	log := &r.host.log
	r.sequence++
	log.buffer = encodeForDisk(log.buffer[:0], &logRecord{
		Epoch: r.epoch, Sequence: r.sequence, HardState: r.hardState, Entries: encodeEntries(entries),
	})
	log.wal.Append(log.buffer)
	log.appendedOffset += len(log.buffer)
	r.writtenOffset = log.appendedOffset
	if cap(log.buffer) > maxReusedBufferBytes {
		log.buffer = nil
	}
}

func (r *replica) isLogDurable() bool { return r.writtenOffset <= r.host.log.durableOffset }

// deferredOutput is a Raft message or an envelope that must not leave before the WAL is durable up
// to offset.
type deferredOutput struct {
	offset   int
	message  *raftpb.Message
	envelope *envelope
}

// deferOutput holds output until everything that the replica has written so far is durable.
func (r *replica) deferOutput(output deferredOutput) {
	output.offset = r.writtenOffset
	r.deferred = append(r.deferred, output)
}

func (r *replica) releaseDurableOutputs() {
	for len(r.deferred) > 0 && r.deferred[0].offset <= r.host.log.durableOffset {
		output := r.deferred[0]
		r.deferred[0] = deferredOutput{}
		r.deferred = r.deferred[1:]
		switch {
		case output.envelope != nil:
			r.sendEnvelope(output.envelope)
		case memberID(output.message.GetTo()) != r.id:
			r.sendRaftMessage(output.message)
			r.recordSentMessage(output.message)
		case r.supervisor != nil && output.message.GetType() == raftpb.MsgAppResp:
			r.supervisor.acknowledgeOwnWrite(output.message)
		default:
			r.stepRaft(output.message)
		}
	}
}
