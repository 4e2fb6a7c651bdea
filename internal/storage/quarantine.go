package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/storage/disk"
)

// QuarantineInfix follows the former name of a file that a repair has set aside. Its intact parts may be the only
// copy of acknowledged data, so the owner deletes it only once the replacement is durable.
const QuarantineInfix = ".quarantine"

// findQuarantineSuffix returns a suffix with which none of names replaces a file that an earlier repair has set aside.
func findQuarantineSuffix(existingNames []string, names ...string) string {
	for number := 1; ; number++ {
		suffix := fmt.Sprintf("%s-%d", QuarantineInfix, number)
		if !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(existingNames, name+suffix) }) {
			return suffix
		}
	}
}

// QuarantineFiles durably appends one suffix to those of names that exist. It blocks.
func QuarantineFiles(fs disk.FS, names ...string) error {
	existingNames, err := fs.List()
	suffix := findQuarantineSuffix(existingNames, names...)
	for _, name := range names {
		if err == nil && slices.Contains(existingNames, name) {
			err = RenameDurably(fs, name, name+suffix)
		}
	}
	return err
}

// CopyToQuarantine durably copies name to a quarantined file, unless a start that failed later has left such a copy. It blocks.
func CopyToQuarantine(fs disk.FS, name string) error {
	data, err := ReadFile(fs, name)
	if err != nil {
		return err
	}
	names, err := fs.List()
	if err != nil {
		return err
	}
	for _, existingName := range names {
		if !strings.HasPrefix(existingName, name+QuarantineInfix) {
			continue
		}
		if copied, err := ReadFile(fs, existingName); err == nil && bytes.Equal(copied, data) {
			return fs.SyncDirectory()
		}
	}
	return ReplaceFile(fs, name+findQuarantineSuffix(names, name), "copy"+TemporarySuffix, func(file disk.File) error { return WriteBulk(file, data, 0) })
}

// RemoveQuarantinedFiles deletes the quarantined files whose names start with prefix. It blocks.
func RemoveQuarantinedFiles(fs disk.FS, prefix string) error {
	names, err := fs.List()
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, prefix) && strings.Contains(name, QuarantineInfix) {
			err = IgnoreNotExist(fs.Remove(name))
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
	const name = "probe" + TemporarySuffix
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
