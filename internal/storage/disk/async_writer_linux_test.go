package disk

import (
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func openAsyncWriter(t *testing.T) *asyncWriter {
	t.Helper()
	writer, err := newAsyncWriter()
	if err != nil {
		t.Skipf("io_uring is unavailable: %v", err)
	}
	t.Cleanup(func() { requireError(t, writer.close(), nil) })
	return writer
}

func TestAsyncWriteReportsKernelError(t *testing.T) {
	writer := openAsyncWriter(t)
	file, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	requireError(t, err, nil)
	defer file.Close()
	results := make(chan error, 1)
	for range 5 { // Wraps around the completion queue.
		if !writer.submit(durableWrite{file: osFile{File: file}, data: AllocateBlocks(1), complete: func(err error) { results <- err }}) {
			t.Fatal("the write was not submitted")
		}
		requireError(t, <-results, unix.ENOSPC)
	}
}

// A write that overfills a pipe blocks like one to a frozen file system, and needs no privilege.
func TestBlockedWriteStopsNoOtherGoroutine(t *testing.T) {
	writer := openAsyncWriter(t)
	var descriptors [2]int
	if err := unix.Pipe(descriptors[:]); err != nil {
		t.Fatal(err)
	}
	readEnd, writeEnd := os.NewFile(uintptr(descriptors[0]), "read end"), os.NewFile(uintptr(descriptors[1]), "write end")
	defer readEnd.Close()
	defer writeEnd.Close()
	const timeout = 5 * time.Second
	drainTimer := time.AfterFunc(timeout, func() { _, _ = io.CopyN(io.Discard, readEnd, maxAsyncWriteSize) })
	results := make(chan error, 1)
	if !writer.submit(durableWrite{file: osFile{File: writeEnd}, data: make([]byte, maxAsyncWriteSize), complete: func(err error) { results <- err }}) {
		t.Fatal("the write was not submitted")
	}
	runtime.GC()
	if !drainTimer.Reset(0) {
		t.Errorf("the submission or a garbage collection blocked for timeout=%v", timeout)
	}
	<-results //nolint:errcheck // A pipe cannot resume a short write at an offset.
}
