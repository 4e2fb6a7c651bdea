package main

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance that one goroutine owns. All calls in this file are raw, so that the goroutine keeps its
// thread, and an event wakes neither the Go scheduler nor its monitor thread.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
}

func newPoller() *poller {
	descriptor, err := unix.EpollCreate1(0)
	exitOnError(err)
	return &poller{descriptor: descriptor}
}

func (p *poller) addDescriptor(descriptor int, eventMask uint32) {
	exitOnError(unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: eventMask, Fd: int32(descriptor)}))
}

// addEventDescriptor returns a descriptor that is ready once after each signalEvent.
func (p *poller) addEventDescriptor() int {
	descriptor, err := unix.Eventfd(0, 0)
	exitOnError(err)
	p.addDescriptor(descriptor, unix.EPOLLIN|unix.EPOLLET)
	return descriptor
}

// waitForEvents returns none after a signal. A timeoutMs of -1 is infinite.
func (p *poller) waitForEvents(timeoutMs int) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMs), 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:count]
}

var eventIncrement = binary.NativeEndian.AppendUint64(nil, 1)

func signalEvent(descriptor int) { transferRaw(unix.SYS_WRITE, descriptor, eventIncrement, 0) }

// transferRaw calls read, write or pwrite, and returns 0 after an error.
func transferRaw(trap uintptr, descriptor int, buffer []byte, offset int) (byteCount int) {
	for {
		switch count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset), 0, 0); errno {
		case 0:
			return int(count)
		case unix.EINTR:
		default:
			return 0
		}
	}
}
