package node

import (
	"errors"
	"os"
	"time"

	"github.com/escrowd/escrowd/internal/storage"
	"github.com/escrowd/escrowd/internal/storage/disk"
)

const (
	// lastWriteName is the file that keeps the disk's age across starts, each of which rewrites files. It exists until
	// every replica is proven.
	lastWriteName          = "last-write"
	lastWriteCheckInterval = time.Second
)

// loadLastWriteTime returns the time of the last write before the starts that have not recovered, or zero for an empty
// directory. The age is only shown to the operator, and opening the engine reports a disk that fails.
func loadLastWriteTime(fs disk.FS, directory string) (writtenAt time.Time) {
	if saved, err := storage.ReadAtomicFile(fs, lastWriteName); err == nil && writtenAt.UnmarshalText(saved) == nil {
		return writtenAt
	}
	if writtenAt = findLastWriteTime(directory); !writtenAt.IsZero() {
		_ = storage.WriteAtomicFile(fs, lastWriteName, []byte(writtenAt.Format(time.RFC3339Nano)))
	}
	return writtenAt
}

// findLastWriteTime returns the latest modification time of the files in directory, or zero if it has none.
func findLastWriteTime(directory string) (latest time.Time) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	}
	return latest
}

// removeLastWriteFile waits until every replica is proven, or the node stops.
func (node *Node) removeLastWriteFile() {
	isRecovering := true
	for isRecovering && node.runOnLoop(func() {
		isRecovering = node.hasUnprovenReplica()
		if !isRecovering {
			node.executor.Submit(func() error { return node.directory.Remove(lastWriteName) }, func(err error) {
				if err != nil && !errors.Is(err, os.ErrNotExist) {
					node.config.Logger.Warn("cannot remove the saved age of the disk", "error", err)
				}
			})
		}
	}) {
		time.Sleep(lastWriteCheckInterval)
	}
}
