package disk

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A write that overfills a pipe blocks inside io_submit, like one to a frozen file system, and needs no privilege.
// Unlike that one it ends at a signal, so the test runs in a child process whose runtime sends none.
func TestBlockedSubmissionStopsNoOtherGoroutine(t *testing.T) {
	writer := newAsyncWriter()
	if writer == nil {
		t.Skip("the kernel offers no asynchronous I/O")
	}
	defer writer.close()
	const timeout, debugSetting = 5 * time.Second, "asyncpreemptoff=1"
	if os.Getenv("GODEBUG") != debugSetting {
		ctx, cancel := context.WithTimeout(t.Context(), 6*timeout) // No timer of the child fires during a blocked collection.
		defer cancel()
		command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "GODEBUG="+debugSetting)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the child process ended with err=%v:\n%s", err, output)
		}
		return
	}
	var descriptors [2]int
	if err := unix.Pipe(descriptors[:]); err != nil {
		t.Fatal(err)
	}
	readEnd, writeEnd := os.NewFile(uintptr(descriptors[0]), "read end"), os.NewFile(uintptr(descriptors[1]), "write end")
	defer readEnd.Close()
	defer writeEnd.Close()
	drainTimer := time.AfterFunc(timeout, func() { _, _ = io.CopyN(io.Discard, readEnd, maxAsyncWriteSize-1) })
	results := make(chan error, 1)
	write := Write{File: osFile{File: writeEnd, isSynchronous: true}, Data: make([]byte, maxAsyncWriteSize)}
	if !writer.submit(&writeGroup{writes: []Write{write}, complete: func(err error) { results <- err }}) {
		t.Fatal("the write was not submitted")
	}
	if _, err := readEnd.Read(make([]byte, 1)); err != nil { // Waits until io_submit has begun.
		t.Fatal(err)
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
		group := writeGroup{writes: []Write{{File: osFile{File: file}, Data: []byte("frame")}}, complete: func(err error) { results <- err }}
		group.finishAsyncWrite(0, -int64(errno))
		if err := <-results; !errors.Is(err, expected) {
			t.Errorf("errno=%v: err=%v, expected %v", errno, err, expected)
		}
		if content, _ := os.ReadFile(file.Name()); expected == nil && string(content) != "frame" {
			t.Errorf("errno=%v: content=%q, expected the frame", errno, content)
		}
	}
}
