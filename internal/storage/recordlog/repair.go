package recordlog

import (
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

// These functions block, and take stores that are not open.

// renamingSuffix names the empty file that exists while a store's files have two names.
const renamingSuffix = ".renaming"

// Quarantine is storage.QuarantineFiles for all the files of a store.
func Quarantine(fs disk.FS, name string) error {
	names, err := (&recordFiles{fs: fs, name: name}).listNames()
	if err != nil {
		return err
	}
	return storage.QuarantineFiles(fs, names...)
}

// Rename durably replaces the store newName with the store oldName. After a crash and ResumeRename, that store is whole
// under one of the names.
func Rename(fs disk.FS, oldName, newName string) error {
	if err := Remove(fs, newName); err != nil {
		return err
	}
	if err := fs.SyncDirectory(); err != nil {
		return err
	}
	if err := storage.UseFile(fs, oldName+renamingSuffix, disk.File.Sync); err != nil {
		return err
	}
	names, err := fs.List()
	if err != nil {
		return err
	}
	return ResumeRename(fs, names, oldName, newName)
}

// ResumeRename completes an interrupted Rename, if there is one. fileNames lists fs.
func ResumeRename(fs disk.FS, fileNames []string, oldName, newName string) error {
	if !slices.Contains(fileNames, oldName+renamingSuffix) {
		return nil
	}
	err := fs.SyncDirectory()
	for _, name := range fileNames {
		if err == nil && IsStoreFile(oldName, name) {
			err = storage.RenameDurably(fs, name, newName+strings.TrimPrefix(name, oldName))
		}
	}
	if err != nil {
		return err
	}
	return storage.RemoveDurably(fs, oldName+renamingSuffix)
}
