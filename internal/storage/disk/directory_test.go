package disk

import (
	"bytes"
	"testing"
)

// immediateExecutor runs completions on the goroutine that reports them.
type immediateExecutor struct{ Executor }

func (immediateExecutor) TrackWork(done func(error)) func(error) { return done }

func writeDurably(file File, data []byte, offset int64) error {
	result := make(chan error, 1)
	SubmitWrite(immediateExecutor{}, file, data, offset, func(err error) { result <- err })
	return <-result
}

func TestSubmitWriteOnADirectFile(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	file, err := directory.OpenDirectFile("log")
	if err != nil {
		t.Fatal(err)
	}
	// The sizes cover an extension, overwrites, and a write too large for the asynchronous path.
	for index, size := range []int{2 * BlockSize, BlockSize, BlockSize, 1 << 20, 3 * BlockSize} {
		written, read := AllocateBlocks(size), AllocateBlocks(size)
		copy(written, bytes.Repeat([]byte{byte(index + 1)}, size))
		if err := writeDurably(file, written, BlockSize); err != nil {
			t.Fatalf("size=%d: %v", size, err)
		}
		if _, err := file.ReadAt(read, BlockSize); err != nil || !bytes.Equal(read, written) {
			t.Fatalf("size=%d: read back other bytes, err=%v", size, err)
		}
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if err := writeDurably(file, AllocateBlocks(BlockSize), 0); err == nil {
		t.Fatal("a write to a closed file succeeded")
	}
}
