// Package rate estimates the rate of requests.
package rate

import (
	"math"
	"time"
)

const (
	// minSignificantEvents is the decayed event count below which a rate is noise and reads as 0.
	minSignificantEvents = 6
	// minWindow keeps one burst of requests from reading as a sustained rate.
	minWindow = 100 * time.Millisecond
	// A gap of maxIdleIntervals mean intervals has a probability under 1%, so the rate has fallen.
	maxIdleIntervals = 5
)

// Estimator is an exponentially decaying average that follows a sudden start or stop much faster
// than its time constant.
type Estimator struct {
	timeConstant time.Duration
	updatedAt    time.Duration
	lastEventAt  time.Duration
	units        float64
	events       float64
	// windowSeconds is the decayed time since the events began. It approaches timeConstant.
	windowSeconds float64
}

// NewEstimator returns an estimator that has seen no event.
func NewEstimator(timeConstant time.Duration) Estimator {
	return Estimator{timeConstant: timeConstant, lastEventAt: -time.Hour}
}

// GetLastEventTime returns the time of the latest AddEvent.
func (estimator *Estimator) GetLastEventTime() time.Duration { return estimator.lastEventAt }

// AddEvent counts one event of the given size.
func (estimator *Estimator) AddEvent(now time.Duration, units int64) {
	estimator.decay(now)
	if now-estimator.lastEventAt > 3*estimator.timeConstant {
		estimator.windowSeconds = 0
	}
	estimator.units += float64(units)
	estimator.events++
	estimator.lastEventAt = now
}

// RemoveUnits discounts units of earlier events.
func (estimator *Estimator) RemoveUnits(now time.Duration, units int64) {
	estimator.decay(now)
	estimator.units = max(0, estimator.units-float64(units))
}

// GetEventRate returns events per second. It is noisy at low rates, but sums well over many shards.
func (estimator *Estimator) GetEventRate(now time.Duration) float64 {
	estimator.decay(now)
	window := estimator.timeConstant.Seconds()
	if estimator.events >= minSignificantEvents {
		window = max(estimator.windowSeconds, minWindow.Seconds())
	}
	return min(estimator.events/window, maxIdleIntervals/(now-estimator.lastEventAt).Seconds())
}

// GetRate returns units per second, or 0 if there are too few recent events to tell.
func (estimator *Estimator) GetRate(now time.Duration) float64 {
	if eventRate := estimator.GetEventRate(now); estimator.events >= minSignificantEvents && now-estimator.lastEventAt < estimator.timeConstant {
		return eventRate * estimator.GetMeanUnits()
	}
	return 0
}

// GetMeanUnits returns the mean size of the recent events.
func (estimator *Estimator) GetMeanUnits() float64 {
	if estimator.events == 0 {
		return 0
	}
	return estimator.units / estimator.events
}

func (estimator *Estimator) decay(now time.Duration) {
	if now == estimator.updatedAt {
		return
	}
	factor := math.Exp(float64(estimator.updatedAt-now) / float64(estimator.timeConstant))
	estimator.units, estimator.events, estimator.updatedAt = estimator.units*factor, estimator.events*factor, now
	estimator.windowSeconds = estimator.windowSeconds*factor + estimator.timeConstant.Seconds()*(1-factor)
}
