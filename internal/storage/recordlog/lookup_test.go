package recordlog

import (
	"strconv"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
	"github.com/escrowd/escrowd/internal/testing/storagetest"
)

// The log has several segments, and each exceeds the cache. Keys differ only by a leading control character.
func TestLookupsFollowTheLogThroughTheCache(t *testing.T) {
	random, expected := storagetest.NewRandom(1), map[string][]byte{}
	store := requireStore(t, disk.NewMemoryFS(), Options{WriteSize: disk.BlockSize, SegmentSize: 2 * cachedRangeCount * seekInterval})
	for range 10_000 {
		id := strconv.Itoa(random.IntN(1000))
		for _, prefix := range []string{"", "\x00", "\x01", "\x1f", " "} {
			key := prefix + id
			if !store.IsCached(key) {
				t.Fatalf("key=%q is not cached", key)
			}
			if storagetest.RequireNoError(t, store.checkKey(key, expected)); random.IntN(4) == 0 {
				expected[key] = storagetest.GenerateBytes(random, 300)
				storagetest.RequireNoError(t, store.Put([]byte(key), expected[key]))
			}
		}
		store.executor.Drain()
	}
}

func TestGetAfterIsCachedReadsNoFile(t *testing.T) {
	fs := disk.NewMemoryFS()
	store := requireStore(t, fs, Options{})
	expected := store.putRandomRecords(t, storagetest.NewRandom(1), 2, 1, 10)
	storagetest.RequireNoError(t, store.Put([]byte("padding"), make([]byte, 2*seekInterval)))
	storagetest.RequireNoError(t, store.Put([]byte("unread"), make([]byte, 2*seekInterval)))
	storagetest.RequireNoError(t, store.syncAndWait())
	store.IsCached("0")
	fs.SetFaults(disk.Faults{FailRead: true})
	storagetest.RequireNoError(t, store.checkKey("0", expected))
	if _, _, err := store.Get("unread"); err == nil {
		t.Error("a record that is not in the cache was returned without a read")
	}
}
