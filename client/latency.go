package client

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// latencyDecayTime makes an unused shard look faster, so that it is tried again.
	latencyDecayTime = time.Second
	// A sample has minSampleWeight in the smoothed latency, and up to maxSampleWeight if the last one is old
	// or it stands for several responses.
	minSampleWeight = 1.0 / 8
	maxSampleWeight = 1.0 / 2
	// failureLatency is the least that a failure counts as. A quick refusal would otherwise attract calls.
	failureLatency = 100 * time.Millisecond
	// queueLatency is added for each id that is unused, queued or in progress. Latency alone reacts so late
	// that a burst of ids would all go to one shard.
	queueLatency = 20 * time.Microsecond
)

// latencyTracker estimates how long a shard would take to respond now. Only the links' goroutines take its
// mutex, because thousands of callers would form a queue there in front of them.
type latencyTracker struct {
	// These are durations. oldestStart is startTimes[0], or 0 if there is none.
	smoothed, sampledAt, oldestStart atomic.Int64
	// unsentIDCount is reset at each tick, so that ids that are never used do not count for long.
	unsentIDCount atomic.Int64
	// requestCount is the length of startTimes.
	requestCount atomic.Int64

	mutex sync.Mutex
	// startTimes lists the sent requests that have neither ended nor been overtaken. An overtaken request
	// waits for something other than the shard.
	startTimes []time.Duration
	// buffer is the whole array of startTimes, which is reused so that the writer does not allocate.
	buffer       []time.Duration
	droppedCount int64
}

// latencyTicket identifies one request to a latencyTracker.
type latencyTicket struct {
	// sequence is 0 until the request is sent.
	sequence  int64
	startedAt time.Duration
}

// recordSends takes each tracker's mutex once for a run of its calls.
func recordSends(calls []*itemCall) {
	for len(calls) > 0 {
		count := 1
		for count < len(calls) && calls[count].shard == calls[0].shard {
			count++
		}
		calls[0].shard.latency.recordSends(calls[:count])
		calls = calls[count:]
	}
}

func (tracker *latencyTracker) recordSends(calls []*itemCall) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if count := len(tracker.startTimes) + len(calls); count > cap(tracker.startTimes) {
		tracker.buffer = slices.Grow(tracker.buffer, 2*count)
		tracker.startTimes = append(tracker.buffer, tracker.startTimes...)
	}
	if len(tracker.startTimes) == 0 {
		tracker.oldestStart.Store(int64(calls[0].ticket.startedAt))
	}
	for _, call := range calls {
		tracker.startTimes = append(tracker.startTimes, call.ticket.startedAt)
		call.ticket.sequence = tracker.droppedCount + int64(len(tracker.startTimes))
	}
	tracker.requestCount.Add(int64(len(calls)))
	if unsentCount := tracker.unsentIDCount.Load(); unsentCount > 0 {
		tracker.unsentIDCount.Add(-min(unsentCount, int64(len(calls))))
	}
}

// latencySamples combines a run of responses from one shard, which arrived together, into one sample.
type latencySamples struct {
	tracker *latencyTracker
	// ticket is that of the call that was sent last.
	ticket     latencyTicket
	count      int
	latencySum time.Duration
}

func (samples *latencySamples) addResult(call *itemCall, decoded *result, now time.Duration) {
	tracker := &call.shard.latency
	switch {
	case call.isParked:
		return
	case decoded.isFailure:
		tracker.recordFailure(call.ticket, now)
		return
	case tracker != samples.tracker:
		samples.flush(now)
	}
	if call.ticket.sequence >= samples.ticket.sequence {
		samples.ticket = call.ticket
	}
	samples.tracker, samples.count, samples.latencySum = tracker, samples.count+1, samples.latencySum+now-call.ticket.startedAt
}

func (samples *latencySamples) flush(now time.Duration) {
	if samples.count > 0 {
		samples.tracker.recordSample(samples.ticket, now, samples.latencySum/time.Duration(samples.count), samples.count)
		*samples = latencySamples{}
	}
}

// forgetRequest ends a request whose duration says nothing about the shard.
func (tracker *latencyTracker) forgetRequest(ticket latencyTicket) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.dropThrough(ticket)
}

func (tracker *latencyTracker) recordFailure(ticket latencyTicket, now time.Duration) {
	tracker.recordSample(ticket, now, max(now-ticket.startedAt, failureLatency), 1)
}

func (tracker *latencyTracker) recordSample(ticket latencyTicket, now, latency time.Duration, responseCount int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	weight := min(max(tracker.getSampleAge(now), minSampleWeight*float64(responseCount)), maxSampleWeight)
	tracker.smoothed.Add(int64(weight * float64(int64(latency)-tracker.smoothed.Load())))
	tracker.sampledAt.Store(int64(now))
	tracker.dropThrough(ticket)
}

// getSampleAge returns the age of the last sample as a multiple of latencyDecayTime.
func (tracker *latencyTracker) getSampleAge(now time.Duration) float64 {
	return float64(int64(now)-tracker.sampledAt.Load()) / float64(latencyDecayTime)
}

// dropThrough requires the mutex.
func (tracker *latencyTracker) dropThrough(ticket latencyTicket) {
	count := ticket.sequence - tracker.droppedCount
	if count <= 0 {
		return
	}
	var oldestStart time.Duration
	if tracker.startTimes, tracker.droppedCount = tracker.startTimes[count:], ticket.sequence; len(tracker.startTimes) > 0 {
		oldestStart = tracker.startTimes[0]
	}
	tracker.oldestStart.Store(int64(oldestStart))
	tracker.requestCount.Add(-count)
}

// estimateLatency returns the smoothed latency plus the age of the oldest request, and queueLatency for each id.
func (tracker *latencyTracker) estimateLatency(now time.Duration) time.Duration {
	estimate := time.Duration(float64(tracker.smoothed.Load()) * math.Exp(-tracker.getSampleAge(now)))
	if oldestStart := time.Duration(tracker.oldestStart.Load()); oldestStart != 0 {
		estimate += now - oldestStart
	}
	return estimate + time.Duration(tracker.unsentIDCount.Load()+tracker.requestCount.Load())*queueLatency
}
