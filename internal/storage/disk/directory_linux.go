package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// directFlags has O_DSYNC because gVisor ignores RWF_DSYNC, its per-write equivalent.
const directFlags = syscall.O_DIRECT | syscall.O_DSYNC

// getDirectAlignment returns the alignment that O_DIRECT needs, or 0 if the kernel does not report it.
func getDirectAlignment(path string) uint32 {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &info) != nil {
		return 0
	}
	return max(info.Dio_mem_align, info.Dio_offset_align)
}

// Sync replaces fsync with fdatasync, which needs no journal commit when a
// write changed neither the file's size nor its extents.
func (f osFile) Sync() error {
	return f.runWithDescriptor("fdatasync", func(descriptor uintptr) (err error) {
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			err = syscall.Fdatasync(int(descriptor))
		}
		return err
	})
}

// runWithDescriptor keeps the descriptor valid during a concurrent Close.
func (f osFile) runWithDescriptor(operation string, call func(descriptor uintptr) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = connection.Control(func(descriptor uintptr) { callErr = call(descriptor) })
	if err = errors.Join(err, callErr); err != nil {
		return &os.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}

// IsCached reports whether the byte at offset can be read without waiting for the disk.
func IsCached(file File, offset int64) bool {
	realFile, isReal := file.(osFile)
	return isReal && realFile.runWithDescriptor("read", func(descriptor uintptr) error {
		_, err := unix.Preadv2(int(descriptor), [][]byte{{0}}, offset, unix.RWF_NOWAIT)
		return err
	}) == nil
}

func (f osFile) tryRead(buffer []byte, offset int64) (isFilled, wouldBlock bool) {
	_ = f.runWithDescriptor("read", func(descriptor uintptr) error { // The caller's read reports any error.
		count, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
		isFilled, wouldBlock = err == nil && count == len(buffer), errors.Is(err, unix.EAGAIN) || err == nil && count < len(buffer)
		return nil
	})
	return isFilled, wouldBlock
}
