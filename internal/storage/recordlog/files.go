package recordlog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// generationSuffix names the atomic file that holds the generation of the last complete compaction.
	generationSuffix = ".generation"
	// outputSuffix names the incomplete output of a compaction.
	outputSuffix = ".compacting"
	// segmentSuffixPattern captures the start offset in a segment's name.
	segmentSuffixPattern = `(?:\.([0-9a-f]{10})(?:-[0-9a-f]{10})?)?`
)

// storeSuffixPattern matches only what a Store appends to its name. Open deletes the files that it does not need, and
// any other file may be a quarantined one, or an operator's.
var storeSuffixPattern = regexp.MustCompile(`^(` + segmentSuffixPattern + `(\.tail)?|\.generation|\.compacting)(\.tmp)?$`)

// recordFiles is the files of one Store.
type recordFiles struct {
	fs   disk.FS
	name string

	// mutex keeps late background work from changing the files of a successor with the same name.
	mutex    sync.RWMutex
	isClosed bool
}

// IsStoreFile reports whether fileName belongs to the store storeName.
func IsStoreFile(storeName, fileName string) bool {
	suffix, found := strings.CutPrefix(fileName, storeName)
	return found && storeSuffixPattern.MatchString(suffix)
}

// ContainsStore reports whether any of fileNames belongs to the store storeName.
func ContainsStore(fileNames []string, storeName string) bool {
	return slices.ContainsFunc(fileNames, func(fileName string) bool { return IsStoreFile(storeName, fileName) })
}

// Remove unlinks the files of a store that is not open. They need not exist.
func Remove(fs disk.FS, name string) error {
	files := recordFiles{fs: fs, name: name}
	names, err := files.listNames()
	return errors.Join(err, files.removeFiles(names))
}

func (f *recordFiles) listNames() ([]string, error) {
	names, err := f.fs.List()
	return slices.DeleteFunc(names, func(name string) bool { return !IsStoreFile(f.name, name) }), err
}

func (f *recordFiles) removeFiles(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, storage.IgnoreNotExist(f.fs.Remove(name)))
	}
	return err
}

// getSegmentName names a segment that receives, or has received, appends.
func (f *recordFiles) getSegmentName(startOffset int64) string {
	if startOffset == 0 {
		return f.name
	}
	return fmt.Sprintf("%s.%010x", f.name, startOffset)
}

func (f *recordFiles) getCompactedPrefix(startOffset int64) string {
	return fmt.Sprintf("%s.%010x-", f.name, startOffset)
}

func (f *recordFiles) getCompactedName(startOffset, endOffset int64) string {
	return fmt.Sprintf("%s%010x", f.getCompactedPrefix(startOffset), endOffset)
}

// findCompactedEnd returns the end of the longest compacted segment in names that starts at startOffset, or 0.
func (f *recordFiles) findCompactedEnd(names []string, startOffset int64) (endOffset int64) {
	prefix := f.getCompactedPrefix(startOffset)
	for _, name := range names {
		if suffix, found := strings.CutPrefix(name, prefix); found {
			parsed, _ := strconv.ParseInt(suffix, 16, 64)
			endOffset = max(endOffset, parsed)
		}
	}
	return endOffset
}

// changeNames runs background work that creates, renames or removes files, unless the store is closed.
func (f *recordFiles) changeNames(change func() error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return storage.ErrClosed
	}
	return change()
}

// createFile returns an empty file. It blocks.
func (f *recordFiles) createFile(name string) (file disk.File, err error) {
	err = f.changeNames(func() error {
		if err := storage.IgnoreNotExist(f.fs.Remove(name)); err != nil {
			return err
		}
		file, err = f.fs.OpenFile(name)
		return err
	})
	return file, err
}

// stopChanges waits for the calls of changeNames in progress, and fails later ones.
func (f *recordFiles) stopChanges() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}
