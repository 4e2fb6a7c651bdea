package ledger

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// advanceRecord takes a granted record to the listed state by the usual changes, so that the feed has an event for each
// difference. They have successive versions up to version, which the last one has.
func (current *importer) advanceRecord(version uint64) {
	record, steps := &current.record, current.planSteps()
	for index, runStep := range steps {
		if index == len(steps)-1 || record.Version >= version {
			record.Version = version - 1
		}
		runStep()
	}
	if listed := current.imported.State; record.Version < version || record.State != listed.State {
		record.Version, record.State = max(record.Version, version), listed.State
		current.PutRecord(current.id, record)
	}
}

// planSteps returns functions that each raise the version by 1.
func (current *importer) planSteps() (steps []func()) {
	record, saved, listed := &current.record, current.record.GetOrderState(), current.imported.State
	isHeld, isListedAsHeld := saved.State == protocol.StateHeld, listed.State == protocol.StateHeld
	isLive := isListedAsHeld || listed.State == protocol.StateConfirmed
	confirmHold := func() { current.changeRecord(func() { current.Confirm(current.id, record) }) }

	// Only the other history of a rollback has to be undone.
	if isLive && record.Remaining == 0 || isListedAsHeld && (!isHeld || listed.ExpiresAtMillis < saved.ExpiresAtMillis) {
		if record.Remaining > 0 {
			steps = append(steps, func() { current.returnAllUnits(protocol.OperationRelease) })
		}
		if steps = append(steps, current.grantAgain); record.TTLMillis > 0 && !isListedAsHeld {
			steps = append(steps, confirmHold)
		}
		return steps
	}
	if isHeld && listed.ExpiresAtMillis > saved.ExpiresAtMillis {
		steps = append(steps, func() { current.Extend(current.id, current.makeChangeID(), record, listed.ExpiresAtMillis, 0) })
	}
	if isHeld && listed.State == protocol.StateConfirmed {
		steps = append(steps, confirmHold)
	}
	// The amendments have added what the quantities have gained, also if it has been returned since.
	amended := slices.Clone(listed.Items)
	for index, item := range amended {
		savedItem := saved.FindItem(item.Pool)
		amended[index].Remaining = max(item.Remaining, savedItem.Remaining+max(item.Quantity-savedItem.Quantity, 0))
	}
	if listed.IsAmended && !saved.IsAmended || !slices.Equal(amended, saved.Items) {
		steps = append(steps, func() { current.addUnits(protocol.EventAmended, amended) })
	}
	if slices.ContainsFunc(slices.Concat(saved.Items, amended), func(item protocol.Item) bool { return item.Remaining > listed.FindItem(item.Pool).Remaining }) {
		steps = append(steps, current.returnExcessUnits)
	}
	return steps
}

// makeChangeID keeps a consumer of the feed from taking the next step's events for repeats of a call's.
func (current *importer) makeChangeID() string {
	return fmt.Sprint("settlement-", current.record.getNextVersion())
}

// adoptItems gives the record the listed pools and quantities, and returns what each of its RangeItems has if items remain.
func (current *importer) adoptItems(items []protocol.Item) (itemUnits []int64) {
	record, listed := &current.record, current.imported.State
	if !record.IsCart() && !listed.IsAmended {
		return []int64{items[0].Remaining}
	}
	record.convertToCart()
	named := slices.Clone(items)
	for index := range named {
		named[index].Quantity = named[index].Remaining
	}
	itemUnits = record.addLineages(named, current.getAncestors)
	addedUnits := make([]int64, len(record.Items))
	for index, item := range record.Items {
		addedUnits[index] = listed.FindItem(item.Pool).Quantity - item.Quantity
	}
	if listed.IsAmended || len(record.getOrder().AddedUnits) > 0 || slices.ContainsFunc(addedUnits, func(units int64) bool { return units != 0 }) {
		record.editOrder().AddedUnits = addedUnits
	}
	return itemUnits
}

// addUnits raises each item that has fewer units than in items, and saves the record.
func (current *importer) addUnits(eventType protocol.EventType, items []protocol.Item) {
	record := &current.record
	linkedCount, additions := max(len(record.Items), 1), current.adoptItems(items)
	current.changeRecord(func() {
		for index, item := range slices.Collect(record.RangeItems) {
			units := max(additions[index]-item.Remaining, 0)
			if pool := current.GetPool(item.Pool); index < linkedCount {
				pool.addAllocated(units, record.State == protocol.StateHeld)
			} else {
				record.Items[index].PreviousGrantID = pool.allocateUnits(current.id, units, record.State == protocol.StateHeld)
			}
			if additions[index], record.Remaining = units, record.Remaining+units; record.IsCart() {
				record.Items[index].Remaining += units
			}
		}
	})
	cause := change{eventType: eventType, itemUnits: additions}
	if !record.IsCart() {
		cause = change{eventType: eventType, pool: record.Pool, units: additions[0]}
	}
	if eventType == protocol.EventAmended {
		cause.id = current.makeChangeID()
	}
	record.Version = record.getNextVersion()
	current.putChange(current.id, record, cause)
}

func (current *importer) returnExcessUnits() {
	record, request := &current.record, protocol.Request{Operation: protocol.OperationRelease, ID: current.id, ReleaseID: current.makeChangeID()}
	itemUnits := current.adoptItems(current.imported.State.Items)
	for index, item := range slices.Collect(record.RangeItems) {
		itemUnits[index] = item.Remaining - itemUnits[index]
	}
	if current.imported.State.State == protocol.StateExpired {
		request.Operation, request.ReleaseID = protocol.OperationExpire, ""
	}
	current.returnItems(&request, itemUnits)
}

// grantAgain gives the listed units to a record that has none.
func (current *importer) grantAgain() {
	record, listed := &current.record, current.imported.State
	record.ConfirmedUnits, record.HasCancelResult, record.IsCancelled = 0, false, false
	if record.TTLMillis == 0 {
		record.State = protocol.StateConfirmed
		current.addUnits(protocol.EventGranted, listed.Items)
		return
	}
	if record.State = protocol.StateHeld; listed.State == protocol.StateHeld {
		record.ExpiresAtMillis, record.ExtendedUntilMillis = min(record.ExpiresAtMillis, listed.ExpiresAtMillis), listed.ExpiresAtMillis
	}
	current.addUnits(protocol.EventHeld, listed.Items)
	current.AddHold(current.id, record)
}
