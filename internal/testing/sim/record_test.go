package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

var (
	recordShowStride = flag.Uint("record-stride", 40, "BenchmarkRecordBurst simulates one show in this many")
	recordFirstShow  = flag.Uint("record-first", 19, "first show of BenchmarkRecordBurst")
	recordShardCount = flag.Int("record-shards", 40, "shards per site of BenchmarkRecordBurst")
)

// BenchmarkRecordBurst logs the figures of journal/record-on-sale.md. It replays a sample of the shows, each with its full traffic.
// Work takes no time, so the waits are those of the protocol alone.
func BenchmarkRecordBurst(b *testing.B) {
	for _, hasPoolIDs := range []bool{true, false} {
		b.Run(fmt.Sprint("poolIDs=", hasPoolIDs), func(b *testing.B) {
			loaded := loadWorkload(b, "record-burst")
			showPoolCount := uint(len(loaded.ListLimits()) / loaded.ShowCount)
			options := replayOptions{shardsPerSite: *recordShardCount, duration: loaded.Duration.GetDuration(), hasHashedIDs: true, hasPoolIDs: hasPoolIDs}
			options.isPoolIncluded = func(index uint32) bool { return uint(index)/showPoolCount%*recordShowStride == *recordFirstShow }
			result := replayWorkload(b, loaded, options)
			b.Logf("messages=%.2f fsyncs=%.2f salesPercent=%.2f", result.messages, result.fsyncs, 100*float64(result.confirmedUnits)/float64(result.idealUnits))
			for _, class := range slices.Sorted(maps.Keys(result.calls)) {
				getQuantile := func(quantile float64) time.Duration {
					return getWaitQuantile(result.calls[class], quantile).Round(100 * time.Microsecond)
				}
				fmt.Printf("%-13s count=%d p50=%v p90=%v p99=%v p99.9=%v\n", class, len(result.calls[class]), getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(0.999))
			}
		})
	}
}
