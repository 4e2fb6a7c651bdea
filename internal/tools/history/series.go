package history

import (
	"cmp"
	"slices"
	"sort"
)

// Tick is a time in units of Options.Resolution.
type Tick int64

// Step changes a Series by Delta from Time on.
type Step struct {
	Time  Tick
	Delta int64
}

// Series is a step function of time that starts at 0.
type Series []Step

func (series *Series) addStep(time Tick, delta int64) {
	if delta != 0 {
		*series = append(*series, Step{time, delta})
	}
}

// compact sorts the steps and leaves at most one per tick.
func (series *Series) compact() {
	slices.SortFunc(*series, func(a, b Step) int { return cmp.Compare(a.Time, b.Time) })
	steps := (*series)[:0]
	for _, step := range *series {
		if last := len(steps) - 1; last >= 0 && steps[last].Time == step.Time {
			steps[last].Delta += step.Delta
		} else {
			steps = append(steps, step)
		}
	}
	*series = steps
}

// roundSteps moves each step to a multiple of tickCount: backward if its delta has the given sign,
// else forward.
func (series *Series) roundSteps(tickCount Tick, sign int64) {
	for index := range *series {
		step := &(*series)[index]
		if step.Delta*sign < 0 {
			step.Time += tickCount - 1
		}
		step.Time -= (step.Time%tickCount + tickCount) % tickCount
	}
	series.compact()
}

func (series Series) getValue(time Tick) (value int64) {
	for _, step := range series {
		if step.Time <= time {
			value += step.Delta
		}
	}
	return value
}

// subtractSeries returns minuend - subtrahend, compacted.
func subtractSeries(minuend, subtrahend Series) Series {
	difference := append(make(Series, 0, len(minuend)+len(subtrahend)), minuend...)
	for _, step := range subtrahend {
		difference.addStep(step.Time, -step.Delta)
	}
	difference.compact()
	return difference
}

// minimumScanner evaluates range-minimum queries on a compact Series, in ascending order of their end.
type minimumScanner struct {
	unread Series
	value  int64
	// suffixMinima holds the finished segments that are lower than all later ones, so both their
	// ends and their values ascend.
	suffixMinima []segment
}

type segment struct {
	end   Tick
	value int64
}

// findMinimum returns the lowest value in [start, end).
func (scanner *minimumScanner) findMinimum(start, end Tick) int64 {
	minima := scanner.suffixMinima
	for ; len(scanner.unread) > 0 && scanner.unread[0].Time < end; scanner.unread = scanner.unread[1:] {
		for len(minima) > 0 && minima[len(minima)-1].value >= scanner.value {
			minima = minima[:len(minima)-1]
		}
		minima = append(minima, segment{scanner.unread[0].Time, scanner.value})
		scanner.value += scanner.unread[0].Delta
	}
	scanner.suffixMinima = minima
	if index := sort.Search(len(minima), func(index int) bool { return minima[index].end > start }); index < len(minima) {
		return min(minima[index].value, scanner.value)
	}
	return scanner.value
}
