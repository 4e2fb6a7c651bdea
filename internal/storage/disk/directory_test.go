package disk

import (
	"bytes"
	"testing"
)

// immediateExecutor runs completions on the goroutine that reports them.
type immediateExecutor struct{ Executor }

func (immediateExecutor) TrackWork(done func(error)) func(error) { return done }

func writeDurably(writes ...Write) error {
	result := make(chan error, 1)
	SubmitWrites(immediateExecutor{}, func(err error) { result <- err }, writes...)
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
		if err := writeDurably(Write{file, written, BlockSize}); err != nil {
			t.Fatalf("size=%d: %v", size, err)
		}
		if _, err := file.ReadAt(read, BlockSize); err != nil || !bytes.Equal(read, written) {
			t.Fatalf("size=%d: read back other bytes, err=%v", size, err)
		}
	}
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if err := writeDurably(Write{file, AllocateBlocks(BlockSize), 0}); err == nil {
		t.Fatal("a write to a closed file succeeded")
	}
}

func TestConcurrentWritesSucceedOnlyTogether(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	var writes [maxConcurrentWrites]Write
	for index, name := range []string{"log", "bounds"} {
		if writes[index].File, err = directory.OpenDirectFile(name); err != nil {
			t.Fatal(err)
		}
		defer writes[index].File.Close()
		writes[index].Data = AllocateBlocks(BlockSize)
	}
	// The kernel rejects a negative offset at the submission, and then accepts no later write of that call.
	for round, offsets := range [][maxConcurrentWrites]int64{{0, 0}, {-BlockSize, 0}, {0, 0}, {0, -BlockSize}, {0, 0}} {
		for index, offset := range offsets {
			writes[index].Offset, writes[index].Data[0] = offset, byte(2*round+index+1)
		}
		if err := writeDurably(writes[:]...); (err == nil) != (offsets[0] == offsets[1]) {
			t.Fatalf("offsets=%v: err=%v", offsets, err)
		}
		for index, write := range writes {
			read := AllocateBlocks(BlockSize)
			if _, err := write.File.ReadAt(read, 0); err != nil || bytes.Equal(read, write.Data) != (write.Offset == 0) {
				t.Fatalf("offsets=%v index=%d: firstByte=%d, err=%v", offsets, index, read[0], err)
			}
		}
	}
}
