package offsite

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// Earlier releases wrote a backup as a holder writes its copy. See journal/bug-damaged-backup-journal.md.
func TestKnownBugDamagedLastFrameShortensABackupOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "opened without an error", func(t *testing.T) {
		fs, name := disk.NewMemoryFS(), formatFileName(protocol.CopyID{}, journalSuffix)
		expectedLength := fillTestCopy(t, fs, false)
		journal, err := storage.ReadFile(fs, name)
		requireNoError(t, err)
		offset := len(journal) - disk.BlockSize
		requireNoError(t, storage.UseFile(fs, name, func(file disk.File) error { return disk.WriteAndSync(file, []byte{journal[offset] ^ 1}, int64(offset)) }))
		if opened, err := openTestCopy(fs, true, &disk.QueueExecutor{}); err == nil && opened.GetState().End.Length != expectedLength {
			t.Errorf("the backup opened without an error at length=%d, expected %d", opened.GetState().End.Length, expectedLength)
		}
	})
}
