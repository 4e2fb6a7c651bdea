package shard

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/escrowd/escrowd/internal/replication/group"
	"github.com/escrowd/escrowd/internal/replication/raftnode"
	"github.com/escrowd/escrowd/internal/replication/recovery"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

const (
	// chunkTimeout is the time after which a chunk request is repeated. It is also the longest that a chunk should
	// delay the heartbeats behind it.
	chunkTimeout = 2 * tickInterval
	// maxSizeShift takes the largest chunk to the smallest.
	maxSizeShift = 6
	// A chunk that takes longer than idleChunkLatency has competed with live traffic. The follower then
	// pauses for chunkPauseFactor times the excess, up to maxChunkPause, and asks for a small chunk.
	idleChunkLatency  = 20 * time.Millisecond
	smallChunkDivisor = 4
	chunkPauseFactor  = 4
	maxChunkPause     = 2 * tickInterval
	// maxUnsyncedChunks bounds the fetched records that are not yet durable, so that the sync before
	// the install is short and does not delay the WAL. An urgent transfer has no such bound.
	maxUnsyncedChunks = 8
	// spaceRetryInterval follows a chunk that was dropped for lack of disk space.
	spaceRetryInterval = time.Second
)

// download is a follower's snapshot transfer. The follower pulls one chunk at a time, and pauses between
// them on busy machines, so that it cannot crowd out live traffic. It fetches, in order:
//
//  1. records, until it is within one chunk of the end of the leader's record log;
//  2. an image, which the leader captures only then, and retains the log after;
//  3. the remaining records that the image covers.
//
// The record log is append-only and identical on all replicas, so fetched records stay valid if the
// leader changes or the transfer is abandoned.
type download struct {
	leader     group.MemberID
	leaderTerm uint64
	// requestedAt and nextRequestAt are ReplicaManager.clock values.
	requestedAt, nextRequestAt time.Duration
	// missingBytes is how far the record log was behind the leader's at the last pause.
	missingBytes int64
	isChunkSmall bool
	sizeShift    int8
	isUrgent     bool // According to the last chunk.
	// reservedBytes is the disk space that the rest of the transfer takes, or 0 while isWaitingForSpace.
	reservedBytes     int64
	isWaitingForSpace bool

	isNearEnd  bool
	imageIndex uint64
	// imageParts has rowCount rows in all. The table is built from them off the event loop.
	imageParts []*image
	rowCount   int64
	isDecoding bool
	image      *decodedImage

	unsyncedChunks int
	isSyncing      bool
	isInstalling   bool
}

type decodedImage struct {
	state          state
	recordChecksum uint32
}

func (r *replica) acceptSnapshotOffer(leader group.MemberID, term uint64) {
	if r.download == nil {
		r.logger.Info("fetching a snapshot", "from", r.manager.getName(leader.GetNode()), "last", r.raft.GetLast().Index)
		r.download = &download{leader: leader, leaderTerm: term}
	} else if r.download.leaderTerm != term { // A chunk that was too large may have caused the election.
		r.download = &download{leader: leader, leaderTerm: term, sizeShift: r.download.sizeShift}
	}
}

func (r *replica) advanceDownload() {
	d, records := r.download, r.state.records
	isComplete := d.image != nil && records.GetLength() >= d.image.state.recordLength
	switch {
	case isComplete && !d.isInstalling && !r.checkpointer.isWriting && estimateRowBytes(d.image.state.rows.GetSize()) <= r.manager.getWritableBytes():
		r.manager.setError(r.manager.wrapShardError(r.shard, r.installImage()))
	case r.manager.clock < d.nextRequestAt:
	case isComplete || d.isDecoding:
		// A large image takes longer than uploadTimeout to decode and install. This request fetches nothing,
		// but makes the leader retain the log after the image.
		r.requestChunk(&chunkRequest{Offset: math.MaxInt64})
	case d.nextRequestAt == d.requestedAt+chunkTimeout && r.election.lastContact < d.nextRequestAt:
		// Only a later message of the leader shows that the chunk is lost. Repeats would congest a slow link.
	case records.IsBacklogged() || (d.unsyncedChunks >= maxUnsyncedChunks && !d.isUrgent):
	case d.isNearEnd && d.image == nil:
		r.requestChunk(&chunkRequest{IsImage: true, ImageIndex: d.imageIndex, Offset: d.rowCount})
	default:
		checksum, _, err := records.GetChecksum(records.GetLength())
		r.manager.setError(r.manager.wrapShardError(r.shard, err))
		r.requestChunk(&chunkRequest{Offset: records.GetLength(), Checksum: checksum, IsSmall: d.isChunkSmall})
	}
}

func (r *replica) requestChunk(request *chunkRequest) {
	d := r.download
	d.requestedAt, d.nextRequestAt = r.manager.clock, r.manager.clock+chunkTimeout
	request.SizeShift = d.sizeShift
	r.sendEnvelope(&envelope{To: d.leader, ChunkRequest: request})
}

// adaptChunkSize follows the arrival of a chunk. It aims at a latency just below chunkTimeout.
func (r *replica) adaptChunkSize(received *chunk) {
	d, minSizeShift := r.download, int8(0)
	if d.isUrgent = received.IsUrgent; d.isUrgent {
		minSizeShift = getMinSizeShift(r.manager.config.Tuning.ChunkBytes)
	}
	latency := r.manager.clock - d.requestedAt
	if latency < chunkTimeout/2 {
		d.sizeShift--
	}
	d.sizeShift = max(d.sizeShift, minSizeShift)
	for ; latency >= chunkTimeout && d.sizeShift < maxSizeShift; latency /= 2 {
		d.sizeShift++
	}
}

// receiveChunk ignores a chunk that does not continue the transfer, so duplicates cause no requests.
func (r *replica) receiveChunk(received *chunk) error {
	switch d := r.download; {
	case d.isInstalling || d.isDecoding:
	case received.ImageIndex == 0 && received.Offset == r.state.records.GetLength():
		return r.receiveRecordChunk(received)
	case received.ImageIndex != 0 && d.image == nil:
		r.receiveImageChunk(received)
	}
	return nil
}

func (r *replica) receiveRecordChunk(received *chunk) error {
	d, records := r.download, r.state.records
	if received.IsMismatch {
		r.stopAsDiverged(fmt.Sprintf("the first length=%d bytes of the record log differ from the leader's", received.Offset))
		return nil
	}
	if len(received.Data) == 0 && d.isNearEnd {
		return nil
	}
	if !r.reserveDownloadSpace(received) {
		d.nextRequestAt, d.sizeShift = r.manager.clock+spaceRetryInterval, maxSizeShift
		return nil
	}
	if err := records.AppendRaw(received.Data); errors.Is(err, recordlog.ErrChunkMismatch) {
		r.logger.Warn("dropped a snapshot chunk", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	r.adaptChunkSize(received)
	missingBytes, chunkBytes := received.TotalSize-records.GetLength(), int64(r.manager.config.Tuning.ChunkBytes)
	if received.IsUrgent {
		d.nextRequestAt = 0
	} else {
		d.scheduleRecordChunk(r.manager.clock, missingBytes, chunkBytes/(2*smallChunkDivisor))
	}
	d.isNearEnd = d.isNearEnd || missingBytes <= chunkBytes
	d.unsyncedChunks++
	r.syncDownload(d)
	return nil
}

// scheduleRecordChunk pauses only if missingBytes has fallen by minGainBytes since the last pause, so
// the transfer ends if it would without pauses.
func (d *download) scheduleRecordChunk(now time.Duration, missingBytes, minGainBytes int64) {
	idleLatency, pause := idleChunkLatency, time.Duration(0)
	if d.isChunkSmall {
		idleLatency /= smallChunkDivisor
	}
	if d.missingBytes == 0 {
		d.missingBytes = missingBytes
	} else if missingBytes > 0 && d.missingBytes-missingBytes >= minGainBytes {
		d.missingBytes, pause = missingBytes, min(chunkPauseFactor*max(0, now-d.requestedAt-idleLatency), maxChunkPause)
	}
	d.nextRequestAt, d.isChunkSmall = now+pause, pause > 0
}

func (r *replica) syncDownload(d *download) {
	if d.isSyncing || d.unsyncedChunks < maxUnsyncedChunks/2 {
		return
	}
	d.isSyncing = true
	chunkCount := d.unsyncedChunks
	r.state.records.Sync(func(err error) {
		// The store of a retired replica may have been closed under the sync.
		if r.recovery.Phase < recovery.PhaseRetiring && !r.manager.setError(r.manager.wrapShardError(r.shard, err)) {
			d.isSyncing = false
			d.unsyncedChunks -= chunkCount
			r.syncDownload(d)
		}
	})
}

func (r *replica) receiveImageChunk(received *chunk) {
	d := r.download
	if received.ImageIndex > d.imageIndex && received.Offset == 0 {
		d.imageIndex, d.imageParts, d.rowCount = received.ImageIndex, nil, 0
	}
	if received.ImageIndex != d.imageIndex || received.Offset != d.rowCount {
		return
	}
	part, rowCount, err := decodeImagePart(received.Data, d.leaderTerm)
	if err != nil {
		r.dropMalformedImage(err)
		return
	}
	r.adaptChunkSize(received)
	d.imageParts = append(d.imageParts, part)
	if d.rowCount += rowCount; d.rowCount < received.TotalSize {
		d.nextRequestAt = 0
		return
	}
	parts, rankRow := d.imageParts, r.manager.config.RankRow
	d.imageParts, d.isDecoding = nil, true
	decoded := &decodedImage{recordChecksum: parts[0].RecordChecksum}
	r.manager.config.Executor.Submit(func() (err error) {
		decoded.state, err = restoreState(parts[0], rankRow, parts[1:]...)
		return err
	}, func(err error) {
		switch {
		case r.download != d:
		case err != nil:
			r.dropMalformedImage(err)
		default:
			d.image, d.isDecoding, d.nextRequestAt = decoded, false, 0
		}
	})
}

func (r *replica) dropMalformedImage(err error) {
	r.logger.Warn("dropped a malformed snapshot image", "error", err)
	r.download = nil // The leader repeats its offer.
}

func decodeImagePart(data []byte, leaderTerm uint64) (part *image, rowCount int64, err error) {
	part = &image{}
	if _, err := part.UnmarshalMsg(data); err != nil {
		return nil, 0, err
	}
	if !part.Membership.IsValid() || part.DigestedBytes < 0 || part.RecordLength < part.DigestedBytes ||
		part.Applied.Term == 0 || part.Applied.Term > leaderTerm || part.Applied.Index > group.MaxCounter {
		return nil, 0, fmt.Errorf("applied=%+v, recordLength=%d, digestedBytes=%d or membership=%+v is invalid in leaderTerm=%d",
			part.Applied, part.RecordLength, part.DigestedBytes, part.Membership, leaderTerm)
	}
	err = rangeOperations(part.Rows, func(operationKind, []byte, []byte) error {
		rowCount++
		return nil
	})
	return part, rowCount, err
}

// installImage replaces the state and the log, first on disk and then in memory. The log lacks the image's
// committed position, so none of its entries beyond the image can have been committed.
func (r *replica) installImage() error {
	d := r.download
	restored := d.image.state
	if r.raft.HasPosition(restored.applied) {
		r.download = nil // The leader repeats its offer if a snapshot is still needed.
		return nil
	}
	restored.records = r.state.records
	applied, rows, err := restored.captureImage()
	if err != nil {
		return err
	}
	// The leader may have compacted the image's last records since it captured it, if they end with no digest.
	if _, isKnown, _ := restored.records.GetChecksum(restored.recordLength); isKnown && applied.RecordChecksum != d.image.recordChecksum {
		r.stopAsDiverged(fmt.Sprintf("the first length=%d bytes of the record log differ from the snapshot's", restored.recordLength))
		return nil
	}
	d.isInstalling = true
	saved := r.captureCheckpoint(applied, nil)
	saved.Log.HardState.Commit = restored.applied.Index
	r.writeCheckpoint(saved, rows, func() {
		if r.recovery.Phase > recovery.PhaseActive {
			return
		}
		r.logger.Info("installed a snapshot", "index", restored.applied.Index)
		r.manager.counters.SnapshotsInstalled++
		r.state, r.download = restored, nil
		r.raft.InstallSnapshot(restored.applied)
		r.learnMembership(restored.membership)
		r.readIncarnation()
		r.writeLogRecord(nil) // A disk from before the install must not match the next watermark.
		if r.recovery.Phase == recovery.PhasePolling {
			return
		}
		r.checkCaughtUp()
		// Acknowledges the image without waiting for the next offer.
		repeatedOffer := raftMessage{Type: raftnode.Append, Term: d.leaderTerm, Index: restored.applied.Index, LogTerm: restored.applied.Term}
		r.stepRaft(d.leader, &repeatedOffer)
	})
	return nil
}
