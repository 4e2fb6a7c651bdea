package loadgen

import (
	"context"
	"errors"
	"iter"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/valyala/fasthttp"

	"github.com/escrowd/escrowd/client"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// statusResolution is the unit to which the times of a status are rounded outward, so that equal ones are kept once.
	statusResolution = 50 * time.Millisecond
	// A read that arrives while maxPendingReads are in progress counts as unanswered.
	maxPendingReads = 50_000
	// These bound the doubling delay of a read that has found no connection.
	minConnectionDelay, maxConnectionDelay = 20 * time.Millisecond, 2 * time.Second
)

// ReadMeasurements describes the availability reads. A read is sent once, and a failed one has an infinite wait.
type ReadMeasurements struct {
	Waits           Histogram
	IncompleteCount int64
	// UnexpectedCount counts the responses that are neither a 503 nor the pool's status.
	UnexpectedCount int64
}

func (reads *ReadMeasurements) merge(other *ReadMeasurements) {
	reads.Waits.Merge(&other.Waits)
	reads.IncompleteCount += other.IncompleteCount
	reads.UnexpectedCount += other.UnexpectedCount
}

// poolReads has its own mutex, so that reads do not delay the recording of attempts.
type poolReads struct {
	totalCount int
	// pendingCount counts the reads in progress, and the streams that have more.
	pendingCount atomic.Int64
	running      sync.WaitGroup

	mutex        sync.Mutex
	measurements ReadMeasurements
	statuses     map[history.Status]struct{}
}

// sendReads sends the reads of one stream on schedule.
func (generator *Generator) sendReads(streamIndex int) {
	defer generator.reads.pendingCount.Add(-1)
	for read := range generator.config.Workload.GenerateReads(streamIndex, generator.config.Part) {
		for now := generator.GetElapsed(); now < read.Arrival && generator.ctx.Err() == nil; now = generator.GetElapsed() {
			sleepPrecisely(min(read.Arrival-now, maxSleep))
		}
		if generator.ctx.Err() != nil {
			return
		}
		generator.reads.pendingCount.Add(1)
		generator.reads.running.Go(func() { generator.sendRead(&read) })
	}
}

func (generator *Generator) sendRead(read *workload.Attempt) {
	reads, name, start := &generator.reads, generator.config.Target.FormatPoolName(read.Pool), generator.GetElapsed()
	defer reads.pendingCount.Add(-1)
	var pool client.Pool
	var status int
	if reads.pendingCount.Load() <= maxPendingReads {
		pool, status = generator.driver.readPool(generator.ctx, try{attempt: read, site: read.Site, nodeIndex: int(read.Sequence) / generator.config.Part.Count}, name)
	}
	end := generator.GetElapsed()
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	wait := end - read.Arrival
	switch {
	case status == 0 || status == http.StatusServiceUnavailable:
		wait = InfiniteWait
	case status != http.StatusOK || pool.Name != name:
		reads.measurements.UnexpectedCount++
	case !pool.Complete:
		reads.measurements.IncompleteCount++
	default:
		reads.statuses[history.Status{
			Start: start.Truncate(statusResolution), End: end.Truncate(statusResolution) + statusResolution, Pool: read.Pool,
			Limit: pool.Limit, Allocated: pool.Allocated, UnverifiedExcess: pool.UnverifiedExcess, Available: pool.Available,
		}] = struct{}{}
	}
	reads.measurements.Waits.Record(wait)
}

// RangeStatuses yields the complete responses to the reads. No read may be in progress.
func (generator *Generator) RangeStatuses() iter.Seq[history.Status] {
	return maps.Keys(generator.reads.statuses)
}

func (driver *httpDriver) readPool(ctx context.Context, try try, name string) (pool client.Pool, status int) {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.Header.SetRequestURI("/v1/pools/" + name)
	reason := classifyExchange(response, driver.exchange(ctx, try, request, response))
	// A busy generator can lack a connection, which is no failure of the cluster.
	for delay := minConnectionDelay; reason == reasonNotSent && delay <= maxConnectionDelay && ctx.Err() == nil; delay *= 2 {
		time.Sleep(delay)
		reason = classifyExchange(response, driver.exchange(ctx, try, request, response))
	}
	if reason != "" {
		return pool, 0
	}
	if json.Unmarshal(response.Body(), &pool) != nil {
		pool = client.Pool{}
	}
	return pool, response.StatusCode()
}

func (driver *proxyDriver) readPool(ctx context.Context, try try, name string) (pool client.Pool, status int) {
	return selectClient(driver.proxies, try.attempt).http.readPool(ctx, try, name)
}

func (driver *clientDriver) readPool(ctx context.Context, try try, name string) (pool client.Pool, status int) {
	pool, err := selectClient(driver.clients, try.attempt).GetPool(ctx, name)
	if problem, found := errors.AsType[*client.Error](err); found {
		return pool, problem.Status
	} else if err != nil {
		return pool, 0
	}
	return pool, http.StatusOK
}
