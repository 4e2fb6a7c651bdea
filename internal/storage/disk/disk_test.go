package disk

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error=%v, expected %v", actual, expected)
	}
}

func openFile(t testing.TB, fs FS, name string) File {
	t.Helper()
	file, err := fs.OpenFile(name)
	requireError(t, err, nil)
	return file
}

func writeText(file File, text string, offset int64) error {
	_, err := file.WriteAt([]byte(text), offset)
	return err
}

func readText(t testing.TB, fs FS, name string) string {
	t.Helper()
	file := openFile(t, fs, name)
	defer file.Close()
	size, err := file.GetSize()
	requireError(t, err, nil)
	data := make([]byte, size+1)
	count, err := file.ReadAt(data, 0)
	requireError(t, err, io.EOF)
	return string(data[:count])
}

// createDurableFile returns a file system with the durable file "a".
func createDurableFile(t testing.TB, text string) (*MemoryFS, File) {
	fs := NewMemoryFS()
	file := openFile(t, fs, "a")
	requireError(t, errors.Join(writeText(file, text, 0), file.Sync(), fs.SyncDirectory()), nil)
	return fs, file
}

func TestDirectoryIsLockedExclusively(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "data")
	for range 2 {
		directory, err := OpenDirectory(path)
		requireError(t, err, nil)
		_, err = OpenDirectory(path)
		requireError(t, err, ErrLocked)
		requireError(t, directory.Close(), nil)
	}
}

func TestMemoryFileMatchesTheOperatingSystem(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir())
	requireError(t, err, nil)
	defer directory.Close()
	propertytest.Check(t, func(check *rapid.T) {
		memory, memoryFile := createDurableFile(t, "")
		osFile := openFile(t, directory, "a")
		defer osFile.Close()
		requireError(t, osFile.Truncate(0), nil)
		offsets := rapid.Int64Range(0, 4*sectorSize)
		check.Repeat(map[string]func(*rapid.T){
			"write": func(check *rapid.T) {
				text := strings.Repeat(string(rapid.Byte().Draw(check, "byte")), int(offsets.Draw(check, "count")))
				offset := offsets.Draw(check, "offset")
				requireError(t, errors.Join(writeText(memoryFile, text, offset), writeText(osFile, text, offset)), nil)
			},
			"truncate": func(check *rapid.T) {
				size := offsets.Draw(check, "size")
				requireError(t, errors.Join(memoryFile.Truncate(size), osFile.Truncate(size)), nil)
			},
			"syncAndCrash": func(*rapid.T) {
				requireError(t, memoryFile.Sync(), nil)
				memory.Crash(rand.New(rand.NewPCG(0, 0)))
				memoryFile = openFile(t, memory, "a")
			},
			"": func(check *rapid.T) {
				if actual, expected := readText(t, memory, "a"), readText(t, directory, "a"); actual != expected {
					check.Fatalf("content=%q, expected %q", actual, expected)
				}
			},
		})
	})
}

func TestCrashKeepsLosesOrTearsUnsyncedChanges(t *testing.T) {
	oldText, newText := strings.Repeat("o", 2*sectorSize), strings.Repeat("n", 2*sectorSize)
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		fs, file := createDurableFile(t, oldText)
		fs.HaltAfter(2)
		requireError(t, errors.Join(writeText(file, newText, 0), fs.Rename("a", "b")), nil)
		requireError(t, file.Sync(), ErrHalted)
		fs.Crash(rand.New(rand.NewPCG(seed, 0)))
		requireError(t, file.Sync(), ErrHalted)
		names, _ := fs.List()
		text := readText(t, fs, names[0])
		outcomes[fmt.Sprint(names, text == oldText, text == newText)] = true
	}
	if len(outcomes) != 6 {
		t.Fatalf("outcomes=%v, expected 2 names times 3 contents", outcomes)
	}
}

func TestCrashGarblesOnlyBlocksWithUnsyncedChanges(t *testing.T) {
	oldText := strings.Repeat("o", 2*BlockSize-sectorSize)
	for name, changeFile := range map[string]func(File) error{
		"append":   func(file File) error { return writeText(file, "n", int64(len(oldText))) },
		"rewrite":  func(file File) error { return writeText(file, oldText[BlockSize:], BlockSize) },
		"truncate": func(file File) error { return file.Truncate(int64(len(oldText)) - 1) },
	} {
		garbledCount := 0
		for seed := range uint64(50) {
			fs, file := createDurableFile(t, oldText)
			requireError(t, changeFile(file), nil)
			fs.Crash(rand.New(rand.NewPCG(seed, 0)))
			text := readText(t, fs, "a")
			if !strings.HasPrefix(text, oldText[:BlockSize]) {
				t.Fatalf("change=%s seed=%d: the unchanged block is damaged", name, seed)
			}
			if !strings.HasPrefix(text, oldText[:BlockSize+sectorSize]) {
				garbledCount++
			}
		}
		if garbledCount == 0 {
			t.Errorf("change=%s: no seed garbled a durable sector of the changed block", name)
		}
	}
}

func TestFailedSyncLosesWritesDespiteALaterSync(t *testing.T) {
	fs, file := createDurableFile(t, "old")
	fs.SetFaults(Faults{FailSync: true})
	requireError(t, errors.Join(writeText(file, "new", 0), file.Sync()), syscall.EIO)
	fs.SetFaults(Faults{})
	requireError(t, file.Sync(), nil)
	before := readText(t, fs, "a")
	fs.Crash(rand.New(rand.NewPCG(0, 0)))
	if after := readText(t, fs, "a"); before != "new" || after != "old" {
		t.Fatalf("content=%q before the crash and %q after it", before, after)
	}
}

func TestCloneIsIndependent(t *testing.T) {
	fs, file := createDurableFile(t, "old")
	clone := fs.Clone()
	requireError(t, writeText(file, "new", 0), nil)
	if name := fs.FlipRandomBit(rand.New(rand.NewPCG(0, 0))); name != "a" || readText(t, fs, "a") == "new" {
		t.Fatalf("FlipRandomBit returned name=%q and did not change the content", name)
	}
	if text := readText(t, clone, "a"); text != "old" {
		t.Fatalf("content=%q in the clone, expected \"old\"", text)
	}
}

func TestDirectFileRequiresAlignment(t *testing.T) {
	file, err := NewMemoryFS().OpenDirectFile("a")
	requireError(t, err, nil)
	requireError(t, writeText(file, "short", 0), syscall.EINVAL)
	requireError(t, writeText(file, strings.Repeat("x", BlockSize), BlockSize), nil)
}
