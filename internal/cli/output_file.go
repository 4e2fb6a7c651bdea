package cli

import (
	"fmt"
	"io"
	"os"
)

// getRegularFile returns nil unless output is redirected to a regular file.
func getRegularFile(output io.Writer) (file *os.File, size int64) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// syncOutput makes output durable, if it is a regular file.
func syncOutput(output io.Writer) error {
	if file, _ := getRegularFile(output); file != nil {
		return file.Sync()
	}
	return nil
}

// terminateTornLine appends a line break if output is a readable regular file whose last line a crash has left incomplete.
func terminateTornLine(output io.Writer) error {
	file, size := getRegularFile(output)
	if size == 0 {
		return nil
	}
	lastByte := []byte{'\n'}
	if reader, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil { // The shell has opened file only for writing.
		defer reader.Close()
		_, _ = reader.ReadAt(lastByte, size-1)
	}
	if lastByte[0] == '\n' {
		return nil
	}
	_, err := fmt.Fprintln(file)
	return err
}
