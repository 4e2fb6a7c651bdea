package recordlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// The runbook copies two blocks from another replica, from the block of the error's fileOffset.
func TestCorruptionErrorNamesTheBlockToRepair(t *testing.T) {
	original := disk.NewMemoryFS()
	store := requireStore(t, original, RecordStoreOptions{})
	store.putRandomRecords(t, newRandom(0), 200, 200, 200)
	options, content := RecordStoreOptions{DurableLength: store.GetLength()}, make([]byte, store.log.getSize())
	requireNoError(t, store.log.readAt(content, 0))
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
		"short file":   {content: content[:store.log.durableSize-disk.BlockSize]},
		"missing tail": {content: content[:store.log.durableSize], isTailMissing: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := original.Clone()
			requireNoError(t, fs.Remove(storeName))
			writeFile(t, fs, storeName, test.content)
			if test.isTailMissing {
				requireNoError(t, fs.Remove(storeName+tailSuffix))
			}
			_, err := openTestStore(fs, options)
			requireError(t, err, ErrCorrupt)
			var offset int
			_, suffix, _ := strings.Cut(err.Error(), "fileOffset=")
			if _, scanErr := fmt.Sscanf(suffix, "%d", &offset); scanErr != nil {
				t.Fatalf("err=%v has no fileOffset", err)
			}
			offset -= offset % disk.BlockSize
			requireNoError(t, useFile(fs, storeName, func(file disk.File) error {
				return disk.WriteAndSync(file, content[offset:min(offset+2*disk.BlockSize, len(content))], int64(offset))
			}))
			requireStore(t, fs, options)
		})
	}
}
