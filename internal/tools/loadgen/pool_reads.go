package loadgen

import (
	"context"
	"iter"
	"net/http"
	"slices"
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
	// maxCheckedReads bounds the statuses that the parts of a site, or of all sites, keep together.
	maxCheckedReads = 1_000_000
	// A read that arrives while its site has maxQueuedReads counts as unanswered.
	maxQueuedReads = 50_000
	// No read queues while responses take under absorbedReadWait.
	absorbedReadWait  = 10 * time.Millisecond
	minReadersPerNode = 4
	warmUpInterval    = 500 * time.Millisecond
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

// poolReads has its own mutexes, so that reads do not delay the recording of attempts.
type poolReads struct {
	// siteRates holds the reads per second while every stream runs.
	siteRates  []float64
	totalCount int
	// One status in checkInterval is kept for the checker.
	checkInterval uint64
	// queues is indexed by site.
	queues []chan workload.Attempt
	// pendingCount counts the reads that are queued or in progress, and the streams that have more.
	pendingCount atomic.Int64
	running      sync.WaitGroup

	// results is striped, so that the readers form no convoy.
	results [16]struct {
		sync.Mutex
		measurements ReadMeasurements
		statuses     []history.Status
	}
}

func (reads *poolReads) planReads(config *Config) {
	reads.siteRates = make([]float64, config.Workload.Cluster.SiteCount)
	for streamIndex, stream := range config.Workload.Streams {
		for site, rate := range config.Workload.ListReadRates(streamIndex, config.Part) {
			reads.siteRates[site] += rate
			reads.totalCount += int(rate * float64(*stream.End-stream.Start))
		}
	}
	reads.checkInterval = uint64(1 + reads.totalCount*config.Part.Count/maxCheckedReads)
}

// startReads starts a fixed number of readers, each of which keeps to one node. A goroutine and a connection for each read
// would multiply the work of the generator and of the nodes whenever either is late.
func (generator *Generator) startReads() {
	reads := &generator.reads
	reads.queues = make([]chan workload.Attempt, len(reads.siteRates))
	for site, rate := range reads.siteRates {
		if rate == 0 {
			continue
		}
		reads.queues[site] = make(chan workload.Attempt, maxQueuedReads)
		nodeCount := len(generator.config.Target.ListAddresses(site))
		for index := range nodeCount * min(minReadersPerNode+int(rate*absorbedReadWait.Seconds())/nodeCount, maxPreopened) {
			reads.running.Go(func() {
				if index < nodeCount {
					generator.warmTable(uint8(site), index)
				}
				generator.runReader(reads.queues[site], index)
			})
		}
	}
	for streamIndex := range generator.config.Workload.Streams {
		reads.pendingCount.Add(1)
		reads.running.Go(func() { generator.queueReads(streamIndex) })
	}
}

// queueReads passes the reads of one stream to the readers on schedule.
func (generator *Generator) queueReads(streamIndex int) {
	defer generator.reads.pendingCount.Add(-1)
	for read := range generator.config.Workload.GenerateReads(streamIndex, generator.config.Part) {
		for now := generator.GetElapsed(); now < read.Arrival && generator.ctx.Err() == nil; now = generator.GetElapsed() {
			sleepPrecisely(min(read.Arrival-now, maxSleep))
		}
		if generator.ctx.Err() != nil {
			return
		}
		generator.reads.pendingCount.Add(1)
		select {
		case generator.reads.queues[read.Site] <- read:
		default:
			generator.recordRead(&read, generator.GetElapsed(), nil, 0)
		}
	}
}

// warmTable reads a pool until shortly before the start. A node loads its table at the first read, and a shop's reads
// do not begin with its on-sale.
func (generator *Generator) warmTable(site uint8, nodeIndex int) {
	for generator.GetElapsed() < -warmUpInterval && generator.ctx.Err() == nil {
		read := workload.Attempt{Site: site, Sequence: uint64(nodeIndex)}
		generator.reader.readPool(generator.ctx, try{attempt: &read, site: site, nodeIndex: nodeIndex}, generator.config.Target.FormatPoolName(0))
		time.Sleep(min(warmUpInterval, -generator.GetElapsed()))
	}
}

func (generator *Generator) runReader(queue <-chan workload.Attempt, nodeIndex int) {
	var read workload.Attempt
	for {
		select {
		case read = <-queue:
			start := generator.GetElapsed()
			pool, status := generator.reader.readPool(generator.ctx, try{attempt: &read, site: read.Site, nodeIndex: nodeIndex}, generator.config.Target.FormatPoolName(read.Pool))
			generator.recordRead(&read, start, &pool, status)
		case <-generator.ctx.Done():
			return
		}
	}
}

// recordRead takes the HTTP status, or 0 without a response.
func (generator *Generator) recordRead(read *workload.Attempt, start time.Duration, pool *client.Pool, status int) {
	reads, name, end := &generator.reads, generator.config.Target.FormatPoolName(read.Pool), generator.GetElapsed()
	defer reads.pendingCount.Add(-1)
	results := &reads.results[(read.Sequence/reads.checkInterval)%uint64(len(reads.results))]
	results.Lock()
	defer results.Unlock()
	wait := end - read.Arrival
	switch {
	case status == 0 || status == http.StatusServiceUnavailable:
		wait = InfiniteWait
	case status != http.StatusOK || pool.Name != name:
		results.measurements.UnexpectedCount++
	case !pool.Complete:
		results.measurements.IncompleteCount++
	case read.Sequence%reads.checkInterval == 0:
		results.statuses = append(results.statuses, history.Status{
			Start: start, End: end, Pool: read.Pool,
			Limit: pool.Limit, Allocated: pool.Allocated, UnverifiedExcess: pool.UnverifiedExcess, Available: pool.Available,
		})
	}
	results.measurements.Waits.Record(wait)
}

// finishReads follows the end of generator.ctx. The reads that are still queued have no response.
func (generator *Generator) finishReads() (total ReadMeasurements) {
	generator.reads.running.Wait()
	total.Waits.UnansweredCount = generator.reads.pendingCount.Load()
	for index := range generator.reads.results {
		total.merge(&generator.reads.results[index].measurements)
	}
	return total
}

// RangeStatuses yields the complete responses that are kept for the checker. No read may be in progress.
func (generator *Generator) RangeStatuses() iter.Seq[history.Status] {
	var statuses []history.Status
	for index := range generator.reads.results {
		statuses = append(statuses, generator.reads.results[index].statuses...)
	}
	return slices.Values(statuses)
}

// poolReader returns the HTTP status of a read of a pool, or 0 without a response.
type poolReader interface {
	readPool(ctx context.Context, try try, name string) (pool client.Pool, status int)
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
