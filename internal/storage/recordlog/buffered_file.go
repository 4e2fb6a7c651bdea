package recordlog

import (
	"errors"
	"fmt"
	"io"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// bufferedFile is an append-only file that is written in the background and
// readable at once. Its content is the durable bytes, then writing, then pending.
// Only whole blocks go to file. A sync saves the incomplete last one in the tail file.
type bufferedFile struct {
	files     *recordFiles
	executor  disk.Executor
	name      string
	file      disk.File // nil until the first write has created it
	writeSize int

	durableSize int64 // a multiple of disk.BlockSize, if the file is appended to
	writing     []byte
	pending     []byte // the owner appends here, and then calls startWrite
	isWriting   bool
	callbacks   []func(error) // wait for the next write
	err         error
}

// open sets the content to at least what the last sync covered.
func (f *bufferedFile) open(tailName string) (err error) {
	if f.file, err = f.files.fs.OpenFile(f.name); err != nil {
		return err
	}
	if f.durableSize, err = f.file.GetSize(); err != nil {
		return err
	}
	block, offset, err := readTail(f.files.fs, tailName)
	if block != nil && offset <= f.durableSize {
		f.durableSize, f.pending = offset, block
	}
	return err
}

// truncate prepares an opened file for appends after its first size bytes. Their incomplete last block is copied to
// the tail file if only file has it: that is of format version 1, or a later sync completed the block.
func (f *bufferedFile) truncate(size int64) error {
	block := make([]byte, size%disk.BlockSize)
	offset := size - int64(len(block))
	if err := f.readAt(block, offset); err != nil {
		return err
	}
	if offset < f.durableSize {
		if err := f.writeTail(block, offset); err != nil {
			return err
		}
	}
	f.durableSize, f.pending = offset, block
	fileSize, err := f.file.GetSize()
	if err != nil {
		return err
	}
	// The incomplete block stays, so that a build of format version 1 reports the
	// directory's version instead of discarding a log that it finds too short.
	return f.file.Truncate(min(fileSize, offset+disk.BlockSize))
}

// captureRange returns a copy that ends at end, and can be read from start on, off the event loop.
func (f *bufferedFile) captureRange(start, end int64) bufferedFile {
	captured := bufferedFile{name: f.name, file: f.file, durableSize: min(end, max(start, f.durableSize))}
	if end > captured.durableSize {
		captured.pending = make([]byte, end-captured.durableSize)
		_ = f.readAt(captured.pending, captured.durableSize) // Reads only memory.
	}
	return captured
}

// tryReadAt reports whether it has filled buffer, and whether readAt would return that short range without waiting for the disk.
func (f *bufferedFile) tryReadAt(buffer []byte, offset int64) (isFilled, isCached bool) {
	if offset >= f.durableSize {
		return false, true
	}
	durablePart := buffer[:min(int64(len(buffer)), f.durableSize-offset)]
	isFilled, wouldBlock := disk.TryRead(f.file, durablePart, offset)
	return isFilled && len(durablePart) == len(buffer), !wouldBlock
}

func (f *bufferedFile) getBufferedSize() int { return len(f.writing) + len(f.pending) }

func (f *bufferedFile) getSize() int64 { return f.durableSize + int64(f.getBufferedSize()) }

// readAt fills buffer from a range that must lie within getSize.
func (f *bufferedFile) readAt(buffer []byte, offset int64) error {
	if offset < f.durableSize {
		count, err := storage.ReadFileAt(f.file, buffer[:min(int64(len(buffer)), f.durableSize-offset)], offset)
		if errors.Is(err, io.EOF) {
			return storage.NewCorruptionError(f.name, "no data at fileOffset=%d, expected size=%d", offset+int64(count), f.durableSize)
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
	file := f.file
	f.executor.Submit(func() (err error) {
		if previousErr != nil {
			return previousErr
		}
		if file == nil {
			if file, err = f.files.createFile(f.name); err != nil {
				return err
			}
		}
		if err := storage.WriteBulk(file, data, offset); err != nil || len(callbacks) == 0 {
			return err
		}
		return f.writeTail(lastBlock, offset+int64(len(data))) // Also makes a new file's name durable.
	}, func(err error) {
		if f.file == nil && file != nil && errors.Is(f.err, storage.ErrClosed) {
			file.Close()
		}
		f.file = file
		f.finishWrite(callbacks, err)
	})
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
