package wal

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/longtest"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func hasRecordPrefix(records, prefix []walRecord) bool {
	return len(records) >= len(prefix) && areRecordsEqual(records[:len(prefix)], prefix)
}

// roundExecutor models a disk on which all submitted work takes one write latency.
type roundExecutor struct{ jobs []func() }

func (e *roundExecutor) Submit(work func() error, done func(error)) {
	e.jobs = append(e.jobs, func() { done(work()) })
}

func (e *roundExecutor) runRound() {
	jobs := e.jobs
	e.jobs = nil
	for _, job := range jobs {
		job()
	}
}

func TestSmallFlushTakesOneWriteLatency(t *testing.T) {
	executor := &roundExecutor{}
	log, _, err := Open(disk.NewMemoryFS(), executor, Options{}, nil)
	storagetest.RequireNoError(t, err)
	for _, flush := range []struct{ size, expectedRoundCount int }{{1, 2}, {1, 1}, {60_000, 1}, {slotSize, 2}, {1, 1}} {
		roundCount, isFlushed := 0, false
		log.Append(make([]byte, flush.size))
		log.Flush(func(err error) { isFlushed = err == nil })
		for ; !isFlushed && roundCount < 10; roundCount++ {
			executor.runRound()
		}
		if roundCount != flush.expectedRoundCount {
			t.Errorf("flush=%+v: roundCount=%d", flush, roundCount)
		}
	}
}

// damageFile deletes or truncates name, flips one of its bits, or zeroes a range of its blocks.
func damageFile(t *testing.T, fs *disk.MemoryFS, name string, random *rand.Rand) {
	content, err := storage.ReadFile(fs, name)
	storagetest.RequireNoError(t, errors.Join(err, fs.Remove(name)))
	var usedOffsets []int
	for offset := 0; offset < len(content); offset += disk.BlockSize {
		if content[offset] != 0 {
			usedOffsets = append(usedOffsets, offset)
		}
	}
	if len(usedOffsets) == 0 {
		return
	}
	offset := usedOffsets[max(random.IntN(len(usedOffsets)), random.IntN(len(usedOffsets)))]
	block := content[offset:min(offset+disk.BlockSize, len(content))]
	switch random.IntN(5) {
	case 0:
		return
	case 1:
		content = content[:offset+random.IntN(len(block))]
	case 2:
		block[random.IntN(min(len(block), 100))] ^= 1 << random.IntN(8)
	case 3:
		clear(block)
	default:
		clear(content[offset:])
	}
	storagetest.WriteFile(t, fs, name, content)
}

// checkInterruption simulates a power loss on copies of fs. Without damage, the log must open. With damage to any one file, it
// may report ErrCorrupt instead. A log that opens is a prefix of appended, with at least acknowledgedCount records.
func checkInterruption(t *testing.T, fs *disk.MemoryFS, random *rand.Rand, appended []walRecord, acknowledgedCount int) {
	stopped := fs.CloneTorn(random)
	names, _ := stopped.List()
	for _, damagedName := range append(names, "") {
		reopened := stopped.Clone()
		if damagedName != "" {
			damageFile(t, reopened, damagedName, random)
		}
		log, err := openTestWAL(reopened, Options{SegmentSize: disk.BlockSize})
		if damagedName != "" && errors.Is(err, storage.ErrCorrupt) {
			continue
		}
		if err != nil || len(log.replayed) < acknowledgedCount || !hasRecordPrefix(appended, log.replayed) {
			t.Fatalf("damagedName=%q: replayed %d records, acknowledgedCount=%d, err=%v", damagedName, len(log.replayed), acknowledgedCount, err)
		}
		reopened.Crash(random)
		if damagedName == "" {
			requireWAL(t, reopened, Options{SegmentSize: disk.BlockSize}, log.replayed)
		}
	}
}

// observedFS calls observe before and after each sync of a direct file.
type observedFS struct {
	disk.FS
	observe func()
}

type observedFile struct {
	disk.File
	observe func()
}

func (fs observedFS) OpenDirectFile(name string) (disk.File, error) {
	file, err := fs.FS.OpenDirectFile(name)
	return observedFile{file, fs.observe}, err
}

func (file observedFile) Sync() error {
	file.observe()
	defer file.observe()
	return file.File.Sync()
}

func TestPowerLossAndDamageAtEveryPointOfAFlush(t *testing.T) {
	for seed := range longtest.SelectSweep(8, 100) {
		t.Logf("seed=%d", seed)
		fs, random := disk.NewMemoryFS(), storagetest.NewRandom(seed)
		var log *testWAL
		var appended []walRecord
		var acknowledgedCount int
		log = requireWAL(t, observedFS{fs, func() {
			checkInterruption(t, fs, random, appended, acknowledgedCount)
			if log != nil && random.IntN(2) == 0 {
				log.executor.RunRandomStep(random) // Leaves two writes unsynced at once.
			}
		}}, Options{SegmentSize: (2 + random.IntN(8)) * disk.BlockSize}, nil)
		for range 8 {
			maxSize := [...]int{100, 100, 10_000, 2 * slotSize}[random.IntN(4)]
			appended = append(appended, log.appendRecord(storagetest.GenerateBytes(random, maxSize)))
			log.Flush(func(err error) {
				storagetest.RequireNoError(t, err)
				acknowledgedCount = len(appended)
				checkInterruption(t, fs, random, appended, acknowledgedCount)
			})
			for hasSteps := true; hasSteps; {
				hasSteps = log.executor.RunRandomStep(random)
			}
		}
	}
}
