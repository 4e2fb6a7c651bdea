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

// Earlier releases wrote a backup as a holder writes its copy.
func TestBackupReportsDamageToTheLastFrameOfItsJournal(t *testing.T) {
	t.Parallel()
	fs, name := disk.NewMemoryFS(), formatFileName(protocol.CopyID{}, journalSuffix)
	length := fillTestCopy(t, fs, false)
	journal, err := storage.ReadFile(fs, name)
	requireNoError(t, err)
	requireReport := func(offset int, applyDamage func(disk.File) error) {
		damaged := fs.Clone()
		requireNoError(t, storage.UseFile(damaged, name, applyDamage))
		for passCount := range 2 { // A failed pass adds no record, but its checkpoint covers the intact frames.
			var executor disk.QueueExecutor
			opened, err := openTestCopy(damaged, true, &executor)
			if requireNoError(t, err); (opened.GetState().End.Length != length) != (opened.GetLastFrameError() != nil) {
				t.Fatalf("offset=%d passCount=%d: length=%d err=%v, expected length=%d or an error", offset, passCount, opened.GetState().End.Length, opened.GetLastFrameError(), length)
			}
			opened.Sync(func(err error) { requireNoError(t, err) })
			executor.Drain()
			requireNoError(t, opened.Close())
		}
	}
	lastFrameOffset := len(journal) - disk.BlockSize
	for offset := lastFrameOffset; offset < len(journal); offset += 1 + (offset-lastFrameOffset)/32 {
		requireReport(offset, func(file disk.File) error { return disk.WriteAndSync(file, []byte{journal[offset] ^ 1}, int64(offset)) })
		sectorOffset := offset - offset%512
		requireReport(offset, func(file disk.File) error { return disk.WriteAndSync(file, make([]byte, 512), int64(sectorOffset)) })
		requireReport(offset, func(file disk.File) error { return file.Truncate(int64(offset + 1)) })
	}
}

func TestFramesFromBeforeACheckpointAreNoDamage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		var executor disk.QueueExecutor
		random, fs := rand.New(rand.NewPCG(seed, 0)), disk.NewMemoryFS()
		log := newTestLog(t, random, &executor)
		target, err := openTestCopy(fs, false, &executor)
		requireNoError(t, err)
		for target.GetState().End.Length < log.GetRecordLength() {
			target.needsCheckpoint = target.needsCheckpoint || random.IntN(3) == 0
			Reader{Log: log}.ReadUpdate(target.GetReceivedEnd(), skipFreedPools, 1+random.IntN(3*disk.BlockSize), func(update *protocol.LogUpdate, err error) {
				requireNoError(t, errors.Join(err, target.ApplyUpdate(update)))
				target.Sync(func(err error) { requireNoError(t, err) })
			})
			executor.Drain()
			opened, err := openTestCopy(fs.Clone(), true, &disk.QueueExecutor{})
			requireNoError(t, err)
			requireNoError(t, opened.GetLastFrameError())
		}
	}
}
