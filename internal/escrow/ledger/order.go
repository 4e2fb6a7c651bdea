package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Records" in spec/orders.md. An item's own units are those that were requested from its pool, and not from a descendant.

var emptyOrder Order

// getOrder returns a value that the caller must not modify.
func (record *Record) getOrder() *Order {
	if record.Order == nil {
		return &emptyOrder
	}
	return record.Order
}

func (record *Record) editOrder() *Order {
	if record.Order == nil {
		record.Order = &Order{}
	}
	return record.Order
}

// getElement reads a list that omits trailing zeros.
func getElement(values []int64, index int) int64 {
	if index >= len(values) {
		return 0
	}
	return values[index]
}

func padWithZeros(values []int64, length int) []int64 {
	return append(values, make([]int64, max(0, length-len(values)))...)
}

// getParentIndex returns -1 for an item without a parent.
func (record *Record) getParentIndex(index int) int {
	return int(getElement(record.getOrder().ParentNumbers, index)) - 1
}

// addToLineage adds units to the elements of an item and of its ancestors.
func (record *Record) addToLineage(itemUnits []int64, index int, units int64) {
	for ; index >= 0; index = record.getParentIndex(index) {
		itemUnits[index] += units
	}
}

// getOwnQuantity returns the units that the grant and its amendments have requested from an item.
func (record *Record) getOwnQuantity(index int) int64 {
	return record.Items[index].Quantity + getElement(record.getOrder().AddedUnits, index)
}

// getOwnRemaining is exact unless the record is partly returned.
func (record *Record) getOwnRemaining(index int) int64 {
	units := record.Items[index].Remaining
	for childIndex, parentNumber := range record.getOrder().ParentNumbers {
		if int(parentNumber) == index+1 {
			units -= record.Items[childIndex].Remaining
		}
	}
	return min(max(units, 0), record.getOwnQuantity(index))
}

// SumOwnRemaining is Remaining as clients see it.
func (record *Record) SumOwnRemaining() (units int64) {
	if !record.IsCart() {
		return record.Remaining
	}
	for index := range record.Items {
		units += record.getOwnRemaining(index)
	}
	return units
}

// convertToCart gives the record of one pool a list of items.
func (record *Record) convertToCart() {
	if !record.IsCart() {
		record.Items, record.Pool, record.PreviousGrantID = slices.Collect(record.RangeItems), "", ""
		record.editOrder().IsSingle = true
	}
}

func (record *Record) findOrAddItem(pool string) (index int) {
	if index = record.findItemIndex(pool); index < 0 {
		index, record.Items = len(record.Items), append(record.Items, Item{Pool: pool})
	}
	return index
}

// addLineages appends an empty item for each of the named pools and their ancestors that a cart lacks. It returns, for each
// item, the sum of the quantities that named has for it and for its descendants.
func (record *Record) addLineages(named []protocol.Item, getAncestors func(pool string) []string) (itemUnits []int64) {
	for _, item := range named {
		index := record.findOrAddItem(item.Pool)
		for _, ancestor := range getAncestors(item.Pool) {
			order, parentIndex := record.editOrder(), record.findOrAddItem(ancestor)
			order.ParentNumbers = padWithZeros(order.ParentNumbers, index+1)
			order.ParentNumbers[index], index = int64(parentIndex)+1, parentIndex
		}
	}
	itemUnits = make([]int64, len(record.Items))
	for _, item := range named {
		record.addToLineage(itemUnits, record.findItemIndex(item.Pool), item.Quantity)
	}
	return itemUnits
}

// addAncestors sets the remaining units of a new grant, and gives it the items of its pools' ancestors.
func (record *Record) addAncestors(getAncestors func(pool string) []string) {
	hasParent := false
	for item := range record.RangeItems {
		hasParent = hasParent || len(getAncestors(item.Pool)) > 0
	}
	record.Remaining = record.Quantity
	if !hasParent && !record.IsChoice() { // Only a cart can outlive the pool of its units.
		for index := range record.Items {
			record.Items[index].Remaining = record.Items[index].Quantity
		}
		return
	}
	record.convertToCart()
	record.Remaining = 0
	for index, units := range record.addLineages(record.listRequestedItems(), getAncestors) {
		record.Items[index].Remaining, record.Remaining = units, record.Remaining+units
	}
}

// listRequestedItems returns the items of a cart's request.
func (record *Record) listRequestedItems() (items []protocol.Item) {
	for _, item := range record.Items {
		if item.Quantity > 0 {
			items = append(items, protocol.Item{Pool: item.Pool, Quantity: item.Quantity})
		}
	}
	return items
}

// ListNeededUnits returns the units that a grant of named takes from each pool, ancestors included.
func (ledger *Ledger) ListNeededUnits(named []protocol.Item) []protocol.Item {
	if !slices.ContainsFunc(named, func(item protocol.Item) bool { return ledger.GetPool(item.Pool).HasParent() }) {
		return named
	}
	var record Record
	return record.listPositiveUnits(record.addLineages(named, ledger.GetAncestors))
}

func (record *Record) listPositiveUnits(itemUnits []int64) []protocol.Item {
	items := make([]protocol.Item, 0, len(itemUnits))
	for index, units := range itemUnits {
		if units > 0 {
			items = append(items, protocol.Item{Pool: record.Items[index].Pool, Quantity: units})
		}
	}
	return items
}
