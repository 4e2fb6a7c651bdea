package offsite

import (
	"cmp"
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

const maxJournalSize = 4 << 20

// Storage is a directory of copies.
type Storage struct {
	FS        disk.FS
	Executor  disk.Executor
	Retention Retention
	// SegmentSize is that of recordlog.Options, and also limits the journal.
	SegmentSize int64
	// IsBackup makes every sync a checkpoint, after which no damage can pass for a torn write. It also reserves no space for replicas.
	IsBackup bool
	// GetReplicaReserve, unless it is nil, returns the free bytes below which the node's replicas refuse writes.
	GetReplicaReserve func() int64
}

func (s Storage) getReplicaReserve() uint64 {
	if s.GetReplicaReserve == nil {
		return 0
	}
	return uint64(s.GetReplicaReserve())
}

// Copy is a prefix of a shard's record log. It only grows, and after a crash it ends with a whole batch.
//
// A checkpoint, which syncs the record log and then its length, takes five flushes. Most syncs instead write the new
// chunks to a journal, and then its end to another file, with two.
type Copy struct {
	storage Storage
	records *recordlog.Store
	// current becomes durable by the next write.
	current, durable protocol.StoredCopy
	completeAtMillis int64
	// unsynced is the payload of the next frames. Its first batchEndSize bytes end at current.End.
	unsynced        []byte
	batchEndSize    int
	journalSize     int64
	needsCheckpoint bool
	// isSyncedStateReset is set from the first checkpoint on. syncedSlotIndex is that of the next frame.
	isSyncedStateReset bool
	syncedSlotIndex    int
	// lacksSpace is set from an opening within the reserve until the first checkpoint that finds space.
	lacksSpace bool
	// hasSkippedChunk is set while unsynced lacks a chunk of the incomplete batch.
	hasSkippedChunk bool
	isWriting       bool
	callbacks       []func(error)
	compaction      copyCompaction
	err             error
	// journalErr is set if OpenCopy has found that the journal may lack synced frames.
	journalErr   error
	lastFrameErr error
}

// OpenCopy verifies a copy off the event loop, or creates an empty one. Damage is storage.ErrCorrupt.
func (s Storage) OpenCopy(id protocol.CopyID, done func(*Copy, error)) {
	// The journal may be readable and yet not durable, so the first Sync is a checkpoint.
	c := &Copy{storage: s, needsCheckpoint: true}
	var journal []byte
	var saved savedState
	var syncedStates []protocol.StoredCopy
	replicaReserveBytes := s.getReplicaReserve()
	s.Executor.Submit(func() (err error) {
		if saved, err = readState(s.FS, id); err != nil {
			return err
		}
		c.current, c.completeAtMillis = saved.StoredCopy, saved.completeAtMillis
		if journal, err = storage.ReadFile(s.FS, formatFileName(id, journalSuffix)); err != nil {
			return err
		}
		if !s.IsBackup {
			syncedStates, c.lacksSpace = readSyncedStates(s.FS, id), checkSpace(s.FS, replicaReserveBytes) != nil
		}
		end := c.current.End
		c.records, err = recordlog.Open(s.FS, s.Executor, formatFileName(id, recordsSuffix),
			recordlog.Options{DurableLength: end.Length, DurableChecksum: &end.Checksum, SegmentSize: s.SegmentSize, IsUnindexed: true})
		return err
	}, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		remainder := c.replayJournal(journal)
		c.current.End = c.GetReceivedEnd()
		if s.IsBackup && c.completeAtMillis == 0 { // A pass of this build has otherwise fetched what the journal lacked.
			c.lastFrameErr = verifyLastFrame(id, remainder, c.current.End.Length)
		}
		if c.journalErr = verifyJournalEnd(id, journal, c.current.End.Length); c.journalErr == nil && !s.IsBackup {
			c.journalErr = verifySyncedLength(c.current, saved, syncedStates)
		}
		if c.journalErr != nil {
			if s.IsBackup { // An earlier release may have written it.
				done(nil, errors.Join(c.journalErr, c.Close()))
				return
			}
			c.current.Session = protocol.CopySession{} // The prefix remains a source, but lacks acknowledged records.
		}
		c.durable = c.current
		done(c, nil)
	})
}

// replayJournal returns the journal from the first frame on that is damaged, or from before the checkpoint.
func (c *Copy) replayJournal(journal []byte) (remainder []byte) {
	for {
		chunks, frameSize := decodeFrame(journal)
		if frameSize == 0 || slices.ContainsFunc(chunks, func(chunk []byte) bool { return c.records.AppendRaw(chunk) != nil }) {
			return journal
		}
		journal = journal[frameSize:]
	}
}

// GetLastFrameError is nil unless the copy is an earlier release's backup whose journal ends with a torn or damaged frame.
func (c *Copy) GetLastFrameError() error { return c.lastFrameErr }

// Close does not sync.
func (c *Copy) Close() error {
	c.err = cmp.Or(c.err, storage.ErrClosed)
	return c.records.Close()
}

// GetState describes what a recovery can read.
func (c *Copy) GetState() protocol.StoredCopy { return c.durable }

// GetReceivedEnd returns the Start of the next update.
func (c *Copy) GetReceivedEnd() protocol.LogPosition {
	length := c.records.GetLength()
	checksum, _, _ := c.records.GetChecksum(length) // That of the end is in memory.
	return protocol.LogPosition{Length: length, Checksum: checksum}
}

// hasPrefix considers only whole batches.
func (c *Copy) hasPrefix(prefix protocol.LogPosition) bool {
	if prefix.Length > c.current.End.Length {
		return false
	}
	checksum, isKnown, err := c.records.GetChecksum(prefix.Length)
	c.recordDamage(err)
	return isKnown && checksum == prefix.Checksum
}

func (c *Copy) recordDamage(err error) {
	if errors.Is(err, storage.ErrCorrupt) {
		c.err = cmp.Or(c.err, err)
	}
}

// ApplyUpdate returns recordlog.ErrChunkMismatch, and changes nothing, unless update starts at GetReceivedEnd.
func (c *Copy) ApplyUpdate(update *protocol.LogUpdate) error {
	if c.err != nil || normalizePosition(update.Start) != c.GetReceivedEnd() {
		return cmp.Or(c.err, recordlog.ErrChunkMismatch)
	}
	if len(update.Chunk) > 0 {
		if err := c.records.AppendRaw(update.Chunk); err != nil {
			if !errors.Is(err, recordlog.ErrChunkMismatch) {
				c.err = err
			}
			return err
		}
		if c.unsynced = appendSized(c.unsynced, update.Chunk); len(c.unsynced) > maxJournalSize {
			c.unsynced, c.batchEndSize, c.needsCheckpoint, c.hasSkippedChunk = nil, 0, true, true
		}
		if update.EndsBatch {
			c.current.End, c.batchEndSize = c.GetReceivedEnd(), len(c.unsynced)
			c.needsCheckpoint, c.hasSkippedChunk = c.needsCheckpoint || c.hasSkippedChunk, false
		}
	}
	if update.Freed != nil {
		c.startCompaction(update.Freed)
	}
	return nil
}

func (c *Copy) setSession(session protocol.CopySession) {
	c.current.Session, c.needsCheckpoint = session, true
}

// SetCompleteTime records, with the next Sync, that the copy has every commit from before a Unix time.
func (c *Copy) SetCompleteTime(timeMillis int64) {
	c.completeAtMillis, c.needsCheckpoint = timeMillis, true
}

// GetCompleteTime returns the last time of SetCompleteTime, or 0.
func (c *Copy) GetCompleteTime() (timeMillis int64) { return c.completeAtMillis }

// Sync calls done, perhaps at once, when every whole batch so far is durable. After an error the copy must be reopened.
func (c *Copy) Sync(done func(error)) {
	c.callbacks = append(c.callbacks, done)
	c.startWrite()
}

func (c *Copy) startWrite() {
	if c.isWriting || len(c.callbacks) == 0 {
		return
	}
	callbacks, state, payload := c.callbacks, c.current, c.unsynced[:c.batchEndSize]
	c.isWriting, c.callbacks, c.unsynced, c.batchEndSize = true, nil, append([]byte(nil), c.unsynced[c.batchEndSize:]...), 0
	finish := func(err error) {
		if c.err = cmp.Or(c.err, err); c.err == nil {
			c.durable, c.lacksSpace = state, false
		}
		for _, done := range callbacks {
			done(c.err)
		}
		c.isWriting = false
		c.startWrite()
	}
	journalLimit := min(maxJournalSize, cmp.Or(c.storage.SegmentSize, maxJournalSize))
	switch {
	case c.err != nil, len(payload) == 0 && !c.needsCheckpoint:
		finish(nil)
	case c.needsCheckpoint || c.storage.IsBackup || c.journalSize+int64(getFrameSize(len(payload))) > journalLimit:
		c.writeCheckpoint(state, finish)
	default:
		c.writeFrame(payload, state, finish)
	}
}

func (c *Copy) writeCheckpoint(state protocol.StoredCopy, done func(error)) {
	c.needsCheckpoint, c.journalSize = false, 0
	saved, replicaReserveBytes := savedState{state, c.completeAtMillis, c.isSyncedStateReset}, c.storage.getReplicaReserve()
	c.isSyncedStateReset = !c.storage.IsBackup
	c.records.Sync(func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.storage.Executor.Submit(func() error {
			if err := writeState(c.storage.FS, saved); err != nil || c.storage.IsBackup {
				return err
			}
			if err := checkSpace(c.storage.FS, replicaReserveBytes); err != nil || saved.requiresSyncedState {
				return err
			}
			return resetSyncedState(c.storage.FS, saved)
		}, done)
	})
}

func (c *Copy) writeFrame(payload []byte, state protocol.StoredCopy, done func(error)) {
	name, offset := formatFileName(c.current.ID, journalSuffix), c.journalSize
	c.journalSize += int64(getFrameSize(len(payload)))
	replicaReserveBytes, slotIndex := c.storage.getReplicaReserve(), c.syncedSlotIndex
	c.syncedSlotIndex = (slotIndex + 1) % syncedSlotCount
	c.storage.Executor.Submit(func() error {
		if err := checkSpace(c.storage.FS, replicaReserveBytes); err != nil {
			return err
		}
		err := storage.UseFile(c.storage.FS, name, func(file disk.File) error {
			if failpoint.IsEnabled("copy_acknowledged_without_sync") {
				_, err := file.WriteAt(encodeFrame(payload), offset)
				return err
			}
			return disk.WriteAndSync(file, encodeFrame(payload), offset)
		})
		if err != nil {
			return err
		}
		return writeSyncedSlots(c.storage.FS, state, slotIndex, 1)
	}, done)
}

// ReadChunk is recordlog.Store.ReadRaw for the log that GetState describes.
func (c *Copy) ReadChunk(prefix protocol.LogPosition, maxSize int, done func(chunk []byte, err error)) {
	length := c.durable.End.Length
	c.records.ReadRaw(prefix.Length, normalizePosition(prefix).Checksum, maxSize, func(chunk []byte, err error) {
		if c.recordDamage(err); err != nil || len(chunk) == 0 {
			done(nil, err)
			return
		}
		trimmed, _ := recordlog.TrimChunk(chunk, length)
		done(trimmed.Chunk, nil)
	})
}
