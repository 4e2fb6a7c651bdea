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

func TestWALReportsZerosUpToItsEnd(t *testing.T) {
	for _, isReplicated := range []bool{false, true} {
		fs := disk.NewMemoryFS()
		log := requireWAL(t, fs, Options{SegmentSize: 7 * disk.BlockSize, KeepValidPrefix: isReplicated}, nil)
		for index := range 12 {
			record := log.appendRecord([]byte{byte(index)})
			offset := log.findSegment(record.segment).length
			var damaged *disk.MemoryFS
			log.Flush(func(error) { damaged = fs.Clone() }) // The moment of the acknowledgement.
			log.executor.Drain()
			zeroFrom(t, damaged, record.segment, offset)
			if _, err := openTestWAL(damaged, Options{}); !errors.Is(err, storage.ErrCorrupt) {
				t.Fatalf("isReplicated=%t index=%d: err=%v, expected ErrCorrupt", isReplicated, index, err)
			}
		}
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
	f.Add(walBounds{1, 6}.encodeBlock())
	f.Add(slices.Concat(make([]byte, disk.BlockSize), walBounds{1, 7}.encodeBlock()[:boundsSize]))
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
