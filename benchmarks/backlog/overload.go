package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// closedLoopCallerCount fills the client's windows to three nodes. Fewer callers understate the capacity.
	closedLoopCallerCount = 12_000
	calibrationDuration   = 3 * time.Second
	overloadSeconds       = 12
	callTimeout           = 2 * time.Second
)

func (run *benchmark) measureOverload(ctx context.Context) error {
	capacity := run.measureCapacity(ctx)
	var grantCounts, startDelays [overloadSeconds]atomic.Int64
	var calls sync.WaitGroup
	// Like the requests of a server, the calls share no cancellable parent.
	start, parent := time.Now(), context.WithoutCancel(ctx)
	scheduleCalls(int(run.factor*capacity)*overloadSeconds, overloadSeconds*time.Second, func(scheduledAt time.Time) {
		calls.Go(func() {
			if longest, delay := &startDelays[scheduledAt.Sub(start)/time.Second%overloadSeconds], time.Since(scheduledAt).Milliseconds(); delay > longest.Load() {
				longest.Store(delay)
			}
			ctx, cancel := context.WithDeadline(parent, scheduledAt.Add(callTimeout))
			defer cancel()
			err := run.grantUnit(ctx, run.client.NewIDForPool(run.pool))
			if second := time.Since(start) / time.Second; err == nil && second < overloadSeconds {
				grantCounts[second].Add(1)
			}
		})
	})
	calls.Wait()
	fmt.Printf("capacity %.0f/s before and %.0f/s after; goodput of each second in %%:", capacity, run.measureCapacity(ctx))
	for second := range grantCounts {
		fmt.Printf(" %.0f", 100*float64(grantCounts[second].Load())/capacity)
	}
	// A delay near callTimeout means that this process lacks the CPU to start the calls, so they expire before the client gets them.
	fmt.Print("\nlongest delay of a call's start in each second, in ms:")
	for second := range startDelays {
		fmt.Printf(" %d", startDelays[second].Load())
	}
	fmt.Println()
	return ctx.Err()
}

func (run *benchmark) measureCapacity(ctx context.Context) (grantsPerSecond float64) {
	ctx, cancel := context.WithTimeout(ctx, calibrationDuration)
	defer cancel()
	var grantCount atomic.Int64
	var callers sync.WaitGroup
	for range closedLoopCallerCount {
		callers.Go(func() {
			for run.grantUnit(ctx, run.client.NewIDForPool(run.pool)) == nil {
				grantCount.Add(1)
			}
		})
	}
	callers.Wait()
	return float64(grantCount.Load()) / calibrationDuration.Seconds()
}
