package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// GetExpiryMillis returns a hold's current expiry in Unix milliseconds, or 0 for a grant without a TTL.
func (record *Record) GetExpiryMillis() int64 {
	return max(record.ExpiresAtMillis, record.ExtendedUntilMillis)
}

// GetDeadlineMillis returns the shard time at which a hold expires. No trusted clock shows the age of a hold from before
// format 6, so its TTL starts again with the shard's time.
func (record *Record) GetDeadlineMillis() int64 {
	return cmp.Or(record.DeadlineMillis, initialShardTime.Milliseconds()+record.TTLMillis)
}

// AddHold puts an id into the expiry index.
func (ledger *Ledger) AddHold(id string, record *Record) {
	entry := makeHoldEntry(id, record)
	ledger.holds.insertEntry(entry)
	ledger.SaveClock()
	if index := slices.Index(ledger.poppedHolds[id], entry.Key); index >= 0 {
		ledger.poppedHolds[id] = slices.Delete(ledger.poppedHolds[id], index, index+1)
		ledger.poppedRowCount--
	}
	ledger.buffer = appendHoldValue(ledger.buffer[:0], entry, record.GetFirstItem().Pool)
	ledger.store.PutRow(entry.Key, ledger.buffer)
}

// RemoveHold takes an id out of the expiry index. That includes a popped row whose record a deletion has dropped.
func (ledger *Ledger) RemoveHold(id string, record *Record) {
	if entry := makeHoldEntry(id, record); !slices.Contains(ledger.poppedHolds[id], entry.Key) {
		ledger.removeHoldRow(entry)
	}
	if ledger.holds.indexed.CountEntries() > 0 { // The record does not show which release has written the row.
		if entry := makeFormat6HoldEntry(id, record); ledger.holds.indexed.Contains(entry) {
			ledger.removeHoldRow(entry)
		}
	}
	ledger.removePoppedHold(id)
}

func (ledger *Ledger) removePoppedHold(id string) {
	for _, key := range ledger.poppedHolds[id] {
		ledger.store.DeleteRow(key)
		ledger.poppedRowCount--
	}
	delete(ledger.poppedHolds, id)
}

func (ledger *Ledger) removeHoldRow(entry rowtable.Entry) {
	ledger.holds.deleteEntry(entry)
	ledger.store.DeleteRow(entry.Key)
}

// CountHolds returns the number of holds that have a row, including those whose expiry waits.
func (ledger *Ledger) CountHolds() int { return ledger.holds.countEntries() + ledger.poppedRowCount }

// GetEarliestExpiry returns the shard time at which PopDueHold next returns a hold, or deadline.Never.
func (ledger *Ledger) GetEarliestExpiry() time.Duration { return ledger.holds.getEarliestTime() }

// PopDueHold returns a hold that may be due at shardTime, once. Its row stays until it is released, so
// a new leader finds it again.
func (ledger *Ledger) PopDueHold(shardTime time.Duration) (id string, isDue bool) {
	if ledger.GetEarliestExpiry() > shardTime {
		return "", false
	}
	key := ledger.holds.popFirstKey()
	id = getHoldID(key[len(holdRowPrefix):])
	ledger.poppedHolds[id] = append(ledger.poppedHolds[id], key)
	ledger.poppedRowCount++
	return id, true
}

// Extend makes a hold last at least until expiresAtMillis and deadlineMillis, and saves the record.
func (ledger *Ledger) Extend(id, extensionID string, record *Record, expiresAtMillis, deadlineMillis int64) {
	ledger.RemoveHold(id, record)
	record.ExtendedUntilMillis, record.Version = max(record.ExtendedUntilMillis, expiresAtMillis), record.getNextVersion()
	record.DeadlineMillis = max(record.GetDeadlineMillis(), deadlineMillis)
	ledger.AddHold(id, record)
	ledger.putChange(id, record, change{eventType: protocol.EventExtended, id: extensionID})
}

// SaveDeadline moves the popped row of a hold from before format 6 to its deadline. That row precedes all later
// holds, so each new leader would otherwise read its record again before it expires any of them.
func (ledger *Ledger) SaveDeadline(id string, record *Record) {
	ledger.RemoveHold(id, record)
	record.DeadlineMillis = record.GetDeadlineMillis()
	ledger.AddHold(id, record)
	ledger.PutRecord(id, record)
}

// GetExtension returns the saved result of an extension id.
func (ledger *Ledger) GetExtension(grantID, extensionID string, grant *Record) (extension ExtensionRecord, found bool, err error) {
	found, err = ledger.decodeDependentRecord(getExtensionKey(grantID, extensionID), grant, &extension)
	return extension, found, err
}

// PutExtension saves the result of an extension id.
func (ledger *Ledger) PutExtension(grantID, extensionID string, grant *Record, extension ExtensionRecord) {
	ledger.putResultRecord(getExtensionKey(grantID, extensionID), grant, ledger.encode(&extension))
}

func getExtensionKey(grantID, extensionID string) string {
	return extensionRecordPrefix + grantID + "\x00" + extensionID
}
