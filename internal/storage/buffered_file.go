package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// bufferedFile is an append-only file that is written in the background and
// readable at once. Its content is the durable bytes, then writing, then pending.
// Only whole blocks go to file. A sync saves the incomplete last one in tail.
type bufferedFile struct {
	fs        disk.FS
	executor  disk.Executor
	name      string
	file      disk.File
	tail      tailFile
	writeSize int

	durableSize int64 // a multiple of disk.BlockSize
	writing     []byte
	pending     []byte // the owner appends here, and then calls startWrite
	isWriting   bool
	callbacks   []func(error) // wait for the next write
	err         error
}

// loadTail sets the content to the first size bytes, which a sync must have covered.
// It reports whether tail holds their incomplete last block. If not, file does: it
// has format version 1, or a later sync completed the block.
func (f *bufferedFile) loadTail(size int64) (isTailSaved bool, err error) {
	tailSize := int(size % disk.BlockSize)
	offset := size - int64(tailSize)
	block, err := f.tail.readBlock(offset)
	if err != nil {
		return false, err
	}
	if isTailSaved = len(block) >= tailSize; !isTailSaved {
		f.durableSize, block = size, make([]byte, tailSize)
		err = f.readAt(block, offset)
	}
	f.durableSize, f.pending = offset, block[:tailSize]
	return isTailSaved, err
}

func (f *bufferedFile) getBufferedSize() int { return len(f.writing) + len(f.pending) }

func (f *bufferedFile) getSize() int64 { return f.durableSize + int64(f.getBufferedSize()) }

// readAt fills buffer from a range that must lie within getSize.
func (f *bufferedFile) readAt(buffer []byte, offset int64) error {
	if offset < f.durableSize {
		count, err := readFileAt(f.file, buffer[:min(int64(len(buffer)), f.durableSize-offset)], offset)
		if errors.Is(err, io.EOF) {
			return newCorruptionError(f.name, "no data at fileOffset=%d, expected size=%d", offset+int64(count), f.durableSize)
		}
		if err != nil {
			return err
		}
		buffer, offset = buffer[count:], f.durableSize
	}
	start := int(offset - f.durableSize)
	if start < len(f.writing) {
		buffer, start = buffer[copy(buffer, f.writing[start:]):], len(f.writing)
	}
	copy(buffer, f.pending[start-len(f.writing):])
	return nil
}

func (f *bufferedFile) sync(done func(error)) {
	f.callbacks = append(f.callbacks, done)
	f.startWrite()
}

// startWrite submits pending if it has reached writeSize or a sync is waiting.
// Every write is synced, so the kernel never accumulates dirty pages whose
// write-back would delay the WAL.
func (f *bufferedFile) startWrite() {
	wholeSize := len(f.pending) - len(f.pending)%disk.BlockSize
	if f.isWriting || len(f.callbacks) == 0 && (wholeSize < f.writeSize || f.err != nil) {
		return
	}
	lastBlock := f.pending[wholeSize:]
	if f.err == nil {
		f.writing, f.pending = f.pending[:wholeSize], f.writing
		f.pending = append(f.pending, lastBlock...)
	}
	data, offset, previousErr, callbacks := f.writing, f.durableSize, f.err, f.callbacks
	f.isWriting, f.callbacks = true, nil
	f.executor.Submit(func() error {
		if previousErr != nil {
			return previousErr
		}
		if err := writeBulk(f.file, data, offset); err != nil || len(callbacks) == 0 {
			return err
		}
		return f.tail.writeBlock(lastBlock, offset+int64(len(data))) // Also makes a new file's name durable.
	}, func(err error) { f.finishWrite(callbacks, err) })
}

func (f *bufferedFile) finishWrite(callbacks []func(error), err error) {
	if f.recordError(err); f.err == nil {
		f.durableSize += int64(len(f.writing))
		// Release a buffer that an earlier backlog enlarged.
		if cap(f.writing) > 4*max(len(f.writing), f.writeSize/2) {
			f.writing = nil
		}
		f.writing = f.writing[:0]
	}
	for _, done := range callbacks {
		done(f.err)
	}
	f.isWriting = false
	f.startWrite()
}

func (f *bufferedFile) recordError(err error) {
	if f.err == nil && err != nil {
		f.err = fmt.Errorf("file %q: %w", f.name, err)
	}
}
