package client

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// minStallDuration exceeds the 50 ms after which a node reports that a call waits for rights, and not for its host.
	minStallDuration = 60 * time.Millisecond
	// stallDecayTime keeps ids from a host for about 5 s after a stall of 200 ms, in which its leaderships can move.
	stallDecayTime = 2 * time.Second
)

// stallTracker measures how long a host owes a response without sending any. A client sends each broker only a few calls
// a second, so one delayed call must count for all shards of the host, and for long. Updates may race: a lost one
// costs one sample.
type stallTracker struct {
	// These are durations. owedSince is 0 unless a call was sent after the last response.
	owedSince, peak, peakAt atomic.Int64
}

func (tracker *stallTracker) recordSend(now time.Duration) {
	if tracker.owedSince.Load() == 0 {
		tracker.owedSince.Store(int64(now))
	}
}

// endStall records a response, or the timeout of the host's calls.
func (tracker *stallTracker) endStall(now time.Duration) {
	if stall := tracker.getOwedDuration(now); stall >= minStallDuration {
		tracker.peak.Store(int64(tracker.estimateStall(now)))
		tracker.peakAt.Store(int64(now))
	}
	tracker.discardStall()
}

// discardStall records that the host was not the cause of the current wait.
func (tracker *stallTracker) discardStall() { tracker.owedSince.Store(0) }

func (tracker *stallTracker) getOwedDuration(now time.Duration) time.Duration {
	if owedSince := time.Duration(tracker.owedSince.Load()); owedSince != 0 {
		return now - owedSince
	}
	return 0
}

// estimateStall returns the longer of the current stall and the decayed peak of earlier ones.
func (tracker *stallTracker) estimateStall(now time.Duration) time.Duration {
	decayFactor := math.Exp(float64(tracker.peakAt.Load()-int64(now)) / float64(stallDecayTime))
	return max(tracker.getOwedDuration(now), time.Duration(float64(tracker.peak.Load())*decayFactor))
}
