package wal

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func TestWALReportsTheLossOfAnyUsedSegment(t *testing.T) {
	fs, _ := createSmallLog(t)
	for _, lostNumbers := range [][]uint64{{1}, {2}, {3}, {1, 2}, {3, 4}, {1, 2, 3}, {1, 2, 3, 4}} {
		damaged := fs.Clone()
		for _, number := range lostNumbers {
			storagetest.RequireNoError(t, damaged.Remove(formatSegmentName(number)))
		}
		for range 2 {
			if _, err := openTestWAL(damaged, Options{}); !errors.Is(err, storage.ErrCorrupt) {
				t.Fatalf("lostNumbers=%v: err=%v, expected ErrCorrupt", lostNumbers, err)
			}
		}
		log, err := openTestWAL(damaged, Options{KeepValidPrefix: true})
		storagetest.RequireNoError(t, err)
		storagetest.RequireError(t, log.recovery.Corruption, storage.ErrCorrupt)
		requireWAL(t, damaged, Options{}, log.replayed)
	}
}

// zeroFrom overwrites the log from a frame to its end.
func zeroFrom(t *testing.T, fs disk.FS, firstSegment uint64, offset int64) {
	numbers, err := listSegments(fs)
	storagetest.RequireNoError(t, err)
	for _, number := range numbers[slices.Index(numbers, firstSegment):] {
		storagetest.RequireNoError(t, storage.UseFile(fs, formatSegmentName(number), func(file disk.File) error {
			size, _ := file.GetSize()
			return disk.WriteAndSync(file, make([]byte, size-offset), offset)
		}))
		offset = firstFrameOffset
	}
}

// Zeros over the last frame alone are repaired if it has a copy. Any others are reported.
func TestWALRepairsOrReportsZerosUpToItsEnd(t *testing.T) {
	const largestCopiedSize = maxCopiedFrameSize - frameHeaderSize - 3 // The record's size takes 3 bytes.
	fs := disk.NewMemoryFS()
	log := requireWAL(t, fs, Options{SegmentSize: 7 * disk.BlockSize}, nil)
	var records []walRecord
	var offsets []int64
	for index, size := range []int{1, 1, 1, 1, 1, 1, 9000, largestCopiedSize, largestCopiedSize + 1, 1, 1, 1} {
		records = append(records, log.appendRecord(bytes.Repeat([]byte{byte(index + 1)}, size)))
		offsets = append(offsets, log.findSegment(records[index].segment).length)
		var damaged *disk.MemoryFS
		log.Flush(func(error) { damaged = fs.Clone() }) // The moment of the acknowledgement.
		log.executor.Drain()
		zeroFrom(t, damaged, records[index].segment, offsets[index])
		if index > 0 && size <= largestCopiedSize {
			repaired := damaged.Clone()
			if recovery := requireWAL(t, repaired, Options{}, records).recovery; !recovery.IsTailRestored {
				t.Fatalf("index=%d: recovery=%+v, expected IsTailRestored", index, recovery)
			}
			repaired.Crash(storagetest.NewRandom(index))
			storagetest.RequireNoError(t, repaired.Remove(boundsName))
			requireWAL(t, repaired, Options{}, records)
			zeroFrom(t, damaged, records[index-1].segment, offsets[index-1])
		}
		if _, err := openTestWAL(damaged, Options{}); !errors.Is(err, storage.ErrCorrupt) {
			t.Fatalf("index=%d: err=%v, expected ErrCorrupt", index, err)
		}
	}
}

func TestWALReadsBothBlocksOfDiskFormat5(t *testing.T) {
	older, newer := walBounds{1, 5}.encodeSlot(nil, nil), walBounds{1, 6}.encodeSlot(nil, nil)
	for _, content := range [][]byte{slices.Concat(older, newer), slices.Concat(newer, older)} {
		fs, records := createSmallLog(t)
		storagetest.RequireNoError(t, replaceBoundsFile(fs, content))
		for operationCount, isFlushed := 0, false; !isFlushed; operationCount++ {
			converted := fs.Clone()
			converted.HaltAfter(operationCount)
			if log, err := openTestWAL(converted, Options{}); err == nil {
				log.Append([]byte("record"))
				isFlushed = log.flushAndWait() == nil
			}
			converted.Crash(storagetest.NewRandom(operationCount))
			if log, err := openTestWAL(converted, Options{}); err != nil || !hasRecordPrefix(log.replayed, records) {
				t.Fatalf("operationCount=%d: replayed %d of %d records, err=%v", operationCount, len(log.replayed), len(records), err)
			}
		}
		zeroFrom(t, fs, 3, getTestFrameOffset(5))
		_, err := openTestWAL(fs, Options{})
		storagetest.RequireError(t, err, storage.ErrCorrupt)
	}
}

func TestWALRepairDeletesNoFrame(t *testing.T) {
	fs, records := createSmallLog(t)
	for seed := range 200 {
		random, damaged := storagetest.NewRandom(seed), fs.Clone()
		frameIndex := random.IntN(5)
		damaged.FlipBit(formatSegmentName(records[frameIndex].segment), getTestFrameOffset(frameIndex), 0)
		original := damaged.Clone()
		damaged.HaltAfter(random.IntN(30))
		_, _ = openTestWAL(damaged, Options{KeepValidPrefix: true})
		damaged.Crash(random)
		requireWAL(t, damaged, Options{KeepValidPrefix: true}, records[:frameIndex])
		names, _ := damaged.List()
		for _, record := range records[frameIndex:] {
			segmentName := formatSegmentName(record.segment)
			expected, _ := storage.ReadFile(original, segmentName)
			if !slices.ContainsFunc(names, func(name string) bool {
				content, _ := storage.ReadFile(damaged, name)
				return strings.HasPrefix(name, segmentName) && bytes.Equal(content, expected)
			}) {
				t.Fatalf("seed=%d: no file of names=%q has the content of segment=%d", seed, names, record.segment)
			}
		}
	}
}

// FuzzReadBounds requires that no content of the file makes an intact log lose a record.
func FuzzReadBounds(f *testing.F) {
	f.Add(walBounds{1, 6}.encodeSlot(nil, nil))
	f.Add(walBounds{1, 5}.encodeSlot(nil, encodeTestFrame(6, appendRecord(nil, []byte{5}))))
	f.Add(slices.Concat(make([]byte, disk.BlockSize), walBounds{1, 7}.encodeSlot(nil, nil)[:boundsSize]))
	f.Add([]byte{})
	original, records := createSmallLog(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := original.Clone()
		storagetest.RequireNoError(t, fs.Remove(boundsName))
		storagetest.WriteFile(t, fs, boundsName, content)
		if log, err := openTestWAL(fs, Options{KeepValidPrefix: true}); err != nil {
			storagetest.RequireError(t, err, storage.ErrUnsupportedVersion)
		} else if !areRecordsEqual(log.replayed, records) {
			t.Fatalf("replayed %d of %d records", len(log.replayed), len(records))
		}
	})
}

// A copy in two passes that deletes nothing leaves such segments.
func TestWALIgnoresSegmentsThatItHadReleased(t *testing.T) {
	fs, records := createSmallLog(t)
	leftover, err := storage.ReadFile(fs, formatSegmentName(1))
	storagetest.RequireNoError(t, err)
	log := requireWAL(t, fs, Options{}, records)
	expected := append(slices.Clone(records[4:]), log.appendRecord([]byte("record")))
	log.RemoveSegmentsBefore(3)
	storagetest.RequireNoError(t, log.flushAndWait())
	storagetest.WriteFile(t, fs, formatSegmentName(1), leftover)
	requireWAL(t, fs, Options{}, expected)
	if numbers, _ := listSegments(fs); numbers[0] != 3 {
		t.Errorf("numbers=%v, expected the first to be 3", numbers)
	}
}
