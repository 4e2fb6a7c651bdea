package check

import (
	"maps"
	"slices"
	"sort"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// series is a step function of time. It is 0 before its first step.
type series []step

type step struct {
	start record.Time
	value int64
}

// bounds encloses a quantity whose exact value the record does not determine.
type bounds struct{ lower, upper series }

// sampleSeries builds the series of a function that changes only at the given instants.
func sampleSeries(instants []record.Time, getValue func(record.Time) int64) series {
	var result series
	for _, instant := range slices.Compact(slices.Sorted(slices.Values(instants))) {
		if instant != never {
			result = append(result, step{instant, getValue(instant)})
		}
	}
	return result
}

// seriesSum accumulates series, as the change of the sum at each instant.
type seriesSum map[record.Time]int64

func (sum seriesSum) addSeries(term series, factor int64) {
	var previous int64
	for _, step := range term {
		sum[step.start] += factor * (step.value - previous)
		previous = step.value
	}
}

func (sum seriesSum) buildSeries() series {
	var total int64
	return sampleSeries(slices.Collect(maps.Keys(sum)), func(instant record.Time) int64 {
		total += sum[instant]
		return total
	})
}

func subtractSeries(minuend, subtrahend series) series {
	difference := seriesSum{}
	difference.addSeries(minuend, 1)
	difference.addSeries(subtrahend, -1)
	return difference.buildSeries()
}

func (steps series) getValue(instant record.Time) int64 { return steps.getMinimum(instant, instant) }

func (steps series) getMinimum(start, end record.Time) int64 {
	minimum, _ := steps.getRange(start, end)
	return minimum
}

func (steps series) getMaximum(start, end record.Time) int64 {
	_, maximum := steps.getRange(start, end)
	return maximum
}

// getRange returns the lowest and the highest value in the closed interval from start to end.
func (steps series) getRange(start, end record.Time) (minimum, maximum int64) {
	index := sort.Search(len(steps), func(index int) bool { return steps[index].start > start })
	if index > 0 {
		minimum, maximum = steps[index-1].value, steps[index-1].value
	}
	for ; index < len(steps) && steps[index].start <= end; index++ {
		minimum, maximum = min(minimum, steps[index].value), max(maximum, steps[index].value)
	}
	return minimum, maximum
}
