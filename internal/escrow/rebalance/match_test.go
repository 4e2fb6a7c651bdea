package rebalance

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

func drawQuantities(t *rapid.T, label string) (values []int64, set *Quantities) {
	quantity := rapid.OneOf(rapid.Int64Range(1, 8), rapid.Int64Range(1, 70), rapid.Just[int64](protocol.MaxUnits))
	values, set = rapid.SliceOfN(quantity, 0, MaxMatchCount).Draw(t, label), &Quantities{}
	for _, value := range values {
		set.Add(value)
	}
	return values, set
}

func sumSubset(values []int64, indexes uint32) (sum int64) {
	for index, value := range values {
		sum += value * int64(indexes>>index&1)
	}
	return sum
}

// listSmallSums tries every subset, and keeps the first that has each sum below 64.
func listSmallSums(values []int64) (indexesBySum [64]uint32) {
	for indexes := uint32(1)<<len(values) - 1; indexes > 0; indexes-- {
		if sum := sumSubset(values, indexes); sum < int64(len(indexesBySum)) {
			indexesBySum[sum] = indexes
		}
	}
	return indexesBySum
}

func TestMatchHasTheMostReturnedUnitsAndTheEarliestCalls(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		returns, returnSet := drawQuantities(t, "returns")
		requests, requestSet := drawQuantities(t, "requests")
		spareUnits := rapid.SampledFrom([]int64{0, 0, 1, 5, protocol.MaxUnits}).Draw(t, "spareUnits")
		var expected [2]uint32
		requestsBySum := listSmallSums(requests)
		for returnSum, returnIndexes := range listSmallSums(returns) {
			for requestSum := len(requestsBySum) - 1; requestSum >= returnSum; requestSum-- {
				if returnIndexes != 0 && requestsBySum[requestSum] != 0 && int64(requestSum-returnSum) <= spareUnits {
					expected = [2]uint32{returnIndexes, requestsBySum[requestSum]}
				}
			}
		}
		if returnIndexes, requestIndexes := FindMatch(returnSet, requestSet, spareUnits); [2]uint32{returnIndexes, requestIndexes} != expected {
			t.Fatalf("returnIndexes=%b requestIndexes=%b, expected %b", returnIndexes, requestIndexes, expected)
		}
	})
}
