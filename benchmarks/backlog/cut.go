package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/internal/tools/devcluster"
)

const (
	localCallsPerSecond = 1000
	phaseSeconds        = 5
	accumulationTime    = 10 * time.Second
)

func (run *benchmark) measureCut(ctx context.Context) error {
	sites := []string{run.cluster.Sites[0].Name, run.cluster.Sites[1].Name}
	fmt.Printf("healthy: local p99 %v\n", run.measureLocalP99(ctx, phaseSeconds))
	if err := devcluster.SendFault(ctx, run.directory, devcluster.Fault{Action: "cut", Sites: sites}); err != nil {
		return err
	}
	var remoteCalls errgroup.Group
	var endedCount atomic.Int64
	scheduleCalls(run.waitingCount, accumulationTime, func(time.Time) {
		remoteCalls.Go(func() error {
			defer endedCount.Add(1)
			return run.grantUnit(ctx, "@"+sites[1]+":"+rand.Text())
		})
	})
	// The first second may hold a garbage collection that the arrivals started.
	fmt.Printf("%d calls waiting: local p99 %v in the first second, then %v\n",
		int64(run.waitingCount)-endedCount.Load(), run.measureLocalP99(ctx, 1), run.measureLocalP99(ctx, phaseSeconds))
	run.measureCollection(ctx, "the waiting calls")
	if err := devcluster.SendFault(context.WithoutCancel(ctx), run.directory, devcluster.Fault{Action: "heal"}); err != nil {
		return err
	}
	for healedAt := time.Now(); endedCount.Load() < int64(run.waitingCount); {
		localP99 := run.measureLocalP99(ctx, 1)
		fmt.Printf("%4.1f s after the heal: %6d calls ended, local p99 %v\n", time.Since(healedAt).Seconds(), endedCount.Load(), localP99)
	}
	if err := remoteCalls.Wait(); err != nil {
		return err
	}
	// The control shows what the Go runtime costs for as many goroutines outside the client.
	for range run.waitingCount {
		go time.Sleep(time.Hour)
	}
	runtime.GC() // This one frees what the calls have left.
	run.measureCollection(ctx, "as many sleeping goroutines")
	return nil
}

func (run *benchmark) measureCollection(ctx context.Context, label string) {
	duration := make(chan time.Duration)
	go func() {
		start := time.Now()
		runtime.GC()
		duration <- time.Since(start).Round(time.Millisecond)
	}()
	fmt.Printf("a forced garbage collection with %s: local p99 %v in its first second, duration %v\n", label, run.measureLocalP99(ctx, 1), <-duration)
}

// measureLocalP99 counts a failed call as the longest possible wait.
func (run *benchmark) measureLocalP99(ctx context.Context, seconds int) time.Duration {
	results := make(chan time.Duration, seconds*localCallsPerSecond)
	scheduleCalls(cap(results), time.Duration(seconds)*time.Second, func(scheduledAt time.Time) {
		go func() {
			if run.grantUnit(ctx, run.client.NewIDForPool(run.pool)) != nil {
				results <- math.MaxInt64
			} else {
				results <- time.Since(scheduledAt)
			}
		}()
	})
	waits := make([]time.Duration, cap(results))
	for index := range waits {
		waits[index] = <-results
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100].Round(10 * time.Microsecond)
}
