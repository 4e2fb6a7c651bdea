package ledger

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// GetRecord returns the saved outcome of an id.
func (ledger *Ledger) GetRecord(id string) (record Record, found bool, err error) {
	value, found, err := ledger.store.GetRecord(id)
	if found = found && len(value) > 0; found {
		_, err = record.UnmarshalMsg(value)
	}
	return record, found, err
}

// PutRecord saves a record whose units do not change.
func (ledger *Ledger) PutRecord(id string, record *Record) {
	// Not ledger.encode: the interface conversion would move every record to the heap.
	ledger.buffer, _ = record.MarshalMsg(ledger.buffer[:0])
	ledger.store.PutRecord(id, ledger.buffer)
}

// Describe returns the current state of an id as clients see it.
func (record *Record) Describe(id string) protocol.Grant {
	return protocol.Grant{
		ID: id, Pool: record.Pool, Quantity: record.Quantity, Remaining: record.Remaining,
		ExpiresAtMillis: record.ExpiresAtMillis, Outcome: record.Outcome, State: record.State,
	}
}

// Grant allocates record.Quantity free units to an id that has no outcome, and saves the record.
// The grant is a hold if record.ExpiresAtMillis is set.
func (pool *Pool) Grant(id string, record *Record) {
	pool.addFree(-record.Quantity)
	row := pool.editRow()
	row.Allocated += record.Quantity
	record.Outcome, record.State, record.Remaining = protocol.OutcomeGranted, protocol.StateConfirmed, record.Quantity
	record.PreviousGrantID, row.LastGrantID = row.LastGrantID, id
	if record.ExpiresAtMillis != 0 {
		record.State = protocol.StateHeld
		row.Held += record.Quantity
		entry := makeHoldEntry(id, record)
		pool.ledger.holds.Insert(entry)
		pool.ledger.store.PutRow(entry.Key, msgp.AppendInt64(nil, record.ExpiresAtMillis))
	}
	pool.ledger.PutRecord(id, record)
}

// Confirm makes a grant permanent, and saves the record.
func (pool *Pool) Confirm(id string, record *Record) {
	if record.State == protocol.StateHeld {
		pool.editRow().Held -= record.Remaining
		pool.ledger.RemoveHold(id, record)
	}
	record.State, record.ConfirmedUnits = protocol.StateConfirmed, record.Remaining
	pool.ledger.PutRecord(id, record)
}

// SaveConfirmRefusal records that a confirm of id was refused, and reports whether an earlier one was.
// The code needs no saving: it follows from the id's record, which is in a final state.
func (ledger *Ledger) SaveConfirmRefusal(id string) (isReplay bool, err error) {
	if _, isReplay, err = ledger.store.GetRecord(confirmRecordPrefix + id); err == nil && !isReplay {
		ledger.store.PutRecord(confirmRecordPrefix+id, nil)
	}
	return isReplay, err
}

// Release returns some of a grant's units, and saves the record. The grant enters finalState when
// its last unit is returned.
func (pool *Pool) Release(id string, record *Record, units int64, finalState protocol.State) {
	if units <= 0 || units > record.Remaining {
		panic(fmt.Sprintf("id=%q: release of units=%d with remaining=%d", id, units, record.Remaining))
	}
	pool.addFree(units)
	row := pool.editRow()
	row.Allocated -= units
	record.Remaining -= units
	if record.State == protocol.StateHeld {
		row.Held -= units
		if record.Remaining == 0 {
			pool.ledger.RemoveHold(id, record)
		}
	}
	if record.Remaining == 0 {
		record.State = finalState
	}
	pool.ledger.PutRecord(id, record)
}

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
	}
	return deadline.Never
}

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
	return release, found, err
}

// PutRelease saves the answer to a release id.
func (ledger *Ledger) PutRelease(grantID, releaseID string, release ReleaseRecord) {
	ledger.store.PutRecord(getReleaseKey(grantID, releaseID), ledger.encode(&release))
}

func getReleaseKey(grantID, releaseID string) string {
	return releaseRecordPrefix + grantID + "\x00" + releaseID
}
