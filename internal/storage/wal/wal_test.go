package wal

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

type walRecord struct {
	segment uint64
	data    []byte
}

type testWAL struct {
	*WAL
	executor disk.QueueExecutor
	recovery Recovery
	replayed []walRecord
}

func openTestWAL(fs disk.FS, options Options) (log *testWAL, err error) {
	log = &testWAL{}
	log.WAL, log.recovery, err = Open(fs, &log.executor, options, func(segment uint64, record []byte) error {
		log.replayed = append(log.replayed, walRecord{segment, bytes.Clone(record)})
		return nil
	})
	return log, err
}

func requireWAL(t testing.TB, fs disk.FS, options Options, expected []walRecord) *testWAL {
	t.Helper()
	log, err := openTestWAL(fs, options)
	storagetest.RequireNoError(t, err)
	if !areRecordsEqual(log.replayed, expected) {
		t.Fatalf("replayed %d records, which differ from the expected %d", len(log.replayed), len(expected))
	}
	return log
}

func (w *testWAL) appendRecord(data []byte) walRecord {
	w.Append(data)
	return walRecord{w.GetSegment(), data}
}

func (w *testWAL) flushAndWait() error {
	result := errors.New("the flush did not complete")
	w.Flush(func(err error) { result = err })
	w.executor.Drain()
	return result
}

const testFrameSize = frameHeaderSize + 2

func getTestFrameOffset(frameIndex int) int64 {
	return int64(firstFrameOffset + frameIndex%2*disk.BlockSize)
}

// createSmallLog writes segments 1 to 3, each with two frames of testFrameSize. The last flush has not
// written its bounds.
func createSmallLog(t testing.TB) (fs *disk.MemoryFS, records []walRecord) {
	fs = disk.NewMemoryFS()
	log := requireWAL(t, fs, Options{SegmentSize: 8 * disk.BlockSize, KeepValidPrefix: true}, nil)
	for index := range 6 {
		if index%2 == 0 {
			log.Rotate()
		}
		records = append(records, log.appendRecord([]byte{byte(index)}))
		storagetest.RequireNoError(t, log.flushAndWait())
	}
	storagetest.RequireNoError(t, replaceBoundsFile(fs, walBounds{firstSegment: 1, lastSequence: 5}.encodeFile()))
	return fs, records
}

func TestWALGroupsFlushesDuringAWrite(t *testing.T) {
	log := requireWAL(t, disk.NewMemoryFS(), Options{KeepValidPrefix: true}, nil)
	for range 100 {
		log.Append([]byte("record"))
		log.Flush(func(err error) { storagetest.RequireNoError(t, err) })
	}
	log.executor.Drain()
	storagetest.RequireNoError(t, log.flushAndWait())
	if count := log.GetSyncCount(); count != 4 {
		t.Fatalf("syncCount=%d, expected 4: two frames and their bounds", count)
	}
}

func TestWALReportsDamageBeforeTheLastFrame(t *testing.T) {
	fs, records := createSmallLog(t)
	for position := range 5 * testFrameSize {
		frameIndex := position / testFrameSize
		damaged := fs.Clone()
		damaged.FlipBit(formatSegmentName(records[frameIndex].segment), getTestFrameOffset(frameIndex)+int64(position%testFrameSize), position%8)
		for range 2 { // A refusal changes no file.
			_, err := openTestWAL(damaged, Options{})
			storagetest.RequireError(t, err, storage.ErrCorrupt)
		}
		log := requireWAL(t, damaged, Options{KeepValidPrefix: true}, records[:frameIndex])
		storagetest.RequireError(t, log.recovery.Corruption, storage.ErrCorrupt)

		// A new frame of the same size must not revive the frames after the damage.
		expected := append(slices.Clone(records[:frameIndex]), log.appendRecord([]byte{0xff}))
		storagetest.RequireNoError(t, log.flushAndWait())
		requireWAL(t, damaged, Options{}, expected)
	}
}

func TestWALRepairSurvivesCrashes(t *testing.T) {
	fs, records := createSmallLog(t)
	for seed := range 200 {
		random, damaged := storagetest.NewRandom(seed), fs.Clone()
		frameIndex := random.IntN(5)
		damaged.FlipBit(formatSegmentName(records[frameIndex].segment), getTestFrameOffset(frameIndex), 0)
		damaged.HaltAfter(random.IntN(20))
		if _, err := openTestWAL(damaged, Options{KeepValidPrefix: true}); err != nil {
			storagetest.RequireError(t, err, disk.ErrHalted)
		}
		damaged.Crash(random)
		requireWAL(t, damaged, Options{KeepValidPrefix: true}, records[:frameIndex])
	}
}

func TestWALDropsATornTail(t *testing.T) {
	fs, records := createSmallLog(t)
	fs.FlipBit(formatSegmentName(3), getTestFrameOffset(5)+testFrameSize-1, 0)
	if log := requireWAL(t, fs, Options{}, records[:5]); log.recovery != (Recovery{FirstSegment: 1, TornTail: true}) {
		t.Fatalf("recovery=%+v, expected a torn tail", log.recovery)
	}
}

func TestUnreplicatedWALReportsDamageToAnyAcknowledgedBlock(t *testing.T) {
	fs, options := disk.NewMemoryFS(), Options{SegmentSize: 7 * disk.BlockSize}
	log := requireWAL(t, fs, options, nil)
	var records []walRecord
	for index := range 8 {
		records = append(records, log.appendRecord([]byte{byte(index)}))
		storagetest.RequireNoError(t, log.flushAndWait())
		names, _ := fs.List()
		for _, name := range names {
			for offset := 0; offset < options.SegmentSize; offset += disk.BlockSize {
				damaged := fs.Clone()
				storagetest.RequireNoError(t, storage.UseFile(damaged, name, func(file disk.File) error {
					return disk.WriteAndSync(file, make([]byte, disk.BlockSize), int64(offset))
				}))
				reopened, err := openTestWAL(damaged, options)
				if !errors.Is(err, storage.ErrCorrupt) && !areRecordsEqual(reopened.replayed, records) {
					t.Fatalf("file=%s offset=%d: replayed %d of %d records, err=%v", name, offset, len(reopened.replayed), len(records), err)
				}
			}
		}
	}
	requireWAL(t, fs, options, records)
}

func TestWALReportsAMissingSegment(t *testing.T) {
	fs, _ := createSmallLog(t)
	storagetest.RequireNoError(t, fs.Remove(formatSegmentName(2)))
	_, err := openTestWAL(fs, Options{})
	storagetest.RequireError(t, err, storage.ErrCorrupt)
}

func TestWALFailsPermanentlyAfterAFailedSync(t *testing.T) {
	fs, records := createSmallLog(t)
	log := requireWAL(t, fs, Options{}, records)
	log.executor.Drain()
	fs.SetFaults(disk.Faults{FailSync: true})
	records = append(records, log.appendRecord([]byte("readable, but not on disk")))
	storagetest.RequireError(t, log.flushAndWait(), syscall.EIO)
	fs.SetFaults(disk.Faults{})
	storagetest.RequireError(t, log.flushAndWait(), syscall.EIO)

	// Once a restart has replayed the record, a power loss must not lose it.
	fs.Restart()
	requireWAL(t, fs, Options{}, records)
	fs.Crash(storagetest.NewRandom(0))
	requireWAL(t, fs, Options{}, records)
}

func TestWALRecyclesSegments(t *testing.T) {
	fs := disk.NewMemoryFS()
	log := requireWAL(t, fs, Options{SegmentSize: 4 * disk.BlockSize}, nil)
	for index := range 2000 {
		if index == 500 {
			fs.SetFaults(disk.Faults{DiskFull: true}) // The steady state allocates no block.
		}
		if log.GetSize() > 16*disk.BlockSize {
			log.RemoveSegmentsBefore(log.GetSegment())
		}
		log.Append(make([]byte, 1000))
		storagetest.RequireNoError(t, log.flushAndWait())
	}
}

func getTotalSize(t testing.TB, fs disk.FS) (totalSize int64) {
	names, err := fs.List()
	storagetest.RequireNoError(t, err)
	for _, name := range names {
		storagetest.RequireNoError(t, storage.UseFile(fs, name, func(file disk.File) error {
			size, err := file.GetSize()
			totalSize += size
			return err
		}))
	}
	return totalSize
}

func TestWALFillsSegmentsGraduallyUnlessARotationIsRequested(t *testing.T) {
	fs, options := disk.NewMemoryFS(), Options{KeepValidPrefix: true}
	log := requireWAL(t, fs, options, nil)
	var records []walRecord
	for len(records) < 1000 || log.filling.filledSize != storage.MaxBulkWriteSize {
		previousSize := getTotalSize(t, fs)
		records = append(records, log.appendRecord([]byte("record")))
		storagetest.RequireNoError(t, log.flushAndWait())
		current, growth := log.findSegment(log.durableSegment), getTotalSize(t, fs)-previousSize
		if growth > storage.MaxBulkWriteSize || current.length > current.size {
			t.Fatalf("flushCount=%d: growth=%d, segment=%+v, expected one bulk write at most and no extension", len(records), growth, current)
		}
	}
	requireWAL(t, fs.Clone(), options, records)
	wasReady := log.PrepareRotation()
	if log.executor.Drain(); wasReady || !log.PrepareRotation() {
		t.Fatalf("PrepareRotation=%t before the background work and %t after it", wasReady, log.PrepareRotation())
	}
	log.Rotate()
	if log.findSegment(log.GetSegment()) == nil {
		t.Fatalf("segment=%d is not ready", log.GetSegment())
	}
}

func TestWALOnTheOperatingSystem(t *testing.T) {
	directory, random := storagetest.OpenTemporaryDirectory(t), storagetest.NewRandom(0)
	var records []walRecord
	for _, largeSize := range []int{0, 20 << 20, 0} {
		log := requireWAL(t, directory, Options{}, records)
		records = append(records, log.appendRecord(bytes.Repeat([]byte{1}, largeSize)))
		for range 30 {
			records = append(records, log.appendRecord(storagetest.GenerateBytes(random, 20_000)))
			storagetest.RequireNoError(t, log.flushAndWait())
		}
		storagetest.RequireNoError(t, log.Close())
		storagetest.RequireError(t, log.flushAndWait(), storage.ErrClosed)
	}
}

func encodeTestFrame(sequence uint64, payload []byte) []byte {
	frame := make([]byte, frameHeaderSize+len(payload))
	encodeFrameHeader(frame, 1, sequence, payload)
	copy(frame[frameHeaderSize:], payload)
	return frame
}

func TestUnalignedWALSurvivesACrashDuringTheUpgrade(t *testing.T) {
	payload, record := appendRecord(nil, []byte("record")), walRecord{1, []byte("record")}
	content := slices.Concat(storage.EncodeFileHeader(storage.WALMagic, storage.FirstFormatVersion),
		encodeTestFrame(1, payload), encodeTestFrame(2, payload), make([]byte, disk.BlockSize))
	for seed := range 200 {
		fs, random := disk.NewMemoryFS(), storagetest.NewRandom(seed)
		storagetest.WriteFile(t, fs, formatSegmentName(1), content)
		storagetest.RequireNoError(t, fs.SyncDirectory())
		fs.HaltAfter(random.IntN(12))
		if _, err := openTestWAL(fs, Options{}); err != nil {
			storagetest.RequireError(t, err, disk.ErrHalted)
		}
		fs.Crash(random)
		requireWAL(t, fs, Options{}, []walRecord{record, record})
	}
}

// FuzzOpenWAL follows a frame that has valid checksums with arbitrary bytes.
func FuzzOpenWAL(f *testing.F) {
	payload := appendRecord(nil, []byte("record"))
	for _, isAligned := range []bool{false, true} {
		f.Add(isAligned, payload, encodeTestFrame(2, payload))
		f.Add(isAligned, payload, encodeTestFrame(3, payload))
		f.Add(isAligned, []byte{0xff}, []byte{})
	}
	f.Fuzz(func(t *testing.T, isAligned bool, payload, remainder []byte) {
		fs, options := disk.NewMemoryFS(), Options{SegmentSize: disk.BlockSize, KeepValidPrefix: true}
		header, frame := storage.EncodeFileHeader(storage.WALMagic, storage.FirstFormatVersion), encodeTestFrame(1, payload)
		if isAligned {
			header, frame = padToBlock(storage.EncodeFileHeader(storage.WALMagic, storage.FormatVersion)), padToBlock(frame)
		}
		storagetest.WriteFile(t, fs, formatSegmentName(1), slices.Concat(header, frame, remainder))
		log, err := openTestWAL(fs, options)
		if err != nil {
			storagetest.RequireError(t, err, storage.ErrCorrupt)
			return
		}
		if recovery := requireWAL(t, fs, options, log.replayed).recovery; recovery.TornTail || recovery.Corruption != nil {
			t.Fatalf("recovery=%+v after a repair", recovery)
		}
	})
}

func TestUnknownVersionIsNotCorruption(t *testing.T) {
	fs := disk.NewMemoryFS()
	storagetest.WriteFile(t, fs, formatSegmentName(1), storage.EncodeFileHeader(storage.WALMagic, storage.FormatVersion+1))
	if _, err := openTestWAL(fs, Options{KeepValidPrefix: true}); !errors.Is(err, storage.ErrUnsupportedVersion) || errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("error=%v, expected only ErrUnsupportedVersion", err)
	}
}
