package disk

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// getVersionRequest is FS_IOC_GETVERSION, which package unix lacks. It differs from FS_IOC_GETFLAGS only in its type.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// GetFileTimes implements FS.
func (d *Directory) GetFileTimes(name string) (FileTimes, error) {
	path := filepath.Join(d.path, name)
	times, err := getFileTimes(path)
	if err == nil && times.Birth == 0 {
		times.Generation = readGeneration(path)
	}
	return times, err
}

// readGeneration returns 0 if it is unknown. Only ext4 and XFS are known to keep it across mounts.
func readGeneration(path string) uint64 {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		return 0
	}
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	generation, err := unix.IoctlGetUint32(int(file.Fd()), getVersionRequest)
	if err != nil {
		return 0
	}
	return uint64(generation)
}

func getFileTimes(path string) (FileTimes, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_MTIME|unix.STATX_CTIME, &status)
	switch {
	case errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM): // An old kernel, or a seccomp filter.
		return FileTimes{}, nil
	case err != nil:
		return FileTimes{}, &os.PathError{Op: "statx", Path: path, Err: err}
	case status.Mask&unix.STATX_BTIME == 0:
		return FileTimes{}, nil
	}
	toNanoseconds := func(at unix.StatxTimestamp) int64 { return time.Unix(at.Sec, int64(at.Nsec)).UnixNano() }
	return FileTimes{Birth: toNanoseconds(status.Btime), Modification: toNanoseconds(status.Mtime), Change: toNanoseconds(status.Ctime)}, nil
}
