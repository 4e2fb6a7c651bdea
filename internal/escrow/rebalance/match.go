package rebalance

import "math/bits"

// MaxMatchCount bounds the returns, and the requests, among which one search looks for a match.
const MaxMatchCount = 16

// Quantities finds subsets of a few quantities by their sums, which must be below 64. Its zero value is empty.
type Quantities struct {
	// sums has, at index n, a bit for each sum of a subset of the first n quantities, other than 0.
	sums       [MaxMatchCount + 1]uint64
	quantities [MaxMatchCount]int64
	count      int
}

// IsFull reports whether Add would exceed MaxMatchCount.
func (set *Quantities) IsFull() bool { return set.count == MaxMatchCount }

// Add appends a positive quantity.
func (set *Quantities) Add(quantity int64) {
	previous := set.sums[set.count]
	set.quantities[set.count], set.sums[set.count+1] = quantity, previous|(previous|1)<<quantity
	set.count++
}

// selectSubset returns a bit for each index of a subset with sum. It prefers early ones.
func (set *Quantities) selectSubset(sum int64) (indexes uint32) {
	for index := set.count - 1; sum > 0; index-- {
		if set.sums[index]>>sum&1 == 0 {
			indexes, sum = indexes|1<<index, sum-set.quantities[index]
		}
	}
	return indexes
}

// FindMatch selects the largest sum of returns whose units some requests take in full, with at most spareUnits more.
// It returns a bit for each selected index, or zeros.
func FindMatch(returns, requests *Quantities, spareUnits int64) (returnIndexes, requestIndexes uint32) {
	requestSums := requests.sums[requests.count]
	for returnSums := returns.sums[returns.count]; returnSums != 0; {
		sum := int64(bits.Len64(returnSums) - 1)
		if larger := requestSums >> sum; larger != 0 && int64(bits.TrailingZeros64(larger)) <= spareUnits {
			return returns.selectSubset(sum), requests.selectSubset(sum + int64(bits.TrailingZeros64(larger)))
		}
		returnSums &^= 1 << sum
	}
	return 0, 0
}
