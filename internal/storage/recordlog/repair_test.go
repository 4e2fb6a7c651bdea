package recordlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

// The runbook copies two blocks from another replica, from the block of the error's fileOffset.
func TestCorruptionErrorNamesTheBlockToRepair(t *testing.T) {
	original := disk.NewMemoryFS()
	store := requireStore(t, original, Options{})
	store.putRandomRecords(t, storagetest.NewRandom(0), 200, 200, 200)
	options, content := Options{DurableLength: store.GetLength()}, make([]byte, store.active.content.getSize())
	storagetest.RequireNoError(t, store.active.content.readAt(content, 0))
	zeroBlock := func(index int) []byte {
		damaged := slices.Clone(content)
		clear(damaged[index*disk.BlockSize:][:disk.BlockSize])
		return damaged
	}
	for name, test := range map[string]struct {
		content       []byte
		isTailMissing bool
	}{
		"first block":  {content: zeroBlock(0)},
		"later block":  {content: zeroBlock(1)},
		"short file":   {content: content[:store.active.content.durableSize-disk.BlockSize]},
		"missing tail": {content: content[:store.active.content.durableSize], isTailMissing: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := original.Clone()
			storagetest.RequireNoError(t, fs.Remove(storeName))
			storagetest.WriteFile(t, fs, storeName, test.content)
			if test.isTailMissing {
				storagetest.RequireNoError(t, fs.Remove(storeName+tailSuffix))
			}
			_, err := openTestStore(fs, options)
			storagetest.RequireError(t, err, storage.ErrCorrupt)
			var offset int
			_, suffix, _ := strings.Cut(err.Error(), "fileOffset=")
			if _, scanErr := fmt.Sscanf(suffix, "%d", &offset); scanErr != nil {
				t.Fatalf("err=%v has no fileOffset", err)
			}
			offset -= offset % disk.BlockSize
			storagetest.RequireNoError(t, storage.UseFile(fs, storeName, func(file disk.File) error {
				return disk.WriteAndSync(file, content[offset:min(offset+2*disk.BlockSize, len(content))], int64(offset))
			}))
			requireStore(t, fs, options)
		})
	}
}

// A wrong checksum would make the replica accuse an intact peer.
func TestChecksumIsCorrectOrReportsDamage(t *testing.T) {
	for seed := range 20 {
		fs, random := disk.NewMemoryFS(), storagetest.NewRandom(seed)
		store, checksums := requireStore(t, fs, Options{}), map[int64]uint32{}
		for store.GetLength() < 20*seekInterval {
			checksums[store.GetLength()] = store.lastChecksum
			storagetest.RequireNoError(t, store.Put(storagetest.GenerateBytes(random, 20), storagetest.GenerateBytes(random, 2000)))
		}
		storagetest.RequireNoError(t, store.syncAndWait())
		if seed%2 == 1 {
			store = requireStore(t, fs, Options{DurableLength: store.GetLength()})
		}
		for length := int64(1); length < store.GetLength(); length += 997 { // A peer's length need not be a boundary.
			_, _, err := store.GetChecksum(length)
			storagetest.RequireNoError(t, err)
		}
		blockOffset := random.Int64N(store.GetLength()/disk.BlockSize) * disk.BlockSize
		_, err := store.active.content.file.WriteAt(make([]byte, disk.BlockSize), blockOffset)
		storagetest.RequireNoError(t, err)
		for length, expected := range checksums {
			checksum, _, err := store.GetChecksum(length)
			isNearDamage := max(length-blockOffset, blockOffset-length) < 4*seekInterval
			if (err != nil || checksum != expected) && (!isNearDamage || !errors.Is(err, storage.ErrCorrupt)) {
				t.Fatalf("seed=%d length=%d blockOffset=%d: checksum=%x err=%v, expected %x", seed, length, blockOffset, checksum, err, expected)
			}
		}
	}
}

func TestStoreKeepsFilesThatOnlyShareItsPrefix(t *testing.T) {
	fs := disk.NewMemoryFS()
	store, _ := putBatches(t, fs, storagetest.NewRandom(0))
	store.compactGroups(t, 3)
	storagetest.RequireNoError(t, Quarantine(fs, storeName))
	if names := listFiles(t, fs); slices.ContainsFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".quarantine-1") }) {
		t.Fatalf("files=%q, expected all to be quarantined", names)
	}
	for _, suffix := range []string{".repaired", ".repaired.tail", ".repaired.0000001000", ".bak"} {
		storagetest.WriteFile(t, fs, storeName+suffix, nil)
	}
	expected := listFiles(t, fs)
	storagetest.RequireNoError(t, requireStore(t, fs, Options{}).StartRemoval()())
	if names := listFiles(t, fs); !slices.Equal(names, expected) {
		t.Errorf("files=%q, expected %q", names, expected)
	}
}

func TestRenameSurvivesACrashAtEveryStep(t *testing.T) {
	const newName = "renamed"
	var log modelLog
	original := disk.NewMemoryFS()
	store := requireStore(t, original, Options{SegmentSize: 5000})
	log.putRandomRecords(store, storagetest.NewRandom(0), 200, 0)
	storagetest.WriteFile(t, original, newName+".0000000000-0000001000", nil) // Open would prefer it.
	storagetest.RequireNoError(t, store.syncAndWait())
	for mutationCount, isFinished := 0, false; !isFinished; mutationCount++ {
		for seed := range 8 {
			fs, name := original.Clone(), newName
			fs.HaltAfter(mutationCount)
			isFinished = Rename(fs, storeName, newName) == nil
			storagetest.EndProcess(fs, storagetest.NewRandom(seed), disk.Faults{})
			storagetest.RequireNoError(t, ResumeRename(fs, listFiles(t, fs), storeName, newName))
			if !isFinished && ContainsStore(listFiles(t, fs), storeName) {
				name = storeName
			}
			if _, err := Open(fs, &disk.QueueExecutor{}, name, Options{DurableLength: store.GetLength(), DurableChecksum: &store.lastChecksum}); err != nil {
				t.Fatalf("mutationCount=%d seed=%d: %v", mutationCount, seed, err)
			}
		}
	}
}

func TestRecordLogOfAnUnknownVersionIsNotCorruption(t *testing.T) {
	fs := disk.NewMemoryFS()
	storagetest.WriteFile(t, fs, storeName, storage.EncodeFileHeader(storage.RecordStoreMagic, storage.FormatVersion+1))
	if _, err := openTestStore(fs, Options{DurableLength: 100}); !errors.Is(err, storage.ErrUnsupportedVersion) || errors.Is(err, storage.ErrCorrupt) {
		t.Errorf("error=%v, expected only ErrUnsupportedVersion", err)
	}
}
