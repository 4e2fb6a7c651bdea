package offsite

import (
	"bytes"
	"errors"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The file with syncedSuffix distinguishes a damaged or truncated journal from a torn write. Its slots are overwritten in
// turn, after the sync of each frame and before its acknowledgement. A power loss can thus damage only one slot, and
// only while the journal has a durable frame that neither the other slot nor the checkpoint covers.
const (
	syncedSlotCount = 2
	// A slot repeats its one-block frame, so that one damaged block causes no doubt.
	syncedSlotBlockCount = 2
	syncedSlotSize       = syncedSlotBlockCount * disk.BlockSize
)

// writeSyncedSlots syncs state to slotCount slots, from firstSlotIndex on. It blocks.
func writeSyncedSlots(fs disk.FS, state protocol.StoredCopy, firstSlotIndex, slotCount int) error {
	payload, _ := state.MarshalMsg(nil) // It has only integers.
	return storage.UseFile(fs, formatFileName(state.ID, syncedSuffix), func(file disk.File) error {
		return disk.WriteAndSync(file, bytes.Repeat(encodeFrame(appendSized(nil, payload)), slotCount*syncedSlotBlockCount), int64(firstSlotIndex*syncedSlotSize))
	})
}

// resetSyncedState fills every slot with the saved state, which must not require them yet, and then makes it do so. It blocks.
func resetSyncedState(fs disk.FS, state savedState) error {
	if err := errors.Join(writeSyncedSlots(fs, state.StoredCopy, 0, syncedSlotCount), fs.SyncDirectory()); err != nil {
		return err
	}
	state.requiresSyncedState = true
	return writeState(fs, state)
}

// readSyncedStates returns the content of the intact slots. It blocks.
func readSyncedStates(fs disk.FS, id protocol.CopyID) (states []protocol.StoredCopy) {
	data, err := storage.ReadFile(fs, formatFileName(id, syncedSuffix))
	if err != nil {
		return nil
	}
	return decodeSyncedStates(data)
}

// decodeSyncedStates takes the longest state of each slot, because an interrupted write can leave blocks of two.
func decodeSyncedStates(data []byte) (states []protocol.StoredCopy) {
	for slotIndex := range syncedSlotCount {
		var longest *protocol.StoredCopy
		for offset := slotIndex * syncedSlotSize; offset < min(len(data), (slotIndex+1)*syncedSlotSize); offset += disk.BlockSize {
			var state protocol.StoredCopy
			if chunks, _ := decodeFrame(data[offset:]); len(chunks) == 1 {
				if _, err := state.UnmarshalMsg(chunks[0]); err == nil && (longest == nil || state.End.Length > longest.End.Length) {
					longest = &state
				}
			}
		}
		if longest != nil {
			states = append(states, *longest)
		}
	}
	return states
}

// verifySyncedLength fails if replayed may be shorter than what was acknowledged. It ignores the state of another session,
// which an earlier build leaves behind when it removes a copy.
func verifySyncedLength(replayed protocol.StoredCopy, checkpoint savedState, syncedStates []protocol.StoredCopy) error {
	recordedLength := checkpoint.End.Length
	for _, synced := range syncedStates {
		if synced.Session == replayed.Session {
			recordedLength = max(recordedLength, synced.End.Length)
		}
	}
	if replayed.End.Length < recordedLength {
		return storage.NewCorruptionError(formatFileName(replayed.ID, journalSuffix), "the log ends at length=%d, but was synced up to length=%d", replayed.End.Length, recordedLength)
	}
	isSlotTorn := len(syncedStates) == syncedSlotCount-1 && replayed.End.Length > recordedLength
	if checkpoint.requiresSyncedState && len(syncedStates) < syncedSlotCount && !isSlotTorn {
		return storage.NewCorruptionError(formatFileName(replayed.ID, syncedSuffix), "only %d of %d slots are intact, so records after length=%d may be lost",
			len(syncedStates), syncedSlotCount, replayed.End.Length)
	}
	return nil
}
