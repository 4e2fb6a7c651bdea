package threads

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var XDisk = os.Getenv("XDISK") != ""
var xLend = os.Getenv("XLEND") != ""
var word, blocking, parked atomic.Int32
var work atomic.Pointer[func()]
var resume = make(chan struct{}, 1)

func init() {
	if XDisk && len(os.Args) > 1 && os.Args[1] == "serve" {
		go diskThread()
	}
}

func poke() {
	word.Add(1)
	if parked.Load() != 0 {
		select {
		case resume <- struct{}{}:
		default:
		}
	} else {
		unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&word)), 129, 1, 0, 0, 0)
	}
}
func Go(f func()) {
	if !XDisk || !work.CompareAndSwap(nil, &f) {
		go f()
		return
	}
	poke()
}
func diskThread() {
	timeout := unix.Timespec{Nsec: 1e8}
	for {
		w := word.Load()
		if f := work.Swap(nil); f != nil {
			(*f)()
			continue
		}
		if blocking.Load() > 0 {
			parked.Store(1)
			if word.Load() == w {
				<-resume
			}
			parked.Store(0)
		} else {
			wait(w, &timeout)
		}
	}
}

//go:noinline
func wait(w int32, timeout *unix.Timespec) {
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&word)), 128, uintptr(uint32(w)), uintptr(unsafe.Pointer(timeout)), 0, 0)
}
func lend(job func()) {
	if !xLend {
		job()
		return
	}
	if blocking.Add(1) == 1 {
		poke()
	}
	job()
	if blocking.Add(-1) == 0 {
		poke()
	}
}

var mu sync.Mutex
var samples [4][]int32

func Rec(i int, t time.Time) {
	d := time.Since(t)
	mu.Lock()
	samples[i] = append(samples[i], int32(d.Microseconds()))
	mu.Unlock()
}
func Dump(name string) {
	time.Sleep(5 * time.Second)
	mu.Lock()
	defer mu.Unlock()
	s := name
	for _, v := range samples {
		if len(v) > 0 {
			v = slices.Clone(v[len(v)/4:])
			slices.Sort(v)
			s += fmt.Sprintf(" %d/%d/%d", v[len(v)/2], v[len(v)*9/10], v[len(v)*99/100])
		}
	}
	os.WriteFile("/tmp/xstat-"+name, []byte(s+"\n"), 0o644)
}
