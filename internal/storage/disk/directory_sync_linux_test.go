package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOpeningADirectorySyncsCopiedFiles(t *testing.T) {
	path := t.TempDir()
	createFile := func(name string) *os.File {
		file, err := os.Create(filepath.Join(path, name))
		if err == nil {
			t.Cleanup(func() { _ = file.Close() })
			_, err = file.Write(make([]byte, BlockSize))
		}
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	copied, synced := createFile("copied"), createFile("synced")
	var before, control, after unix.Cachestat_t
	readCacheState := func(file *os.File, state *unix.Cachestat_t) error {
		return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, state, 0)
	}
	if err := errors.Join(synced.Sync(), readCacheState(synced, &control), readCacheState(copied, &before)); err != nil || before.Dirty == 0 || control.Dirty != 0 {
		t.Skipf("the file system does not report unsynced pages: dirtyPageCount=%d err=%v", before.Dirty, err)
	}
	directory, err := OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(readCacheState(copied, &after), directory.Close()); err != nil || after.Dirty != 0 {
		t.Errorf("dirtyPageCount=%d err=%v, expected 0", after.Dirty, err)
	}
}
