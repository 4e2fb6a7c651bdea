package shard

import (
	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
)

// writeLogRecord appends the replica's hard state and entries to the WAL.
func (r *replica) writeLogRecord(entries []raftnode.Entry) {
	r.sequence++
	record := logRecord{Epoch: r.epoch, Sequence: r.sequence, HardState: r.raft.GetHardState(), Entries: entries}
	record.Newest, record.Runs = r.recovery.TakeUnsavedMembers()
	r.writtenOffset = r.manager.log.appendRecord(&record)
	r.watermark.deferStore()
}

func (r *replica) isLogDurable() bool { return r.writtenOffset <= r.manager.log.durableOffset }

// deferredOutput is an envelope, a Raft message or else a watermark. It must not leave before the WAL is durable up
// to offset.
type deferredOutput struct {
	offset   int
	envelope *envelope

	to      group.MemberID
	message raftnode.Message

	runID, sequence uint64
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
		case output.to == 0:
			r.watermark.store(output.runID, output.sequence)
		case output.to != r.id:
			r.sendRaftMessage(output.to, output.message)
			r.election.recordSentMessage(&output.message)
		case r.supervisor != nil && output.message.Type == raftnode.AppendResponse:
			r.supervisor.acknowledgeOwnWrite(&output.message)
		default:
			r.raft.Step(r.id, &output.message)
		}
	}
}
