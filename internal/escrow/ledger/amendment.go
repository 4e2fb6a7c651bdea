package ledger

import (
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// The steps of "Amendments" in spec/orders.md.

// Amendment is the effect that a request would have on a grant.
type Amendment struct {
	// Record has an empty item for each new pool, from previousItemCount on.
	Record            Record
	previousItemCount int
	// itemUnits has the signed change of each item.
	itemUnits []int64
}

// PlanAmendment takes over record. It does not check the removals.
func PlanAmendment(request *protocol.Request, record *Record, getAncestors func(pool string) []string) (*Amendment, protocol.Code) {
	if record.getOrder().OmitsParents {
		return nil, protocol.CodeIDConflict
	}
	record.convertToCart()
	plan := &Amendment{previousItemCount: len(record.Items)}
	plan.itemUnits = record.addLineages(request.Cart.Items, getAncestors)
	order := record.editOrder()
	order.AddedUnits = padWithZeros(order.AddedUnits, len(record.Items))
	for _, item := range request.Cart.Items {
		order.AddedUnits[record.findItemIndex(item.Pool)] += max(item.Quantity, 0)
	}
	namedCount := 0
	for index := range record.Items {
		if quantity := record.getOwnQuantity(index); quantity > protocol.MaxUnits {
			return nil, protocol.CodeOrderTooLarge
		} else if quantity > 0 {
			namedCount++
		}
	}
	if plan.Record = *record; namedCount > protocol.MaxCartItems {
		return nil, protocol.CodeOrderTooLarge
	}
	return plan, protocol.CodeOK
}

// FindExcessRemoval returns a pool of which an amendment removes more own units than remain, or "".
func (record *Record) FindExcessRemoval(request *protocol.Request) string {
	remaining := record.listOwnRemaining()
	for _, removed := range request.Cart.Items {
		index := slices.IndexFunc(slices.Collect(record.RangeItems), func(item Item) bool { return item.Pool == removed.Pool })
		if removed.Quantity < 0 && (index < 0 || remaining[index] < -removed.Quantity) {
			return removed.Pool
		}
	}
	return ""
}

// ListAdditions returns the free units that the amendment needs of each pool.
func (plan *Amendment) ListAdditions() []protocol.Item {
	return plan.Record.listPositiveUnits(plan.itemUnits)
}

// ListRemovals returns the units that it returns to each pool.
func (plan *Amendment) ListRemovals() []protocol.Item {
	return plan.Record.listPositiveUnits(plan.selectUnits(-1))
}

// selectUnits returns the magnitudes of the changes that have sign, and 0 for the others.
func (plan *Amendment) selectUnits(sign int64) []int64 {
	selected := make([]int64, len(plan.itemUnits))
	for index, units := range plan.itemUnits {
		selected[index] = max(sign*units, 0)
	}
	return selected
}

// Amend allocates the additions, and saves the record and the result. The caller must start the removals in this batch.
func (ledger *Ledger) Amend(request *protocol.Request, plan *Amendment) (result protocol.Grant) {
	record := &plan.Record
	record.Version = record.getNextVersion()
	amended := *record
	amended.Items, amended.Remaining = slices.Clone(record.Items), 0
	for index, units := range plan.itemUnits {
		amended.Items[index].Remaining += units
		amended.Remaining += amended.Items[index].Remaining
	}
	if amended.Remaining == 0 {
		amended.State = protocol.StateReleased
	}
	if removals := plan.selectUnits(-1); slices.Max(removals) > 0 {
		record.Order.Return = &PartialReturn{Intent: MakeIntent(request, 0), ItemUnits: removals}
	}
	result = amended.Describe(request.ID)
	ledger.allocateAdditions(request, plan)
	ledger.PutAmendment(request, record, protocol.CodeOK, result)
	return result
}

func (ledger *Ledger) allocateAdditions(request *protocol.Request, plan *Amendment) {
	record, additions := &plan.Record, plan.selectUnits(1)
	isHold := record.State == protocol.StateHeld
	for index, units := range additions {
		item := &record.Items[index]
		if item.Remaining, record.Remaining = item.Remaining+units, record.Remaining+units; index >= plan.previousItemCount {
			item.PreviousGrantID = ledger.GetPool(item.Pool).allocateUnits(request.ID, units, isHold)
		} else if units > 0 {
			ledger.GetPool(item.Pool).addAllocated(units, isHold)
		}
	}
	if isHold && ledger.isPoolDeleted([]byte(record.Items[0].Pool)) {
		ledger.AddHold(request.ID, record) // A sweep may have removed its row while the amendment waited.
	}
	ledger.putChange(request.ID, record, change{eventType: protocol.EventAmended, id: request.ReleaseID, itemUnits: additions})
}

// GetAmendment returns the saved result of an amendment id.
func (ledger *Ledger) GetAmendment(request *protocol.Request, grant *Record) (saved AmendmentRecord, found bool, err error) {
	found, err = ledger.decodeDependentRecord(getAmendmentKey(request), grant, &saved)
	return saved, found && saved.FirstPool == grant.GetFirstItem().Pool, err
}

// MatchesRequest reports whether an amendment repeats the saved one.
func (saved *AmendmentRecord) MatchesRequest(request *protocol.Request) bool {
	return saved.Request.RequiredState == request.Cart.RequiredState && slices.Equal(saved.Request.Items, request.Cart.Items)
}

// PutAmendment saves the result of an amendment id. The header also lists the pools in which a repeat could take effect,
// which keeps a result that is not permanent.
func (ledger *Ledger) PutAmendment(request *protocol.Request, grant *Record, code protocol.Code, result protocol.Grant) {
	owner := Record{Items: slices.Collect(grant.RangeItems), Order: grant.Order, Remaining: grant.Remaining}
	for _, item := range request.Cart.Items {
		owner.findOrAddItem(item.Pool)
	}
	saved := AmendmentRecord{FirstPool: grant.GetFirstItem().Pool, Request: *request.Cart, Code: code, Grant: result}
	ledger.putResultRecord(getAmendmentKey(request), &owner, ledger.encode(&saved))
}

func getAmendmentKey(request *protocol.Request) string {
	return amendmentRecordPrefix + request.ID + "\x00" + request.ReleaseID
}
