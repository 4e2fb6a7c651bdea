package sim

import (
	"fmt"
	"testing"

	workloadfile "github.com/escrowd/escrowd/internal/tools/workload"
)

func (replay *replay) placePools() {
	if replay.siteWeights == nil {
		return
	}
	for _, pool := range replay.poolNames {
		replay.SubmitUntilFinal(0, makePlacement(pool, "placement", replay.cluster.GetOrigin(pool), replay.siteWeights...), nil)
	}
}

// scheduleCuts cuts each link in both directions.
func (replay *replay) scheduleCuts(faults []workloadfile.Fault) {
	replay.cuts = workloadfile.SelectCuts(faults)
	for _, cut := range replay.cuts {
		for _, link := range cut.ListCutLinks() {
			replay.Schedule(cut.Start.GetDuration(), func() {
				replay.Schedule(cut.Duration.GetDuration(), replay.Cut(replay.ListSiteNodes(link[0]), replay.ListSiteNodes(link[1])))
			})
		}
	}
}

func replayWithCuts(tb testing.TB, options replayOptions) replayResult {
	tb.Helper()
	loaded := loadWorkload(tb, options.name)
	options.hasCuts, options.duration = true, loaded.Duration.GetDuration()
	return replayWorkload(tb, loaded, options)
}

// BenchmarkCuts logs the figures of journal/placement.md.
func BenchmarkCuts(b *testing.B) {
	for _, options := range []replayOptions{
		{name: "single-site-cut"}, {name: "single-site-cut", shardsPerSite: 20, hasHashedIDs: true}, {name: "regional-tour"}, {name: "moving-into-cut"},
		{name: "opening-during-cut"}, {name: "opening-during-cut", siteWeights: []int64{36, 1, 1, 1, 1}},
		{name: "regional-venues"}, {name: "regional-flash"}, {name: "regional-hour"}, {name: "moving-late"}, {name: "moving-hour"},
		{name: "festival-seconds"}, {name: "festival-hour"}, {name: "drifting-seconds"}, {name: "drifting-hour"}, {name: "theatres-hour"},
		{name: "holdout-arena-tour"}, {name: "holdout-local-venues"}, {name: "holdout-regional-campaign"}, {name: "holdout-home-match"},
		{name: "isolated-sites"}, {name: "site-cut-200", isPoolIncluded: func(index uint32) bool { return index%40 == 0 }},
	} {
		b.Run(fmt.Sprintf("%s/hashed=%v,placed=%v", options.name, options.hasHashedIDs, options.siteWeights != nil), func(b *testing.B) {
			result := replayWithCuts(b, options)
			b.Logf("%v; %v", result.cutSales, result)
		})
	}
}
