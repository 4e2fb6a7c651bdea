package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// QuarantineInfix follows the former name of a file that a repair has set aside. Its intact parts may be the only
// copy of acknowledged data, so the owner deletes it only once the replacement is durable.
const QuarantineInfix = ".quarantine"

// findQuarantineName never returns the name of a file that an earlier repair has set aside.
func findQuarantineName(existingNames []string, name string) string {
	for number := 1; ; number++ {
		if candidate := fmt.Sprintf("%s%s-%d", name, QuarantineInfix, number); !slices.Contains(existingNames, candidate) {
			return candidate
		}
	}
}

// QuarantineFile durably renames name, if it exists. It blocks.
func QuarantineFile(fs disk.FS, name string) error {
	names, err := fs.List()
	if !slices.Contains(names, name) {
		return err
	}
	return renameDurably(fs, name, findQuarantineName(names, name))
}

// QuarantineRecordStore is QuarantineFile for the files of a store that is not open.
func QuarantineRecordStore(fs disk.FS, name string) error {
	if err := QuarantineFile(fs, name+tailSuffix); err != nil {
		return err
	}
	return QuarantineFile(fs, name)
}

// RenameRecordStore durably replaces the files of a store with those of another. Neither may be open. After a crash,
// the store oldName is whole under one of the names.
func RenameRecordStore(fs disk.FS, oldName, newName string) error {
	tail, err := ReadAtomicFile(fs, oldName+tailSuffix)
	if err == nil {
		err = WriteAtomicFile(fs, newName+tailSuffix, tail)
	}
	if ignoreNotExist(err) != nil {
		return err
	}
	if err := renameDurably(fs, oldName, newName); err != nil {
		return err
	}
	return RemoveRecordStore(fs, oldName)
}

func copyToQuarantine(fs disk.FS, name string) error {
	data, err := readFile(fs, name)
	if err != nil {
		return err
	}
	names, err := fs.List()
	if err != nil {
		return err
	}
	return replaceFile(fs, findQuarantineName(names, name), "copy"+temporarySuffix, func(file disk.File) error { return writeBulk(file, data, 0) })
}

// CopyToQuarantine preserves the replayed records, for a caller that could not use all of them. It blocks, and must
// directly follow OpenWAL.
func (w *WAL) CopyToQuarantine() error {
	for _, replayed := range w.segments[:len(w.segments)-1] {
		if err := copyToQuarantine(w.fs, formatSegmentName(replayed.number)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveQuarantinedFiles deletes the quarantined files whose names start with prefix. It blocks.
func RemoveQuarantinedFiles(fs disk.FS, prefix string) error {
	names, err := fs.List()
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, prefix) && strings.Contains(name, QuarantineInfix) {
			err = ignoreNotExist(fs.Remove(name))
		}
	}
	if err != nil {
		return err
	}
	return fs.SyncDirectory()
}

// CheckReadable writes a block and reads it back. That tells a damaged sector from a disk whose reads all fail, on
// which a repair would set intact files aside. It blocks.
func CheckReadable(fs disk.FS) error {
	const name = "probe" + temporarySuffix
	file, err := fs.OpenDirectFile(name)
	if err != nil {
		return err
	}
	block := disk.AllocateBlocks(disk.BlockSize)
	if err = disk.WriteAndSync(file, block, 0); err == nil {
		_, err = file.ReadAt(block, 0)
	}
	return errors.Join(err, file.Close(), fs.Remove(name))
}
