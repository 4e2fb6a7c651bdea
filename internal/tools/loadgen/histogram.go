package loadgen

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// InfiniteWait is the wait of a request that got no final response.
const InfiniteWait = time.Duration(math.MaxInt64)

// longestWait is the top of a Histogram's range.
const longestWait = 48 * time.Hour

// Histogram holds waits to within 1%. Its zero value is empty.
type Histogram struct {
	Answered        *finiteWaits
	UnansweredCount int64
}

// finiteWaits counts microseconds.
type finiteWaits struct{ counts *hdrhistogram.Histogram }

func (waits *finiteWaits) GobEncode() ([]byte, error) {
	return waits.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (waits *finiteWaits) GobDecode(data []byte) (err error) {
	waits.counts, err = hdrhistogram.Decode(data)
	return err
}

func (histogram *Histogram) getCounts() *hdrhistogram.Histogram {
	if histogram.Answered == nil {
		histogram.Answered = &finiteWaits{hdrhistogram.New(1, longestWait.Microseconds(), 2)}
	}
	return histogram.Answered.counts
}

// Record adds one wait, which may be InfiniteWait.
func (histogram *Histogram) Record(wait time.Duration) {
	if wait == InfiniteWait {
		histogram.UnansweredCount++
		return
	}
	_ = histogram.getCounts().RecordValue(min(max(wait, 0), longestWait).Microseconds()) // It is in range.
}

// Merge adds the waits of other.
func (histogram *Histogram) Merge(other *Histogram) {
	histogram.UnansweredCount += other.UnansweredCount
	if other.Answered != nil {
		histogram.getCounts().Merge(other.Answered.counts)
	}
}

// GetCount returns the number of waits, infinite ones included.
func (histogram *Histogram) GetCount() int64 {
	if histogram.Answered == nil {
		return histogram.UnansweredCount
	}
	return histogram.UnansweredCount + histogram.Answered.counts.TotalCount()
}

// GetPercentile returns the wait that percent of all requests did not exceed. It may be InfiniteWait.
func (histogram *Histogram) GetPercentile(percent float64) time.Duration {
	responseCount := histogram.GetCount() - histogram.UnansweredCount
	rank := int64(math.Ceil(percent * float64(histogram.GetCount()) / 100))
	switch {
	case rank > responseCount:
		return InfiniteWait
	case rank == 0:
		return 0
	}
	return time.Duration(histogram.Answered.counts.ValueAtPercentile(100*float64(rank)/float64(responseCount))) * time.Microsecond
}
