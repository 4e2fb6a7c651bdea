package loadgen

import (
	"cmp"
	"time"

	"github.com/escrowd/escrowd/internal/tools/history"
	"github.com/escrowd/escrowd/internal/tools/workload"
)

// Class is a kind of request whose waits are reported together. Bare ids appear only in the last three.
type Class int

// Classes.
const (
	ClassGrants Class = iota
	ClassRefusals
	ClassLateRefusals // The refusals from lateRefusalDelay after the sell-out.
	ClassOpenReleases
	ClassSoldOutReleases
	ClassExtensions
	ClassConfirms
	ClassBareAttempts
	ClassBareFollowUps
	ClassDuplicates
	ClassExchanges
	ClassCount
)

const lateRefusalDelay = time.Second

// Measurements holds the waits and sales of a run. It is plain data, and the parts of a run merge.
type Measurements struct {
	// Ordinary and Hot hold the site-prefixed attempts that arrive while their pool has seats.
	Ordinary, Hot Histogram
	// Early holds those of them that are workload.Attempt.IsEarly, and Attempts every attempt.
	Early, Attempts Histogram
	// Lag is the time from the schedule to the first send.
	Lag      Histogram
	Streams  []StreamMeasurements
	Sites    []SiteMeasurements
	Seconds  []SecondMeasurements
	Pools    []PoolMeasurements
	CutSales workload.CutSales
	Reads    ReadMeasurements
	// Completion omits the availability reads.
	Completion Completion
	// ProxyCPUTime is that of the proxy driver's processes.
	ProxyCPUTime time.Duration
}

// StreamMeasurements describes one stream.
type StreamMeasurements struct {
	Waits        [ClassCount]Histogram
	GrantedUnits int64
}

// SiteMeasurements describes one site's part of Measurements.Ordinary.
type SiteMeasurements struct {
	Waits Histogram
	// UnavailableCount is the number of those attempts that got a 503, or no final response.
	UnavailableCount int64
	// ClientCount is 0 for the HTTP driver.
	ClientCount int
}

// SecondMeasurements describes one second. Waits belong to the second of their arrival, counts to
// the second of the response.
type SecondMeasurements struct {
	Ordinary, Hot, Refusals               Histogram
	AnswerCount, GrantCount, RefusalCount int64
	// RequestCount is the number of requests that were scheduled in this second.
	RequestCount int64
	// Failures counts the tries without a final response, by reason.
	Failures map[string]int64
}

// PoolMeasurements describes one pool.
type PoolMeasurements struct {
	// Sold is defined like workload.IdealPool.Sold.
	Sold int64
	// WaitingUnits is the sum, and SmallestWaiting the least, of the quantities of the attempts without a response.
	WaitingUnits, SmallestWaiting int64
}

// getElement returns the element at index, extending the slice as needed.
func getElement[T any](elements *[]T, index int) *T {
	if missing := index + 1 - len(*elements); missing > 0 {
		*elements = append(*elements, make([]T, missing)...)
	}
	return &(*elements)[index]
}

func (measurements *Measurements) getSecond(at time.Duration) *SecondMeasurements {
	return getElement(&measurements.Seconds, int(max(at, 0)/time.Second))
}

func (second *SecondMeasurements) addFailures(reason string, count int64) {
	if second.Failures == nil {
		second.Failures = map[string]int64{}
	}
	second.Failures[reason] += count
}

func (pool *PoolMeasurements) addWaiting(units, smallest int64) {
	pool.WaitingUnits += units
	pool.SmallestWaiting = min(cmp.Or(pool.SmallestWaiting, smallest), cmp.Or(smallest, pool.SmallestWaiting))
}

// isRefusalOrFinal includes pool_closed, after which an attempt is abandoned.
func isRefusalOrFinal(call *history.Call) bool {
	return call.Result.IsFinal() || call.Result == history.ResultPoolClosed
}

// addRequest records a finished request, whose attempt is resolved if it is a granted choice.
// The result of response is not final if no final response arrived.
func (measurements *Measurements) addRequest(request *request, attempt *workload.Attempt, response *history.Call, plan *workload.Plan) {
	ideal, wait := &plan.Pools[attempt.Pool], InfiniteWait
	measurements.getSecond(request.scheduledAt).RequestCount++
	if isRefusalOrFinal(response) {
		wait = response.End - request.scheduledAt
		measurements.getSecond(response.End).AnswerCount++
	}
	waits := &getElement(&measurements.Streams, int(attempt.Stream)).Waits
	if request.isDuplicate {
		waits[ClassDuplicates].Record(wait)
		return
	}
	measurements.addSales(request, attempt, response)
	switch {
	case request.operation == history.OperationRead:
	case attempt.HasBareID && request.operation == history.OperationGrant:
		waits[ClassBareAttempts].Record(wait)
	case attempt.HasBareID:
		waits[ClassBareFollowUps].Record(wait)
	case request.operation == history.OperationExtend:
		waits[ClassExtensions].Record(wait)
	case request.operation == operationAmend:
		waits[ClassExchanges].Record(wait)
	case request.operation == history.OperationConfirm:
		waits[ClassConfirms].Record(wait)
	case request.operation == history.OperationRelease && request.scheduledAt < ideal.SoldOutAt:
		waits[ClassOpenReleases].Record(wait)
	case request.operation == history.OperationRelease:
		waits[ClassSoldOutReleases].Record(wait)
	case response.Result == history.ResultOK || wait == InfiniteWait && attempt.HasSeats:
		waits[ClassGrants].Record(wait)
	default:
		waits[ClassRefusals].Record(wait)
		measurements.getSecond(attempt.Arrival).Refusals.Record(wait)
		if attempt.Arrival-lateRefusalDelay >= ideal.SoldOutAt {
			waits[ClassLateRefusals].Record(wait)
		}
	}
	if request.operation != history.OperationGrant {
		return
	}
	if measurements.Attempts.Record(wait); attempt.HasSeats && !attempt.HasBareID {
		measurements.addAttemptWithSeats(request, wait, !plan.IsOrdinary(attempt))
	}
}

func (measurements *Measurements) addAttemptWithSeats(request *request, wait time.Duration, isHot bool) {
	second := measurements.getSecond(request.scheduledAt)
	if request.attempt.IsEarly {
		measurements.Early.Record(wait)
	}
	if isHot {
		measurements.Hot.Record(wait)
		second.Hot.Record(wait)
		return
	}
	measurements.Ordinary.Record(wait)
	second.Ordinary.Record(wait)
	site := getElement(&measurements.Sites, int(request.site))
	site.Waits.Record(wait)
	if request.wasUnavailable || wait == InfiniteWait {
		site.UnavailableCount++
	}
}

func (measurements *Measurements) addSales(request *request, attempt *workload.Attempt, response *history.Call) {
	isGrant := request.operation == history.OperationGrant
	if isGrant && response.Result == history.ResultOK {
		measurements.getSecond(response.End).GrantCount++
	} else if isGrant && isRefusalOrFinal(response) {
		measurements.getSecond(response.End).RefusalCount++
	}
	if request.operation == operationAmend && response.Result == history.ResultOK {
		getElement(&measurements.Pools, int(attempt.Pool)).Sold -= attempt.Quantity
		getElement(&measurements.Pools, int(attempt.GetExchangePool())).Sold += attempt.Quantity
	}
	for index := range attempt.RangePools {
		switch pool := getElement(&measurements.Pools, int(index)); {
		case request.operation == history.OperationConfirm && response.Result == history.ResultOK:
			pool.Sold += attempt.Quantity
		case request.operation == history.OperationRelease && attempt.TTL == 0:
			pool.Sold -= response.Released
		case isGrant && response.Result == history.ResultOK:
			if index == attempt.Pool || !attempt.HasParent {
				measurements.Streams[attempt.Stream].GrantedUnits += attempt.Quantity
			}
			if attempt.TTL == 0 {
				pool.Sold += attempt.Quantity
			}
		case isGrant && !isRefusalOrFinal(response):
			pool.addWaiting(attempt.Quantity, attempt.Quantity)
		}
	}
}

// Merge adds the measurements of another part of the run.
func (measurements *Measurements) Merge(other *Measurements) {
	measurements.Ordinary.Merge(&other.Ordinary)
	measurements.Hot.Merge(&other.Hot)
	measurements.Early.Merge(&other.Early)
	measurements.Attempts.Merge(&other.Attempts)
	measurements.Lag.Merge(&other.Lag)
	measurements.CutSales.Merge(other.CutSales)
	measurements.Reads.merge(&other.Reads)
	measurements.Completion.merge(&other.Completion)
	measurements.ProxyCPUTime += other.ProxyCPUTime
	for index, added := range other.Streams {
		stream := getElement(&measurements.Streams, index)
		stream.GrantedUnits += added.GrantedUnits
		for class := range stream.Waits {
			stream.Waits[class].Merge(&added.Waits[class])
		}
	}
	for index, added := range other.Sites {
		site := getElement(&measurements.Sites, index)
		site.Waits.Merge(&added.Waits)
		site.UnavailableCount += added.UnavailableCount
		site.ClientCount += added.ClientCount
	}
	for index, added := range other.Seconds {
		getElement(&measurements.Seconds, index).merge(&added)
	}
	for index, added := range other.Pools {
		pool := getElement(&measurements.Pools, index)
		pool.Sold += added.Sold
		pool.addWaiting(added.WaitingUnits, added.SmallestWaiting)
	}
}

func (second *SecondMeasurements) merge(added *SecondMeasurements) {
	second.Ordinary.Merge(&added.Ordinary)
	second.Hot.Merge(&added.Hot)
	second.Refusals.Merge(&added.Refusals)
	second.RequestCount += added.RequestCount
	second.AnswerCount += added.AnswerCount
	second.GrantCount += added.GrantCount
	second.RefusalCount += added.RefusalCount
	for reason, count := range added.Failures {
		second.addFailures(reason, count)
	}
}
