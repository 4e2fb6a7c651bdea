package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/escrowd/escrowd/internal/base/durable"
)

// ErrLocked reports that the directory is already open.
var ErrLocked = errors.New("locked by another process")

// Directory is an FS on the operating system's file system.
type Directory struct {
	path   string
	handle *os.File
	writer *asyncWriter
}

// OpenDirectory creates path if missing and locks it until Close or process
// exit. It returns ErrLocked if the lock is held.
func OpenDirectory(path string) (*Directory, error) { return openDirectory(path, lockFile) }

// OpenLockedDirectory is OpenDirectory for a caller that holds the lock through a descriptor of its own.
func OpenLockedDirectory(path string) (*Directory, error) {
	return openDirectory(path, func(*os.File) error { return nil })
}

func openDirectory(path string, lock func(*os.File) error) (*Directory, error) {
	path = filepath.Clean(path)
	if err := durable.CreateDirectory(path, 0o700); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	// A lock on the directory itself cannot be lost by deleting a lock file.
	if err = lock(handle); err == nil {
		err = syncExistingFiles(path)
	}
	if err != nil {
		handle.Close()
		return nil, fmt.Errorf("data directory %q: %w", path, err)
	}
	return &Directory{path: path, handle: handle, writer: newAsyncWriter()}, nil
}

// syncExistingFiles makes a copied directory durable, which cp, tar and rsync do not.
func syncExistingFiles(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() {
			err = syncIfReadable(filepath.Join(path, entry.Name()))
		}
	}
	_ = syncIfReadable(filepath.Dir(path)) // It may be on another file system, which is read-only.
	return errors.Join(err, syncIfReadable(path))
}

// syncIfReadable skips other programs' files that this process cannot open.
func syncIfReadable(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func lockFile(file *os.File) error {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Close releases the lock. All work that uses the directory must have finished.
func (d *Directory) Close() error { return errors.Join(d.writer.close(), d.handle.Close()) }

// OpenFile implements FS.
func (d *Directory) OpenFile(name string) (File, error) { return d.openWithFlags(name, 0) }

// OpenDirectFile implements FS.
func (d *Directory) OpenDirectFile(name string) (File, error) {
	return d.openAlignedFile(name, BlockSize)
}

// openAlignedFile bypasses the page cache if the file accepts direct I/O that is aligned to alignment bytes.
func (d *Directory) openAlignedFile(name string, alignment uint32) (File, error) {
	file, err := d.openWithFlags(name, directFlags)
	if errors.Is(err, syscall.EINVAL) { // The file system does not support O_DIRECT.
		return d.OpenFile(name)
	}
	if err == nil && getDirectAlignment(filepath.Join(d.path, name)) > alignment {
		if err := file.Close(); err != nil {
			return nil, err
		}
		return d.OpenFile(name)
	}
	return file, err
}

func (d *Directory) openWithFlags(name string, flags int) (File, error) {
	file, err := waitForDescriptor(func() (*os.File, error) {
		return os.OpenFile(filepath.Join(d.path, name), os.O_RDWR|os.O_CREATE|flags, 0o600)
	})
	if err != nil {
		return nil, err
	}
	if flags == 0 {
		return osFile{File: file}, nil
	}
	return osFile{File: file, isSynchronous: true, writer: d.writer}, nil
}

// Remove implements FS.
func (d *Directory) Remove(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// Rename implements FS.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(d.path, oldName), filepath.Join(d.path, newName))
}

// List implements FS. It omits subdirectories, such as a mount's lost+found.
func (d *Directory) List() ([]string, error) {
	entries, err := waitForDescriptor(func() ([]os.DirEntry, error) { return os.ReadDir(d.path) })
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory() error { return d.handle.Sync() }

// MeasureSpace implements FS.
func (d *Directory) MeasureSpace() (sizeBytes, availableBytes uint64, err error) {
	var info syscall.Statfs_t
	err = os.NewSyscallError("statfs", syscall.Statfs(d.path, &info))
	sizeBytes, availableBytes = convertSpaceToBytes(&info)
	return sizeBytes, availableBytes, err
}

func convertSpaceToBytes(info *syscall.Statfs_t) (sizeBytes, availableBytes uint64) {
	return info.Blocks * getCountUnit(info), info.Bavail * getCountUnit(info)
}

type osFile struct {
	*os.File
	// isSynchronous reports that the file has directFlags, so that every write syncs itself.
	isSynchronous bool
	// writer is nil unless isSynchronous is set.
	writer *asyncWriter
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
