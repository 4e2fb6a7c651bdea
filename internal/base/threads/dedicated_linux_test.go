package threads

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestEachJobRunsOnceWhileTheDedicatedThreadStartsAndStops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	const roundCount, callerCount, jobsPerCaller = 6, 3, 200
	var dedicated dedicatedThread
	var runCount atomic.Int64
	for round := range roundCount {
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				for range jobsPerCaller {
					done := make(chan struct{})
					StartJob(func() { runCount.Add(1); close(done) })
					<-done
				}
			})
		}
		dedicated.setRunning(round%2 == 0)
		runtime.GC()
		callers.Wait()
	}
	if count := runCount.Load(); count != roundCount*callerCount*jobsPerCaller {
		t.Errorf("got runCount=%d", count)
	}
}

func TestBlockedDedicatedThreadStopsNeitherJobsNorCollections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Fd() // A read now blocks its thread, like a write to a frozen file system.
	var dedicated dedicatedThread
	dedicated.setRunning(true)
	defer dedicated.setRunning(false)
	isDedicated := make(chan bool)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		StartJob(func() {
			isOnDedicatedThread := bytes.Contains(debug.Stack(), []byte("setRunning"))
			if isDedicated <- isOnDedicatedThread; isOnDedicatedThread {
				_, _ = reader.Read(make([]byte, 1))
				reader.Close()
			}
		})
		if <-isDedicated {
			break
		}
		if time.Now().After(deadline) {
			t.Fatal("no job ran on the dedicated thread")
		}
	}
	runtime.GC()
	done := make(chan struct{})
	StartJob(func() { close(done) })
	<-done
}
