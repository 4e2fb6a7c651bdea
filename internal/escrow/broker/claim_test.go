package broker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestNeedKeepsTheSumsOfTheFirstRanks(t *testing.T) {
	for seed := range uint64(200) {
		random, need, unitsByRank := rand.New(rand.NewPCG(seed, 0)), Need{}, map[int64]int64{}
		for range 1 + random.IntN(100) {
			claim := protocol.UnitClaim{Rank: random.Int64N(2 * maxClaimCount), Units: 1 + random.Int64N(6)}
			need.AddClaim(claim)
			unitsByRank[claim.Rank] += claim.Units
		}
		var expected []protocol.UnitClaim
		for _, rank := range slices.Sorted(maps.Keys(unitsByRank))[:min(len(unitsByRank), maxClaimCount)] {
			expected = append(expected, protocol.UnitClaim{Rank: rank, Units: unitsByRank[rank]})
		}
		servedUnits := random.Int64N(sumClaims(expected) + 1)
		if remaining := subtractUnits(need.claims, servedUnits); sumClaims(remaining) != sumClaims(expected)-servedUnits {
			t.Fatalf("seed=%d: claims=%v less servedUnits=%d leave %v", seed, expected, servedUnits, remaining)
		}
		if !slices.Equal(need.claims, expected) {
			t.Fatalf("seed=%d: claims=%v, expected %v", seed, need.claims, expected)
		}
	}
}
