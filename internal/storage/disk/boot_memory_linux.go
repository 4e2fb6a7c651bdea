package disk

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const birthTimeSize = 8

var bootIDPath = "/proc/sys/kernel/random/boot_id"

// BootMemory is memory that outlives its process but not the boot. It starts zeroed.
type BootMemory struct {
	Bytes []byte
	// mapping is Bytes, followed by the file's birth time. A restored copy of the file has another one.
	mapping []byte
	file    *os.File
}

// OpenBootMemory maps and locks the file for key in directory, which should be on a tmpfs.
func OpenBootMemory(directory, key string, size int) (*BootMemory, error) {
	path, endsWithBoot := getBootMemoryPath(directory, key)
	bytes, err := unix.Mmap(-1, 0, size+birthTimeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	memory := &BootMemory{Bytes: bytes[:size:size], mapping: bytes}
	if memory.file, err = openMappedFile(path, bytes); err != nil {
		return nil, errors.Join(err, unix.Munmap(bytes))
	}
	if !endsWithBoot {
		clear(bytes)
	}
	if err := memory.claimFile(); err != nil {
		return nil, errors.Join(err, memory.Close())
	}
	return memory, nil
}

// claimFile zeroes the contents of a copy, which has missed the stores since it was made.
func (memory *BootMemory) claimFile() error {
	times, err := getFileTimes(memory.file.Name())
	if err != nil {
		return err
	}
	stored := memory.mapping[len(memory.Bytes):]
	if birth := binary.LittleEndian.Uint64(stored); birth != 0 && birth != uint64(times.Birth) {
		clear(memory.Bytes)
	}
	binary.LittleEndian.PutUint64(stored, uint64(times.Birth))
	return nil
}

// RemoveBootMemory deletes the file for key in directory, if there is one.
func RemoveBootMemory(directory, key string) error {
	path, _ := getBootMemoryPath(directory, key)
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// IsInMemory reports whether directory is in a tmpfs, which no snapshot of a volume covers.
func IsInMemory(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

// getBootMemoryPath covers the boot id in the name of a file that could survive a reboot, and lose stores in it. A
// tmpfs needs none, which matters in sandboxes that have no boot id, or a new one at each start.
func getBootMemoryPath(directory, key string) (path string, endsWithBoot bool) {
	var bootID []byte
	var err error
	if !IsInMemory(directory) {
		bootID, err = os.ReadFile(bootIDPath)
	}
	return filepath.Join(directory, fmt.Sprintf("escrowd-%.16x", sha256.Sum256(fmt.Appendf(bootID, "%d %s", os.Geteuid(), key)))), err == nil
}

// RestoreFile creates the file again, with its contents, if it has been deleted. Bytes must not be in use meanwhile.
func (memory *BootMemory) RestoreFile() (wasDeleted bool, err error) {
	if _, err := os.Lstat(memory.file.Name()); !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	contents, deleted := slices.Clone(memory.Bytes), memory.file
	file, err := openMappedFile(deleted.Name(), memory.mapping)
	if err != nil {
		return true, err
	}
	memory.file = file
	err = memory.claimFile()
	copy(memory.Bytes, contents)
	return true, errors.Join(err, deleted.Close())
}

// openMappedFile creates and locks the file at path, and maps it over the existing mapping bytes.
func openMappedFile(path string, bytes []byte) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := mapFile(file, bytes); err != nil {
		return nil, errors.Join(fmt.Errorf("file %q: %w", path, err), file.Close())
	}
	return file, nil
}

func mapFile(file *os.File, bytes []byte) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() { // Any user can create files in /dev/shm.
		return fmt.Errorf("owner uid=%d is not this process's uid=%d", status.Uid, os.Geteuid())
	}
	if err := lockFile(file); err != nil {
		return err
	}
	// A store to a hole would raise SIGBUS if the file system were full.
	if _, err := file.WriteAt(make([]byte, max(0, int64(len(bytes))-status.Size)), status.Size); err != nil {
		return err
	}
	// A mapping of the locked descriptor would keep the lock until a killed process's memory is freed.
	mapped, err := os.OpenFile(file.Name(), os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer mapped.Close()
	_, err = unix.MmapPtr(int(mapped.Fd()), 0, unsafe.Pointer(&bytes[0]), uintptr(len(bytes)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// Close unmaps and unlocks the memory, and keeps its contents.
func (memory *BootMemory) Close() error {
	return errors.Join(unix.Munmap(memory.mapping), memory.file.Close())
}
