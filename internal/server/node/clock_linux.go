package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBootClock reads the monotonic clock that, unlike Go's, also counts the time for which the machine
// is suspended. A raw system call does not wake the runtime's monitor thread: see package rawio.
func readBootClock() (time.Duration, error) {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		return 0, errno
	}
	return time.Duration(reading.Nano()), nil
}
