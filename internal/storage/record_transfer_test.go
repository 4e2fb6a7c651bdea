package storage

import (
	"errors"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

func copyRecords(source, target *testStore, chunkSize int) error {
	for target.GetLength() < source.GetLength() {
		chunk, err := source.ReadRaw(target.GetLength(), chunkSize)
		if err != nil {
			return err
		}
		if err := target.AppendRaw(chunk); err != nil {
			return err
		}
	}
	return nil
}

func TestCatchUpProducesAnIdenticalLog(t *testing.T) {
	source := requireStore(t, disk.NewMemoryFS(), RecordStoreOptions{})
	expected := source.putRandomRecords(t, newRandom(0), 1000, 50, 900)
	for _, chunkSize := range []int{1, 1000, 1 << 20} {
		target := requireStore(t, disk.NewMemoryFS(), RecordStoreOptions{HashKey: [2]uint64{1, 2}})
		target.putRandomRecords(t, newRandom(0), 100, 50, 900) // The same first puts.
		for range 2 {
			sourceChecksum, err := source.GetChecksum(target.GetLength())
			requireNoError(t, err)
			if checksum, _ := target.GetChecksum(target.GetLength()); checksum != sourceChecksum {
				t.Fatalf("length=%d: checksum=%x, expected %x", target.GetLength(), checksum, sourceChecksum)
			}
			requireNoError(t, copyRecords(source, target, chunkSize))
		}
		target.requireContent(t, expected)
	}
}

func TestCatchUpRejectsADivergedPrefix(t *testing.T) {
	source := requireStore(t, disk.NewMemoryFS(), RecordStoreOptions{})
	target := requireStore(t, disk.NewMemoryFS(), RecordStoreOptions{})
	requireNoError(t, source.Put([]byte("key"), []byte("a")))
	requireNoError(t, target.Put([]byte("key"), []byte("b")))
	source.putRandomRecords(t, newRandom(0), 20, 10, 20)
	target.putRandomRecords(t, newRandom(0), 10, 10, 20)
	length := target.GetLength()
	requireError(t, copyRecords(source, target, 1000), ErrChunkMismatch)
	if target.GetLength() != length {
		t.Fatalf("length=%d after a rejected chunk, expected %d", target.GetLength(), length)
	}
}

// A wrong checksum would make the replica accuse an intact peer.
func TestChecksumIsCorrectOrReportsDamage(t *testing.T) {
	for seed := range 20 {
		fs, random := disk.NewMemoryFS(), newRandom(seed)
		store, checksums := requireStore(t, fs, RecordStoreOptions{}), map[int64]uint32{}
		for store.GetLength() < 5*boundaryInterval {
			checksums[store.GetLength()] = store.lastChecksum
			requireNoError(t, store.Put(generateBytes(random, 20), generateBytes(random, 2000)))
		}
		requireNoError(t, store.syncAndWait())
		if seed%2 == 1 {
			store = requireStore(t, fs, RecordStoreOptions{DurableLength: store.GetLength()})
		}
		for length := int64(1); length < store.GetLength(); length += 997 { // A peer's length need not be a boundary.
			_, err := store.GetChecksum(length)
			requireNoError(t, err)
		}
		blockOffset := random.Int64N(store.GetLength()/disk.BlockSize) * disk.BlockSize
		_, err := store.log.file.WriteAt(make([]byte, disk.BlockSize), blockOffset)
		requireNoError(t, err)
		for length, expected := range checksums {
			checksum, err := store.GetChecksum(length)
			isNearDamage := max(length-blockOffset, blockOffset-length) < 2*boundaryInterval
			if (err != nil || checksum != expected) && (!isNearDamage || !errors.Is(err, ErrCorrupt)) {
				t.Fatalf("seed=%d length=%d blockOffset=%d: checksum=%x err=%v, expected %x", seed, length, blockOffset, checksum, err, expected)
			}
		}
	}
}
