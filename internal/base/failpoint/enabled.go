//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const counterSize = 8

var (
	enabledName      = os.Getenv("ESCROWD_FAILPOINT")
	counterDirectory = os.Getenv("ESCROWD_COUNTER_DIRECTORY")
	counters         sync.Map // name -> *atomic.Uint64
)

// IsEnabled reports whether name is the value of $ESCROWD_FAILPOINT.
func IsEnabled(name string) bool { return name == enabledName }

// Count increments the native-endian uint64 in the file $ESCROWD_COUNTER_DIRECTORY/name, if that
// variable is set.
func Count(name string) {
	if counterDirectory == "" {
		return
	}
	counter, isMapped := counters.Load(name)
	if !isMapped {
		var err error
		if counter, err = mapCounter(filepath.Join(counterDirectory, name)); err != nil {
			panic(fmt.Errorf("map counter name=%s: %w", name, err))
		}
		counters.Store(name, counter)
	}
	counter.(*atomic.Uint64).Add(1)
}

// mapCounter uses a shared mapping, so that concurrent processes add to one total and no test
// binary needs an exit hook.
func mapCounter(path string) (*atomic.Uint64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(counterSize); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, counterSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*atomic.Uint64)(unsafe.Pointer(&memory[0])), nil
}
