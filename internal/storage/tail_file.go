package storage

import (
	"errors"
	"os"
	"sync"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	tailSuffix     = ".tail"
	tailOffsetSize = 8
)

// tailFile is the atomic file that holds the incomplete last block of a
// bufferedFile. Its payload is the block's offset, followed by the bytes.
type tailFile struct {
	fs   disk.FS
	name string

	// mutex keeps a late write from replacing the file of a successor with the same name.
	mutex    sync.Mutex
	isClosed bool
}

// readBlock returns the stored bytes of the block at offset, or nil if the file
// is missing or holds another block.
func (f *tailFile) readBlock(offset int64) ([]byte, error) {
	payload, err := ReadAtomicFile(f.fs, f.name)
	if len(payload) < tailOffsetSize || int64(byteOrder.Uint64(payload)) != offset {
		return nil, ignoreNotExist(err)
	}
	return payload[tailOffsetSize:], nil
}

// writeBlock durably replaces the file, which also syncs the directory. It blocks.
func (f *tailFile) writeBlock(data []byte, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return ErrClosed
	}
	return WriteAtomicFile(f.fs, f.name, append(byteOrder.AppendUint64(nil, uint64(offset)), data...))
}

// stopWrites waits for a writeBlock in progress, and fails later ones.
func (f *tailFile) stopWrites() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

func ignoreNotExist(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
