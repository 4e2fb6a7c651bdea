package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestBootMemoryIsLockedAndKeptPerKey(t *testing.T) {
	directory := t.TempDir()
	first := openMemory(t, directory, "a")
	first.Bytes[99] = 7
	if _, err := OpenBootMemory(directory, "a", 100); !errors.Is(err, ErrLocked) {
		t.Errorf("err=%v, expected ErrLocked", err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]byte{"a": 7, "b": 0} {
		memory := openMemory(t, directory, key)
		if actual := memory.Bytes[99]; actual != expected {
			t.Errorf("key=%s has byte=%d, expected %d", key, actual, expected)
		}
		_ = memory.Close()
	}
}

func TestRestoredCopyOfBootMemoryIsZeroed(t *testing.T) {
	directory := t.TempDir()
	first := openMemory(t, directory, "a")
	first.Bytes[0] = 7
	path := first.file.Name()
	backup, readErr := os.ReadFile(path)
	times, timesErr := getFileTimes(path)
	time.Sleep(20 * time.Millisecond) // Exceeds the resolution of file times.
	if err := errors.Join(readErr, timesErr, first.Close(), os.Remove(path), os.WriteFile(path, backup, 0o600)); err != nil {
		t.Fatal(err)
	}
	second := openMemory(t, directory, "a")
	defer second.Close()
	if isZeroed := second.Bytes[0] == 0; isZeroed != (times.Birth != 0) {
		t.Errorf("isZeroed=%t with times=%+v, expected a file system with birth times to reveal the copy", isZeroed, times)
	}
}

func openMemory(t *testing.T, directory, key string) *BootMemory {
	t.Helper()
	memory, err := OpenBootMemory(directory, key, 100)
	if err != nil {
		t.Fatal(err)
	}
	return memory
}

// setBootID makes the boot id unreadable if bootID is empty.
func setBootID(t *testing.T, bootID string) {
	t.Helper()
	previousPath := bootIDPath
	t.Cleanup(func() { bootIDPath = previousPath })
	if bootIDPath = filepath.Join(t.TempDir(), "boot_id"); bootID == "" {
		return
	}
	if err := os.WriteFile(bootIDPath, []byte(bootID), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestBootMemoryNeedsTheBootIDOnlyOutsideATmpfs(t *testing.T) {
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		for _, bootIDs := range [][2]string{{"", ""}, {"a", "b"}, {"a", "a"}} {
			t.Run("", func(t *testing.T) {
				t.Setenv("GOTMPDIR", parent)
				directory := t.TempDir()
				setBootID(t, bootIDs[0])
				first := openMemory(t, directory, "a")
				first.Bytes[0] = 7
				_ = first.Close()
				setBootID(t, bootIDs[1])
				second := openMemory(t, directory, "a")
				defer second.Close()
				if isKept, expected := second.Bytes[0] == 7, parent == "/dev/shm" || bootIDs[1] == "a"; isKept != expected {
					t.Errorf("directory=%s bootIDs=%q: isKept=%t, expected %t", directory, bootIDs, isKept, expected)
				}
			})
		}
	}
}

func TestDeletedBootMemoryIsRestored(t *testing.T) {
	directory := t.TempDir()
	first := openMemory(t, directory, "a")
	bytes := first.Bytes
	bytes[0] = 7
	if err := RemoveBootMemory(directory, "a"); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []bool{true, false} {
		if wasDeleted, err := first.RestoreFile(); wasDeleted != expected || err != nil {
			t.Fatalf("wasDeleted=%t err=%v, expected wasDeleted=%t", wasDeleted, err, expected)
		}
	}
	bytes[1] = 8
	_ = first.Close()
	second := openMemory(t, directory, "a")
	defer second.Close()
	if actual := [2]byte(second.Bytes); actual != [2]byte{7, 8} {
		t.Errorf("bytes=%v, expected the stores from before and after the deletion", actual)
	}
}
