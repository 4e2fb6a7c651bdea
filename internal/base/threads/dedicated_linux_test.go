package threads

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestNeitherIdleNorSaturatedProcessHasADedicatedThread(t *testing.T) {
	for peakLoad, expected := range map[float64]bool{0.02: false, 0.1: true, 1.3: true, 1.9: false} {
		if isUseful := isDedicatedThreadUseful(peakLoad, 2); isUseful != expected {
			t.Errorf("peakLoad=%v: got isUseful=%t", peakLoad, isUseful)
		}
	}
}

// With fewer threads, a sudden burst would queue until the next sample.
func TestDedicatedThreadTakesNoProcessorFromRequests(t *testing.T) {
	const initialCount = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(initialCount))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var runner sync.WaitGroup
	runner.Go(func() { RunDedicatedThread(ctx) })
	count := initialCount
	for count == initialCount && ctx.Err() == nil { // This loop is the load.
		count = runtime.GOMAXPROCS(0)
	}
	cancel()
	if runner.Wait(); count != initialCount+1 || runtime.GOMAXPROCS(0) != initialCount {
		t.Errorf("got count=%d and finalCount=%d for initialCount=%d", count, runtime.GOMAXPROCS(0), initialCount)
	}
}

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
