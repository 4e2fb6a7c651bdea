package disk

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestDirectoryWaitsForAFreeDescriptor(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	for name, useDescriptor := range map[string]func() error{
		"open": func() error {
			file, err := directory.OpenDirectFile("file")
			if err != nil {
				return err
			}
			return file.Close()
		},
		"list": func() error { _, err := directory.List(); return err },
	} {
		var original syscall.Rlimit
		if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original),
			syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 0, Max: original.Max})); err != nil {
			t.Fatal(err)
		}
		restored := make(chan error)
		time.AfterFunc(100*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original) })
		if err := errors.Join(useDescriptor(), <-restored); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
