package ledger

import (
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Grant allocates record.Quantity free units to an id that has no outcome, and saves the record.
// The grant is a hold if record.ExpiresAtMillis is set.
func (pool *Pool) Grant(id string, record *Record) {
	record.Remaining, record.PreviousGrantID = record.Quantity, pool.allocateUnits(id, record.Quantity, record.ExpiresAtMillis != 0)
	pool.ledger.saveGrant(id, record)
}

// allocateUnits is addAllocated for an id that is not yet in the pool's list of grants.
func (pool *Pool) allocateUnits(id string, units int64, isHold bool) (previousGrantID string) {
	pool.addAllocated(units, isHold)
	previousGrantID, pool.editRow().LastGrantID = pool.row.LastGrantID, id
	return previousGrantID
}

func (pool *Pool) addAllocated(units int64, isHold bool) {
	pool.addFree(-units)
	row := pool.editRow()
	if row.Allocated += units; isHold {
		row.Held += units
	}
}

func (ledger *Ledger) saveGrant(id string, record *Record) {
	record.Outcome, record.State, record.Version = protocol.OutcomeGranted, protocol.StateConfirmed, FirstVersion
	ledger.markAsLaterGrant(record)
	cause := change{eventType: protocol.EventGranted}
	if record.ExpiresAtMillis != 0 {
		record.State, cause.eventType = protocol.StateHeld, protocol.EventHeld
		ledger.AddHold(id, record)
	}
	ledger.putChange(id, record, cause)
}

// Confirm makes a grant permanent, and saves the record.
func (ledger *Ledger) Confirm(id string, record *Record) {
	var cause change
	if record.State == protocol.StateHeld {
		cause.eventType, record.Version = protocol.EventConfirmed, record.getNextVersion()
		for item := range record.RangeItems {
			if pool := ledger.GetPool(item.Pool); !pool.row.IsPurged {
				pool.editRow().Held -= item.Remaining
			}
		}
		ledger.RemoveHold(id, record)
	}
	record.State, record.ConfirmedUnits, record.ConfirmedVersion = protocol.StateConfirmed, record.Remaining, record.Version
	for index := range record.Items {
		record.Items[index].ConfirmedUnits = record.getOwnRemaining(index)
	}
	if order := record.Order; order != nil {
		order.ConfirmedAddedUnits = slices.Clone(order.AddedUnits)
	}
	ledger.putChange(id, record, cause)
}

// HasConfirmRefusal reports whether a confirm of the id has been refused before.
func (ledger *Ledger) HasConfirmRefusal(id string, record *Record) (found bool, err error) {
	_, found, err = ledger.getDependentRecord(confirmRecordPrefix+id, record)
	return found, err
}

// SaveConfirmRefusal makes the next refused confirm of the id a replay.
// The code needs no saving: it follows from the id's record, which is in a final state.
func (ledger *Ledger) SaveConfirmRefusal(id string, record *Record) {
	ledger.putDependentRecord(confirmRecordPrefix+id, record, change{}, nil)
}

// GetStateBeforeRelease returns the Grant.State of a new CodeReleased for an extension or an amendment. It selects the text of
// the refusal.
func (ledger *Ledger) GetStateBeforeRelease(record *Record) protocol.State {
	if record.State == protocol.StateReleased && (record.TTLMillis == 0 || record.ConfirmedUnits > 0) {
		return protocol.StateConfirmed
	}
	return protocol.StateNone
}

// SaveDecrease saves the record of an adjustment that has lowered the limit.
func (ledger *Ledger) SaveDecrease(id string, record *Record) {
	record.Outcome = protocol.OutcomeGranted
	ledger.putChange(id, record, change{eventType: protocol.EventAdjusted, id: id, pool: record.Pool, units: record.Quantity})
}

// Release returns some of a grant's units of this pool for a release, a cancel, an expiry or an amendment, and saves the
// record. It ends any PartialReturn.
func (pool *Pool) Release(id string, record *Record, units int64, eventType protocol.EventType, releaseID string) {
	pool.returnUnits(id, record, units)
	if record.State == protocol.StateHeld && record.Remaining == 0 {
		pool.ledger.RemoveHold(id, record)
	}
	if record.Remaining == 0 {
		if record.State = protocol.StateReleased; eventType == protocol.EventExpired {
			record.State = protocol.StateExpired
		}
	}
	if record.Order != nil {
		record.Order.Return = nil
	}
	record.Version = record.getVersionAfterReturn(eventType)
	pool.ledger.putChange(id, record, makeReturnChange(eventType, releaseID, pool.Name, units))
}

func makeReturnChange(eventType protocol.EventType, releaseID, pool string, units int64) change {
	if eventType == protocol.EventAmended {
		units = -units
	}
	return change{eventType: eventType, id: releaseID, pool: pool, units: units}
}

func (pool *Pool) returnUnits(id string, record *Record, units int64) {
	if item, _ := record.FindItem(pool.Name); units <= 0 || units > item.Remaining {
		panic(fmt.Sprintf("id=%q: release of units=%d with remaining=%d", id, units, item.Remaining))
	}
	if !pool.row.IsPurged { // A cart can outlive some of its pools.
		pool.addAllocated(-units, record.State == protocol.StateHeld)
	}
	record.Remaining -= units
	if index := record.findItemIndex(pool.Name); index >= 0 {
		record.Items[index].Remaining -= units
	}
}

// SaveRelease saves and returns the result of a release that has returned units.
func (ledger *Ledger) SaveRelease(request *protocol.Request, record *Record, units int64) ReleaseRecord {
	release := ReleaseRecord{Quantity: request.Quantity, Released: units, Version: record.Version}
	release.Pool, release.Remaining, _ = record.SelectReleasedItem(request)
	if !failpoint.IsEnabled("release_applied_twice") {
		ledger.PutRelease(request.ID, GetReleaseID(request.ReleaseID, release.Pool), record, release)
	}
	return release
}

// GetRelease returns the saved result of a release id.
func (ledger *Ledger) GetRelease(grantID, releaseID string, grant *Record) (release ReleaseRecord, found bool, err error) {
	found, err = ledger.decodeDependentRecord(getReleaseKey(grantID, releaseID), grant, &release)
	return release, found, err
}

// PutRelease saves the result of a release id.
func (ledger *Ledger) PutRelease(grantID, releaseID string, grant *Record, release ReleaseRecord) {
	ledger.putResultRecord(getReleaseKey(grantID, releaseID), grant, ledger.encode(&release))
}

func getReleaseKey(grantID, releaseID string) string {
	return releaseRecordPrefix + grantID + "\x00" + releaseID
}
