package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Import" in spec/settlement.md.

// conflictError says why an import contradicts the records.
type conflictError string

func (conflict conflictError) Error() string { return string(conflict) }

const errOtherRequest conflictError = "the shard has decided the id for another request"

// importer applies one protocol.Import.
type importer struct {
	*Ledger
	placement Placement
	imported  *protocol.Import
	id        string
	// record is that of id, also if its pools are all deleted.
	record Record
	found  bool
	// earliestWallMillis is the earliest Unix time that any wall clock shows.
	earliestWallMillis int64
	// listedOperatorItems is what remains of Import.ListedOperatorItems.
	listedOperatorItems []protocol.Item
	result              protocol.ImportResult
}

// ApplyImport saves what the records lack. It changes neither free units nor counts. After a conflict the tombstones are
// saved, so the caller must first try it on a scratch Ledger.
func (ledger *Ledger) ApplyImport(placement Placement, imported *protocol.Import, earliestWallMillis int64) (protocol.ImportResult, error) {
	current := importer{
		Ledger: ledger, placement: placement, imported: imported, id: imported.Request.ID,
		earliestWallMillis: cmp.Or(earliestWallMillis, ledger.wallMillis), listedOperatorItems: slices.Clone(imported.ListedOperatorItems),
	}
	err := current.applyImport()
	if conflict, isConflict := errors.AsType[conflictError](err); isConflict {
		return protocol.ImportResult{Conflict: string(conflict), RecordPools: current.result.RecordPools}, nil
	}
	return current.result, err
}

func (current *importer) applyImport() (err error) {
	for _, name := range current.imported.DeletedPools {
		if pool := current.openPool(name); !pool.IsDeleted() {
			pool.SetDeleted(false)
		}
	}
	request := &current.imported.Request
	switch {
	case current.imported.AssumesSold:
		current.saveAssumedSale()
		return nil
	case request.Operation == protocol.OperationCreatePool:
		return current.importCreation(request)
	case request.Operation == protocol.OperationIncreaseLimit:
		return current.importMint(request)
	}
	if err = current.loadRecord(); err != nil {
		return err
	}
	switch {
	case current.imported.IsCheck:
		return current.checkRecord()
	case request.Operation == protocol.OperationAdjust:
		err = current.importAdjustment(request)
	case current.imported.State != nil:
		err = current.importOrder()
	}
	if err != nil || !current.found {
		return err
	}
	if err = current.saveOperationIDs(); err == nil && current.result.IsChanged {
		err = current.saveLostEventMarkers()
	}
	if err == nil && current.record.State == protocol.StateHeld && !current.isErased(&current.record) {
		current.resolveHold()
	}
	return err
}

func (current *importer) loadRecord() error {
	header, body, _, err := current.readRecord(current.id)
	if current.found = err == nil && len(body) > 0; current.found {
		err = current.record.decode(&header, body)
	}
	return err
}

// checkRecord accepts any version, because a shard that is not frozen for the id has lost none.
func (current *importer) checkRecord() error {
	if current.result.IsCreated = !current.found; current.found && (!current.matchesRequest() || current.record.Outcome != current.imported.State.Outcome) {
		return errOtherRequest
	}
	return nil
}

// matchesRequest lets a request without a channel match any, since its token may have added one. A cancelled id has no request.
func (current *importer) matchesRequest() bool {
	request := current.imported.Request
	request.Channel = cmp.Or(request.Channel, current.record.Channel)
	if current.record.Outcome == protocol.OutcomeCancelled {
		return request.Operation == protocol.OperationGrant
	}
	return current.record.MatchesRequest(&request)
}

// rejectOtherRequest forgets the record of another request if the deletion of its pools has ended it.
func (current *importer) rejectOtherRequest() error {
	if current.isErased(&current.record) {
		current.record, current.found = Record{}, false
		return nil
	}
	if !current.record.IsAdjustment {
		current.result.RecordPools = current.record.listPools()
	}
	return errOtherRequest
}

// listPools returns those of the record's header.
func (record *Record) listPools() (pools []string) {
	for item := range record.RangeItems {
		if item.Pool != "" {
			pools = append(pools, item.Pool)
		}
	}
	return append(pools, record.getOrder().Choices...)
}

// isErased is isObsolete for a decoded record.
func (ledger *Ledger) isErased(record *Record) bool {
	pools := record.listPools()
	return !record.IsAdjustment && len(pools) > 0 && !slices.ContainsFunc(pools, func(pool string) bool { return !ledger.isPoolDeleted([]byte(pool)) })
}

// saveLostEventMarkers tells the feed's readers that the events of a deleted pool are not restored. It skips a pool whose
// purge is inherited, because no event at this shard has followed that.
func (current *importer) saveLostEventMarkers() error {
	for item := range current.record.RangeItems {
		if !current.isPoolDeleted([]byte(item.Pool)) || current.record.Outcome != protocol.OutcomeGranted {
			continue
		}
		purge, _, _, purgeErr := current.readRecord(purgeRecordPrefix + item.Pool)
		_, hasMarker, err := current.store.GetRecord(lostEventsRecordPrefix + item.Pool)
		if err = cmp.Or(purgeErr, err); err != nil {
			return err
		}
		if !hasMarker && (!purge.isPresent || purge.timeMillis >= current.identity.StartedAtMillis) {
			current.putDependentRecord(lostEventsRecordPrefix+item.Pool, &Record{Pool: item.Pool}, change{eventType: protocol.EventPurged}, nil)
		}
	}
	return nil
}

// changePools is changeQuarantine for several pools, and adds the effect to the result.
func (current *importer) changePools(items []Item, change func()) {
	if len(items) == 0 {
		change()
		return
	}
	pool := current.openPool(items[0].Pool)
	if ancestors := current.getAncestors(pool.Name); len(ancestors) > len(pool.GetAncestors()) {
		pool.MergeSale(&protocol.Sale{Ancestors: ancestors})
	}
	previousUnits := pool.row.RetiredUnits
	pool.changeQuarantine(func() { current.changePools(items[1:], change) })
	results := &current.result.Items
	index := slices.IndexFunc(*results, func(item protocol.Item) bool { return item.Pool == pool.Name })
	if index < 0 {
		index, *results = len(*results), append(*results, protocol.Item{Pool: pool.Name})
	}
	item, _ := current.record.FindItem(pool.Name)
	(*results)[index].Quantity += pool.row.RetiredUnits - previousUnits
	(*results)[index].Remaining = item.Remaining
}

func (current *importer) changeRecord(change func()) {
	current.changePools(slices.Collect(current.record.RangeItems), change)
}

// getAncestors includes those that the shard does not know yet.
func (current *importer) getAncestors(pool string) []string {
	for _, lineage := range current.imported.Lineages {
		if index := slices.Index(lineage, pool); index >= 0 {
			return lineage[index+1:]
		}
	}
	return current.GetAncestors(pool)
}

// returnItems returns itemUnits, which is parallel to the record's RangeItems.
func (current *importer) returnItems(request *protocol.Request, itemUnits []int64) {
	grants := current.returnEachItem(request, &current.record, itemUnits, current.listedOperatorItems, func(item Item, change func()) {
		current.changePools([]Item{item}, change)
	})
	current.result.OperatorGrants = append(current.result.OperatorGrants, grants...)
}

func (current *importer) returnAllUnits(operation protocol.Operation) {
	request := &protocol.Request{Operation: operation, ID: current.id}
	current.returnItems(request, current.record.ListReturnedUnits(request))
}

// resolveHold follows the earliest wall clock, so that no hold expires early. The time of the grant limits the effect of a slow one.
func (current *importer) resolveHold() {
	record, action := &current.record, current.imported.HoldAction
	remainingMillis := record.GetExpiryMillis() - min(current.wallMillis, max(current.earliestWallMillis, record.ExpiresAtMillis-record.TTLMillis))
	current.result.HeldUntilMillis, current.result.IsOverdue = record.GetExpiryMillis(), remainingMillis < 0
	switch {
	case action == protocol.HoldConfirm:
		current.changeRecord(func() { current.Confirm(current.id, record) })
	case action == protocol.HoldExpire || remainingMillis < 0:
		current.returnAllUnits(protocol.OperationExpire)
	default:
		current.changeRecord(func() {
			current.RemoveHold(current.id, record)
			record.DeadlineMillis = current.clock.Time.Milliseconds() + remainingMillis + 1
			current.AddHold(current.id, record)
			current.PutRecord(current.id, record)
		})
	}
}
