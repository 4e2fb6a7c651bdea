package broker

import (
	"math"
	"time"
)

const (
	// minSignificantEvents is the decayed event count below which a rate is noise and reads as 0.
	minSignificantEvents = 6
	// minWindow keeps one burst of requests from reading as a sustained rate.
	minWindow = 100 * time.Millisecond
	// A silence of maxSilentEvents mean intervals has a probability under 1%, so the rate has fallen.
	maxSilentEvents = 5
)

// rateEstimator is an exponentially decaying average that follows a sudden start or stop much faster
// than its time constant.
type rateEstimator struct {
	timeConstant time.Duration
	updatedAt    time.Duration
	lastEventAt  time.Duration
	units        float64
	events       float64
	// windowSeconds is the decayed time since the events began. It approaches timeConstant.
	windowSeconds float64
}

func newRateEstimator(timeConstant time.Duration) rateEstimator {
	return rateEstimator{timeConstant: timeConstant, lastEventAt: -time.Hour}
}

func (estimator *rateEstimator) addEvent(now time.Duration, units int64) {
	estimator.decay(now)
	if now-estimator.lastEventAt > 3*estimator.timeConstant {
		estimator.windowSeconds = 0
	}
	estimator.units += float64(units)
	estimator.events++
	estimator.lastEventAt = now
}

// removeUnits discounts units of earlier events.
func (estimator *rateEstimator) removeUnits(now time.Duration, units int64) {
	estimator.decay(now)
	estimator.units = max(0, estimator.units-float64(units))
}

// getEventRate returns events per second. It is noisy at low rates, but sums well over many shards.
func (estimator *rateEstimator) getEventRate(now time.Duration) float64 {
	estimator.decay(now)
	window := estimator.timeConstant.Seconds()
	if estimator.events >= minSignificantEvents {
		window = max(estimator.windowSeconds, minWindow.Seconds())
	}
	return min(estimator.events/window, maxSilentEvents/(now-estimator.lastEventAt).Seconds())
}

// getRate returns units per second, or 0 if there are too few recent events to tell.
func (estimator *rateEstimator) getRate(now time.Duration) float64 {
	if eventRate := estimator.getEventRate(now); estimator.events >= minSignificantEvents && now-estimator.lastEventAt < estimator.timeConstant {
		return eventRate * estimator.getMeanUnits()
	}
	return 0
}

func (estimator *rateEstimator) getMeanUnits() float64 {
	if estimator.events == 0 {
		return 0
	}
	return estimator.units / estimator.events
}

func (estimator *rateEstimator) decay(now time.Duration) {
	if now == estimator.updatedAt {
		return
	}
	factor := math.Exp(float64(estimator.updatedAt-now) / float64(estimator.timeConstant))
	estimator.units, estimator.events, estimator.updatedAt = estimator.units*factor, estimator.events*factor, now
	estimator.windowSeconds = estimator.windowSeconds*factor + estimator.timeConstant.Seconds()*(1-factor)
}
