package main

import (
	"fmt"
	"time"
)

const (
	kindConfirm = iota
	kindOrder
	kindRead
	kindCount
)

var kindNames = [kindCount]string{"confirm", "order", "read"}

const (
	intervalLength = 250 * time.Millisecond
	// An interval is normal if 99% of its arrivals succeed within maxNormalWait.
	maxNormalWait      = 500 * time.Millisecond
	resultNotConnected = "not_connected"
)

// interval has the calls that succeeded during it, and the waits of those that arrived during it.
type interval struct{ SuccessCount, ArrivalCount, SlowCount int64 }

// kindResult describes the tries of one kind of call.
type kindResult struct {
	ResultCounts map[string]int64
	// CountsByMillis counts the tries that got a connection by their duration.
	CountsByMillis map[int64]int64
}

type result struct {
	Intervals []interval
	Kinds     [kindCount]kindResult
	// UndecidedCount is the number of failed orders that a node may have received.
	GrantedCount, UndecidedCount, FailedCount int64
	// BacklogEnd is the last time at which a call had been waiting for a free slot of its pool.
	BacklogEnd, LongestWait, MaxLag time.Duration
}

func newResult(plan plan) *result {
	created := &result{Intervals: make([]interval, plan.Duration/intervalLength+1)}
	for kind := range created.Kinds {
		created.Kinds[kind] = kindResult{map[string]int64{}, map[int64]int64{}}
	}
	return created
}

// getInterval returns the last interval for any time after the load.
func (result *result) getInterval(at time.Duration) *interval {
	return &result.Intervals[min(int(at/intervalLength), len(result.Intervals)-1)]
}

func (result *result) recordTry(kind int, name string, duration time.Duration) {
	if result.Kinds[kind].ResultCounts[name]++; name != resultNotConnected {
		result.Kinds[kind].CountsByMillis[duration.Milliseconds()]++
	}
}

func (result *result) recordCall(ended call, isSuccess bool, now time.Duration) {
	arrival := result.getInterval(ended.arrivedAt)
	if arrival.ArrivalCount++; !isSuccess || now-ended.arrivedAt > maxNormalWait {
		arrival.SlowCount++
	}
	orderCount := &result.UndecidedCount
	if isSuccess {
		result.getInterval(now).SuccessCount++
		result.LongestWait, orderCount = max(result.LongestWait, now-ended.arrivedAt), &result.GrantedCount
	} else {
		result.FailedCount++
	}
	if ended.kind == kindOrder && ended.wasSent {
		*orderCount++
	}
}

func (result *result) addResult(other *result) {
	for index, added := range other.Intervals {
		sum := &result.Intervals[index]
		*sum = interval{sum.SuccessCount + added.SuccessCount, sum.ArrivalCount + added.ArrivalCount, sum.SlowCount + added.SlowCount}
	}
	for kind, added := range other.Kinds {
		addCounts(result.Kinds[kind].ResultCounts, added.ResultCounts)
		addCounts(result.Kinds[kind].CountsByMillis, added.CountsByMillis)
	}
	result.GrantedCount += other.GrantedCount
	result.UndecidedCount += other.UndecidedCount
	result.FailedCount += other.FailedCount
	result.BacklogEnd, result.LongestWait = max(result.BacklogEnd, other.BacklogEnd), max(result.LongestWait, other.LongestWait)
	result.MaxLag = max(result.MaxLag, other.MaxLag)
}

func addCounts[Key comparable](sums, added map[Key]int64) {
	for key, count := range added {
		sums[key] += count
	}
}

// getGoodput returns the successes per second from start to end.
func (result *result) getGoodput(start, end time.Duration) float64 {
	var count int64
	for _, interval := range result.Intervals[start/intervalLength : end/intervalLength] {
		count += interval.SuccessCount
	}
	return float64(count) / (end - start).Seconds()
}

// formatRecovery returns how long after eventEnd the last interval ended that was not normal.
func (result *result) formatRecovery(eventEnd, duration time.Duration) string {
	end := duration.Truncate(intervalLength)
	for ; end > eventEnd; end -= intervalLength {
		if last := result.getInterval(end - intervalLength); last.SlowCount*100 > last.ArrivalCount {
			break
		}
	}
	if end > duration-time.Second { // The last arrivals have no successors to compete with.
		return "never"
	}
	return (end - eventEnd).String()
}

func (kind kindResult) getPercentileMillis(percent int64) (millis int64) {
	var total int64
	for _, count := range kind.CountsByMillis {
		total += count
	}
	for seen := kind.CountsByMillis[0]; seen*100 < total*percent; seen += kind.CountsByMillis[millis] {
		millis++
	}
	return millis
}

func (result *result) printReport(capacity float64, plan plan) {
	eventEnd, duration := plan.EventEnd, plan.Duration
	fmt.Print("goodput by second, %:")
	for end := time.Second; end <= duration; end += time.Second {
		fmt.Printf(" %.0f", 100*result.getGoodput(end-time.Second, end)/capacity)
	}
	fmt.Println()
	for index, kind := range result.Kinds {
		if len(kind.ResultCounts) > 0 {
			fmt.Printf("%s tries: %v, p50 %d ms, p99 %d ms\n", kindNames[index], kind.ResultCounts, kind.getPercentileMillis(50), kind.getPercentileMillis(99))
		}
	}
	fmt.Printf("capacity %.0f/s, goodput %.0f%%, backlog ended after %v, normal after %s, longest success %v, %d calls failed, generator lag %v\n",
		capacity, 100*result.getGoodput(eventStart, eventEnd)/capacity, max(result.BacklogEnd-eventEnd, 0).Round(100*time.Millisecond),
		result.formatRecovery(eventEnd, duration), result.LongestWait.Round(time.Millisecond), result.FailedCount, result.MaxLag.Round(time.Millisecond))
}
