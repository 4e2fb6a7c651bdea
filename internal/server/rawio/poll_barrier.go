package rawio

import (
	"context"
	"os"
	"syscall"
)

// PollBarrier gives one goroutine a lower priority than all network input, which neither runtime.Gosched nor a timer does.
type PollBarrier struct {
	rawReader, rawWriter syscall.RawConn
}

// NewPollBarrier opens a pipe until ctx ends. After that, WaitForPoller returns at once.
func NewPollBarrier(ctx context.Context) (*PollBarrier, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = writer.Close(), reader.Close() })
	rawReader, _ := reader.SyscallConn() // Both fail only for a nil file.
	rawWriter, _ := writer.SyscallConn()
	return &PollBarrier{rawReader, rawWriter}, nil
}

// WaitForPoller returns once the network poller has reported every socket that was ready before the call. The scheduler
// polls when a thread has nothing to run, and the kernel reports descriptors in the order in which they became ready.
func (barrier *PollBarrier) WaitForPoller() {
	buffer, isWritten := []byte{0}, false
	_ = barrier.rawReader.Read(func(descriptor uintptr) (isDone bool) { // Operations on an open pipe cannot fail.
		if !isWritten {
			isWritten = true
			return barrier.rawWriter.Control(func(descriptor uintptr) { _, _ = writeRaw(descriptor, buffer) }) != nil
		}
		_, _ = readRaw(descriptor, buffer)
		return true
	})
}
