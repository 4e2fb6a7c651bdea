package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

var errFileChanged = errors.New("another process has removed or changed it")

// watchedFS notices that another process has changed a file that was opened through it. An open file accepts writes even after
// its removal. It is not safe for concurrent use.
type watchedFS struct {
	disk.FS
	path  string
	files map[string]os.FileInfo
}

func (fs *watchedFS) OpenFile(name string) (disk.File, error) {
	if fs.files[name] != nil { // Opening would create a removed file again.
		if _, err := fs.verifyFile(name, os.SameFile); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.OpenFile(name)
	if err != nil {
		return nil, err
	}
	if fs.files[name], err = os.Stat(filepath.Join(fs.path, name)); err != nil {
		return nil, errors.Join(fmt.Errorf("file=%q: %w", name, errFileChanged), err, file.Close())
	}
	return file, nil
}

func (fs *watchedFS) OpenDirectFile(name string) (disk.File, error) { return fs.OpenFile(name) }

func (fs *watchedFS) Remove(name string) error {
	delete(fs.files, name)
	return fs.FS.Remove(name)
}

func (fs *watchedFS) Rename(oldName, newName string) error {
	fs.files[newName] = fs.files[oldName]
	delete(fs.files, oldName)
	return fs.FS.Rename(oldName, newName)
}

// runVerified fails if a file has changed since the last call, or is no longer in the directory after write.
func (fs *watchedFS) runVerified(write backupPass) (addedBytes int64, err error) {
	if err := fs.verifyFiles(func(previous, current os.FileInfo) bool {
		return os.SameFile(previous, current) && previous.Size() == current.Size() && previous.ModTime().Equal(current.ModTime())
	}); err != nil {
		return 0, err
	}
	addedBytes, err = write()
	return addedBytes, cmp.Or(fs.verifyFiles(os.SameFile), err)
}

func (fs *watchedFS) verifyFiles(isUnchanged func(previous, current os.FileInfo) bool) error {
	for name := range fs.files {
		current, err := fs.verifyFile(name, isUnchanged)
		if err != nil {
			return err
		}
		fs.files[name] = current
	}
	return nil
}

func (fs *watchedFS) verifyFile(name string, isUnchanged func(previous, current os.FileInfo) bool) (os.FileInfo, error) {
	current, err := os.Stat(filepath.Join(fs.path, name))
	if errors.Is(err, os.ErrNotExist) || err == nil && !isUnchanged(fs.files[name], current) {
		err = fmt.Errorf("file=%q: %w", name, errFileChanged)
	}
	return current, err
}
