package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Describe returns the current state of an id as clients see it.
func (record *Record) Describe(id string) protocol.Grant {
	grant := protocol.Grant{
		ID: id, Pool: record.Pool, Quantity: record.Quantity, Remaining: record.Remaining,
		ExpiresAtMillis: record.GetExpiryMillis(), Outcome: record.Outcome, State: record.State, Reference: record.Reference, Channel: record.Channel,
	}
	if record.IsCart() {
		grant.Cart = &protocol.Cart{Items: make([]protocol.Item, len(record.Items))}
		for index, item := range record.Items {
			grant.Cart.Items[index] = protocol.Item{Pool: item.Pool, Quantity: item.Quantity, Remaining: item.Remaining}
		}
	}
	return grant
}

// Grant allocates record.Quantity free units to an id that has no outcome, and saves the record.
// The grant is a hold if record.ExpiresAtMillis is set.
func (pool *Pool) Grant(id string, record *Record) {
	record.PreviousGrantID = pool.allocateUnits(id, record.Quantity, record.ExpiresAtMillis != 0)
	pool.ledger.saveGrant(id, record)
}

func (pool *Pool) allocateUnits(id string, units int64, isHold bool) (previousGrantID string) {
	pool.addFree(-units)
	row := pool.editRow()
	if row.Allocated += units; isHold {
		row.Held += units
	}
	previousGrantID, row.LastGrantID = row.LastGrantID, id
	return previousGrantID
}

func (ledger *Ledger) saveGrant(id string, record *Record) {
	record.Outcome, record.State, record.Remaining = protocol.OutcomeGranted, protocol.StateConfirmed, record.Quantity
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
		cause.eventType = protocol.EventConfirmed
		for item := range record.RangeItems {
			if pool := ledger.GetPool(item.Pool); !pool.row.IsPurged {
				pool.editRow().Held -= item.Remaining
			}
		}
		ledger.RemoveHold(id, record)
	}
	record.State, record.ConfirmedUnits = protocol.StateConfirmed, record.Remaining
	for index, item := range record.Items {
		record.Items[index].ConfirmedUnits = item.Remaining
	}
	ledger.putChange(id, record, cause)
}

// SaveConfirmRefusal records that a confirm of id was refused, and reports whether an earlier one was.
// The code needs no saving: it follows from the id's record, which is in a final state.
func (ledger *Ledger) SaveConfirmRefusal(id string, record *Record) (isReplay bool, err error) {
	if _, isReplay, err = ledger.getDependentRecord(confirmRecordPrefix+id, record); err == nil && !isReplay {
		ledger.putDependentRecord(confirmRecordPrefix+id, record, change{}, nil)
	}
	return isReplay, err
}

// SaveDecrease saves the record of an adjustment that has lowered the limit.
func (ledger *Ledger) SaveDecrease(id string, record *Record) {
	record.Outcome = protocol.OutcomeGranted
	ledger.putChange(id, record, change{protocol.EventAdjusted, id, record.Pool, record.Quantity})
}

// Release returns some of a grant's units of this pool for a release, a cancel or an expiry, and saves the record.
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
	pool.ledger.putChange(id, record, change{eventType, releaseID, pool.Name, units})
}

func (pool *Pool) returnUnits(id string, record *Record, units int64) {
	if item, _ := record.FindItem(pool.Name); units <= 0 || units > item.Remaining {
		panic(fmt.Sprintf("id=%q: release of units=%d with remaining=%d", id, units, item.Remaining))
	}
	if !pool.row.IsPurged { // A cart can outlive some of its pools.
		pool.addFree(units)
		row := pool.editRow()
		if row.Allocated -= units; record.State == protocol.StateHeld {
			row.Held -= units
		}
	}
	record.Remaining -= units
	for index := range record.Items {
		if record.Items[index].Pool == pool.Name {
			record.Items[index].Remaining -= units
		}
	}
}

// GetRelease returns the saved result of a release id.
func (ledger *Ledger) GetRelease(grantID, releaseID string, grant *Record) (release ReleaseRecord, found bool, err error) {
	found, err = ledger.decodeDependentRecord(getReleaseKey(grantID, releaseID), grant, &release)
	return release, found, err
}

// PutRelease saves the result of a release id.
func (ledger *Ledger) PutRelease(grantID, releaseID string, grant *Record, release ReleaseRecord) {
	ledger.putDependentRecord(getReleaseKey(grantID, releaseID), grant, change{}, ledger.encode(&release))
}

func getReleaseKey(grantID, releaseID string) string {
	return releaseRecordPrefix + grantID + "\x00" + releaseID
}
