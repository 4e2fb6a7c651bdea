package ledger

import (
	"cmp"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Operation ids" in spec/settlement.md.

var operationsWithIDs = []protocol.Operation{protocol.OperationRelease, protocol.OperationExtend, protocol.OperationAmend}

func getResultKey(grantID string, operation protocol.Operation, id string) string {
	switch operation {
	case protocol.OperationRelease:
		return getReleaseKey(grantID, id)
	case protocol.OperationExtend:
		return getExtensionKey(grantID, id)
	default:
		return getAmendmentKey(&protocol.Request{ID: grantID, ReleaseID: id})
	}
}

func getAppliedOperationKey(grantID string, operation protocol.Operation, id string) string {
	return appliedOperationRecordPrefix + grantID + "\x00" + string(rune(operation)) + id
}

// hasAnyRecord looks for the dependent records of grant.
func (ledger *Ledger) hasAnyRecord(grant *Record, keys ...string) (found bool, err error) {
	for index := 0; index < len(keys) && !found && err == nil; index++ {
		_, found, err = ledger.getDependentRecord(keys[index], grant)
	}
	return found, err
}

// saveOperationIDs marks each listed operation whose result is lost as applied.
func (current *importer) saveOperationIDs() error {
	if current.record.Outcome != protocol.OutcomeGranted || current.record.IsAdjustment {
		return nil
	}
	for _, listed := range current.imported.OperationIDs {
		id := GetReleaseID(listed.ID, listed.Pool)
		keys := []string{getAppliedOperationKey(current.id, listed.Operation, id)}
		for _, operation := range operationsWithIDs {
			if cmp.Or(listed.Operation, operation) == operation {
				keys = append(keys, getResultKey(current.id, operation, id))
			}
		}
		if found, err := current.hasAnyRecord(&current.record, keys...); err != nil {
			return err
		} else if !found {
			current.putResultRecord(keys[0], &current.record, nil)
			current.result.IsChanged = true
		}
	}
	return nil
}

// RestoreLostResult must precede each call on a grant. If a settlement has marked the call's id as applied, it saves a result
// with the present state, which the call then replays. It reports a conflict if that state cannot include the call.
func (ledger *Ledger) RestoreLostResult(request *protocol.Request, record *Record) (isConflict bool, err error) {
	if ledger.identity.RecoveryCount == 0 || record.Outcome != protocol.OutcomeGranted || !slices.Contains(operationsWithIDs, request.Operation) {
		return false, nil
	}
	id := request.ReleaseID
	if request.Operation == protocol.OperationRelease {
		id = record.GetChangeID(request)
	}
	isApplied, err := ledger.hasAnyRecord(record, getAppliedOperationKey(request.ID, 0, id), getAppliedOperationKey(request.ID, request.Operation, id))
	if !isApplied || err != nil {
		return false, err
	}
	if hasResult, err := ledger.hasAnyRecord(record, getResultKey(request.ID, request.Operation, id)); hasResult || err != nil {
		return false, err
	}
	if !record.canInclude(request) {
		return true, nil
	}
	switch request.Operation {
	case protocol.OperationRelease:
		ledger.SaveRelease(request, record, request.Quantity)
	case protocol.OperationExtend:
		extension := record.MakeExtension(request.TTLMillis)
		if record.State != protocol.StateHeld { // The response shows a hold, which the present version is not.
			extension.Version = min(record.Version, FirstVersion)
		}
		ledger.PutExtension(request.ID, id, record, extension)
	default:
		ledger.PutAmendment(request, record, protocol.CodeOK, record.Describe(request.ID))
	}
	return false, nil
}

// canInclude reports whether the record has had at least the effect of a release, an extension or an amendment.
func (record *Record) canInclude(request *protocol.Request) bool {
	state := record.GetOrderState()
	getReturnedUnits := func(pool string) int64 { return state.FindItem(pool).Quantity - state.FindItem(pool).Remaining }
	switch request.Operation {
	case protocol.OperationExtend:
		return record.TTLMillis > 0
	case protocol.OperationAmend:
		return !slices.ContainsFunc(request.Cart.Items, func(item protocol.Item) bool {
			requested, _ := record.FindItem(item.Pool)
			return item.Quantity > state.FindItem(item.Pool).Quantity-requested.Quantity || -item.Quantity > getReturnedUnits(item.Pool)
		})
	default:
		itemPool, _, code := record.SelectReleasedItem(request)
		if itemPool == "" && request.Quantity == 0 {
			return code == protocol.CodeOK && record.Remaining == 0
		}
		return code == protocol.CodeOK && getReturnedUnits(cmp.Or(itemPool, record.GetFirstItem().Pool)) >= max(request.Quantity, 1)
	}
}
