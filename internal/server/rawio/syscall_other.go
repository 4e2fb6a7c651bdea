//go:build !linux

package rawio

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const peerClosedEvent = unix.POLLHUP

func getIdleTime(uintptr) time.Duration { return 0 }

func isBacklogFull(uintptr) bool { return false }

func getDroppedCount(uintptr) uint32 { return 0 }

// Other systems have no stable system call numbers, so they use ordinary calls.

func readRaw(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return convertResult(syscall.Read(int(descriptor), buffer))
}

func writeRaw(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return convertResult(syscall.Write(int(descriptor), data))
}

func convertResult(count int, err error) (int, syscall.Errno) {
	errno, _ := err.(syscall.Errno)
	return max(count, 0), errno
}
