package ledger

import (
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// The steps of "Parents" in spec/orders.md.

// GetAncestors returns the pool's parent, and then that of the parent. A nil pool has none.
func (pool *Pool) GetAncestors() []string { return pool.GetSale().GetAncestors() }

// HasParent accepts a nil pool.
func (pool *Pool) HasParent() bool { return len(pool.GetAncestors()) > 0 }

// GetAncestors is empty for a pool of which the shard has no part.
func (ledger *Ledger) GetAncestors(name string) []string { return ledger.GetPool(name).GetAncestors() }

// ListPlacedDescendants returns the descendants with committed weights, except those under another such descendant.
// Every shard has them, because a placement call reaches all.
func (pool *Pool) ListPlacedDescendants() []*Pool { return slices.Collect(pool.yieldPlacedDescendants) }

// HasPlacedDescendant stops at the first, since it is called for each new child.
func (pool *Pool) HasPlacedDescendant() bool {
	for range pool.yieldPlacedDescendants {
		return true
	}
	return false
}

func (pool *Pool) yieldPlacedDescendants(yield func(*Pool) bool) {
	minRank := hashAncestors(append([]string{pool.Name}, pool.GetAncestors()...))
	maxRank := minRank
	if !pool.HasParent() {
		minRank, maxRank = minRank&^parentHashMask, maxRank|parentHashMask
	}
	isPlaced := func(name string) bool { return len(pool.ledger.GetPool(name).GetSale().GetPlacement().SiteWeights) > 0 }
	for key := range pool.ledger.rows.GetIndexOfPrefix(placedChildIndex, saleRowPrefix[0]).RangeKeysBetween(minRank, maxRank) {
		candidate := pool.ledger.GetPool(getPoolName(key))
		level := slices.Index(candidate.GetAncestors(), pool.Name)
		if level >= 0 && !candidate.IsDeleted() && isPlaced(candidate.Name) && !slices.ContainsFunc(candidate.GetAncestors()[:level], isPlaced) && !yield(candidate) {
			return
		}
	}
}

func getChildRowKey(parent, child string) string { return childRowPrefix + parent + "\x00" + child }

// RegisterChild precedes the creation of child, at the origin of parent. It does not undo RejectChild.
func (ledger *Ledger) RegisterChild(parent, child string) {
	if !ledger.HasChildRow(parent, child) {
		ledger.putChildRow(parent, child, true)
	}
}

// HasChildRow reports whether child is registered or rejected.
func (ledger *Ledger) HasChildRow(parent, child string) bool {
	_, isCommitted := ledger.rows.Get(getChildRowKey(parent, child))
	_, isWritten := ledger.childRows[parent][child]
	return isCommitted || isWritten
}

// RejectChild records that child exists, and does not have this parent.
func (ledger *Ledger) RejectChild(parent, child string) { ledger.putChildRow(parent, child, false) }

func (ledger *Ledger) putChildRow(parent, child string, isRegistered bool) {
	if ledger.childRows[parent] == nil {
		ledger.childRows[parent] = map[string]bool{}
	}
	ledger.childRows[parent][child] = isRegistered
	ledger.store.PutRow(getChildRowKey(parent, child), msgp.AppendBool(nil, isRegistered))
}

// FindChild returns a registered child of parent that has no tombstone, or "".
func (ledger *Ledger) FindChild(parent string) string { return ledger.findChildExcept(parent, nil) }

// HasChildExcept reports whether FindChild has a result outside excludedNames. Only the origin knows the children.
func (pool *Pool) HasChildExcept(excludedNames map[string]bool) bool {
	return pool.ledger.findChildExcept(pool.Name, excludedNames) != ""
}

func (ledger *Ledger) findChildExcept(parent string, excludedNames map[string]bool) string {
	written := ledger.childRows[parent]
	for child, value := range ledger.rangePrefix(getChildRowKey(parent, ""), "") {
		isRegistered, _, _ := msgp.ReadBoolBytes([]byte(value)) // A leader reports a malformed row when it loads the ledger.
		if _, isWritten := written[child]; isRegistered && !isWritten && !excludedNames[child] && !ledger.isPoolDeleted([]byte(child)) {
			return child
		}
	}
	for _, child := range slices.Sorted(maps.Keys(written)) {
		if written[child] && !excludedNames[child] && !ledger.isPoolDeleted([]byte(child)) {
			return child
		}
	}
	return ""
}
