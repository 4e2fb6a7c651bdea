package release

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const noRequest = math.MaxInt

// Matcher finds the oldest waiting requests whose quantities add up to a release, in logarithmic time for each.
// It names a request by its index in the argument of NewMatcher.
type Matcher struct {
	quantities []int64
	// sorted holds the indexes in order of quantity.
	sorted []int
	// tree is a segment tree of minimum indexes. Node n has the children 2n and 2n+1, and the leaf of sorted[i] is
	// len(sorted)+i. The leaf of a request that has been taken holds noRequest.
	tree []int
	// leaves holds the leaf of each index.
	leaves   []int
	selected []int
}

// NewMatcher takes the quantities of the requests, oldest first.
func NewMatcher(quantities []int64) *Matcher {
	count := len(quantities)
	indexes := make([]int, 4*count)
	sorted, tree, leaves := indexes[:count], indexes[count:3*count], indexes[3*count:]
	for index := range sorted {
		sorted[index] = index
	}
	slices.SortFunc(sorted, func(left, right int) int { return cmp.Compare(quantities[left], quantities[right]) })
	for offset, index := range sorted {
		tree[count+offset], leaves[index] = index, count+offset
	}
	for node := count - 1; node > 0; node-- {
		tree[node] = min(tree[2*node], tree[2*node+1])
	}
	return &Matcher{quantities: quantities, sorted: sorted, tree: tree, leaves: leaves}
}

// TakeMatch removes and returns requests whose quantities add up to between minUnits and maxUnits, or none.
// It tries the oldest that fit, then any single one. The result is valid until the next call.
func (matcher *Matcher) TakeMatch(minUnits, maxUnits int64) []int {
	if selected, units := matcher.TakeOldest(minUnits, maxUnits); units >= minUnits {
		return selected
	}
	for _, index := range matcher.selected {
		matcher.setLeaf(index, index)
	}
	matcher.selected = matcher.selected[:0]
	matcher.selectOldest(minUnits, maxUnits)
	return matcher.selected
}

// TakeOldest removes and returns the oldest requests that fit in maxUnits, until their units reach minUnits or no
// other fits. The result is valid until the next call.
func (matcher *Matcher) TakeOldest(minUnits, maxUnits int64) (selected []int, units int64) {
	matcher.selected = matcher.selected[:0]
	for units < minUnits && matcher.selectOldest(0, maxUnits-units) {
		units += matcher.quantities[matcher.selected[len(matcher.selected)-1]]
	}
	return matcher.selected, units
}

// selectOldest moves the oldest request of minUnits to maxUnits to selected, and reports whether there was one.
func (matcher *Matcher) selectOldest(minUnits, maxUnits int64) bool {
	index := noRequest
	for start, end := matcher.findLeaf(minUnits), matcher.findLeaf(maxUnits+1); start < end; start, end = (start+1)/2, end/2 {
		index = min(index, matcher.tree[start], matcher.tree[end-1])
	}
	if index == noRequest {
		return false
	}
	matcher.setLeaf(index, noRequest)
	matcher.selected = append(matcher.selected, index)
	return true
}

// findLeaf returns the leaf of the first request of at least minUnits.
func (matcher *Matcher) findLeaf(minUnits int64) int {
	count := len(matcher.sorted)
	return count + sort.Search(count, func(offset int) bool { return matcher.quantities[matcher.sorted[offset]] >= minUnits })
}

func (matcher *Matcher) setLeaf(index, value int) {
	leaf := matcher.leaves[index]
	matcher.tree[leaf] = value
	for node := leaf / 2; node > 0; node /= 2 {
		matcher.tree[node] = min(matcher.tree[2*node], matcher.tree[2*node+1])
	}
}
