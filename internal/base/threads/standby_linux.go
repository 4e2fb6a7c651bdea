package threads

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var blockingCount atomic.Int32
var standbyResume = make(chan struct{}, 1)

func Hold() {
	timeout := unix.Timespec{Nsec: 1e8}
	for {
		for blockingCount.Load() > 0 {
			<-standbyResume
		}
		waitOnStandby(&timeout)
	}
}

//go:noinline
func waitOnStandby(timeout *unix.Timespec) {
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&blockingCount)), 128, 0, uintptr(unsafe.Pointer(timeout)), 0, 0)
}

func RunBlocking(work func() error) error {
	if blockingCount.Add(1) == 1 {
		unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&blockingCount)), 129, 1, 0, 0, 0)
	}
	defer func() {
		if blockingCount.Add(-1) == 0 {
			select {
			case standbyResume <- struct{}{}:
			default:
			}
		}
	}()
	return work()
}
