package disk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// BootMemory is memory that outlives its process but not the boot. It starts zeroed.
type BootMemory struct {
	Bytes []byte
	file  *os.File
}

// OpenBootMemory maps and locks the file for key in directory, which should be on a tmpfs. The file's name covers
// the boot id, so a file that has survived a reboot, and may have lost stores, is never used.
func OpenBootMemory(directory, key string, size int) (*BootMemory, error) {
	path, err := getBootMemoryPath(directory, key)
	if err != nil {
		return nil, err
	}
	memory := &BootMemory{}
	if memory.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600); err != nil {
		return nil, err
	}
	if err := memory.mapFile(size); err != nil {
		return nil, errors.Join(fmt.Errorf("file %q: %w", path, err), memory.file.Close())
	}
	return memory, nil
}

// RemoveBootMemory deletes the file for key in directory, if there is one.
func RemoveBootMemory(directory, key string) error {
	path, err := getBootMemoryPath(directory, key)
	if err != nil {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func getBootMemoryPath(directory, key string) (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return filepath.Join(directory, fmt.Sprintf("escrowd-%.16x", sha256.Sum256(fmt.Appendf(bootID, "%d %s", os.Geteuid(), key)))), err
}

func (memory *BootMemory) mapFile(size int) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(memory.file.Fd()), &status); err != nil {
		return err
	}
	if int(status.Uid) != os.Geteuid() { // Any user can create files in /dev/shm.
		return fmt.Errorf("owner uid=%d is not this process's uid=%d", status.Uid, os.Geteuid())
	}
	if err := lockFile(memory.file); err != nil {
		return err
	}
	// A store to a hole would raise SIGBUS if the file system were full.
	if _, err := memory.file.WriteAt(make([]byte, max(0, int64(size)-status.Size)), status.Size); err != nil {
		return err
	}
	// A mapping of the locked descriptor would keep the lock until a killed process's memory is freed.
	mapped, err := os.OpenFile(memory.file.Name(), os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer mapped.Close()
	memory.Bytes, err = unix.Mmap(int(mapped.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// Close unmaps and unlocks the memory, and keeps its contents.
func (memory *BootMemory) Close() error {
	return errors.Join(unix.Munmap(memory.Bytes), memory.file.Close())
}
