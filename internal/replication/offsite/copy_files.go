package offsite

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// docs/formats.md describes the files of a copy. Every function here that takes a disk.FS blocks.
const (
	namePattern   = "copy-%d-%d-%d"
	recordsSuffix = ".records"
	stateSuffix   = ".state"
	journalSuffix = ".journal"
	freedSuffix   = ".freed"
	syncedSuffix  = ".synced"

	sizeFieldBytes = 4
	// A copy leaves 1/spaceReserveDivisor of the disk, up to maxSpaceReserve, to the node's own replicas, in addition to their reserve.
	spaceReserveDivisor = 10
	maxSpaceReserve     = 1 << 30
)

func formatFileName(id protocol.CopyID, suffix string) string {
	return fmt.Sprintf(namePattern, id.Shard.GetSiteIndex(), id.Shard.GetIndex(), id.RecoveryNumber) + suffix
}

// ListCopyIDs returns the copies in a directory.
func ListCopyIDs(fs disk.FS) (ids []protocol.CopyID, err error) {
	names, err := fs.List()
	for _, name := range names {
		var siteIndex, index int
		var id protocol.CopyID
		_, _ = fmt.Sscanf(name, namePattern, &siteIndex, &index, &id.RecoveryNumber)
		if id.Shard = topology.MakeShardID(siteIndex, index); name == formatFileName(id, stateSuffix) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// savedState is the content of a state file.
type savedState struct {
	protocol.StoredCopy
	// completeAtMillis is that of Copy.SetCompleteTime, or 0. Earlier builds ignore it, and drop it at their next write.
	completeAtMillis int64
	// requiresSyncedState says that the file with syncedSuffix covers every later frame. Earlier builds drop it too, before their first frame.
	requiresSyncedState bool
}

// readState returns an empty copy if there is no state file.
func readState(fs disk.FS, id protocol.CopyID) (savedState, error) {
	state, name := savedState{StoredCopy: protocol.StoredCopy{ID: id}}, formatFileName(id, stateSuffix)
	data, err := storage.ReadAtomicFile(fs, name)
	if err != nil {
		return state, storage.IgnoreNotExist(err)
	}
	if data, err = state.UnmarshalMsg(data); err == nil && len(data) > 0 {
		state.completeAtMillis, data, err = msgp.ReadInt64Bytes(data)
	}
	if err == nil && len(data) > 0 {
		state.requiresSyncedState, _, err = msgp.ReadBoolBytes(data)
	}
	if err != nil || state.ID != id {
		return state, storage.NewCorruptionError(name, "it describes id=%v, expected %v", state.ID, id)
	}
	return state, nil
}

func writeState(fs disk.FS, state savedState) error {
	data, _ := state.MarshalMsg(nil) // It has only integers.
	if state.completeAtMillis != 0 || state.requiresSyncedState {
		data = msgp.AppendInt64(data, state.completeAtMillis)
	}
	if state.requiresSyncedState {
		data = msgp.AppendBool(data, true)
	}
	return storage.WriteAtomicFile(fs, formatFileName(state.ID, stateSuffix), data)
}

// removeFiles leaves a valid copy after a crash at any step.
func removeFiles(fs disk.FS, id protocol.CopyID) error {
	remove := func(suffix string) error { return storage.IgnoreNotExist(fs.Remove(formatFileName(id, suffix))) }
	if err := errors.Join(remove(journalSuffix), remove(freedSuffix), remove(syncedSuffix), fs.SyncDirectory()); err != nil {
		return err
	}
	if err := writeState(fs, savedState{StoredCopy: protocol.StoredCopy{ID: id}}); err != nil {
		return err
	}
	if err := errors.Join(recordlog.Remove(fs, formatFileName(id, recordsSuffix)), fs.SyncDirectory()); err != nil {
		return err
	}
	return remove(stateSuffix)
}

func checkSpace(fs disk.FS, replicaReserveBytes uint64) error {
	sizeBytes, availableBytes, err := fs.MeasureSpace()
	if err != nil {
		return err
	}
	return checkReserve(sizeBytes, availableBytes, replicaReserveBytes)
}

func checkReserve(sizeBytes, availableBytes, replicaReserveBytes uint64) error {
	if reserveBytes := replicaReserveBytes + min(sizeBytes/spaceReserveDivisor, maxSpaceReserve); availableBytes < reserveBytes {
		return fmt.Errorf("availableBytes=%d is below reserveBytes=%d: %w", availableBytes, reserveBytes, syscall.ENOSPC)
	}
	return nil
}

func appendSized(buffer, data []byte) []byte {
	return append(storage.ByteOrder.AppendUint32(buffer, uint32(len(data))), data...)
}

// cutSized is the inverse of appendSized. It returns nothing if buffer is too short.
func cutSized(buffer []byte) (data, remainder []byte) {
	if len(buffer) < sizeFieldBytes || int64(storage.ByteOrder.Uint32(buffer)) > int64(len(buffer)-sizeFieldBytes) {
		return nil, nil
	}
	end := sizeFieldBytes + int(storage.ByteOrder.Uint32(buffer))
	return buffer[sizeFieldBytes:end], buffer[end:]
}

// encodeFrame pads the frame to whole blocks, so that a torn write damages no earlier one.
func encodeFrame(payload []byte) []byte {
	frame := make([]byte, getFrameSize(len(payload)))
	storage.AppendChecksum(appendSized(frame[:0], payload))
	return frame
}

func getFrameSize(payloadSize int) int {
	return disk.RoundUpToBlock(sizeFieldBytes + payloadSize + storage.ChecksumSize)
}

// decodeFrame returns a frameSize of 0 unless journal starts with an intact frame.
func decodeFrame(journal []byte) (chunks [][]byte, frameSize int) {
	payload, _ := cutSized(journal)
	frameSize = getFrameSize(len(payload))
	if len(payload) == 0 || frameSize > len(journal) || !storage.HasValidChecksum(journal[:sizeFieldBytes+len(payload)+storage.ChecksumSize]) {
		return nil, 0
	}
	for chunk, remainder := cutSized(payload); len(chunk) > 0; chunk, remainder = cutSized(remainder) {
		chunks = append(chunks, chunk)
	}
	return chunks, frameSize
}
