package client

import (
	"math"
	"sync"
	"time"
)

const (
	// latencyDecayTime makes an unused shard look faster, so that it is tried again.
	latencyDecayTime = time.Second
	// A sample has minSampleWeight in the smoothed latency, and up to maxSampleWeight if the last one is old.
	minSampleWeight = 1.0 / 8
	maxSampleWeight = 1.0 / 2
	// failureLatency is the least that a failure counts as. A quick refusal would otherwise attract calls.
	failureLatency = 100 * time.Millisecond
	// unsentIDLatency is added for each id that was made and not yet used, which spreads ids made in bulk.
	unsentIDLatency = 20 * time.Microsecond
)

// latencyTracker estimates how long a shard would take to respond now.
type latencyTracker struct {
	mutex     sync.Mutex
	smoothed  float64
	sampledAt time.Duration
	// startTimes lists the requests that have neither ended nor been overtaken, from firstSequence on. An
	// overtaken request waits for something other than the shard.
	startTimes    []time.Duration
	firstSequence int64
	unsentIDCount int
}

// latencyTicket identifies one request to a latencyTracker.
type latencyTicket struct {
	sequence  int64
	startedAt time.Duration
}

func (tracker *latencyTracker) startRequest(now time.Duration) latencyTicket {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.startTimes = append(tracker.startTimes, now)
	tracker.unsentIDCount = max(tracker.unsentIDCount-1, 0)
	return latencyTicket{tracker.firstSequence + int64(len(tracker.startTimes)) - 1, now}
}

// forgetRequest ends a request whose duration says nothing about the shard.
func (tracker *latencyTracker) forgetRequest(ticket latencyTicket) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.dropThrough(ticket)
}

func (tracker *latencyTracker) recordResponse(ticket latencyTicket, now time.Duration) {
	tracker.recordSample(ticket, now, now-ticket.startedAt)
}

func (tracker *latencyTracker) recordFailure(ticket latencyTicket, now time.Duration) {
	tracker.recordSample(ticket, now, max(now-ticket.startedAt, failureLatency))
}

func (tracker *latencyTracker) recordSample(ticket latencyTicket, now, latency time.Duration) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.dropThrough(ticket)
	weight := min(max(float64(now-tracker.sampledAt)/float64(latencyDecayTime), minSampleWeight), maxSampleWeight)
	tracker.smoothed += weight * (float64(latency) - tracker.smoothed)
	tracker.sampledAt = now
}

// dropThrough requires the mutex.
func (tracker *latencyTracker) dropThrough(ticket latencyTicket) {
	if count := ticket.sequence + 1 - tracker.firstSequence; count > 0 {
		tracker.startTimes, tracker.firstSequence = tracker.startTimes[count:], ticket.sequence+1
	}
}

// estimateLatency returns the smoothed latency plus the age of the oldest request.
func (tracker *latencyTracker) estimateLatency(now time.Duration) time.Duration {
	tracker.mutex.Lock()
	smoothed, sampleAge, estimate := tracker.smoothed, now-tracker.sampledAt, time.Duration(tracker.unsentIDCount)*unsentIDLatency
	if len(tracker.startTimes) > 0 {
		estimate += now - tracker.startTimes[0]
	}
	tracker.mutex.Unlock()
	return estimate + time.Duration(smoothed*math.Exp(-float64(sampleAge)/float64(latencyDecayTime)))
}

func (tracker *latencyTracker) countUnsentID() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.unsentIDCount++
}

// forgetUnsentIDs keeps ids that are never used from counting for long.
func (tracker *latencyTracker) forgetUnsentIDs() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.unsentIDCount = 0
}
