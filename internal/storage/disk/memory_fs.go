package disk

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
)

// ErrHalted is the result of every operation after MemoryFS.HaltAfter has taken
// effect, and of a handle opened before MemoryFS.Crash or MemoryFS.Restart.
var ErrHalted = errors.New("simulated process has halted")

// Faults selects the failures that a MemoryFS injects.
type Faults struct {
	// DiskFull fails file creation, and writes that extend a file, with ENOSPC.
	// The part of such a write that fits in the file is applied.
	DiskFull bool
	// SizeBytes, unless it is 0, is the size that MeasureSpace reports. It fails no write.
	SizeBytes uint64
	// FailRead fails ReadAt with EIO.
	FailRead bool
	// FailSync fails Sync and SyncDirectory with EIO. As on Linux, the writes of
	// a failed Sync stay readable, but no later Sync makes them durable.
	FailSync bool
	// IgnoreSync makes File.Sync succeed without effect: a missing fsync.
	IgnoreSync bool
}

// MemoryFS is a deterministic in-memory FS that tracks what is durable.
type MemoryFS struct {
	mutex           sync.Mutex
	files           map[string]*inode
	durableFiles    map[string]*inode
	unsyncedChanges []directoryChange
	faults          Faults
	generation      int // incremented to invalidate open handles
	isHaltScheduled bool
	mutationsToHalt int
}

// directoryChange is a creation (no oldName), removal (no newName) or rename.
type directoryChange struct {
	oldName, newName string
	inode            *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	if c.oldName != "" && files[c.oldName] != c.inode {
		return // The change that created oldName was lost.
	}
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.inode
	}
}

// NewMemoryFS returns an empty directory.
func NewMemoryFS() *MemoryFS {
	return &MemoryFS{files: map[string]*inode{}, durableFiles: map[string]*inode{}}
}

// SetFaults replaces the injected faults. They outlast Crash and Restart.
func (fs *MemoryFS) SetFaults(faults Faults) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.faults = faults
}

// HaltAfter lets mutationCount more writes, syncs, truncations or directory
// changes succeed, and then fails every operation with ErrHalted until Crash or
// Restart. It puts a crash inside one work function, for example between a
// write and its sync.
func (fs *MemoryFS) HaltAfter(mutationCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.isHaltScheduled, fs.mutationsToHalt = true, mutationCount
}

// Restart simulates a killed process: open handles become invalid, and unsynced
// changes stay readable and unsynced.
func (fs *MemoryFS) Restart() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.generation++
	fs.isHaltScheduled = false
}

// Crash simulates a power loss. In addition to the effects of Restart, each
// unsynced directory change is kept or lost, each unsynced sector is kept, lost
// or torn, and a block that has an unsynced sector may be garbled as a whole.
func (fs *MemoryFS) Crash(random *rand.Rand) {
	fs.Restart()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, change := range fs.unsyncedChanges {
		if random.IntN(2) == 0 {
			change.applyTo(fs.durableFiles)
		}
	}
	fs.unsyncedChanges = nil
	fs.files = maps.Clone(fs.durableFiles)
	for _, name := range fs.getSortedNames() {
		fs.files[name].crash(random)
	}
}

// Clone returns a fully durable copy of the readable state, like a backup. The
// copies share sectors, so it costs about 3% of the files' size.
func (fs *MemoryFS) Clone() *MemoryFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	clone := NewMemoryFS()
	for name, original := range fs.files {
		clone.files[name] = &inode{current: original.current.clone(), durable: original.current.clone()}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// CloneSynced returns a copy without any unsynced change.
func (fs *MemoryFS) CloneSynced() *MemoryFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	clone := NewMemoryFS()
	for name, original := range fs.durableFiles {
		clone.files[name] = &inode{current: original.durable.clone(), durable: original.durable.clone()}
	}
	clone.durableFiles = maps.Clone(clone.files)
	return clone
}

// CloneTorn is CloneSynced with what Crash may leave of each file's unsynced writes.
func (fs *MemoryFS) CloneTorn(random *rand.Rand) *MemoryFS {
	clone := fs.CloneSynced()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(clone.files)) {
		torn, original := clone.files[name], fs.durableFiles[name]
		torn.current, torn.dirtySectors = original.current, original.dirtySectors // crash only reads them.
		torn.crash(random)
	}
	return clone
}

// FlipBit durably inverts one bit of the byte at offset, which must be inside
// the existing file name.
func (fs *MemoryFS) FlipBit(name string, offset int64, bit int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[name].flipBit(offset, bit)
}

// FailReadsAt makes the reads of the existing file name that cover offset fail with EIO, like a bad sector.
func (fs *MemoryFS) FailReadsAt(name string, offset int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.files[name].badOffsets = append(fs.files[name].badOffsets, offset)
}

// FlipRandomBit corrupts a random file, within a sector that is not all zeros.
// It returns the file's name, or "" if no file has such a sector.
func (fs *MemoryFS) FlipRandomBit(random *rand.Rand) string {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	names := fs.getSortedNames()
	for _, index := range random.Perm(len(names)) {
		if fs.files[names[index]].flipRandomBit(random) {
			return names[index]
		}
	}
	return ""
}

// OpenFile implements FS.
func (fs *MemoryFS) OpenFile(name string) (File, error) { return fs.openAligned(name, 1) }

// OpenDirectFile implements FS. Misaligned access fails with EINVAL.
func (fs *MemoryFS) OpenDirectFile(name string) (File, error) { return fs.openAligned(name, BlockSize) }

func (fs *MemoryFS) openAligned(name string, alignment int64) (file File, err error) {
	err = fs.runOperation("open", name, false, func() error {
		if fs.files[name] == nil {
			if fs.faults.DiskFull {
				return syscall.ENOSPC
			}
			fs.recordChange(directoryChange{newName: name, inode: &inode{}})
		}
		file = &memoryFile{fs: fs, name: name, inode: fs.files[name], sizeAtOpen: fs.files[name].current.size, generation: fs.generation, alignment: alignment}
		return nil
	})
	return file, err
}

// Remove implements FS.
func (fs *MemoryFS) Remove(name string) error { return fs.moveFile("remove", name, "") }

// Rename implements FS.
func (fs *MemoryFS) Rename(oldName, newName string) error {
	return fs.moveFile("rename", oldName, newName)
}

func (fs *MemoryFS) moveFile(operation, oldName, newName string) error {
	return fs.runOperation(operation, oldName, true, func() error {
		if fs.files[oldName] == nil {
			return syscall.ENOENT
		}
		fs.recordChange(directoryChange{oldName: oldName, newName: newName, inode: fs.files[oldName]})
		return nil
	})
}

// List implements FS.
func (fs *MemoryFS) List() (names []string, err error) {
	err = fs.runOperation("list", ".", false, func() error {
		names = fs.getSortedNames()
		return nil
	})
	return names, err
}

// MeasureSpace implements FS.
func (fs *MemoryFS) MeasureSpace() (sizeBytes, availableBytes uint64, err error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	sizeBytes = cmp.Or(fs.faults.SizeBytes, math.MaxInt64)
	availableBytes = sizeBytes
	for _, file := range fs.files {
		availableBytes -= min(availableBytes, uint64(file.current.size))
	}
	return sizeBytes, availableBytes, nil
}

// SyncDirectory implements FS.
func (fs *MemoryFS) SyncDirectory() error {
	return fs.runOperation("sync", ".", true, func() error {
		if fs.faults.FailSync {
			return syscall.EIO
		}
		fs.durableFiles, fs.unsyncedChanges = maps.Clone(fs.files), nil
		return nil
	})
}

func (fs *MemoryFS) getSortedNames() []string { return slices.Sorted(maps.Keys(fs.files)) }

func (fs *MemoryFS) recordChange(change directoryChange) {
	change.applyTo(fs.files)
	fs.unsyncedChanges = append(fs.unsyncedChanges, change)
}

// runOperation runs body under the mutex, unless the file system has halted.
func (fs *MemoryFS) runOperation(operation, name string, isMutation bool, body func() error) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if isMutation {
		fs.mutationsToHalt--
	}
	err := ErrHalted
	if !fs.isHaltScheduled || fs.mutationsToHalt >= 0 {
		err = body()
	}
	if err != nil {
		return &os.PathError{Op: operation, Path: name, Err: err}
	}
	return nil
}
