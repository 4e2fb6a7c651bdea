package ledger

import (
	"cmp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/orderstate"
)

// "Orders" in spec/settlement.md.

// GetOrderState returns what a settlement's line would have for the record.
func (record *Record) GetOrderState() *protocol.OrderState {
	state := &protocol.OrderState{Version: record.Version, Outcome: record.Outcome, State: record.State}
	if record.Outcome != protocol.OutcomeGranted {
		state.RefusedPool = record.ShortPool
		return state
	}
	grant := record.Describe("")
	state.ExpiresAtMillis, state.IsAmended = grant.ExpiresAtMillis, len(record.getOrder().AddedUnits) > 0
	if state.Items = []protocol.Item{{Pool: grant.Pool, Quantity: grant.Quantity, Remaining: grant.Remaining}}; grant.Cart != nil {
		state.Items = grant.Cart.Items
	}
	return state
}

func (current *importer) importOrder() error {
	listed := current.imported.State
	if current.found && listed.Outcome == protocol.OutcomeCancelled { // A restricted token closes an id only for its own scope.
		return nil
	}
	if current.found && !current.matchesRequest() && (current.record.Outcome == protocol.OutcomeGranted || !current.imported.IsForced) {
		if current.isListedOrderErased() { // The id has had another order since.
			current.found = false
			return nil
		}
		if err := current.rejectOtherRequest(); err != nil {
			return err
		}
	}
	if current.found {
		saved := current.record.GetOrderState()
		switch shouldReplace, err := orderstate.ShouldReplace(saved, listed, current.imported.IsForced); {
		case err != nil && (current.isListedOrderErased() || listed.Outcome != protocol.OutcomeGranted && current.isErased(&current.record)):
			return nil
		case err != nil:
			return conflictError(err.Error())
		case !shouldReplace:
			return nil
		case saved.Outcome == protocol.OutcomeGranted && listed.Outcome != protocol.OutcomeGranted:
			return conflictError(`the shard has granted the id, and no line can undo that; list it with outcome=granted and state=released`)
		case saved.Outcome != protocol.OutcomeGranted:
			current.found = false
		}
	}
	current.result.IsChanged, current.result.IsCreated = true, !current.found
	version := max(listed.Version, FirstVersion)
	if current.found && listed.Version <= max(current.record.Version, FirstVersion) {
		version = current.record.getNextVersion()
	}
	if !current.found {
		current.createRecord()
	}
	if listed.Outcome == protocol.OutcomeGranted {
		current.advanceRecord(version)
	}
	return nil
}

// isListedOrderErased is isErased for the record that the line describes.
func (current *importer) isListedOrderErased() bool {
	record := NewRecord(&current.imported.Request)
	record.convertToCart()
	record.addLineages(current.imported.State.Items, current.getAncestors)
	return current.isErased(&record)
}

// createRecord saves the decision, as the lost shard has done.
func (current *importer) createRecord() {
	request, listed, record := &current.imported.Request, current.imported.State, &current.record
	if *record = NewRecord(request); listed.Outcome == protocol.OutcomeCancelled {
		*record = Record{}
	}
	if current.found = true; listed.Outcome != protocol.OutcomeGranted {
		record.Outcome, record.ShortPool, record.Version = listed.Outcome, listed.RefusedPool, FirstVersion
		current.PutRecord(current.id, record)
		return
	}
	if request.IsChoice() {
		*record = NewChoiceRecord(request, listed.Chosen)
	}
	if record.TTLMillis > 0 {
		// Only an extension can have moved the expiry beyond one TTL from now.
		if record.ExpiresAtMillis = cmp.Or(listed.ExpiresAtMillis, current.wallMillis); listed.Version != FirstVersion {
			record.ExpiresAtMillis = min(record.ExpiresAtMillis, current.earliestWallMillis+record.TTLMillis+1)
		}
	}
	if current.imported.OmitsParents {
		record.editOrder().OmitsParents = true
	} else {
		record.addAncestors(current.getAncestors)
	}
	current.changeRecord(func() { current.grantItems(current.id, record) })
}
