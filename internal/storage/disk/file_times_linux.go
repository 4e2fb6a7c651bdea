package disk

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// GetFileTimes implements FS.
func (d *Directory) GetFileTimes(name string) (FileTimes, error) {
	return getFileTimes(filepath.Join(d.path, name))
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
