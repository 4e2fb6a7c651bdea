package offsite

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// minSectorBytes is the least that a disk loses at once.
const minSectorBytes = 512

// verifyJournalEnd fails if an intact frame has records after length, at which the replay of journal has ended. Only the last
// frame can be torn, and the frames from before the checkpoint have no such records.
func verifyJournalEnd(id protocol.CopyID, journal []byte, length int64) error {
	for offset := 0; offset < len(journal); offset += disk.BlockSize {
		chunks, _ := decodeFrame(journal[offset:])
		for _, chunk := range chunks {
			if chunkEnd, _, err := recordlog.GetChunkEnd(chunk); err == nil && chunkEnd > length {
				return storage.NewCorruptionError(formatFileName(id, journalSuffix), "the log ends at length=%d, but the frame at fileOffset=%d has later records", length, offset)
			}
		}
	}
	return nil
}

// skipCheckpointedFrames returns what follows the leading frames of journal if they end at length, and otherwise journal. A
// failed pass leaves such frames: its checkpoint covers them, and adds nothing.
func skipCheckpointedFrames(journal []byte, length int64) []byte {
	for remainder := journal; ; {
		chunks, frameSize := decodeFrame(remainder)
		if len(chunks) == 0 {
			return journal
		}
		remainder = remainder[frameSize:]
		if end, _, err := recordlog.GetChunkEnd(chunks[len(chunks)-1]); err == nil && end == length {
			return remainder
		}
	}
}

// verifyLastFrame fails if remainder, which follows the replayed frames, starts with a frame that is not intact. It can
// also start inside a frame from before the checkpoint, so a frame is recognized by its sizes, by the offset of its first
// chunk, or as a zeroed sector.
func verifyLastFrame(id protocol.CopyID, remainder []byte, length int64) error {
	remainder = skipCheckpointedFrames(remainder, length)
	if _, frameSize := decodeFrame(remainder); frameSize > 0 || len(remainder) == 0 {
		return nil
	}
	payload, _ := cutSized(remainder)
	hasValidSizes := false
	for chunk, rest := cutSized(payload); len(chunk) > 0; chunk, rest = cutSized(rest) {
		hasValidSizes = len(rest) == 0
	}
	block := remainder[:min(len(remainder), disk.BlockSize)]
	if len(block) < disk.BlockSize || hasValidSizes || recordlog.GetChunkStart(block[2*sizeFieldBytes:]) == length || len(bytes.Trim(block[:minSectorBytes], "\x00")) == 0 {
		return storage.NewCorruptionError(formatFileName(id, journalSuffix), "the frame after length=%d is torn or damaged", length)
	}
	return nil
}

// RequireStateFile fails if a copy of the shard has a record log, but has lost the state file that ListCopyIDs finds it by.
func RequireStateFile(names []string, id protocol.CopyID) error {
	stateName := formatFileName(id, stateSuffix)
	if !slices.Contains(names, stateName) && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, formatFileName(id, recordsSuffix)) }) {
		return fmt.Errorf("file=%q is missing; use another copy of the backup, or remove files=%q to continue without them", stateName, formatFileName(id, ".*"))
	}
	return nil
}

// IsEmpty reports whether a copy has no records. It blocks.
func IsEmpty(fs disk.FS, id protocol.CopyID) (bool, error) {
	state, err := readState(fs, id)
	if err != nil || state.End.Length > 0 {
		return false, err
	}
	journal, err := storage.ReadFile(fs, formatFileName(id, journalSuffix))
	return len(journal) == 0, err
}
