package storage

import (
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
