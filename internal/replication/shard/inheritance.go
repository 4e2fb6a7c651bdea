package shard

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// A new incarnation's record log begins with the bytes of its predecessor's, so offsets and checksums stay valid.

// SetCopying says whether the batches from the open one on must add nothing to the record log but chunks.
func (l *Leadership) SetCopying(isCopying bool) { l.isCopying = isCopying }

// DescribeRecordLog describes the committed records.
func (l *Leadership) DescribeRecordLog() protocol.StoredLog {
	length := l.records.GetLength()
	checksum, _, _ := l.records.GetChecksum(length) // That of the end is in memory.
	return protocol.StoredLog{Shard: l.replica.shard, RecoveryNumber: l.replica.recoveryNumber, Length: length, Checksum: checksum}
}

// AppendChunk copies a chunk of recordlog.Store.ReadRaw into the open batch. It must continue the committed records,
// and no other chunk may be uncommitted.
func (l *Leadership) AppendChunk(chunk []byte) error {
	if l.hasEnded {
		return nil
	}
	err := l.replica.checkRead(l.records.CheckRaw(chunk))
	if err == nil {
		l.open.data = appendOperation(l.open.data, operationAppendChunk, "", chunk)
	}
	return err
}

func (s *state) applyChunk(chunk []byte) (err error) {
	if s.recordLength, _, err = recordlog.GetChunkEnd(chunk); err != nil {
		return err
	}
	s.undigestedLength = s.recordLength
	return s.records.AppendRawSuffix(chunk)
}

// BeginNextTerm ends the Leadership, and campaigns for another. It must not be called from a callback of the ReplicaManager.
func (l *Leadership) BeginNextTerm() {
	if !l.hasEnded {
		l.replica.raft.AdoptTerm(l.term+1, 0)
		l.replica.election.deadline = l.replica.manager.clock
	}
}
