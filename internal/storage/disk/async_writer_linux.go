package disk

import (
	"os"
	"sync"
	"syscall"
)

// maxAsyncWriteSize is the size above which a thread hand-off is small beside the write.
const maxAsyncWriteSize = 128 << 10

// asyncWriter makes one write at a time to an O_DSYNC file through io_uring. The caller submits it, and a goroutine
// waits for it in the network poller, so no thread blocks and none has to be woken to take over its processor.
// journal/thread-wakeups.md has the gain, and journal/frozen-file-systems.md the alternatives.
type asyncWriter struct {
	mutex   sync.Mutex
	ring    *ring
	current durableWrite // Its data is nil while no write is in progress.
}

func newAsyncWriter() (*asyncWriter, error) {
	ring, err := openRing()
	if err != nil {
		return nil, err
	}
	writer := &asyncWriter{ring: ring}
	poller, _ := ring.file.SyscallConn()                      // Fails only for a nil file.
	go func() { _ = poller.Read(writer.collectCompletion) }() // Returns at close.
	return writer, nil
}

func (w *asyncWriter) close() error {
	if w == nil {
		return nil
	}
	return w.ring.close()
}

// submit reports false if the caller has to make a blocking write, which also finds any error's cause.
func (w *asyncWriter) submit(write durableWrite) (isSubmitted bool) {
	if w == nil || len(write.data) == 0 || len(write.data) > maxAsyncWriteSize {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.current.data != nil {
		return false
	}
	_ = write.file.runWithDescriptor("write", func(descriptor uintptr) error {
		isSubmitted = w.ring.submitWrite(descriptor, write.data, write.offset)
		return nil
	})
	if isSubmitted {
		w.current = write
	}
	return isSubmitted
}

// collectCompletion ends the write in progress, if the kernel has. It never ends the poller's wait.
func (w *asyncWriter) collectCompletion(uintptr) (isDone bool) {
	w.mutex.Lock()
	write := w.current
	result, found := w.ring.takeCompletion()
	if found {
		w.current = durableWrite{}
	}
	w.mutex.Unlock()
	switch {
	case !found:
	case result < 0:
		write.complete(&os.PathError{Op: "write", Path: write.file.Name(), Err: syscall.Errno(-result)})
	case result < len(write.data):
		go write.runBlocking() // Reports the cause of the short write.
	default:
		write.complete(nil)
	}
	return false
}
