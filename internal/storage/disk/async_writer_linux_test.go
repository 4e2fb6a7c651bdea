package disk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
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
	defer writer.close()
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
	t.Logf("the write ended with err=%v", <-results)
}

func TestInterruptedWriteIsRepeated(t *testing.T) {
	for errno, expected := range map[syscall.Errno]error{syscall.EINTR: nil, syscall.EAGAIN: nil, syscall.EIO: syscall.EIO} {
		file, err := os.Create(filepath.Join(t.TempDir(), "wal"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		results := make(chan error, 1)
		durableWrite{file: osFile{File: file}, data: []byte("frame"), complete: func(err error) { results <- err }}.finish(-int64(errno))
		if err := <-results; !errors.Is(err, expected) {
			t.Errorf("errno=%v: err=%v, expected %v", errno, err, expected)
		}
		if content, _ := os.ReadFile(file.Name()); expected == nil && string(content) != "frame" {
			t.Errorf("errno=%v: content=%q, expected the frame", errno, content)
		}
	}
}
