package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

// An alignment of 1 is below every device's, as BlockSize is below that of a device with 8 KiB sectors.
func TestFileUsesThePageCacheIfTheDeviceNeedsALargerAlignment(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	requireError(t, err, nil)
	defer directory.Close()
	file, err := directory.openAlignedFile("log", 1)
	requireError(t, err, nil)
	defer file.Close()
	var info unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, file.(osFile).Name(), 0, unix.STATX_DIOALIGN, &info); err != nil || info.Dio_offset_align <= 1 {
		t.Skipf("the file system reports no alignment: err=%v", err)
	}
	_, err = file.WriteAt([]byte{1}, 1)
	requireError(t, err, nil)
	if file.(osFile).isSynchronous {
		t.Error("got isSynchronous=true, expected a file that needs Sync")
	}
}
