package recordlog

import (
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

func copyChunk(source, target *testStore, chunkSize int) (result error) {
	source.ReadRaw(target.GetLength(), target.lastChecksum, chunkSize, func(chunk []byte, err error) {
		if result = err; err == nil {
			result = target.AppendRaw(chunk)
		}
	})
	source.executor.Drain()
	return result
}

func copyRecords(source, target *testStore, chunkSize int) (err error) {
	for err == nil && target.GetLength() < source.GetLength() {
		err = copyChunk(source, target, chunkSize)
	}
	return err
}

func TestCatchUpProducesAnIdenticalLog(t *testing.T) {
	source := requireStore(t, disk.NewMemoryFS(), Options{})
	expected := source.putRandomRecords(t, storagetest.NewRandom(0), 1000, 50, 900)
	for _, chunkSize := range []int{1, 1000, 1 << 20} {
		target := requireStore(t, disk.NewMemoryFS(), Options{HashKey: [2]uint64{1, 2}})
		target.putRandomRecords(t, storagetest.NewRandom(0), 100, 50, 900) // The same first puts.
		for range 2 {
			sourceChecksum, _, err := source.GetChecksum(target.GetLength())
			storagetest.RequireNoError(t, err)
			if checksum, _, _ := target.GetChecksum(target.GetLength()); checksum != sourceChecksum {
				t.Fatalf("length=%d: checksum=%x, expected %x", target.GetLength(), checksum, sourceChecksum)
			}
			storagetest.RequireNoError(t, copyRecords(source, target, chunkSize))
		}
		target.requireContent(t, expected)
	}
}

func TestCatchUpRejectsADivergedPrefix(t *testing.T) {
	source := requireStore(t, disk.NewMemoryFS(), Options{})
	target := requireStore(t, disk.NewMemoryFS(), Options{})
	storagetest.RequireNoError(t, source.Put([]byte("key"), []byte("a")))
	storagetest.RequireNoError(t, target.Put([]byte("key"), []byte("b")))
	source.putRandomRecords(t, storagetest.NewRandom(0), 20, 10, 20)
	target.putRandomRecords(t, storagetest.NewRandom(0), 10, 10, 20)
	length := target.GetLength()
	storagetest.RequireError(t, copyRecords(source, target, 1000), ErrChunkMismatch)
	if target.GetLength() != length {
		t.Fatalf("length=%d after a rejected chunk, expected %d", target.GetLength(), length)
	}
}

// Each chunk costs a round trip and a read, during which a shard may be unable to commit.
func TestChunkCountDoesNotDependOnSegmentSize(t *testing.T) {
	countChunks := func(segmentSize int64, chunkSize int) (chunkCount int) {
		source, target := requireStore(t, disk.NewMemoryFS(), Options{SegmentSize: segmentSize}), requireStore(t, disk.NewMemoryFS(), Options{})
		source.putRandomRecords(t, storagetest.NewRandom(0), 300, 50, 900)
		for ; target.GetLength() < source.GetLength(); chunkCount++ {
			storagetest.RequireNoError(t, copyChunk(source, target, chunkSize))
		}
		if target.lastChecksum != source.lastChecksum {
			t.Errorf("segmentSize=%d chunkSize=%d: checksum=%x, expected %x", segmentSize, chunkSize, target.lastChecksum, source.lastChecksum)
		}
		return chunkCount
	}
	for _, chunkSize := range []int{1, 3600, 20_000, 1 << 20} {
		expected := countChunks(1<<30, chunkSize)
		for _, segmentSize := range []int64{500, 10_000} {
			if chunkCount := countChunks(segmentSize, chunkSize); chunkCount != expected {
				t.Errorf("segmentSize=%d chunkSize=%d: chunkCount=%d, expected %d", segmentSize, chunkSize, chunkCount, expected)
			}
		}
	}
}
