package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	// No try of a call starts later than callTimeout after its arrival.
	callTimeout            = 5 * time.Second
	minBackoff, maxBackoff = 50 * time.Millisecond, time.Second
	// The pool of rank r has the weight r^-zipfExponent.
	zipfExponent = 0.8
)

var durationOptions = jsonv1.FormatDurationAsNano(true)

// plan describes a load. The connection counts are per address.
type plan struct {
	Addresses                                  []string
	Access                                     access
	StartAt                                    time.Time
	Duration, EventEnd, TryTimeout             time.Duration
	InitialConnectionCount, MaxConnectionCount int
	// Rate is 0 for a closed loop, which has one caller per initial connection.
	Rate, SurgeRate float64
	IsCheckout      bool
	WorkerIndex     int
}

func (plan plan) getPart(index, count int) plan {
	plan.WorkerIndex, plan.Rate, plan.SurgeRate = index, plan.Rate/float64(count), plan.SurgeRate/float64(count)
	plan.InitialConnectionCount, plan.MaxConnectionCount = plan.InitialConnectionCount/count, plan.MaxConnectionCount/count
	return plan
}

// call is one request and its retries. Its times count from plan.StartAt.
type call struct {
	kind               int
	id                 uint64
	poolIndex          int
	arrivedAt, backoff time.Duration
	wasSent            bool
}

// worker is one load process. A call has a goroutine only while it has a connection, so a backlog costs little CPU.
type worker struct {
	plan
	targets           []*target
	cumulativeWeights []float64
	calls             sync.WaitGroup

	mutex  sync.Mutex
	result *result
	err    error
}

func runWorker(encodedPlan string) error {
	worker := &worker{}
	if err := json.Unmarshal([]byte(encodedPlan), &worker.plan, durationOptions); err != nil {
		return err
	}
	worker.result = newResult(worker.plan)
	for index, sum := 0, 0.0; index < poolCount; index++ {
		sum += math.Pow(float64(index+1), -zipfExponent)
		worker.cumulativeWeights = append(worker.cumulativeWeights, sum)
	}
	for _, address := range worker.Addresses {
		target, err := newTarget(address, worker.plan)
		if err != nil {
			return err
		}
		worker.targets = append(worker.targets, target)
		worker.calls.Go(func() { target.openConnections(worker.InitialConnectionCount) })
	}
	worker.calls.Wait()
	time.Sleep(time.Until(worker.StartAt))
	worker.startArrivals()
	worker.calls.Wait()
	return errors.Join(worker.err, json.MarshalWrite(os.Stdout, worker.result, durationOptions))
}

func (worker *worker) getTime() time.Duration { return time.Since(worker.StartAt) }

func (worker *worker) startArrivals() {
	if worker.Rate == 0 {
		for range worker.InitialConnectionCount * len(worker.targets) {
			worker.startArrival(0)
		}
		return
	}
	for arrivedAt := time.Duration(0); arrivedAt < worker.Duration; {
		lag, rate := worker.getTime()-arrivedAt, worker.Rate
		worker.result.MaxLag = max(worker.result.MaxLag, lag)
		time.Sleep(-lag)
		worker.startArrival(arrivedAt)
		if arrivedAt >= eventStart && arrivedAt < worker.EventEnd {
			rate = worker.SurgeRate
		}
		arrivedAt += time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
	}
}

func (worker *worker) startArrival(arrivedAt time.Duration) {
	arrived := call{kind: kindOrder, id: rand.Uint64(), arrivedAt: arrivedAt}
	arrived.poolIndex, _ = slices.BinarySearch(worker.cumulativeWeights, rand.Float64()*worker.cumulativeWeights[poolCount-1])
	if worker.IsCheckout && rand.IntN(2) == 0 {
		arrived.kind = kindRead
	}
	worker.calls.Add(1)
	worker.startTry(arrived)
}

// startTry picks a random node, but prefers one that has a free connection and has not just failed.
func (worker *worker) startTry(next call) {
	target := worker.targets[rand.IntN(len(worker.targets))]
	if !target.isPreferred() {
		order := rand.Perm(len(worker.targets))
		if index := slices.IndexFunc(order, func(index int) bool { return worker.targets[index].isPreferred() }); index >= 0 {
			target = worker.targets[order[index]]
		}
	}
	if !target.takeSlotOrQueue(next) {
		return
	}
	go func() {
		for hasCall, wasQueued := true, false; hasCall; wasQueued = true {
			worker.runTry(target, next, wasQueued)
			next, hasCall = target.takeQueuedCallOrReleaseSlot()
		}
	}()
}

func (worker *worker) runTry(target *target, current call, wasQueued bool) {
	startedAt := worker.getTime()
	if startedAt-current.arrivedAt >= callTimeout {
		worker.endCall(current, false)
		return
	}
	status, err := target.sendRequest(&current, worker.IsCheckout)
	worker.mutex.Lock()
	worker.result.recordTry(current.kind, formatTryResult(status, err), worker.getTime()-startedAt)
	if wasQueued {
		worker.result.BacklogEnd = max(worker.result.BacklogEnd, startedAt)
	}
	if err == nil && !slices.Contains([]int{http.StatusOK, http.StatusCreated, http.StatusRequestTimeout, http.StatusServiceUnavailable}, status) {
		worker.err = fmt.Errorf("a call of kind=%s got status=%d", kindNames[current.kind], status)
	}
	worker.mutex.Unlock()
	if err == nil && status < http.StatusMultipleChoices {
		worker.endCall(current, true)
		return
	}
	current.backoff = min(max(2*current.backoff, minBackoff), maxBackoff)
	time.AfterFunc(current.backoff/2+rand.N(current.backoff), func() { worker.startTry(current) })
}

func (worker *worker) endCall(ended call, isSuccess bool) {
	now := worker.getTime()
	worker.mutex.Lock()
	worker.result.recordCall(ended, isSuccess, now)
	worker.mutex.Unlock()
	if isSuccess && worker.IsCheckout && ended.kind == kindOrder {
		worker.startTry(call{kind: kindConfirm, id: ended.id, arrivedAt: now})
		return
	}
	if worker.Rate == 0 && now < worker.Duration {
		worker.startArrival(now)
	}
	worker.calls.Done()
}
