package offsite

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

type nearlyFullFS struct{ disk.FS }

func (nearlyFullFS) MeasureSpace() (sizeBytes, availableBytes uint64, err error) {
	return 1000 << 20, 80 << 20, nil
}

func openTestCopy(fs disk.FS, isBackup bool, executor *disk.QueueExecutor) (target *Copy, err error) {
	Storage{FS: fs, Executor: executor, IsBackup: isBackup}.OpenCopy(protocol.CopyID{}, func(opened *Copy, openErr error) { target, err = opened, openErr })
	executor.Drain()
	return target, err
}

// fillTestCopy syncs after each update.
func fillTestCopy(t *testing.T, fs disk.FS, isBackup bool) (length int64) {
	var executor disk.QueueExecutor
	log := newTestLog(t, rand.New(rand.NewPCG(1, 0)), &executor)
	target, err := openTestCopy(fs, isBackup, &executor)
	requireNoError(t, err)
	for target.GetState().End.Length < log.GetRecordLength() {
		Reader{Log: log}.ReadUpdate(target.GetReceivedEnd(), skipFreedPools, 3000, func(update *protocol.LogUpdate, err error) {
			requireNoError(t, errors.Join(err, target.ApplyUpdate(update)))
			target.Sync(func(err error) { requireNoError(t, err) })
		})
		executor.Drain()
	}
	return log.GetRecordLength()
}

func TestBackupReservesNoSpace(t *testing.T) {
	t.Parallel()
	fillTestCopy(t, nearlyFullFS{disk.NewMemoryFS()}, true)
}

// Earlier releases wrote a backup as a holder writes its copy.
func TestBackupReportsDamageBeforeTheLastFrameOfItsJournal(t *testing.T) {
	t.Parallel()
	fs, name := disk.NewMemoryFS(), formatFileName(protocol.CopyID{}, journalSuffix)
	length := fillTestCopy(t, fs, false)
	journal, err := storage.ReadFile(fs, name)
	if requireNoError(t, err); len(journal) < 3*disk.BlockSize {
		t.Fatalf("journalSize=%d, expected several frames", len(journal))
	}
	openDamaged := func(offset int) (*Copy, error) {
		damaged := fs.Clone()
		requireNoError(t, storage.UseFile(damaged, name, func(file disk.File) error { return disk.WriteAndSync(file, []byte{journal[offset] ^ 1}, int64(offset)) }))
		return openTestCopy(damaged, true, &disk.QueueExecutor{})
	}
	lastFrameOffset := len(journal) - disk.BlockSize
	for offset := 0; offset < lastFrameOffset; offset += disk.BlockSize / 4 {
		if opened, err := openDamaged(offset); !errors.Is(err, storage.ErrCorrupt) && (err != nil || opened.GetState().End.Length != length) {
			t.Fatalf("offset=%d: err=%v, expected a corruption or the whole log", offset, err)
		}
	}
	_, err = openDamaged(lastFrameOffset) // That is a torn write.
	requireNoError(t, err)
}
