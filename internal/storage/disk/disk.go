// Package disk abstracts a node's data directory and its blocking I/O, so that
// the same storage code runs on the operating system and in the simulator.
package disk

import (
	"io"
	"unsafe"
)

// BlockSize is the alignment that a file from FS.OpenDirectFile requires.
const BlockSize = 4096

// FS is one flat directory. Creating, renaming or removing a file is durable
// only after SyncDirectory. Implementations are safe for concurrent use.
type FS interface {
	// OpenFile opens name for reading and writing, and creates it if missing.
	OpenFile(name string) (File, error)
	// OpenDirectFile is OpenFile without the page cache, where the file system
	// supports that. Offsets and lengths must be multiples of BlockSize, and
	// buffers must come from AllocateBlocks.
	OpenDirectFile(name string) (File, error)
	// Remove unlinks name. Open handles remain usable.
	Remove(name string) error
	// Rename atomically replaces newName with oldName.
	Rename(oldName, newName string) error
	// List returns the file names in ascending order.
	List() ([]string, error)
	SyncDirectory() error
	GetFileTimes(name string) (FileTimes, error)
	// MeasureSpace returns the size of the file system, and the part that this process can still write.
	MeasureSpace() (sizeBytes, availableBytes uint64, err error)
}

// File is an open file. A write or truncation is durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync is fdatasync. After a failure, the unsynced writes may stay readable
	// and yet never reach the disk, even if a later Sync succeeds.
	Sync() error
	Truncate(size int64) error
	GetSize() (int64, error)
}

// WriteAndSync is WriteAt followed by Sync.
func WriteAndSync(file File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	if realFile, isReal := file.(osFile); isReal && realFile.isSynchronous {
		return nil
	}
	return file.Sync()
}

// TryRead fills buffer from offset if that is known not to wait for the disk, and reports whether it is known to wait.
// It may overwrite buffer in any case.
func TryRead(file File, buffer []byte, offset int64) (isFilled, wouldBlock bool) {
	if reader, canTry := file.(interface {
		tryRead([]byte, int64) (bool, bool)
	}); canTry {
		return reader.tryRead(buffer, offset)
	}
	return false, false
}

// Executor runs blocking work on behalf of an event loop.
type Executor interface {
	// Submit runs work off the loop, concurrently with other work and in any
	// order. It then runs done on the loop, never from within Submit.
	Submit(work func() error, done func(error))
}

// RoundUpToBlock returns the least multiple of BlockSize that is at least size.
func RoundUpToBlock(size int) int {
	return (size + BlockSize - 1) / BlockSize * BlockSize
}

// AllocateBlocks returns a zeroed buffer of at least size bytes whose address
// and length are multiples of BlockSize.
func AllocateBlocks(size int) []byte {
	size = RoundUpToBlock(size)
	buffer := make([]byte, size+BlockSize)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[padding : padding+size : padding+size]
}
