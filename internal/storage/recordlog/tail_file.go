package recordlog

import (
	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	tailSuffix     = ".tail"
	tailOffsetSize = 8
)

// A tail file is the atomic file that holds the incomplete last block of a
// bufferedFile. Its payload is the block's offset, followed by the bytes.

// readTail returns a nil block if there is no tail file.
func readTail(fs disk.FS, name string) (block []byte, offset int64, err error) {
	payload, err := storage.ReadAtomicFile(fs, name)
	if len(payload) < tailOffsetSize {
		return nil, 0, storage.IgnoreNotExist(err)
	}
	return payload[tailOffsetSize:], int64(storage.ByteOrder.Uint64(payload)), nil
}

// writeTail durably replaces the tail file, which also syncs the directory. It blocks.
func (f *bufferedFile) writeTail(block []byte, offset int64) error {
	return f.files.changeNames(func() error {
		return storage.WriteAtomicFile(f.files.fs, f.name+tailSuffix, append(storage.ByteOrder.AppendUint64(nil, uint64(offset)), block...))
	})
}
