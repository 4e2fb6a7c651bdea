package loadgen

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

const (
	// immediateRetryCount is how many broken connections in a row are retried without a backoff.
	immediateRetryCount = 2
	minBackoff          = 50 * time.Millisecond
	maxBackoff          = time.Second
	maxTryTimeout       = 2 * time.Second
	// extensionID is that of a hold's only extension.
	extensionID = "1"
	// ExpiryDelay is the time within which the units of an expired hold must be on sale again.
	ExpiryDelay = 2 * time.Second
)

// driver sends tries. Each method returns "" if the request needs no further try, or else the reason.
type driver interface {
	// obtainID returns a new adaptive id.
	obtainID(ctx context.Context, try try) (id, reason string)
	// send sends one try and fills in the call's response.
	send(ctx context.Context, try try, call *history.Call) (reason string)
}

// try names the node that gets one send of a request.
type try struct {
	attempt   *workload.Attempt
	id        string
	site      uint8
	nodeIndex int
	// awaitedNode, unless it is nil, receives the node that the HTTP driver sends to.
	awaitedNode *atomic.Pointer[connectionPool]
	// unresponsiveNode, unless it is nil, has not responded to an earlier try, and is not sent this one.
	unresponsiveNode *connectionPool
}

// request is one operation of an attempt, from its schedule to its final response.
type request struct {
	attempt      *workload.Attempt
	attemptIndex int
	operation    history.Operation
	isDuplicate  bool
	site         uint8
	scheduledAt  time.Duration
	// earlierWaits is the sum of the waits of the attempt's requests that this one follows.
	earlierWaits time.Duration

	mutex sync.Mutex
	// timer starts the next try, after a try timeout or a backoff.
	timer                    *time.Timer
	firstNodeIndex, tryCount int
	// unsentCount is the number of tries that found no connection. They do not lengthen the timeout.
	unsentCount      int
	isDone           atomic.Bool
	unresponsiveNode atomic.Pointer[connectionPool]
	// awaitedNode has the latest try, and is nil once that try has ended.
	awaitedNode atomic.Pointer[connectionPool]
	// These two are guarded by Generator.mutex.
	wasQueued, wasUnavailable bool
}

func makeCall(attempt *workload.Attempt, operation history.Operation) history.Call {
	call := history.Call{ID: attempt.Sequence, Operation: operation, Pool: attempt.Pool}
	switch operation {
	case history.OperationGrant:
		call.Quantity, call.TTL = attempt.Quantity, attempt.TTL
	case history.OperationExtend:
		call.TTL = attempt.TTL
	}
	return call
}

func doubleUpTo(base time.Duration, doublingCount int, limit time.Duration) time.Duration {
	return max(base, min(base<<min(doublingCount, 10), limit))
}

// runTry sends the request to the next node of its site. A try that outlasts its timeout is not
// abandoned: the next one starts beside it, and the first final response counts.
func (generator *Generator) runTry(request *request) {
	call := makeCall(request.attempt, request.operation)
	tryIndex, isNeeded := generator.beginTry(request)
	if !isNeeded {
		return
	}
	defer generator.tries.Done()
	var reason, id string
	startedAt := generator.GetElapsed()
	if generator.ctx.Err() == nil {
		next := try{request.attempt, "", request.site, request.firstNodeIndex + tryIndex, &request.awaitedNode, request.unresponsiveNode.Load()}
		if reason = generator.ensureID(request.attemptIndex, next); reason == "" {
			id = generator.getID(request.attemptIndex)
			next.id = id
			call.Start = generator.GetElapsed()
			reason = generator.driver.send(generator.ctx, next, &call)
		}
		call.End = generator.GetElapsed()
		if next.id != "" && reason != reasonNotSent {
			generator.recordCall(request.attemptIndex, &call)
		}
	}
	isStopped := generator.ctx.Err() != nil
	isFinished, needsQueue := generator.endTry(request, tryIndex, reason, isStopped)
	var home homeShard
	if isFinished {
		home = generator.findHomeShard(request, id)
	}

	queue := &generator.endedTries[request.attemptIndex%len(generator.endedTries)]
	queue.Lock()
	defer queue.Unlock()
	queue.tries = append(queue.tries, endedTry{request, call, reason, home, startedAt, tryIndex == 0, isStopped, isFinished, needsQueue})
}

// endedTry is what a try leaves for the dispatcher. Thousands of tries that took Generator.mutex themselves would form a
// convoy, in which the dispatcher waits too.
type endedTry struct {
	request                                    *request
	call                                       history.Call
	reason                                     string
	home                                       homeShard
	startedAt                                  time.Duration
	isFirst, isStopped, isFinished, needsQueue bool
}

// collectEndedTries measures the tries that have ended since the last call. The caller holds generator.mutex.
func (generator *Generator) collectEndedTries() {
	for index := range generator.endedTries {
		queue := &generator.endedTries[index]
		queue.Lock()
		tries := queue.tries
		queue.tries, queue.spare = queue.spare[:0], tries
		queue.Unlock()
		for index := range tries {
			generator.measureTry(&tries[index])
		}
	}
}

func (generator *Generator) measureTry(ended *endedTry) {
	request, reason := ended.request, ended.reason
	if ended.isFirst {
		generator.measurements.Lag.Record(ended.startedAt - request.scheduledAt)
	}
	request.wasUnavailable = request.wasUnavailable || ended.call.Result == history.ResultUnavailable
	if reason != "" && !ended.isStopped && (reason != reasonNotSent || !request.wasQueued) {
		generator.measurements.getSecond(ended.call.End).addFailures(reason, 1)
	}
	if ended.needsQueue {
		request.wasQueued = true
		generator.backlogs[request.site] = append(generator.backlogs[request.site], request)
	} else if ended.isStopped || reason != reasonNotSent && reason != reasonNoResponse {
		// One request takes over the connection, and one more probes for further room.
		generator.resumeBacklog(request.site, 2)
	}
	if ended.isFinished {
		generator.measurements.Completion.addRequest(request, ended.home, ended.call.End, isRefusalOrFinal(&ended.call))
		generator.finishRequest(request, &ended.call)
	}
}

func (generator *Generator) needsAdaptiveID(attempt *workload.Attempt) bool {
	return generator.config.IDKind == IDsAdaptive && !attempt.HasBareID
}

// ensureID obtains the attempt's adaptive id, if it needs one. Concurrent tries all use the first to arrive.
func (generator *Generator) ensureID(attemptIndex int, try try) (reason string) {
	stored := &generator.ids[attemptIndex]
	if !generator.needsAdaptiveID(try.attempt) || stored.Load() != nil {
		return ""
	}
	try.site = try.attempt.Site // A duplicate may be sent to another site.
	id, reason := generator.driver.obtainID(generator.ctx, try)
	if reason == "" {
		stored.CompareAndSwap(nil, &id)
	}
	return reason
}

// getID returns the adaptive id of an attempt that has obtained one, and the computed id of any other.
func (generator *Generator) getID(attemptIndex int) string {
	if id := generator.ids[attemptIndex].Load(); id != nil {
		return *id
	}
	target, attempt := generator.config.Target, &generator.config.Plan.Attempts[attemptIndex]
	if generator.config.IDKind != IDsPool || attempt.HasBareID {
		return target.formatID(attempt)
	}
	pool, width := generator.config.Plan.SelectIDPool(attempt)
	return topology.FormatPoolID(target.Cluster.Sites[attempt.Site].Name, target.FormatPoolName(pool), width, strconv.FormatUint(attempt.Sequence, 10))
}

// resumeBacklog retries the oldest queued requests of a site. The caller holds generator.mutex.
func (generator *Generator) resumeBacklog(site uint8, count int) {
	backlog := generator.backlogs[site]
	for ; count > 0 && len(backlog) > 0; backlog = backlog[1:] {
		if !backlog[0].isDone.Load() {
			count--
			generator.dispatchRequest(backlog[0])
		}
	}
	generator.backlogs[site] = backlog
}

func (generator *Generator) beginTry(request *request) (tryIndex int, isNeeded bool) {
	request.mutex.Lock()
	defer request.mutex.Unlock()
	if request.isDone.Load() {
		return 0, false
	}
	// A node that responds to other requests is busy, not down. More tries would multiply its site's load
	// and keep it overloaded.
	timeout := generator.config.TryTimeout
	if node := request.awaitedNode.Load(); node != nil && node.hasRespondedWithin(timeout/2) {
		generator.scheduleTry(request, timeout/2)
		return 0, false
	} else if node != nil {
		request.unresponsiveNode.Store(node)
	}
	generator.tries.Add(1)
	tryIndex = request.tryCount
	request.tryCount++
	if generator.config.Driver == DriverHTTP {
		generator.scheduleTry(request, doubleUpTo(timeout, tryIndex-request.unsentCount, maxTryTimeout))
	}
	return tryIndex, true
}

// endTry reports whether this try finishes the request, or the request must queue for a connection.
// Otherwise it schedules the retry, if none has started.
func (generator *Generator) endTry(request *request, tryIndex int, reason string, isStopped bool) (isFinished, needsQueue bool) {
	request.mutex.Lock()
	defer request.mutex.Unlock()
	if reason == reasonNotSent {
		request.unsentCount++
	}
	isLatest := tryIndex == request.tryCount-1
	if isLatest {
		request.awaitedNode.Store(nil)
	} else {
		request.unresponsiveNode.Store(nil) // Its try has ended, and it may be the only node that is up.
	}
	switch {
	case request.isDone.Load():
	case reason == "" || isStopped:
		request.isDone.Store(true)
		isFinished = true
	case !isLatest:
		return false, false
	case reason == reasonNotSent:
		needsQueue = true
	case reason == reasonNoResponse && tryIndex < immediateRetryCount:
		generator.scheduleTry(request, 0)
		return false, false
	default:
		backoff := doubleUpTo(minBackoff, tryIndex, maxBackoff)
		if backoff -= rand.N(backoff / 2); reason == reasonRightsUnreachable {
			backoff = max(backoff, generator.retryBudget.Reserve().Delay())
		}
		generator.scheduleTry(request, backoff)
		return false, false
	}
	if request.timer != nil {
		request.timer.Stop()
	}
	return isFinished, needsQueue
}

func (generator *Generator) scheduleTry(request *request, delay time.Duration) {
	if request.timer == nil {
		request.timer = time.AfterFunc(delay, func() { generator.runTry(request) })
	} else {
		request.timer.Reset(delay)
	}
}

var followUpOperations = [...]history.Operation{
	workload.FollowUpRelease:  history.OperationRelease,
	workload.FollowUpConfirm:  history.OperationConfirm,
	workload.FollowUpAbandon:  history.OperationRead,
	workload.FollowUpExchange: operationAmend,
}

// finishRequest measures a request and schedules its follow-up. The caller holds generator.mutex.
func (generator *Generator) finishRequest(finished *request, response *history.Call) {
	attempt := finished.attempt
	if attempt.IsChoice() && response.Result == history.ResultOK {
		attempt = new(attempt.Resolve(response.Pool, response.Quantity))
	}
	generator.measurements.addRequest(finished, attempt, response, generator.config.Plan)
	generator.pendingCount--
	if response.Result == history.ResultPoolClosed && !finished.isDuplicate {
		generator.wasClosed[finished.attemptIndex] = true
	}
	isGranted := finished.operation == history.OperationGrant && !finished.isDuplicate && response.Result == history.ResultOK
	if finished.operation == history.OperationGrant && !finished.isDuplicate {
		generator.measurements.CutSales.AddAttempt(generator.cuts, attempt, isGranted, finished.wasUnavailable || !isRefusalOrFinal(response), response.End)
	}
	if !isGranted && finished.operation != history.OperationExtend || !response.Result.IsFinal() || attempt.FollowUp == workload.FollowUpNone {
		return
	}
	operation, delay := followUpOperations[attempt.FollowUp], attempt.FollowUpDelay-attempt.GetExtensionDelay()
	switch {
	case isGranted && attempt.HasExtension:
		operation, delay = history.OperationExtend, attempt.GetExtensionDelay()
	case attempt.FollowUp == workload.FollowUpAbandon:
		delay = attempt.TTL + ExpiryDelay
	}
	generator.hasFollowUp[finished.attemptIndex] = true
	generator.scheduleRequest(&request{
		attempt: attempt, attemptIndex: finished.attemptIndex, site: attempt.Site, operation: operation,
		scheduledAt: response.End + delay, earlierWaits: finished.earlierWaits + response.End - finished.scheduledAt,
	})
}
