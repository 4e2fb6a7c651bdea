package recordlog

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

const salvagedName = storeName + ".repaired"

// putBatches returns a store with the same records whatever layout is, which decides its segments and compactions.
func putBatches(t *testing.T, fs disk.FS, layout *rand.Rand) (store *testStore, log modelLog) {
	store = requireStore(t, fs, Options{SegmentSize: 20_000 << layout.IntN(6)})
	random := storagetest.NewRandom(0)
	for range 300 {
		log.putRandomRecords(store, random, 10, 0)
		storagetest.RequireNoError(t, store.Put([]byte(DigestKey), []byte("hash")))
		if layout.IntN(200) == 0 {
			store.compactGroups(t, byte(1+layout.IntN(3)))
		}
	}
	storagetest.RequireNoError(t, store.syncAndWait())
	return store, log
}

// findBlock returns the file and the position of a block near offset.
func (s *testStore) findBlock(offset int64) (name string, position int64) {
	segment := s.findSegment(offset)
	points, _ := segment.findRange(offset, 0)
	if points[0].position >= segment.content.durableSize {
		return segment.content.name + tailSuffix, 0
	}
	return segment.content.name, points[0].position / disk.BlockSize * disk.BlockSize
}

func (s *testStore) zeroBlock(t *testing.T, offset int64) {
	name, position := s.findBlock(offset)
	storagetest.RequireNoError(t, storage.UseFile(s.files.fs, name, func(file disk.File) error {
		return disk.WriteAndSync(file, make([]byte, disk.BlockSize), position)
	}))
}

func donateFiles(t *testing.T, source, target disk.FS) {
	for _, name := range listFiles(t, source) {
		data, err := storage.ReadFile(source, name)
		storagetest.RequireNoError(t, err)
		storagetest.WriteFile(t, target, name+DonorSuffix, data)
	}
}

func listFiles(t *testing.T, fs disk.FS) []string {
	names, err := fs.List()
	storagetest.RequireNoError(t, err)
	return names
}

func TestSalvageCombinesDamagedCopiesOfAnyLayout(t *testing.T) {
	for seed := range 40 {
		fs, donorFS, random := disk.NewMemoryFS(), disk.NewMemoryFS(), storagetest.NewRandom(seed)
		store, log := putBatches(t, fs, random)
		donor, _ := putBatches(t, donorFS, random)
		options := Options{DurableLength: store.GetLength(), DurableChecksum: &store.lastChecksum, SegmentSize: 50_000}
		for index := range int64(9) {
			switch offset := index * (store.GetLength() - 1) / 8; random.IntN(4) {
			case 0:
				store.zeroBlock(t, offset)
			case 1:
				fs.FailReadsAt(store.findBlock(offset))
			default:
				donor.zeroBlock(t, offset)
			}
		}
		storagetest.RequireNoError(t, errors.Join(Quarantine(fs, storeName), Quarantine(donorFS, storeName)))
		donateFiles(t, donorFS, fs)
		if err := errors.Join(Salvage(fs, storeName, salvagedName, options), Rename(fs, salvagedName, storeName)); err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
		storagetest.RequireNoError(t, requireStore(t, fs, options).checkGroups(log, 3, 0))
	}
}

func TestSalvageContinuesInsideAGapOfADamagedDonor(t *testing.T) {
	fs, donorFS := disk.NewMemoryFS(), disk.NewMemoryFS()
	store, _ := putBatches(t, fs, storagetest.NewRandom(0))
	donor, _ := putBatches(t, donorFS, storagetest.NewRandom(0))
	donor.compactGroups(t, groupCount)
	donorFS.FlipBit(donor.findSegment(store.GetLength()/2).content.name, 100, 0)
	store.zeroBlock(t, store.GetLength()/2)
	donateFiles(t, donorFS, fs)
	options := Options{DurableLength: store.GetLength(), DurableChecksum: &store.lastChecksum}
	storagetest.RequireNoError(t, errors.Join(Quarantine(fs, storeName), Salvage(fs, storeName, storeName, options)))
	requireStore(t, fs, options)
}

func TestSalvageSkipsDamageThatExceedsItsBuffer(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	expected := store.putRandomRecords(t, storagetest.NewRandom(0), 400, 400, MaxValueSize)
	donateFiles(t, fs, fs)
	fs.FlipBit(storeName+DonorSuffix, 3*salvageReadSize, 0)
	storagetest.WriteFile(t, fs, storeName, make([]byte, 5*salvageReadSize/2))
	options := Options{DurableLength: store.GetLength()}
	storagetest.RequireNoError(t, errors.Join(Quarantine(fs, storeName), Salvage(fs, storeName, storeName, options)))
	requireStore(t, fs, options).requireContent(t, expected)
}

func TestSalvageReportsARecordThatEveryCopyLacks(t *testing.T) {
	fs := disk.NewMemoryFS()
	store, _ := putBatches(t, fs, storagetest.NewRandom(0))
	store.zeroBlock(t, store.GetLength()/2)
	donateFiles(t, fs, fs)
	storagetest.RequireNoError(t, Quarantine(fs, storeName))
	expected := listFiles(t, fs)
	storagetest.RequireError(t, Salvage(fs, storeName, salvagedName, Options{DurableLength: store.GetLength()}), storage.ErrCorrupt)
	if names := listFiles(t, fs); !slices.Equal(names, expected) {
		t.Errorf("files=%q, expected %q", names, expected)
	}
}

func FuzzSalvage(f *testing.F) {
	header := encodeRecordLogHeader()
	intact := appendRecord(slices.Clone(header), getLastChecksum(header), []byte("key"), []byte("value"))
	f.Add(intact, uint16(len(intact)-len(header)))
	f.Add(appendGap(slices.Clone(intact), getLastChecksum(intact), 1000, 1), uint16(500))
	f.Add(intact[1:], uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, length uint16) {
		fs, options := disk.NewMemoryFS(), Options{DurableLength: int64(length)}
		storagetest.WriteFile(t, fs, storeName, data)
		donateFiles(t, fs, fs)
		_, openErr := openTestStore(fs, options)
		if err := Salvage(fs, storeName, salvagedName, options); err != nil && (openErr == nil || !errors.Is(err, storage.ErrCorrupt)) {
			t.Fatalf("error=%v for a file that opens with error=%v", err, openErr)
		}
	})
}
