package disk

import (
	"testing"

	"golang.org/x/sys/unix"
)

// An asynchronous write is followed by no sync, so only the open flag makes it durable.
func TestDirectFileIsOpenedForSynchronousWrites(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	requireError(t, err, nil)
	defer directory.Close()
	file, err := directory.OpenDirectFile("log")
	requireError(t, err, nil)
	defer file.Close()
	flags, err := unix.FcntlInt(file.(osFile).Fd(), unix.F_GETFL, 0)
	requireError(t, err, nil)
	if flags&unix.O_DIRECT == 0 {
		t.Skip("the file system does not support O_DIRECT, so every write is followed by fdatasync")
	}
	if flags&unix.O_DSYNC == 0 {
		t.Fatalf("flags=%#x, expected O_DSYNC=%#x", flags, unix.O_DSYNC)
	}
}
