package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const peerClosedEvent = unix.POLLRDHUP

func getIdleTime(descriptor uintptr) time.Duration {
	info, _ := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO) // A failure leaves it zeroed.
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func isBacklogFull(descriptor uintptr) bool {
	// For a listener, these two fields hold the length and the limit of its queue.
	info, _ := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO) // A failure leaves it zeroed.
	return info.Unacked > info.Sacked
}

func getDroppedCount(descriptor uintptr) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32 // A failure leaves it zeroed.
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}

func readRaw(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return callRaw(syscall.SYS_READ, descriptor, buffer)
}

func writeRaw(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return callRaw(syscall.SYS_WRITE, descriptor, data)
}

// callRaw never sleeps in the kernel, so it cannot fail with EINTR.
func callRaw(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
