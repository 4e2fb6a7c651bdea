package rate

import (
	"math"
	"time"
)

// historyTimeConstant lets a sale of an hour accumulate enough requests to compare sites: see journal/placement.md.
const historyTimeConstant = 2 * time.Minute

// History holds an exponentially decaying sum of requested units, and their total. Its zero value is empty.
type History struct {
	units, totalUnits float64
	meanAge           time.Duration
	updatedAt         time.Duration
}

// GetUnits returns the decayed sum.
func (history *History) GetUnits(now time.Duration) float64 {
	return history.units * math.Exp(float64(history.updatedAt-now)/float64(historyTimeConstant))
}

// GetTotalUnits returns the sum without decay.
func (history *History) GetTotalUnits() float64 { return history.totalUnits }

// GetMeanAge returns the mean time since the units of the decayed sum were requested.
func (history *History) GetMeanAge(now time.Duration) time.Duration {
	return history.meanAge + now - history.updatedAt
}

// AddUnits counts units that are requested now.
func (history *History) AddUnits(now time.Duration, units float64) {
	if units > 0 {
		earlier := history.GetUnits(now)
		*history = History{earlier + units, history.totalUnits + units, time.Duration(float64(history.GetMeanAge(now)) * earlier / (earlier + units)), now}
	}
}

// RaiseUnits merges another copy of the same sums, which may be older or newer.
func (history *History) RaiseUnits(now time.Duration, units, totalUnits float64) {
	*history = History{max(units, history.GetUnits(now)), max(totalUnits, history.totalUnits), history.GetMeanAge(now), now}
}
