package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	workloadfile "github.com/escrowd/escrowd/internal/tools/workload"
)

var (
	recordScale      = flag.Float64("record-scale", 0.025, "fraction of the rate and the shows of BenchmarkRecordBurst")
	recordShardCount = flag.Int("record-shards", 40, "shards per site of BenchmarkRecordBurst")
)

// BenchmarkRecordBurst logs the figures of journal/record-on-sale.md. Work takes no time, so they show the protocol's share of the waits.
func BenchmarkRecordBurst(b *testing.B) {
	for _, hasPoolIDs := range []bool{true, false} {
		b.Run(fmt.Sprint("poolIDs=", hasPoolIDs), func(b *testing.B) {
			loaded := loadWorkload(b, "record-burst")
			if err := loaded.ScaleLoad(*recordScale); err != nil {
				b.Fatal(err)
			}
			options := replayOptions{shardsPerSite: *recordShardCount, duration: loaded.Duration.GetDuration(), hasHashedIDs: true, hasPoolIDs: hasPoolIDs}
			result := replayWorkload(b, loaded, options)
			b.Logf("messages=%.2f fsyncs=%.2f salesPercent=%.2f", result.messages, result.fsyncs, getSalesPercent(loaded, result))
			for _, class := range slices.Sorted(maps.Keys(result.calls)) {
				getQuantile := func(quantile float64) time.Duration {
					return getWaitQuantile(result.calls[class], quantile).Round(100 * time.Microsecond)
				}
				fmt.Printf("%-13s count=%d p50=%v p90=%v p99=%v p99.9=%v\n", class, len(result.calls[class]), getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(0.999))
			}
		})
	}
}

// getSalesPercent requires that every attempt is a hold, and that none is released.
func getSalesPercent(loaded *workloadfile.Workload, result replayResult) float64 {
	plan := loaded.MakePlan(workloadfile.Whole)
	var idealUnits int64
	for _, pool := range plan.Pools {
		idealUnits += pool.Sold
	}
	return 100 * float64(result.confirmedUnits) / float64(idealUnits)
}
