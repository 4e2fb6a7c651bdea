package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxQuantity = 4

// caller is one closed loop: it sends its next batch when the previous one has a response.
type caller struct {
	options *options
	decide  decideFunc
	// The first and the last batch are replayed after the run.
	firstBatch, lastBatch decidedBatch
	confirms              decidedBatch
	tally                 tally
	storedCount           int64

	// The remaining fields describe only the measurement window.
	latencies                 []time.Duration
	decisionCount, grantCount int
}

// closedLoop is a system with its callers.
type closedLoop struct {
	system  system
	limits  []int64
	callers []*caller
}

func measureThroughput(ctx context.Context, options *options, processes *processGroup) ([]row, error) {
	limits := slices.Repeat([]int64{options.capacity}, options.poolCount)
	system, err := startFuncBySystem[options.system](ctx, options, processes, limits)
	if err != nil {
		return nil, err
	}
	loop, err := newClosedLoop(ctx, options, system, limits)
	if err != nil {
		return nil, err
	}
	if err := loop.preload(ctx, options.preloadCount); err != nil {
		return nil, fmt.Errorf("preload: %w", err)
	}
	metrics, err := loop.measureWindow(ctx, options.warmupDuration, options.windowDuration)
	if err != nil {
		return nil, err
	}
	if options.holdTTL > 0 {
		lag, err := loop.waitForExpiries(ctx, options.holdTTL)
		if err != nil {
			return nil, err
		}
		metrics = append(metrics, metric{Name: "expiry_lag_s", Value: lag.Seconds()})
	}
	if err := loop.checkResponses(ctx); err != nil {
		return nil, err
	}
	rows := []row{{options.label, metrics}}
	if escrowd, isEscrowd := system.(*escrowdSystem); isEscrowd && options.preloadCount > 0 {
		if metrics, err = loop.measureStore(ctx, escrowd); err != nil {
			return nil, err
		}
		rows = append(rows, row{options.label, metrics})
	}
	return rows, nil
}

func newClosedLoop(ctx context.Context, options *options, system system, limits []int64) (*closedLoop, error) {
	sessions, err := openSessions(ctx, system, options.callerCount)
	if err != nil {
		return nil, err
	}
	loop := &closedLoop{system: system, limits: limits}
	for _, decide := range sessions {
		loop.callers = append(loop.callers, &caller{
			options: options, decide: decide, lastBatch: newBatch(options.batchSize), tally: make(tally, len(limits)),
		})
	}
	return loop, nil
}

func (loop *closedLoop) runCallers(ctx context.Context, run func(context.Context, *caller) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, caller := range loop.callers {
		group.Go(func() error { return run(ctx, caller) })
	}
	return group.Wait()
}

func (loop *closedLoop) preload(ctx context.Context, outcomeCount int64) error {
	var sentCount atomic.Int64
	return loop.runCallers(ctx, func(ctx context.Context, caller *caller) error {
		for sentCount.Load() < outcomeCount {
			sentCount.Add(int64(caller.options.batchSize))
			if _, _, err := caller.sendBatch(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

func (loop *closedLoop) measureWindow(ctx context.Context, warmupDuration, windowDuration time.Duration) ([]metric, error) {
	windowStart := time.Now().Add(warmupDuration)
	windowEnd := windowStart.Add(windowDuration)
	var usages [2]cpuUsage
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return loop.runCallers(ctx, func(ctx context.Context, caller *caller) error { return caller.runWindow(ctx, windowStart, windowEnd) })
	})
	for index, sampleTime := range []time.Time{windowStart, windowEnd} {
		group.Go(func() (err error) {
			if err = sleepUntil(ctx, sampleTime); err == nil {
				usages[index], err = readCPUUsage()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	var latencies []time.Duration
	var decisionCount, grantCount float64
	for _, caller := range loop.callers {
		latencies = append(latencies, caller.latencies...)
		decisionCount += float64(caller.decisionCount)
		grantCount += float64(caller.grantCount)
	}
	if decisionCount == 0 {
		return nil, fmt.Errorf("no request was decided within duration=%s", windowDuration)
	}
	return []metric{
		{Name: "k/s", Value: decisionCount / windowDuration.Seconds() / 1000, ShowsRange: true},
		{Name: "p50_ms", Value: computePercentileMillis(latencies, 50)},
		{Name: "p99_ms", Value: computePercentileMillis(latencies, 99), ShowsRange: true},
		{Name: "cpu_us", Value: float64((usages[1].servers - usages[0].servers).Microseconds()) / decisionCount},
		{Name: "driver_us", Value: float64((usages[1].driver - usages[0].driver).Microseconds()) / decisionCount},
		{Name: "grant%", Value: 100 * grantCount / decisionCount},
	}, nil
}

// measureStore measures escrowd's memory, then a crash of all nodes. The restart ends when every node
// is ready and every shard has responded to the replays.
func (loop *closedLoop) measureStore(ctx context.Context, escrowd *escrowdSystem) ([]metric, error) {
	var storedCount float64
	for _, caller := range loop.callers {
		storedCount += float64(caller.storedCount)
	}
	residentBytes, err := escrowd.readResidentBytes()
	if err != nil {
		return nil, err
	}
	startTime, err := escrowd.restartNodes(ctx)
	if err == nil {
		err = loop.checkReplays(ctx)
	}
	restartDuration := time.Since(startTime)
	if err == nil {
		err = loop.checkResponses(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("after the restart: %w", err)
	}
	return []metric{
		{Name: "outcomes_M", Value: storedCount / 1e6},
		{Name: "rss_B/outcome/replica", Value: float64(residentBytes) / storedCount / float64(escrowd.options.copyCount), ShowsRange: true},
		{Name: "restart_s", Value: restartDuration.Seconds(), ShowsRange: true},
	}, nil
}

func (loop *closedLoop) checkReplays(ctx context.Context) error {
	return loop.runCallers(ctx, func(ctx context.Context, caller *caller) error {
		if caller.storedCount == 0 {
			return nil
		}
		if err := caller.firstBatch.checkReplay(ctx, caller.decide); err != nil {
			return err
		}
		return caller.lastBatch.checkReplay(ctx, caller.decide)
	})
}

func (loop *closedLoop) checkResponses(ctx context.Context) error {
	if err := loop.checkReplays(ctx); err != nil {
		return err
	}
	return loop.checkBalances(ctx)
}

// waitForExpiries returns how long after the last hold's deadline the balances were right. A long lag means that
// the system has left the work of the expiries until after the window.
func (loop *closedLoop) waitForExpiries(ctx context.Context, ttl time.Duration) (lag time.Duration, err error) {
	deadline := time.Now().Add(ttl)
	if err = sleepUntil(ctx, deadline); err == nil {
		err = retryUntilSuccess(ctx, func() error { return loop.checkBalances(ctx) })
	}
	return time.Since(deadline), err
}

func (loop *closedLoop) checkBalances(ctx context.Context) error {
	total := make(tally, len(loop.limits))
	for _, caller := range loop.callers {
		for index, pool := range caller.tally {
			total[index].add(pool)
		}
	}
	return total.checkConservation(ctx, loop.system, loop.limits)
}

// runWindow sends batches until windowEnd. A batch that ends after windowEnd counts for latency but
// not for throughput, so that the slowest calls are not omitted.
func (caller *caller) runWindow(ctx context.Context, windowStart, windowEnd time.Time) error {
	for {
		startTime, endTime, err := caller.sendBatch(ctx)
		if err != nil {
			return err
		}
		if endTime.Before(windowStart) {
			continue
		}
		caller.latencies = append(caller.latencies, endTime.Sub(startTime))
		if !endTime.Before(windowEnd) {
			return nil
		}
		for _, isGranted := range caller.lastBatch.outcomes {
			caller.decisionCount++
			if isGranted {
				caller.grantCount++
			}
		}
	}
}

func (caller *caller) sendBatch(ctx context.Context) (startTime, endTime time.Time, err error) {
	batch, options := caller.lastBatch, caller.options
	startTime = time.Now()
	for index := range batch.requests {
		request := buyRequest{id: generateID(startTime), poolIndex: hotPoolIndex, quantity: 1 + rand.Int64N(maxQuantity), ttl: options.holdTTL}
		if options.poolCount > 1 && rand.Float64() >= options.hotShare {
			request.poolIndex = 1 + rand.IntN(options.poolCount-1)
		}
		batch.requests[index] = request
	}
	if err := caller.decide(ctx, batch.requests, batch.outcomes); err != nil {
		return startTime, endTime, err
	}
	endTime = time.Now()
	if options.holdTTL == 0 {
		for index, request := range batch.requests {
			caller.tally.addOutcome(request, batch.outcomes[index])
		}
	} else if err := caller.confirmPaidHolds(ctx); err != nil {
		return startTime, endTime, err
	}
	if caller.storedCount == 0 {
		caller.firstBatch = batch.clone()
	}
	caller.storedCount += int64(len(batch.requests))
	return startTime, endTime, nil
}

// confirmPaidHolds counts only confirmed units, since all others return. So the truth of a refusal is not checked.
func (caller *caller) confirmPaidHolds(ctx context.Context) error {
	confirms := &caller.confirms
	confirms.requests = confirms.requests[:0]
	for index, request := range caller.lastBatch.requests {
		if request.isConfirm = true; caller.lastBatch.outcomes[index] && rand.Float64() < caller.options.paidShare {
			confirms.requests = append(confirms.requests, request)
		}
	}
	if len(confirms.requests) == 0 {
		return nil
	}
	confirms.outcomes = slices.Grow(confirms.outcomes[:0], len(confirms.requests))[:len(confirms.requests)]
	if err := caller.decide(ctx, confirms.requests, confirms.outcomes); err != nil {
		return err
	}
	for index, request := range confirms.requests {
		if !confirms.outcomes[index] {
			return fmt.Errorf("hold id=%x expired before its confirm; raise hold-ttl=%s", request.id, request.ttl)
		}
		caller.tally.addOutcome(request, true)
	}
	return nil
}
