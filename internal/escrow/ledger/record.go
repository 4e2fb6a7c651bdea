package ledger

import (
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// Describe returns the current state of an id as clients see it.
func (record *Record) Describe(id string) protocol.Grant {
	grant := protocol.Grant{
		ID: id, Pool: record.Pool, Quantity: record.Quantity, Remaining: record.Remaining,
		ExpiresAtMillis: record.GetExpiryMillis(), Outcome: record.Outcome, State: record.State,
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

<<<<<<< HEAD
func makeHoldEntry(id string, record *Record) rowtable.Entry {
	return rowtable.Entry{Rank: record.ExpiresAtMillis, Key: holdRowPrefix + id}
}

// RemoveHold takes an id out of the expiry index.
func (ledger *Ledger) RemoveHold(id string, record *Record) {
	entry := makeHoldEntry(id, record)
	ledger.holds.Delete(entry)
	delete(ledger.poppedHolds, entry.Key)
	ledger.store.DeleteRow(entry.Key)
}

// CountHolds returns the number of holds that have a row, including those whose expiry waits.
func (ledger *Ledger) CountHolds() int { return ledger.holds.CountEntries() + len(ledger.poppedHolds) }

// GetEarliestExpiry returns the next expiry as time since the Unix epoch, or deadline.Never.
func (ledger *Ledger) GetEarliestExpiry() time.Duration {
	if entry, found := ledger.holds.GetFirst(); found {
		return time.Duration(entry.Rank) * time.Millisecond
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
func makeHoldEntry(id string, record *Record) rowtable.Entry {
	return rowtable.Entry{Rank: record.ExpiresAtMillis, Key: holdRowPrefix + id}
}

// RemoveHold takes an id out of the expiry index.
func (ledger *Ledger) RemoveHold(id string, record *Record) {
	entry := makeHoldEntry(id, record)
	ledger.holds.Delete(entry)
	ledger.store.DeleteRow(entry.Key)
}

// GetEarliestExpiry returns the next expiry as time since the Unix epoch, or deadline.Never.
func (ledger *Ledger) GetEarliestExpiry() time.Duration {
	if entry, found := ledger.holds.GetFirst(); found {
		return time.Duration(entry.Rank) * time.Millisecond
=======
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
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	}
}

<<<<<<< HEAD
// PopDueHold returns a hold that is due at wallMillis, once. Its row stays until it is released, so
// a new leader finds it again.
func (ledger *Ledger) PopDueHold(wallMillis int64) (id string, isDue bool) {
	if ledger.GetEarliestExpiry() > time.Duration(wallMillis)*time.Millisecond {
		return "", false
	}
	entry, _ := ledger.holds.PopFirst()
	ledger.poppedHolds[entry.Key] = struct{}{}
	return entry.Key[len(holdRowPrefix):], true
}

// GetRelease returns the saved answer to a release id.
func (ledger *Ledger) GetRelease(grantID, releaseID string) (release ReleaseRecord, found bool, err error) {
	value, found, err := ledger.store.GetRecord(getReleaseKey(grantID, releaseID))
	if found {
		_, err = release.UnmarshalMsg(value)
	}
||||||| parent of 57ca07e (Keep the unreleased feature work in history)
// PopDueHold returns a hold that is due at wallMillis, once. Its row stays until it is released, so
// a new leader finds it again.
func (ledger *Ledger) PopDueHold(wallMillis int64) (id string, isDue bool) {
	if ledger.GetEarliestExpiry() > time.Duration(wallMillis)*time.Millisecond {
		return "", false
	}
	entry, _ := ledger.holds.PopFirst()
	return entry.Key[len(holdRowPrefix):], true
}

// GetRelease returns the saved answer to a release id.
func (ledger *Ledger) GetRelease(grantID, releaseID string) (release ReleaseRecord, found bool, err error) {
	value, found, err := ledger.store.GetRecord(getReleaseKey(grantID, releaseID))
	if found {
		_, err = release.UnmarshalMsg(value)
	}
=======
// GetRelease returns the saved result of a release id.
func (ledger *Ledger) GetRelease(grantID, releaseID string, grant *Record) (release ReleaseRecord, found bool, err error) {
	found, err = ledger.decodeDependentRecord(getReleaseKey(grantID, releaseID), grant, &release)
>>>>>>> 57ca07e (Keep the unreleased feature work in history)
	return release, found, err
}

// PutRelease saves the result of a release id.
func (ledger *Ledger) PutRelease(grantID, releaseID string, grant *Record, release ReleaseRecord) {
	ledger.putDependentRecord(getReleaseKey(grantID, releaseID), grant, change{}, ledger.encode(&release))
}

func getReleaseKey(grantID, releaseID string) string {
	return releaseRecordPrefix + grantID + "\x00" + releaseID
}
