package bench

import (
	"fmt"
	"io"

	"github.com/escrowd/escrowd/internal/tools/workload"
)

// WorstSecondsReport holds the extremes of Report.Seconds, which an average over the run would hide.
type WorstSecondsReport struct {
	OrdinaryP99       Milliseconds `json:"ordinary_p99_ms"`
	OrdinaryP99Second int          `json:"ordinary_p99_at_s"`
	// Goodput is the fewest final responses in a whole second of traffic.
	Goodput       int64 `json:"goodput"`
	GoodputSecond int   `json:"goodput_at_s"`
	// GoodputPercent is the lowest ratio of such a second's final responses to its scheduled requests.
	GoodputPercent       float64 `json:"goodput_percent"`
	GoodputPercentSecond int     `json:"goodput_percent_at_s"`
}

func findWorstSeconds(seconds []SecondReport, streams []workload.Range) (worst WorstSecondsReport) {
	isFirst := true
	for index, second := range seconds {
		if second.Ordinary.P99 > worst.OrdinaryP99 {
			worst.OrdinaryP99, worst.OrdinaryP99Second = second.Ordinary.P99, index
		}
		if second.RequestCount == 0 || !isWithinStream(index, streams) {
			continue
		}
		if isFirst || second.AnswerCount < worst.Goodput {
			worst.Goodput, worst.GoodputSecond = second.AnswerCount, index
		}
		if percent := 100 * float64(second.AnswerCount) / float64(second.RequestCount); isFirst || percent < worst.GoodputPercent {
			worst.GoodputPercent, worst.GoodputPercentSecond = percent, index
		}
		isFirst = false
	}
	return worst
}

func isWithinStream(secondIndex int, streams []workload.Range) bool {
	for _, stream := range streams {
		if stream[0] <= workload.Seconds(secondIndex) && workload.Seconds(secondIndex+1) <= stream[1] {
			return true
		}
	}
	return false
}

func (worst *WorstSecondsReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "\nWorst second: ordinary p99 %v ms at %d s; goodput %d answers at %d s; %.1f%% of the scheduled requests at %d s\n",
		worst.OrdinaryP99, worst.OrdinaryP99Second, worst.Goodput, worst.GoodputSecond, worst.GoodputPercent, worst.GoodputPercentSecond)
}
