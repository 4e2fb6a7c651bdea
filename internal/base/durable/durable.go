// Package durable changes directories so that a power loss cannot undo a change that has succeeded.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncPath syncs the file or the directory at path.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory is os.MkdirAll with every new directory entry synced.
func CreateDirectory(path string, mode os.FileMode) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// RemoveFile succeeds for a missing file too, whose removal an interrupted process may have left unsynced.
func RemoveFile(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return SyncPath(filepath.Dir(path))
}
