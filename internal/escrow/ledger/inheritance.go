package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// "Inherit" in spec/settlement.md: the records from which a new incarnation derives its rows.

// GetPhase returns Identity.Phase.
func (ledger *Ledger) GetPhase() protocol.RecoveryPhase { return ledger.identity.Phase }

// IsFrozen reports whether the shard is a new incarnation that has not been activated.
func (ledger *Ledger) IsFrozen() bool { return ledger.identity.Phase != protocol.PhaseActive }

// IsFrozen is that of the pool's Ledger.
func (pool *Pool) IsFrozen() bool { return pool.ledger.IsFrozen() }

// NeedsScan reports whether a recovery waits for InheritPage or FenceUncountedHandoffs.
func (ledger *Ledger) NeedsScan() bool {
	return ledger.identity.Phase == protocol.PhaseIndexing || ledger.identity.RecoveryCount > 0 && ledger.identity.UncountedLength > 0
}

// SetPhase saves Identity.Phase.
func (ledger *Ledger) SetPhase(phase protocol.RecoveryPhase) {
	ledger.identity.Phase = phase
	ledger.SetIdentity(ledger.identity)
}

// SaveLimitRecord must follow each mint, at the origin.
func (pool *Pool) SaveLimitRecord() {
	record := LimitRecord{CreatedLimit: pool.row.CreatedLimit, NetUnits: pool.GetCounters(false).Limit}
	pool.ledger.putPoolRecord(limitRecordPrefix+pool.Name, pool.Name, pool.ledger.encode(&record))
}

// saveSaleRecords saves each stamp that previous lacks, and then the part that is in force. A successor merges all these
// records, so it recognizes the repeat of a superseded call, and has the lowest stamp of each id.
func (pool *Pool) saveSaleRecords(previous *protocol.Sale) {
	saveRecord := func(sale *protocol.Sale) {
		pool.ledger.putPoolRecord(saleRecordPrefix+pool.Name, pool.Name, pool.ledger.encode(sale))
	}
	inForce, superseded, sizeBytes := *pool.GetSale(), protocol.Sale{}, 0
	inForce.Calls = inForce.ListCallsInForce()
	for _, call := range pool.GetSale().Calls {
		if previous.HasStamp(call) || inForce.HasStamp(call) {
			continue
		}
		if sizeBytes += call.Msgsize(); sizeBytes > recordlog.MaxValueSize/2 && len(superseded.Calls) > 0 {
			saveRecord(&superseded)
			superseded.Calls, sizeBytes = nil, call.Msgsize()
		}
		superseded.Calls = append(superseded.Calls, call)
	}
	if len(superseded.Calls) > 0 {
		saveRecord(&superseded)
	}
	saveRecord(&inForce)
}

// FinishCopy ends protocol.PhaseCopying with the first record of this incarnation.
func (ledger *Ledger) FinishCopy(recoveryNumber uint32, limit protocol.KnownUntilLimit) {
	value, _ := limit.MarshalMsg(msgp.AppendUint32(nil, recoveryNumber)) // Earlier builds read only the number.
	ledger.store.PutRecord(startRecordPrefix, msgp.AppendInt64(value, ledger.wallMillis))
	ledger.identity.StartedAtMillis = ledger.wallMillis
	ledger.SetPhase(protocol.PhaseIndexing)
}

// FinishSettlement ends the freeze, and tells a successor that the log lacks no earlier write.
func (ledger *Ledger) FinishSettlement() {
	ledger.store.PutRecord(activationRecordPrefix, nil)
	ledger.SetPhase(protocol.PhaseActive)
}

// InheritedPage holds what consecutive inherited records say about the rows. Filling it needs no event loop.
type InheritedPage struct {
	entries          []inheritedEntry
	knownUntilMillis int64
}

// inheritedEntry has one of its pointers set, unless it is an activation.
type inheritedEntry struct {
	key          string
	record       *Record
	limit        *LimitRecord
	sale         *protocol.Sale
	start        *LogStart
	purged       *string
	returnedItem *protocol.Event
	// isPartial says that returnedItem belongs to a PartialReturn.
	isPartial bool
	// precedingMillis is the time of the page's previous record that has one. An earlier one may be from a clock that was ahead.
	precedingMillis int64
	// knownUntilLimit accompanies start.
	knownUntilLimit protocol.KnownUntilLimit
}

// AddRecord takes the records in the order of the log.
func (page *InheritedPage) AddRecord(stored recordlog.Record) error {
	header, body, err := splitRecord(stored.Value)
	entry := inheritedEntry{key: string(stored.Key), precedingMillis: page.knownUntilMillis}
	switch page.knownUntilMillis = cmp.Or(header.timeMillis, page.knownUntilMillis); {
	case err != nil:
	case isOutcomeKey(entry.key) && len(body) > 0:
		entry.record = &Record{}
		if err = entry.record.decode(&header, body); entry.record.Outcome != protocol.OutcomeGranted {
			return err
		}
	case strings.HasPrefix(entry.key, limitRecordPrefix):
		entry.limit = &LimitRecord{}
		_, err = entry.limit.UnmarshalMsg(body)
	case strings.HasPrefix(entry.key, saleRecordPrefix):
		entry.sale = &protocol.Sale{}
		_, err = entry.sale.UnmarshalMsg(body)
	case strings.HasPrefix(entry.key, purgeRecordPrefix):
		entry.purged = new(entry.key[len(purgeRecordPrefix):])
	case strings.HasPrefix(entry.key, itemEventRecordPrefix), strings.HasPrefix(entry.key, partEventRecordPrefix):
		pool, _, _ := decodeHeaderPool(header.pools)
		entry.isPartial = strings.HasPrefix(entry.key, partEventRecordPrefix)
		entry.returnedItem = &protocol.Event{Type: header.eventType, Pool: string(pool), GrantID: entry.key[len(itemEventRecordPrefix):], ChangeID: string(header.changeID)}
	case entry.key == startRecordPrefix:
		entry.start = &LogStart{Offset: stored.Offset}
		if entry.start.RecoveryNumber, body, err = msgp.ReadUint32Bytes(body); err == nil && len(body) > 0 {
			body, err = entry.knownUntilLimit.UnmarshalMsg(body)
		}
		if err == nil && len(body) > 0 {
			entry.start.StartedAtMillis, _, err = msgp.ReadInt64Bytes(body)
		}
	case entry.key != activationRecordPrefix:
		return nil
	}
	page.entries = append(page.entries, entry)
	return err
}

// InheritPage applies the records from Identity.IndexedLength to endOffset.
func (ledger *Ledger) InheritPage(placement Placement, page *InheritedPage, endOffset int64) (err error) {
	identity := &ledger.identity
	for _, entry := range page.entries {
		switch {
		case entry.record != nil && entry.record.IsAdjustment && entry.record.Quantity < 0:
			if pool := ledger.openPool(entry.record.Pool); !pool.IsDeleted() { // An import can follow the purge.
				pool.changeQuarantine(func() { pool.decreaseLimit(placement, -entry.record.Quantity) })
			}
		case entry.record != nil && !entry.record.IsAdjustment:
			err = cmp.Or(err, ledger.inheritGrant(entry.key, entry.record), ledger.inheritPartialReturn(entry.key, entry.record))
		case entry.returnedItem != nil:
			err = cmp.Or(err, ledger.inheritReturnedItem(entry.returnedItem, entry.isPartial))
		case entry.limit != nil && !ledger.isPoolDeleted([]byte(entry.key[len(limitRecordPrefix):])):
			pool := ledger.AddPool(entry.key[len(limitRecordPrefix):], entry.limit.CreatedLimit)
			pool.changeQuarantine(func() { pool.editRow().Limit = entry.limit.NetUnits })
		case entry.sale != nil:
			ledger.openPool(entry.key[len(saleRecordPrefix):]).MergeSale(entry.sale)
		case entry.purged != nil:
			pool := ledger.openPool(*entry.purged)
			pool.MarkAsUnused() // The inherited record is its event.
			pool.SetDeleted(false)
			pool.Purge()
		case entry.start != nil:
			identity.advanceKnownUntil(cmp.Or(entry.precedingMillis, identity.KnownUntilMillis, entry.knownUntilLimit.CompleteAtMillis)) // A log can lack any record.
			identity.KnownUntilMillis = entry.knownUntilLimit.LimitTime(identity.KnownUntilMillis)
			identity.LogStarts, identity.HasUnsettledLoss = append(identity.LogStarts, *entry.start), true
		case entry.key == activationRecordPrefix:
			identity.HasUnsettledLoss = false
		}
	}
	identity.IndexedLength = endOffset
	identity.advanceKnownUntil(page.knownUntilMillis)
	if endOffset > identity.InheritedLength {
		identity.Phase, err = protocol.PhaseFrozen, cmp.Or(err, ledger.finishCartReleases(placement))
	}
	ledger.SetIdentity(*identity)
	return err
}

func (identity *Identity) advanceKnownUntil(timeMillis int64) {
	if !identity.HasUnsettledLoss {
		identity.KnownUntilMillis = cmp.Or(timeMillis, identity.KnownUntilMillis)
	}
}

// openPool returns the one working copy of a pool, also of a tombstone. A new one has no CreatedLimit yet.
func (ledger *Ledger) openPool(name string) *Pool {
	pool := ledger.GetPool(name)
	if pool == nil {
		return ledger.AddPool(name, 0)
	}
	ledger.pools[pool.Name] = pool
	return pool
}

// LearnCreatedLimit completes a row that was derived from records without it.
func (pool *Pool) LearnCreatedLimit(createdLimit int64) {
	if pool.row.CreatedLimit == 0 && createdLimit != 0 && !pool.row.IsDeleted {
		pool.editRow().CreatedLimit = createdLimit
	}
}

func (pool *Pool) decreaseLimit(placement Placement, units int64) {
	if placement.isOrigin(pool.Name) {
		pool.AdjustLimit(-units)
	} else {
		pool.OpenLink(placement.Cluster.GetOrigin(pool.Name)).DecreaseLimit(units)
	}
}

// inheritGrant counts an id's latest record when it meets the first, which is the one that continues its pools' lists.
func (ledger *Ledger) inheritGrant(id string, version *Record) error {
	for item := range version.RangeItems {
		pool := ledger.openPool(item.Pool)
		if pool.row.IsDeleted || pool.row.LastGrantID != item.PreviousGrantID {
			continue
		}
		latest, _, err := ledger.GetRecord(id)
		if err != nil {
			return err
		}
		item, _ = latest.FindItem(item.Pool)
		pool.changeQuarantine(func() { pool.allocateUnits(id, item.Remaining, latest.State == protocol.StateHeld) })
		if latest.State == protocol.StateHeld {
			ledger.AddHold(id, &latest)
		}
	}
	return nil
}

// inheritPartialReturn restores the intent that an id's latest record has.
func (ledger *Ledger) inheritPartialReturn(id string, version *Record) error {
	if version.getOrder().Return == nil || ledger.cartReleases[id] != nil {
		return nil
	}
	latest, _, err := ledger.GetRecord(id)
	if partial := latest.getOrder().Return; partial != nil {
		ledger.BeginCartRelease(id, &partial.Intent)
	}
	return err
}

// inheritReturnedItem restores the progress of a cart whose return was unfinished where the log ends.
func (ledger *Ledger) inheritReturnedItem(event *protocol.Event, isPartial bool) error {
	id, operation := event.GrantID, protocol.Operation(slices.Index(ReturnEventTypes[:], event.Type))
	record, _, err := ledger.GetRecord(id)
	index, partial := record.findItemIndex(event.Pool), record.getOrder().Return
	switch {
	case index < 0 || record.Items[index].Remaining == 0 || isPartial != (partial != nil):
		return err
	case isPartial && (partial.Intent.Operation != operation || record.GetChangeID(new(partial.Intent.GetRequest(id))) != event.ChangeID):
		return nil
	case ledger.cartReleases[id] == nil:
		ledger.BeginCartRelease(id, &CartReleaseRow{Operation: operation, ReleaseID: event.ChangeID, Units: record.SumOwnRemaining()})
	}
	pool := ledger.openPool(event.Pool)
	pool.changeQuarantine(func() { pool.returnUnits(id, &record, record.takeReturnedUnits(index)) })
	ledger.editCartRelease(id).ReturnedItems |= 1 << index
	return nil
}

func (ledger *Ledger) finishCartReleases(placement Placement) (err error) {
	for _, id := range slices.Sorted(maps.Keys(ledger.cartReleases)) {
		current, row := importer{Ledger: ledger, placement: placement, id: id, imported: &protocol.Import{}}, ledger.cartReleases[id]
		if current.record, current.found, err = ledger.GetRecord(id); err != nil {
			return err
		}
		ledger.EndCartRelease(id)
		if row.Operation == protocol.OperationCancel {
			current.record.HasCancelResult, current.record.IsCancelled = true, true
		}
		request := row.GetRequest(id)
		if current.returnItems(&request, current.record.ListReturnedUnits(&request)); current.found && row.Operation == protocol.OperationRelease {
			ledger.SaveRelease(&request, &current.record, row.Units)
		}
	}
	return nil
}

// ListHolds returns up to limit committed hold ids from cursor on, and the cursor that follows them or "".
func (ledger *Ledger) ListHolds(cursor string, limit int) (ids []string, nextCursor string) {
	for suffix := range ledger.rangePrefix(holdRowPrefix, cursor) {
		if len(ids) == limit {
			return ids, suffix
		}
		ids = append(ids, getHoldID(suffix))
	}
	return ids, ""
}
