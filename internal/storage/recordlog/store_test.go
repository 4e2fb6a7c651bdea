package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

const storeName = "records"

type testStore struct {
	*Store
	executor disk.QueueExecutor
}

func openTestStore(fs disk.FS, options Options) (store *testStore, err error) {
	store = &testStore{}
	store.Store, err = Open(fs, &store.executor, storeName, options)
	return store, err
}

func requireStore(t testing.TB, fs disk.FS, options Options) *testStore {
	t.Helper()
	store, err := openTestStore(fs, options)
	storagetest.RequireNoError(t, err)
	return store
}

func (s *testStore) syncAndWait() error {
	result := errors.New("the sync did not complete")
	s.Sync(func(err error) { result = err })
	s.executor.Drain()
	return result
}

// checkKey compares Get with expected, in which a missing key means not found.
func (s *testStore) checkKey(key string, expected map[string][]byte) error {
	value, found, err := s.Get(key)
	if expectedValue, isExpected := expected[key]; err == nil && (found != isExpected || !bytes.Equal(value, expectedValue)) {
		return fmt.Errorf("key=%q: found=%t value=%x, expected found=%t value=%x", key, found, value, isExpected, expectedValue)
	}
	return err
}

func (s *testStore) requireContent(t testing.TB, expected map[string][]byte) {
	t.Helper()
	for key := range expected {
		s.IsCached(key) // Get then reads the range cache.
		if err := errors.Join(s.checkKey(key, expected), s.checkKey(key+"-missing", expected)); err != nil {
			t.Fatal(err)
		}
	}
}

// putRandomRecords syncs putCount puts of keys drawn from keyCount.
func (s *testStore) putRandomRecords(t testing.TB, random *rand.Rand, putCount, keyCount, maxValueSize int) map[string][]byte {
	expected := map[string][]byte{}
	for range putCount {
		key := strconv.Itoa(random.IntN(keyCount))
		expected[key] = storagetest.GenerateBytes(random, maxValueSize)
		if err := s.Put([]byte(key), expected[key]); err != nil {
			t.Fatal(err)
		}
	}
	storagetest.RequireNoError(t, s.syncAndWait())
	return expected
}

func TestRecordStoreSurvivesCrashes(t *testing.T) {
	const keyCount = 20
	storagetest.CheckCrashScenario(t, func(random *rand.Rand, ambient disk.Faults) error {
		fs := disk.NewMemoryFS()
		fs.SetFaults(ambient)
		durable, durableLength := map[string][]byte{}, int64(0)
		for range 6 {
			options := Options{DurableLength: durableLength, HashKey: [2]uint64{random.Uint64()}, WriteSize: 1000, SegmentSize: 20_000}
			if random.IntN(4) == 0 { // A crash during recovery.
				fs.HaltAfter(random.IntN(8))
				if _, err := openTestStore(fs, options); err != nil && !errors.Is(err, disk.ErrHalted) {
					return err
				}
				storagetest.EndProcess(fs, random, ambient)
			}
			store, err := openTestStore(fs, options)
			if err != nil {
				return err
			}
			current := maps.Clone(durable)
			for range random.IntN(300) {
				storagetest.InjectRandomFault(fs, random, ambient)
				key := strconv.Itoa(random.IntN(keyCount))
				switch roll := random.IntN(20); {
				case roll < 8:
					if value := storagetest.GenerateBytes(random, 900); store.Put([]byte(key), value) == nil {
						current[key] = value
					}
				case roll < 14:
					if err := store.checkKey(key, current); err != nil && !errors.Is(err, disk.ErrHalted) {
						return err
					}
				case roll < 15:
					snapshot, length := maps.Clone(current), store.GetLength()
					store.Sync(func(err error) {
						if err == nil && random.IntN(4) > 0 { // The caller may crash before it saves the length.
							durable, durableLength = snapshot, length
						}
					})
				default:
					store.executor.RunRandomStep(random)
				}
			}
			storagetest.EndProcess(fs, random, ambient)
		}
		return nil
	})
}

func TestRecordStoreReopensOnTheOperatingSystem(t *testing.T) {
	for _, size := range []struct{ putCount, keyCount, maxValueSize int }{{60_000, 60_000, 600}, {40_000, 2000, 200}, {600, 600, MaxValueSize}} {
		directory := storagetest.OpenTemporaryDirectory(t)
		store := requireStore(t, directory, Options{})
		expected := store.putRandomRecords(t, storagetest.NewRandom(0), size.putCount, size.keyCount, size.maxValueSize)
		store.requireContent(t, expected)
		storagetest.RequireNoError(t, store.Close())

		store = requireStore(t, directory, Options{DurableLength: store.GetLength(), HashKey: [2]uint64{1, 2}})
		store.requireContent(t, expected)
		storagetest.RequireNoError(t, store.StartRemoval()())
		store.executor.Drain()
		_, _, err := store.Get("key")
		storagetest.RequireError(t, err, storage.ErrClosed)
		if names, _ := directory.List(); len(names) > 0 {
			t.Fatalf("files=%v after Remove", names)
		}
	}
}

func TestRecordStoreNeverHidesCorruption(t *testing.T) {
	fs := disk.NewMemoryFS()
	original := requireStore(t, fs, Options{})
	expected := original.putRandomRecords(t, storagetest.NewRandom(0), 15, 10, 20)
	end := storage.FileHeaderSize + original.GetLength()
	storagetest.RequireNoError(t, original.Put([]byte("completes the block"), make([]byte, disk.BlockSize)))
	storagetest.RequireNoError(t, original.syncAndWait())
	options := Options{DurableLength: original.GetLength()}
	for offset := int64(storage.FileHeaderSize); offset < end; offset++ {
		damaged := fs.Clone()
		store := requireStore(t, damaged, options)
		damaged.FlipBit(storeName, offset, int(offset%8))
		for key := range expected {
			if err := store.checkKey(key, expected); err != nil {
				storagetest.RequireError(t, err, storage.ErrCorrupt)
			}
		}
		storagetest.RequireError(t, copyRecords(store, requireStore(t, disk.NewMemoryFS(), Options{}), 100), storage.ErrCorrupt)
		_, err := openTestStore(damaged, options)
		storagetest.RequireError(t, err, storage.ErrCorrupt)
	}
}

func TestRecordStoreVerifiesChunkBoundaries(t *testing.T) {
	for _, fileSize := range []int64{scanChunkSize - 1, scanChunkSize, scanChunkSize + 1, scanStride + scanChunkSize} {
		fs := disk.NewMemoryFS()
		store, field := requireStore(t, fs, Options{}), make([]byte, MaxValueSize)
		options := Options{DurableLength: fileSize - storage.FileHeaderSize}
		for store.GetLength() < options.DurableLength {
			size := min(options.DurableLength-store.GetLength(), maxRecordSize) - RecordOverhead
			storagetest.RequireNoError(t, store.Put(field[:size/3], field[:size-size/3]))
		}
		storagetest.RequireNoError(t, store.syncAndWait())
		if reopened := requireStore(t, fs, options); reopened.lastChecksum != store.lastChecksum {
			t.Fatalf("fileSize=%d: checksum=%x, expected %x", fileSize, reopened.lastChecksum, store.lastChecksum)
		}
		for _, offset := range []int64{scanStride / 2, scanStride - 1, scanStride, store.active.content.durableSize - 1} {
			damaged := fs.Clone()
			damaged.FlipBit(storeName, offset, 0)
			_, err := openTestStore(damaged, options)
			storagetest.RequireError(t, err, storage.ErrCorrupt)
		}
	}
}

func TestRecordStoreRejectsADamagedOrMissingTailFile(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	store.putRandomRecords(t, storagetest.NewRandom(0), 100, 10, 200)
	options := Options{DurableLength: store.GetLength()}
	fs.FlipBit(storeName+tailSuffix, storage.FileHeaderSize+tailOffsetSize, 0)
	_, err := openTestStore(fs, options)
	storagetest.RequireError(t, err, storage.ErrCorrupt)
	storagetest.RequireNoError(t, fs.Remove(storeName+tailSuffix))
	_, err = openTestStore(fs, options)
	storagetest.RequireError(t, err, storage.ErrCorrupt)
}

func TestRecordLogWithoutATailFileSurvivesACrashAfterTheUpgrade(t *testing.T) {
	header := encodeRecordLogHeader()
	content := appendRecord(header, getLastChecksum(header), []byte("key"), []byte("value"))
	options := Options{DurableLength: int64(len(content) - storage.FileHeaderSize)}
	for seed := range 200 {
		fs, random := disk.NewMemoryFS(), storagetest.NewRandom(seed)
		storagetest.WriteFile(t, fs, storeName, content)
		storagetest.RequireNoError(t, fs.SyncDirectory())
		fs.HaltAfter(random.IntN(16))
		if store, err := openTestStore(fs, options); err == nil {
			storagetest.RequireNoError(t, store.Put([]byte("key"), make([]byte, disk.BlockSize)))
			_ = store.syncAndWait() // Fails if the file system has halted.
		}
		fs.Crash(random)
		requireStore(t, fs, options).requireContent(t, map[string][]byte{"key": []byte("value")})
	}
}

func TestRemovedRecordStoreWritesNoTailFile(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	store.Sync(func(err error) { storagetest.RequireError(t, err, storage.ErrClosed) })
	storagetest.RequireNoError(t, store.StartRemoval()())
	store.executor.Drain()
	if names, _ := fs.List(); len(names) > 0 {
		t.Fatalf("files=%v after Remove", names)
	}
}

func TestRecordStoreRejectsAShortFile(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	store.putRandomRecords(t, storagetest.NewRandom(0), 10, 10, 20)
	for _, length := range []int64{store.GetLength() + 100, store.GetLength() - 1, maxLogLength} {
		_, err := openTestStore(fs, Options{DurableLength: length})
		storagetest.RequireError(t, err, storage.ErrCorrupt)
	}
	_, err := openTestStore(disk.NewMemoryFS(), Options{DurableLength: store.GetLength()})
	storagetest.RequireError(t, err, storage.ErrCorrupt)
}

func TestRecordStoreHandlesNewKeysWithoutReadsOrAllocations(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	store.putRandomRecords(t, storagetest.NewRandom(0), 10_000, 10_000, 20)
	fs.SetFaults(disk.Faults{FailRead: true})
	key := []byte(strings.Repeat("k", 100))
	allocationCount := testing.AllocsPerRun(1000, func() {
		storage.ByteOrder.PutUint32(key, storage.ByteOrder.Uint32(key)+1)
		_, found, err := store.Get(string(key[:30]))
		if err != nil || found || store.Put(key, key) != nil {
			t.Fatalf("found=%t, error=%v", found, err)
		}
	})
	if allocationCount > 0 {
		t.Fatalf("allocationCount=%v, expected 0", allocationCount)
	}
}

func TestRecordStoreReportsBacklogAndWriteErrors(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{WriteSize: 100})
	for range backlogFactor {
		storagetest.RequireNoError(t, store.Put([]byte("key"), make([]byte, 100)))
	}
	if !store.IsBacklogged() {
		t.Fatal("IsBacklogged=false before the first write")
	}
	if store.executor.Drain(); store.IsBacklogged() {
		t.Fatal("IsBacklogged=true after the last write")
	}
	fs.SetFaults(disk.Faults{DiskFull: true})
	storagetest.RequireNoError(t, store.Put([]byte("key"), nil))
	storagetest.RequireError(t, store.syncAndWait(), syscall.ENOSPC)
	fs.SetFaults(disk.Faults{})
	storagetest.RequireError(t, store.Put([]byte("key"), nil), syscall.ENOSPC)
	storagetest.RequireError(t, store.syncAndWait(), syscall.ENOSPC)
}

func FuzzOpenRecordStore(f *testing.F) {
	header := encodeRecordLogHeader()
	first := appendRecord(nil, getLastChecksum(header), []byte("key"), []byte("value"))
	f.Add(appendRecord(first, getLastChecksum(first), nil, nil))
	f.Add(appendGap(bytes.Clone(first), getLastChecksum(first), 1000, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := disk.NewMemoryFS()
		storagetest.WriteFile(t, fs, storeName, append(encodeRecordLogHeader(), data...))
		var chunk []byte
		if len(data) > 0 {
			chunk = append(storage.ByteOrder.AppendUint32(make([]byte, 8), getLastChecksum(header)), data...)
		}
		target := requireStore(t, disk.NewMemoryFS(), Options{})
		appendErr := target.AppendRaw(chunk)
		length := int64(len(data))
		scanRecords(data, getLastChecksum(header), func(current record) bool {
			length += current.getLength() - int64(len(current))
			return true
		})
		_, openErr := openTestStore(fs, Options{DurableLength: length})
		if openErr != nil || appendErr != nil {
			storagetest.RequireError(t, openErr, storage.ErrCorrupt)
			storagetest.RequireError(t, appendErr, ErrChunkMismatch)
		}
	})
}
