package disk

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxAsyncWriteSize is the size above which a thread hand-off is small beside the write.
	maxAsyncWriteSize = 128 << 10

	commandWrite    = 1 // IOCB_CMD_PWRITE
	flagSignalEvent = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb of linux/aio_abi.h on a little-endian machine.
type controlBlock struct {
	_               uint64
	_               uint64
	command         uint16
	_               int16
	descriptor      uint32
	address         uint64
	size            uint64
	offset          int64
	_               uint64
	flags           uint32
	eventDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	_, _   uint64
	result int64
	_      int64
}

// asyncWriter makes one write at a time to an O_DSYNC file through the kernel's asynchronous I/O. A
// goroutine waits for it in the network poller, so no thread blocks for the sync and none has to be
// woken to take over its processor. journal/thread-wakeups.md has the gain.
type asyncWriter struct {
	context         uintptr
	event           *os.File
	eventDescriptor int

	mutex   sync.Mutex
	current durableWrite // Its data is nil while no write is in progress.
	// These are fields so that their addresses are on the heap, where they do not move.
	block        controlBlock
	blockPointer *controlBlock
}

// newAsyncWriter returns nil if the kernel or a sandbox does not offer asynchronous I/O.
func newAsyncWriter() *asyncWriter {
	writer := &asyncWriter{}
	var err error
	if writer.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil
	}
	writer.event = os.NewFile(uintptr(writer.eventDescriptor), "eventfd")
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&writer.context)), 0); errno != 0 {
		writer.event.Close()
		return nil
	}
	poller, _ := writer.event.SyscallConn() // Fails only for a nil file.
	// The poller is edge-triggered and every completion is an edge, so the counter is never read.
	go func() { _ = poller.Read(writer.collectCompletion) }() // Returns at close.
	return writer
}

func (w *asyncWriter) close() error {
	if w == nil {
		return nil
	}
	err := w.event.Close()
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0) // Fails only for an invalid context.
	return err
}

// submit reports false if the caller has to make a blocking write.
func (w *asyncWriter) submit(write durableWrite) (isSubmitted bool) {
	if w == nil || len(write.data) == 0 || len(write.data) > maxAsyncWriteSize {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.current.data != nil {
		return false
	}
	w.current = write
	go w.runSubmission(write)
	return true
}

// runSubmission can block without limit, on a frozen file system or behind its journal. So it runs off the event
// loop, and not as a raw system call, which would stop every goroutine at the next garbage collection.
func (w *asyncWriter) runSubmission(write durableWrite) {
	err := write.file.runWithDescriptor("write", func(descriptor uintptr) error {
		w.mutex.Lock()
		w.blockPointer, w.block = &w.block, controlBlock{
			command: commandWrite, descriptor: uint32(descriptor),
			address: uint64(uintptr(unsafe.Pointer(&write.data[0]))), size: uint64(len(write.data)), offset: write.offset,
			flags: flagSignalEvent, eventDescriptor: uint32(w.eventDescriptor),
		}
		w.mutex.Unlock()
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.blockPointer))); errno != 0 {
			return errno
		}
		return nil
	})
	if err != nil {
		w.takeCurrentWrite().runBlocking() // Also finds the error's cause.
	}
}

func (w *asyncWriter) takeCurrentWrite() (write durableWrite) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	write, w.current = w.current, durableWrite{}
	return write
}

// collectCompletion ends the write in progress, if the kernel has. It never ends the poller's wait.
func (w *asyncWriter) collectCompletion(uintptr) (isDone bool) {
	var event completion
	var noWait unix.Timespec
	count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
	if count != 1 {
		return false
	}
	w.takeCurrentWrite().finish(event.result)
	return false
}

// finish takes the result of an asynchronous write: a byte count, or a negated error number.
func (write durableWrite) finish(result int64) {
	switch errno := syscall.Errno(-result); {
	case result == int64(len(write.data)):
		write.complete(nil)
	case result >= 0 || errno == syscall.EINTR || errno == syscall.EAGAIN:
		go write.runBlocking() // The kernel restarts no asynchronous write. This also reports the cause of a short one.
	default:
		write.complete(&os.PathError{Op: "write", Path: write.file.Name(), Err: errno})
	}
}
