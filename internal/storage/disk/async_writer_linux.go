package disk

import (
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/escrowd/escrowd/internal/base/threads"
)

const (
	// maxAsyncWriteSize is the size above which a thread hand-off is small beside the write.
	maxAsyncWriteSize = 128 << 10

	commandWrite    = 1 // IOCB_CMD_PWRITE
	flagSignalEvent = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb of linux/aio_abi.h on a little-endian machine.
type controlBlock struct {
	writeIndex      uint64 // aio_data, which the completion repeats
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
	writeIndex uint64
	_          uint64
	result     int64
	_          int64
}

// asyncWriter runs one writeGroup at a time on O_DSYNC files through the kernel's asynchronous I/O. A
// goroutine waits for it in the network poller, so no thread blocks for the sync and none has to be
// woken to take over its processor. journal/thread-wakeups.md has the gain.
type asyncWriter struct {
	context         uintptr
	event           *os.File
	eventDescriptor int

	mutex sync.Mutex
	// current is the latest group, and pendingCount the number of its writes that still need the context.
	current      *writeGroup
	pendingCount int
	// These are fields so that their addresses are on the heap, where they do not move.
	blocks        [maxConcurrentWrites]controlBlock
	blockPointers [maxConcurrentWrites]*controlBlock
}

// newAsyncWriter returns nil if the kernel or a sandbox does not offer asynchronous I/O.
func newAsyncWriter() *asyncWriter {
	writer := &asyncWriter{}
	var err error
	if writer.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil
	}
	writer.event = os.NewFile(uintptr(writer.eventDescriptor), "eventfd")
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxConcurrentWrites, uintptr(unsafe.Pointer(&writer.context)), 0); errno != 0 {
		writer.event.Close()
		return nil
	}
	poller, _ := writer.event.SyscallConn() // Fails only for a nil file.
	// The poller is edge-triggered and every completion is an edge, so the counter is never read.
	go func() { _ = poller.Read(writer.collectCompletions) }() // Returns at close.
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

func needsBlockingWrite(write Write) bool {
	return !write.File.(osFile).isSynchronous || len(write.Data) == 0 || len(write.Data) > maxAsyncWriteSize
}

// submit reports false if the caller has to make blocking writes.
func (w *asyncWriter) submit(group *writeGroup) (isSubmitted bool) {
	if w == nil || slices.ContainsFunc(group.writes, needsBlockingWrite) {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pendingCount > 0 {
		return false
	}
	w.current, w.pendingCount = group, len(group.writes)
	threads.StartJob(func() { w.runSubmission(group) })
	return true
}

// runSubmission can block without limit, on a frozen file system or behind its journal. So it runs off the event
// loop, and not as a raw system call, which would stop every goroutine at the next garbage collection.
func (w *asyncWriter) runSubmission(group *writeGroup) {
	for index := w.submitFrom(group.writes, 0); index < len(group.writes); index++ {
		go w.releaseWrite().runBlocking(index) // Also finds the error's cause.
	}
}

// submitFrom fills the control blocks from index on, and returns how many of all writes the kernel has accepted. The
// recursion keeps every descriptor valid until then.
func (w *asyncWriter) submitFrom(writes []Write, index int) (acceptedCount int) {
	if index == len(writes) {
		count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, uintptr(len(writes)), uintptr(unsafe.Pointer(&w.blockPointers)))
		if errno != 0 {
			return 0
		}
		return int(count)
	}
	write := writes[index]
	_ = write.File.(osFile).runWithDescriptor("write", func(descriptor uintptr) error { // The blocking write reports a closed file.
		w.mutex.Lock()
		w.blockPointers[index], w.blocks[index] = &w.blocks[index], controlBlock{
			writeIndex: uint64(index), command: commandWrite, descriptor: uint32(descriptor),
			address: uint64(uintptr(unsafe.Pointer(&write.Data[0]))), size: uint64(len(write.Data)), offset: write.Offset,
			flags: flagSignalEvent, eventDescriptor: uint32(w.eventDescriptor),
		}
		w.mutex.Unlock()
		acceptedCount = w.submitFrom(writes, index+1)
		return nil
	})
	return acceptedCount
}

// releaseWrite returns the group of a write that no longer needs the context.
func (w *asyncWriter) releaseWrite() *writeGroup {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingCount--
	return w.current
}

// collectCompletions ends the writes that the kernel has ended. It never ends the poller's wait.
func (w *asyncWriter) collectCompletions(uintptr) (isDone bool) {
	var events [maxConcurrentWrites]completion
	var noWait unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, maxConcurrentWrites,
		uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&noWait)), 0)
	if errno == 0 {
		for _, event := range events[:count] {
			w.releaseWrite().finishAsyncWrite(int(event.writeIndex), event.result)
		}
	}
	return false
}

// finishAsyncWrite takes the result of an asynchronous write: a byte count, or a negated error number.
func (group *writeGroup) finishAsyncWrite(index int, result int64) {
	switch write, errno := group.writes[index], syscall.Errno(-result); {
	case result == int64(len(write.Data)):
		group.finishWrite(index, nil)
	case result >= 0 || errno == syscall.EINTR || errno == syscall.EAGAIN:
		go group.runBlocking(index) // The kernel restarts no asynchronous write. This also reports the cause of a short one.
	default:
		group.finishWrite(index, &os.PathError{Op: "write", Path: write.File.(osFile).Name(), Err: errno})
	}
}
