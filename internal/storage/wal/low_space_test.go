package wal

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func TestLowSpaceRemovesSpareSegmentsAndLosesNoRecord(t *testing.T) {
	options := Options{SegmentSize: 4 * disk.BlockSize}
	for mutationCount := range 40 {
		fs := disk.NewMemoryFS()
		log := requireWAL(t, fs, options, nil)
		for range 30 {
			log.appendRecord([]byte("obsolete"))
			storagetest.RequireNoError(t, log.flushAndWait())
		}
		log.Rotate()
		records := []walRecord{log.appendRecord([]byte("first"))}
		storagetest.RequireNoError(t, log.flushAndWait())
		log.RemoveSegmentsBefore(records[0].segment)
		log.executor.Drain()
		if segmentCount := len(log.segments); segmentCount < 8 {
			t.Fatalf("segmentCount=%d, expected spare segments", segmentCount)
		}
		fs.HaltAfter(mutationCount)
		log.SetLowSpace(true)
		log.executor.Drain()
		if numbers, err := listSegments(fs); log.err == nil && err == nil && len(numbers) != 2 {
			t.Errorf("segments=%v, expected the current one and one spare", numbers)
		}
		fs.Crash(storagetest.NewRandom(mutationCount))
		log = requireWAL(t, fs, options, records)
		log.SetLowSpace(true)
		for range 10 {
			records = append(records, log.appendRecord([]byte("later")))
			storagetest.RequireNoError(t, log.flushAndWait())
		}
		fs.Crash(storagetest.NewRandom(mutationCount))
		requireWAL(t, fs, options, records)
	}
}

func TestRepeatedStartsQuarantineEachSegmentOnce(t *testing.T) {
	fs, records := createSmallLog(t)
	var copyCounts []int
	for range 6 {
		fs.Restart()
		log := requireWAL(t, fs, Options{SegmentSize: 8 * disk.BlockSize}, records)
		storagetest.RequireNoError(t, errors.Join(log.CopyToQuarantine(), log.Close()))
		names, err := fs.List()
		storagetest.RequireNoError(t, err)
		copyCounts = append(copyCounts, len(slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, storage.QuarantineInfix) })))
	}
	if slices.Min(copyCounts) != 3 || slices.Max(copyCounts) != 3 {
		t.Errorf("copyCounts=%v, expected 3 after each start", copyCounts)
	}
}
