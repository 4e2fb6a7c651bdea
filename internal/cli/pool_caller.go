package cli

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/escrowd/escrowd/client"
)

const (
	// workersPerClient is within a client's connections to one node.
	workersPerClient = 90
	maxClientCount   = 32
	// maxLatencyGrowth is the ratio to the lowest mean latency from which calls are queueing, so that more would only delay sales.
	maxLatencyGrowth = 1.3
	// addedClientTimeout is the longest call of an added client, whose connections a node may refuse.
	addedClientTimeout = 3 * time.Second
)

// poolCall makes the idempotent call of one index. Its error stops all calls.
type poolCall func(ctx context.Context, connection *client.Client, index int) error

// poolCaller makes one call for each of many pools. Each waits for round trips to the other sites, so it adds clients for as
// long as the latency does not rise.
type poolCaller struct {
	first     *client.Client
	connect   func(context.Context) (connection *client.Client, closeClient func(), err error)
	timeout   time.Duration
	call      poolCall
	callCount int
	nextIndex atomic.Int64
	group     *errgroup.Group

	mutex sync.Mutex
	ramp  concurrencyRamp
}

// callForEachPool applies timeout to each call.
func (remote *remote) callForEachPool(callCount int, timeout time.Duration, call poolCall) error {
	caller := &poolCaller{first: remote.Client, timeout: timeout, call: call, callCount: callCount}
	caller.connect = func(ctx context.Context) (*client.Client, func(), error) {
		connection, err := remote.connectClient(ctx)
		return connection, func() { connection.Close() }, err
	}
	return caller.runCalls(remote.command.Context())
}

func (caller *poolCaller) runCalls(ctx context.Context) error {
	caller.group, ctx = errgroup.WithContext(ctx)
	for range workersPerClient {
		caller.group.Go(func() (err error) {
			for index, found := caller.takeIndex(); found && err == nil; index, found = caller.takeIndex() {
				err = caller.runCall(ctx, caller.first, index, caller.timeout)
			}
			return err
		})
	}
	return caller.group.Wait()
}

func (caller *poolCaller) takeIndex() (index int, found bool) {
	index = int(caller.nextIndex.Add(1)) - 1
	return index, index < caller.callCount
}

func (caller *poolCaller) runCall(ctx context.Context, connection *client.Client, index int, timeout time.Duration) error {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt := time.Now()
	if err := caller.call(callCtx, connection, index); err != nil {
		return err
	}
	caller.mutex.Lock()
	defer caller.mutex.Unlock()
	for range caller.ramp.recordLatency(time.Since(startedAt)) {
		caller.group.Go(func() error {
			caller.runAddedClient(ctx)
			return nil
		})
	}
	return nil
}

// runAddedClient ends at its first failure, and repeats the failed calls with the first client.
func (caller *poolCaller) runAddedClient(ctx context.Context) {
	connection, closeClient, err := caller.connect(ctx)
	if err != nil {
		return // The first client makes the calls.
	}
	var workers sync.WaitGroup
	failedIndexes := make(chan int, workersPerClient)
	for range workersPerClient {
		workers.Go(func() {
			for len(failedIndexes) == 0 {
				if index, found := caller.takeIndex(); !found {
					return
				} else if caller.runCall(ctx, connection, index, min(caller.timeout, addedClientTimeout)) != nil {
					failedIndexes <- index
				}
			}
		})
	}
	workers.Wait()
	closeClient()
	for range len(failedIndexes) {
		caller.group.Go(func() error { return caller.runCall(ctx, caller.first, <-failedIndexes, caller.timeout) })
	}
}

// concurrencyRamp compares the mean latencies of rounds. A round has two calls per worker, so that it outlasts their start.
type concurrencyRamp struct {
	addedCount, callCount  int
	latencySum, lowestMean time.Duration
}

// recordLatency returns the number of clients to add.
func (ramp *concurrencyRamp) recordLatency(latency time.Duration) (addedCount int) {
	clientCount := 1 + ramp.addedCount
	if ramp.callCount, ramp.latencySum = ramp.callCount+1, ramp.latencySum+latency; ramp.callCount < 2*workersPerClient*clientCount {
		return 0
	}
	mean := ramp.latencySum / time.Duration(ramp.callCount)
	if ramp.callCount, ramp.latencySum = 0, 0; ramp.lowestMean == 0 || mean < ramp.lowestMean {
		ramp.lowestMean = mean
	}
	if float64(mean) < maxLatencyGrowth*float64(ramp.lowestMean) {
		addedCount = min(clientCount, maxClientCount-clientCount)
	}
	ramp.addedCount += addedCount
	return addedCount
}
