package rebalance

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

var unitsGenerator = rapid.OneOf(rapid.Int64Range(0, 1000), rapid.Int64Range(0, protocol.MaxUnits))

func TestSitesGetAllUnitsInProportionToTheirWeights(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		units, siteCount := unitsGenerator.Draw(t, "units"), rapid.IntRange(1, 16).Draw(t, "siteCount")
		weights, ownSiteIndex := rapid.SliceOfN(unitsGenerator, 0, siteCount).Draw(t, "weights"), rapid.IntRange(0, siteCount-1).Draw(t, "ownSiteIndex")
		parts := make([]int64, siteCount)
		parts[ownSiteIndex] = DivideAmongSites(units, weights, siteCount, ownSiteIndex, func(siteIndex int, part int64) { parts[siteIndex] += part })
		var totalUnits int64
		var totalWeight float64
		for siteIndex, part := range parts {
			totalUnits, totalWeight = totalUnits+part, totalWeight+float64(GetSiteWeight(weights, siteIndex))
		}
		if totalUnits != units || totalWeight == 0 && parts[ownSiteIndex] != units {
			t.Fatalf("parts=%v, expected units=%d in all, and all in the own site without any weight", parts, units)
		}
		for siteIndex, part := range parts {
			exact := float64(units) * float64(GetSiteWeight(weights, siteIndex)) / totalWeight
			if totalWeight > 0 && (part < 0 || exact == 0 && part != 0 || math.Abs(float64(part)-exact) > float64(siteCount)+exact/1e12) {
				t.Fatalf("site=%d has part=%d, expected %v apart from rounding", siteIndex, part, exact)
			}
		}
	})
}

func TestBrokerKeepsHalfOfItsSitesUnits(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		units, site := unitsGenerator.Draw(t, "units"), topology.Site{ShardCount: rapid.IntRange(1, 200).Draw(t, "shardCount")}
		if shardCount, part := DivideInSite(units, &site); shardCount > site.ShardCount || int64(shardCount)*part > units/2 || shardCount > 0 && part < MinSpreadUnits {
			t.Fatalf("shardCount=%d part=%d, expected at most half of units=%d in parts of at least %d", shardCount, part, units, MinSpreadUnits)
		}
	})
}
