package ledger

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// SetTime sets the time of the records that are written from now on, in Unix milliseconds.
func (ledger *Ledger) SetTime(wallMillis int64) { ledger.wallMillis = wallMillis }

// GetRecord returns the saved outcome of an id. An id whose pools are all deleted has none.
func (ledger *Ledger) GetRecord(id string) (record Record, found bool, err error) {
	record, found, _, err = ledger.FindOutcome(id)
	return record, found, err
}

// FindOutcome is GetRecord that also reports whether the id belongs to an order of deleted pools, and must not be given
// to another: see "Ids of deleted pools" in spec/adjustments.md.
func (ledger *Ledger) FindOutcome(id string) (record Record, found, isReserved bool, err error) {
	header, body, found, err := ledger.readRecord(id)
	if err != nil || len(body) == 0 {
		return record, false, false, err
	}
	if !found {
		return record, false, !isObsolete(id, &header, body, ledger.isPoolFreed), nil
	}
	if err = record.decode(&header, body); record.IsCart() {
		ledger.subtractReturnedItems(id, &record)
	}
	return record, true, record.getOrder().ReplacesDeletedOrder, err
}

func (record *Record) decode(header *recordHeader, body []byte) error {
	body, err := record.UnmarshalMsg(body)
	record.PredatesVersions = record.PredatesVersions || record.Version == 0 && !record.IsAdjustment
	if !header.isPresent {
		record.PredatesHeaders = true
		return err
	}
	pools := header.pools
	takeName := func() string {
		name, _, size := decodeHeaderPool(pools)
		pools = pools[size:]
		return string(name)
	}
	if len(record.Items) == 0 {
		record.Pool = takeName()
	}
	for index := range record.Items {
		record.Items[index].Pool = takeName()
	}
	if err == nil && len(body) > 0 {
		order := record.editOrder()
		_, err = order.UnmarshalMsg(body)
		for range min(order.ChoiceCount, protocol.MaxChoices) {
			order.Choices = append(order.Choices, takeName())
		}
	}
	return err
}

// PutRecord saves a record whose units do not change.
func (ledger *Ledger) PutRecord(id string, record *Record) { ledger.putChange(id, record, change{}) }

// putChange saves a record, and with it the event that changed it.
func (ledger *Ledger) putChange(id string, record *Record, cause change) {
	header, pool, items := ledger.appendHeader(ledger.recordBuffer[:0], record, &cause), record.Pool, record.Items
	if len(record.Items) == 0 {
		record.Pool = "" // The header has it.
	} else {
		record.Items = ledger.omitPoolNames(items)
	}
	// Not ledger.encode: the interface conversion would move every record to the heap.
	ledger.recordBuffer, _ = record.MarshalMsg(header)
	if record.Order != nil {
		ledger.recordBuffer, _ = record.Order.MarshalMsg(ledger.recordBuffer)
	}
	record.Pool, record.Items = pool, items
	ledger.store.PutRecord(id, ledger.recordBuffer)
}

// omitPoolNames returns items without what the header has. The result is valid until the next call.
func (ledger *Ledger) omitPoolNames(items []Item) []Item {
	ledger.itemBuffer = append(ledger.itemBuffer[:0], items...)
	for index := range items {
		ledger.itemBuffer[index].Pool = ""
	}
	return ledger.itemBuffer
}

// putDependentRecord saves a record that lives as long as owner does.
func (ledger *Ledger) putDependentRecord(key string, owner *Record, cause change, body []byte) {
	ledger.recordBuffer = append(ledger.appendHeader(ledger.recordBuffer[:0], owner, &cause), body...)
	ledger.store.PutRecord(key, ledger.recordBuffer)
}

// putResultRecord saves the result of a call on grant. While the grant has units, an amendment can add pools that outlive
// those of the header, and compaction sees only the header. The result is then permanent.
func (ledger *Ledger) putResultRecord(key string, grant *Record, body []byte) {
	ledger.recordBuffer = append(ledger.appendHeader(ledger.recordBuffer[:0], grant, &change{}), body...)
	if grant.Remaining > 0 {
		ledger.recordBuffer[headerFlagsOffset] |= permanentFlag
	}
	ledger.store.PutRecord(key, ledger.recordBuffer)
}

// putPoolRecord saves a record that lives as long as pool does.
func (ledger *Ledger) putPoolRecord(key, pool string, body []byte) {
	ledger.putDependentRecord(key, &Record{Pool: pool}, change{}, body)
}

func (ledger *Ledger) readRecord(key string) (header recordHeader, body []byte, found bool, err error) {
	value, found, err := ledger.store.GetRecord(key)
	if !found {
		return header, nil, false, err
	}
	header, body, err = splitRecord(value)
	return header, body, err == nil && !isObsolete(key, &header, body, ledger.isPoolDeleted), err
}

// getRecordBody returns bytes that are valid until the next call on the Ledger.
func (ledger *Ledger) getRecordBody(key string) (body []byte, found bool, err error) {
	_, body, found, err = ledger.readRecord(key)
	return body, found, err
}

// getDependentRecord ignores what an earlier grant with the id of owner has left. The first pool identifies a grant: it never
// changes, the id is unused only after its deletion, and a deleted pool grants nothing.
func (ledger *Ledger) getDependentRecord(key string, owner *Record) (body []byte, found bool, err error) {
	header, body, found, err := ledger.readRecord(key)
	switch firstPool, _, _ := decodeHeaderPool(header.pools); {
	case !header.isPresent:
		found = found && owner.PredatesHeaders
	case owner.Outcome == protocol.OutcomeGranted:
		// Tombstones do not matter: a frozen shard can lack one, and an obsolete result of version 8 counts until compaction drops it.
		found = string(firstPool) == owner.GetFirstItem().Pool
	default:
		found = found && !header.isPermanent
	}
	return body, found, err
}

func (ledger *Ledger) decodeDependentRecord(key string, owner *Record, target msgp.Unmarshaler) (found bool, err error) {
	body, found, err := ledger.getDependentRecord(key, owner)
	if found {
		_, err = target.UnmarshalMsg(body)
	}
	return found, err
}
