package disk

import (
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A write that overfills a pipe blocks inside io_submit, like one to a frozen file system, and needs no privilege.
func TestBlockedSubmissionStopsNoOtherGoroutine(t *testing.T) {
	writer := newAsyncWriter()
	if writer == nil {
		t.Skip("the kernel offers no asynchronous I/O")
	}
	defer writer.close() //nolint:errcheck // The test has ended.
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
	<-results
}
