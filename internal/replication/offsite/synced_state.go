package offsite

import (
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The file with syncedSuffix distinguishes a damaged or truncated journal from a torn write. It is written after the sync
// of each frame, so it never exceeds what is durable. It is not synced itself: a stale or torn one only detects less.

// writeSyncedState blocks. Its content has the encoding of a journal frame.
func writeSyncedState(fs disk.FS, state protocol.StoredCopy) error {
	payload, _ := state.MarshalMsg(nil) // It has only integers.
	return storage.UseFile(fs, formatFileName(state.ID, syncedSuffix), func(file disk.File) error {
		_, err := file.WriteAt(encodeFrame(appendSized(nil, payload)), 0)
		return err
	})
}

// readSyncedState returns the zero value if the file is missing, unreadable or damaged, since the copy is valid without it. It blocks.
func readSyncedState(fs disk.FS, id protocol.CopyID) protocol.StoredCopy {
	var state protocol.StoredCopy
	data, err := storage.ReadFile(fs, formatFileName(id, syncedSuffix))
	if chunks, _ := decodeFrame(data); err == nil && len(chunks) == 1 {
		if _, err := state.UnmarshalMsg(chunks[0]); err == nil {
			return state
		}
	}
	return protocol.StoredCopy{}
}

// verifySyncedLength fails if replayed is shorter than synced. It ignores the state of another session, which an earlier
// build leaves behind when it removes a copy.
func verifySyncedLength(replayed, synced protocol.StoredCopy) error {
	if synced.Session == replayed.Session && synced.End.Length > replayed.End.Length {
		return storage.NewCorruptionError(formatFileName(replayed.ID, journalSuffix), "the log ends at length=%d, but was synced up to length=%d", replayed.End.Length, synced.End.Length)
	}
	return nil
}
