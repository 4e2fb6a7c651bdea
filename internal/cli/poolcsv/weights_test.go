package poolcsv

import (
	"maps"
	"slices"
	"testing"
)

func FuzzSiteWeightsSurviveFormatting(f *testing.F) {
	for _, text := range []string{"fra=8 iad=1", "fra=0;iad=1,", "fra=1,fra=2", "fra", "=1", "fra=-1", "fra=1,5", " "} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		weights, err := ParseSiteWeights("site_weights", text)
		if err != nil || text == "" {
			return
		}
		values := slices.Sorted(maps.Values(weights))
		reparsed, err := ParseSiteWeights("site_weights", FormatSiteValues(weights))
		if err != nil || !maps.Equal(weights, reparsed) || values[0] < 0 || values[len(values)-1] == 0 {
			t.Errorf("text=%q gave weights=%v, and after formatting %v with err=%v", text, weights, reparsed, err)
		}
	})
}
