package loadgen

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// maxSleep bounds the lag of a follow-up that is scheduled while the dispatcher sleeps.
	maxSleep = time.Millisecond
	// maxIdleWorkers ends the goroutines that one stall has started. Their stacks would lengthen every later garbage collection.
	maxIdleWorkers = 512
	// bucketCount spreads the history over many slices, so that growing one stalls few requests.
	bucketCount = 256
	// The traffic runs on minThreadCount threads, plus one per ratePerThread attempts a second.
	minThreadCount = 4
	ratePerThread  = 10_000
	// Retries after rights_unreachable are limited to retryRateFactor times the rate of attempts. They
	// pile up for as long as a cut lasts, and would otherwise reach many times that rate.
	retryRateFactor = 2
	minRetryRate    = 1000
)

// Config holds the parameters of a Generator.
type Config struct {
	Target   *Target
	Workload *workload.Workload
	Plan     *workload.Plan
	// Part selects the availability reads.
	Part workload.Part
	Options
}

// Generator sends the attempts of one plan.
type Generator struct {
	config Config
	driver driver
	reader poolReader
	// proxies is nil unless it is the driver or the reader.
	proxies *proxyDriver
	cuts    workload.Cuts
	// ctx ends when the traffic stops. Requests that are pending then count as having no response.
	ctx         context.Context
	cancel      context.CancelFunc
	start       time.Time
	retryBudget *rate.Limiter
	// ids is indexed like Plan.Attempts, and holds each adaptive id from its first try on.
	ids   []atomic.Pointer[string]
	reads poolReads
	// idleWorkers has a receiver for each goroutine that waits for a request.
	idleWorkers     chan *request
	idleWorkerCount atomic.Int64
	// tries counts the sends in progress.
	tries   sync.WaitGroup
	buckets [bucketCount]struct {
		sync.Mutex
		calls     []history.Call
		cartCalls []indexedCall
	}

	endedTries [16]struct {
		sync.Mutex
		tries, spare []endedTry
	}

	mutex        sync.Mutex
	measurements Measurements
	schedule     deadline.Queue[*request]
	// backlogs holds, per site, the requests that wait for a connection. They need no goroutine
	// and no timer, so that an outage does not overload the generator.
	backlogs [][]*request
	// pendingCount is the number of requests that are scheduled or wait for their response.
	pendingCount int
	// These are indexed like Plan.Attempts.
	hasFollowUp, wasClosed []bool
}

// indexedCall has no pointer, so the garbage collector does not scan the history.
type indexedCall struct {
	attemptIndex int
	call         history.Call
}

// NewGenerator opens the connections for a run. The end of ctx stops the run and closes them.
func NewGenerator(ctx context.Context, config Config) (*Generator, error) {
	generator := &Generator{config: config, hasFollowUp: make([]bool, len(config.Plan.Attempts)), wasClosed: make([]bool, len(config.Plan.Attempts))}
	generator.idleWorkers = make(chan *request)
	generator.cuts = workload.SelectCuts(config.Workload.ListFaults())
	generator.ids = make([]atomic.Pointer[string], len(config.Plan.Attempts))
	retryRate := max(minRetryRate, retryRateFactor*float64(len(config.Plan.Attempts))/float64(config.Workload.Duration))
	generator.retryBudget = rate.NewLimiter(rate.Limit(retryRate), int(retryRate))
	generator.backlogs = make([][]*request, config.Workload.Cluster.SiteCount)
	siteRates := make([]float64, config.Workload.Cluster.SiteCount)
	for index := range config.Plan.Attempts {
		siteRates[config.Plan.Attempts[index].Site] += 1 / float64(config.Workload.Duration)
	}
	generator.reads.planReads(&config)
	for siteIndex, rate := range siteRates {
		if rate > 0 && config.Driver != DriverHTTP {
			getElement(&generator.measurements.Sites, siteIndex).ClientCount = config.ClientCount
		}
	}
	for index := range generator.buckets {
		generator.buckets[index].calls = make([]history.Call, 0, len(config.Plan.Attempts)*5/2/bucketCount)
	}
	generator.ctx, generator.cancel = context.WithCancel(ctx)
	if err := generator.openDrivers(siteRates); err != nil {
		generator.cancel()
		return nil, err
	}
	return generator, nil
}

// openDrivers takes the attempts per second of each site.
func (generator *Generator) openDrivers(siteRates []float64) (err error) {
	config, readRates := generator.config, generator.reads.siteRates
	switch config.Driver {
	case DriverHTTP:
		nodes := newHTTPDriver(config.Target)
		nodes.openConnections(generator.ctx, siteRates, preopenedWait)
		generator.driver = nodes
	case DriverClient:
		generator.driver, err = newClientDriver(generator.ctx, config, siteRates)
	case DriverProxy:
		for site, rate := range readRates {
			siteRates[site] += rate
		}
		generator.proxies, err = newProxyDriver(generator.ctx, config, siteRates)
		generator.driver, generator.reader = generator.proxies, generator.proxies
		return err
	default:
		err = config.Validate()
	}
	if err != nil {
		return err
	}
	if config.ClientCount = config.ReadProxyCount; config.ClientCount > 0 {
		generator.proxies, err = newProxyDriver(generator.ctx, config, readRates)
		generator.reader = generator.proxies
		return err
	}
	// The Go client would send the same plain requests, at several times the cost.
	nodes := newHTTPDriver(config.Target)
	nodes.openConnections(generator.ctx, readRates, absorbedReadWait)
	generator.reader = nodes
	return nil
}

// SetStart sets time 0 of the workload and of the history. It must precede SendTraffic.
func (generator *Generator) SetStart(start time.Time) {
	// The sum has a monotonic clock reading even if start has none.
	now := time.Now()
	generator.start = now.Add(start.Sub(now))
}

// GetElapsed returns the time since the start.
func (generator *Generator) GetElapsed() time.Duration { return time.Since(generator.start) }

// SendTraffic sends every attempt on schedule, whatever the cluster does. It returns once all are
// complete, or at stopAt.
func (generator *Generator) SendTraffic(stopAt time.Duration) *Measurements {
	attempts := generator.config.Plan.Attempts
	// Spare threads only spin for work, which takes cores from a cluster on the same machine.
	threadCount := minThreadCount + (len(attempts)+generator.reads.totalCount)/int(1+ratePerThread*generator.config.Workload.Duration)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(threadCount, runtime.GOMAXPROCS(0))))
	random := rand.New(rand.NewPCG(uint64(generator.config.Workload.Seed), uint64(len(attempts))))
	generator.startReads()
	var due []*request
	for nextIndex, isIdle := 0, false; !isIdle; {
		now := generator.GetElapsed()
		if now >= stopAt || generator.ctx.Err() != nil {
			// The remaining requests finish at once, without a response.
			generator.cancel()
			now, attempts = deadline.Never-1, attempts[:nextIndex]
		}
		generator.mutex.Lock()
		generator.collectEndedTries()
		for ; nextIndex < len(attempts) && attempts[nextIndex].Arrival <= now; nextIndex++ {
			due = append(due, generator.admitAttempt(nextIndex))
		}
		for request, isDue := generator.schedule.PopDue(now); isDue; request, isDue = generator.schedule.PopDue(now) {
			due = append(due, request)
		}
		for site := range generator.backlogs {
			generator.resumeBacklog(uint8(site), 1) // A site that is down completes no try that would.
		}
		wakeAt := generator.schedule.GetEarliest()
		isIdle = nextIndex == len(attempts) && generator.pendingCount == 0 && (generator.reads.pendingCount.Load() == 0 || generator.ctx.Err() != nil)
		generator.mutex.Unlock()

		for _, request := range due {
			request.firstNodeIndex = random.IntN(1 << 30)
			generator.dispatchRequest(request)
		}
		due = due[:0]
		if nextIndex < len(attempts) {
			wakeAt = min(wakeAt, attempts[nextIndex].Arrival)
		}
		now = generator.GetElapsed()
		sleepPrecisely(min(wakeAt, now+maxSleep) - now)
	}
	generator.cancel()
	close(generator.idleWorkers)
	generator.tries.Wait()
	generator.measurements.Reads = generator.finishReads()
	if generator.proxies != nil {
		generator.measurements.ProxyCPUTime = generator.proxies.waitForExits()
	}
	return &generator.measurements
}

// dispatchRequest reuses a goroutine if one is idle. Growing the stack of a new one took a fifth of the generator's time.
func (generator *Generator) dispatchRequest(first *request) {
	select {
	case generator.idleWorkers <- first:
	default:
		go generator.runWorker(first)
	}
}

func (generator *Generator) runWorker(request *request) {
	for request != nil {
		generator.runTry(request)
		if request = nil; generator.idleWorkerCount.Add(1) <= maxIdleWorkers {
			request = <-generator.idleWorkers
		}
		generator.idleWorkerCount.Add(-1)
	}
}

// sleepPrecisely sleeps in a system call, because an idle Go process rounds timers up to 1 ms.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimeval(duration.Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interruption only ends the sleep early.
	}
}

func (generator *Generator) admitAttempt(index int) *request {
	attempt := &generator.config.Plan.Attempts[index]
	if attempt.HasDuplicate {
		generator.scheduleRequest(&request{
			attempt: attempt, attemptIndex: index, operation: history.OperationGrant, isDuplicate: true,
			site: attempt.DuplicateSite, scheduledAt: attempt.Arrival + attempt.DuplicateDelay,
		})
	}
	generator.pendingCount++
	return &request{attempt: attempt, attemptIndex: index, operation: history.OperationGrant, site: attempt.Site, scheduledAt: attempt.Arrival}
}

func (generator *Generator) scheduleRequest(request *request) {
	generator.pendingCount++
	generator.schedule.Set(request, request.scheduledAt)
}

func (generator *Generator) recordCall(attemptIndex int, call *history.Call) {
	bucket := &generator.buckets[attemptIndex%bucketCount]
	bucket.Lock()
	defer bucket.Unlock()
	if needsConversion(&generator.config.Plan.Attempts[attemptIndex]) {
		bucket.cartCalls = append(bucket.cartCalls, indexedCall{attemptIndex, *call})
	} else {
		bucket.calls = append(bucket.calls, *call)
	}
}

// ListCalls returns the history, in groups that share no id. No call may be in progress.
func (generator *Generator) ListCalls() (groups [][]history.Call) {
	for index := range generator.buckets {
		bucket := &generator.buckets[index]
		callsByAttempt := map[int][]history.Call{}
		for _, cartCall := range bucket.cartCalls {
			callsByAttempt[cartCall.attemptIndex] = append(callsByAttempt[cartCall.attemptIndex], cartCall.call)
		}
		for attemptIndex, calls := range callsByAttempt {
			bucket.calls = appendOrderHistory(bucket.calls, &generator.config.Plan.Attempts[attemptIndex], calls)
		}
		bucket.cartCalls = nil
		groups = append(groups, bucket.calls)
	}
	return groups
}

// CopySecond returns what has been measured so far for one second of the run.
func (generator *Generator) CopySecond(index int) *SecondMeasurements {
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	copied := &SecondMeasurements{}
	if index < len(generator.measurements.Seconds) {
		copied.merge(&generator.measurements.Seconds[index])
	}
	return copied
}
