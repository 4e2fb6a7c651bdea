package ledger

import (
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Clients see only an id's own units: see order.go.

// Describe returns the current state of an id.
func (record *Record) Describe(id string) protocol.Grant {
	if !record.IsCart() {
		return record.describeUnits(id, []int64{record.Remaining}, nil)
	}
	return record.describeUnits(id, record.listOwnRemaining(), record.getOrder().AddedUnits)
}

// DescribeConfirm returns the grant as its first confirm reported it.
func (record *Record) DescribeConfirm(id string) protocol.Grant {
	remaining := make([]int64, 0, protocol.MaxCartItems)
	for item := range record.RangeItems {
		remaining = append(remaining, item.ConfirmedUnits)
	}
	grant := record.describeUnits(id, remaining, record.getOrder().ConfirmedAddedUnits)
	grant.State, grant.Version = protocol.StateConfirmed, record.ConfirmedVersion
	return grant
}

// MakeExtension returns the result of an extension that has just succeeded.
func (record *Record) MakeExtension(ttlMillis int64) ExtensionRecord {
	return ExtensionRecord{
		TTLMillis: ttlMillis, Code: protocol.CodeOK, ExpiresAtMillis: record.GetExpiryMillis(), Remaining: record.listOwnRemaining(), AddedUnits: record.getOrder().AddedUnits,
		Version: record.Version,
	}
}

// DescribeExtension returns the hold as a successful extension reported it.
func (record *Record) DescribeExtension(id string, extension *ExtensionRecord) protocol.Grant {
	grant := record.describeUnits(id, extension.Remaining, extension.AddedUnits)
	grant.State, grant.ExpiresAtMillis, grant.Version = protocol.StateHeld, extension.ExpiresAtMillis, extension.Version
	return grant
}

// DescribeItem returns a line of the export of pool. Its units include those of the pool's descendants, as the pool's counters do.
func (record *Record) DescribeItem(id, pool string) protocol.Grant {
	grant := record.Describe(id)
	if !record.IsCart() || grant.Pool == pool {
		return grant
	}
	if grant.Cart == nil {
		grant.Cart = &protocol.Cart{Items: []protocol.Item{{Pool: grant.Pool, Quantity: grant.Quantity, Remaining: grant.Remaining}}}
	}
	quantities := make([]int64, len(record.Items))
	for index := range record.Items {
		record.addToLineage(quantities, index, record.getOwnQuantity(index))
	}
	grant.Pool, grant.Quantity, grant.Remaining = "", 0, 0
	if index := record.findItemIndex(pool); index >= 0 {
		grant.Pool, grant.Quantity, grant.Remaining = pool, quantities[index], record.Items[index].Remaining
	}
	return grant
}

func (record *Record) listOwnRemaining() []int64 {
	if !record.IsCart() {
		return []int64{record.Remaining}
	}
	units := make([]int64, len(record.Items))
	for index := range units {
		units[index] = record.getOwnRemaining(index)
	}
	return units
}

// describeUnits takes the own remaining units of the items, and Order.AddedUnits, of any one time.
func (record *Record) describeUnits(id string, remaining, addedUnits []int64) protocol.Grant {
	grant := protocol.Grant{
		ID: id, ExpiresAtMillis: record.GetExpiryMillis(), Outcome: record.Outcome, State: record.State, Reference: record.Reference, Channel: record.Channel,
		Version: record.Version,
	}
	if !record.IsCart() || record.getOrder().IsSingle && len(addedUnits) == 0 {
		first := record.GetFirstItem()
		grant.Pool, grant.Quantity, grant.Remaining = first.Pool, first.Quantity, getElement(remaining, 0)
		return grant
	}
	grant.Cart = &protocol.Cart{Items: make([]protocol.Item, 0, len(record.Items))}
	for index, item := range record.Items {
		if shown := (protocol.Item{Pool: item.Pool, Quantity: item.Quantity + getElement(addedUnits, index), Remaining: getElement(remaining, index)}); shown.Quantity > 0 {
			grant.Cart.Items, grant.Quantity, grant.Remaining = append(grant.Cart.Items, shown), grant.Quantity+shown.Quantity, grant.Remaining+shown.Remaining
		}
	}
	slices.SortFunc(grant.Cart.Items, func(left, right protocol.Item) int { return strings.Compare(left.Pool, right.Pool) })
	return grant
}
