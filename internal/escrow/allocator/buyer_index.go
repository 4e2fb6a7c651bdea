package allocator

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const noBuyer = math.MaxInt

// buyerIndex finds the oldest waiter whose quantity is in a range, in logarithmic time.
type buyerIndex struct {
	// buyers is sorted by units.
	buyers []buyer
	// tree is a segment tree of minimum ranks. Node n has the children 2n and 2n+1, and the leaf of
	// buyers[i] is len(buyers)+i. A buyer that has been taken has the rank noBuyer.
	tree []int
	// leaves is indexed by rank.
	leaves   []int
	selected []buyer
}

type buyer struct {
	call  *call
	units int64
	// rank is the index in the pool's waiters, which are ordered by age.
	rank int
}

func newBuyerIndex(waiters []*call) *buyerIndex {
	buyers := make([]buyer, 0, len(waiters))
	for rank, waiter := range waiters {
		// Only a grant raises the shard's count by the units that it takes.
		if waiter.isParked && waiter.request.Operation == protocol.OperationGrant {
			buyers = append(buyers, buyer{waiter, waiter.getUnits(), rank})
		}
	}
	slices.SortFunc(buyers, func(left, right buyer) int { return cmp.Compare(left.units, right.units) })
	tree, leaves := make([]int, 2*len(buyers)), make([]int, len(waiters))
	for offset, buyer := range buyers {
		leaf := len(buyers) + offset
		tree[leaf], leaves[buyer.rank] = buyer.rank, leaf
	}
	for node := len(buyers) - 1; node > 0; node-- {
		tree[node] = min(tree[2*node], tree[2*node+1])
	}
	return &buyerIndex{buyers: buyers, tree: tree, leaves: leaves}
}

// takeBuyers removes and returns buyers whose units add up to between minUnits and maxUnits, or none.
// It tries the oldest that fit, then any single one. The result is valid until the next call.
func (index *buyerIndex) takeBuyers(minUnits, maxUnits int64) []buyer {
	index.selected = index.selected[:0]
	for sum := int64(0); index.selectOldest(0, maxUnits-sum); {
		if sum += index.selected[len(index.selected)-1].units; sum >= minUnits {
			return index.selected
		}
	}
	for _, buyer := range index.selected {
		index.setLeaf(index.leaves[buyer.rank], buyer.rank)
	}
	index.selected = index.selected[:0]
	index.selectOldest(minUnits, maxUnits)
	return index.selected
}

// selectOldest moves the oldest buyer of minUnits to maxUnits to selected, and reports whether there was one.
func (index *buyerIndex) selectOldest(minUnits, maxUnits int64) bool {
	rank := noBuyer
	for start, end := index.findLeaf(minUnits), index.findLeaf(maxUnits+1); start < end; start, end = (start+1)/2, end/2 {
		rank = min(rank, index.tree[start], index.tree[end-1])
	}
	if rank == noBuyer {
		return false
	}
	leaf := index.leaves[rank]
	index.setLeaf(leaf, noBuyer)
	index.selected = append(index.selected, index.buyers[leaf-len(index.buyers)])
	return true
}

// findLeaf returns the leaf of the first buyer of at least minUnits.
func (index *buyerIndex) findLeaf(minUnits int64) int {
	return len(index.buyers) + sort.Search(len(index.buyers), func(offset int) bool { return index.buyers[offset].units >= minUnits })
}

func (index *buyerIndex) setLeaf(leaf, rank int) {
	index.tree[leaf] = rank
	for node := leaf / 2; node > 0; node /= 2 {
		index.tree[node] = min(index.tree[2*node], index.tree[2*node+1])
	}
}
