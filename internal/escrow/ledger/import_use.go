package ledger

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// "Uses of an id" in spec/settlement.md.

func (header *recordHeader) listPools() (pools []string) {
	for name := range header.rangePools() {
		pools = append(pools, string(name))
	}
	return pools
}

// getLastRecord also returns a record whose pools are all deleted.
func (ledger *Ledger) getLastRecord(id string) (record Record, pools []string, found bool, err error) {
	header, body, _, err := ledger.readRecord(id)
	if err != nil || len(body) == 0 {
		return record, nil, false, err
	}
	pools = header.listPools()
	if err = record.decode(&header, body); !header.isPresent && record.Pool != "" {
		pools = []string{record.Pool}
	}
	return record, pools, true, err
}

func (current *importer) loadRecord() (err error) {
	for _, name := range current.imported.DeletedPools {
		if pool := current.openPool(name); !pool.IsDeleted() {
			pool.SetDeleted(false)
		}
	}
	if current.id == "" {
		return nil
	}
	switch current.record, current.found, err = current.GetRecord(current.id); {
	case err != nil:
	case current.found:
		return current.findFirstExchange()
	case current.imported.ContinuesRecord:
		current.record, _, current.found, err = current.getLastRecord(current.id)
	default:
		_, current.earlierPools, _, err = current.getLastRecord(current.id)
	}
	return err
}

// markReuse keeps a repeat of the settlement from taking the lines of the replaced record for lost calls.
func (current *importer) markReuse() error {
	if current.found && len(current.earlierPools) > 0 {
		current.putDependentRecord(reuseRecordPrefix+current.id, &current.record, change{}, []byte(strings.Join(current.earlierPools, "\x00")))
	}
	return nil
}

// saveLostEventMarkers skips a pool whose purge is inherited, because no event at this shard has followed that.
func (current *importer) saveLostEventMarkers() error {
	for _, pool := range current.imported.LostEventPools {
		purge, _, hasPurge, purgeErr := current.readRecord(purgeRecordPrefix + pool)
		_, hasMarker, err := current.getRecordBody(lostEventsRecordPrefix + pool)
		if err = cmp.Or(purgeErr, err); err != nil {
			return err
		}
		if !hasMarker && (!hasPurge || purge.timeMillis >= current.identity.StartedAtMillis) {
			current.putDependentRecord(lostEventsRecordPrefix+pool, &Record{Pool: pool}, change{eventType: protocol.EventPurged}, nil)
		}
	}
	return nil
}

// GetCompactedPurgeTime returns the Unix time of the purge of a pool whose records may be gone, or else 0. Only a leader of an
// earlier release frees a pool at a frozen shard.
func (pool *Pool) GetCompactedPurgeTime(retention time.Duration) (timeMillis int64, err error) {
	ledger := pool.ledger
	header, _, _, err := ledger.readRecord(purgeRecordPrefix + pool.Name)
	isInherited := header.timeMillis < cmp.Or(ledger.identity.StartedAtMillis, math.MaxInt64)
	isFreed := pool.row.IsPurged && pool.row.PurgeGeneration <= ledger.deletions.FreedGeneration
	if isFreed || isInherited && header.timeMillis+retention.Milliseconds() <= ledger.wallMillis {
		timeMillis = header.timeMillis
	}
	return timeMillis, err
}

func (current *importer) probeUses() (err error) {
	probe := &protocol.ImportProbe{}
	if current.record, probe.Pools, current.found, err = current.getLastRecord(current.id); err != nil {
		return err
	}
	probe.IsPermanent, current.result.Probe = current.found && (current.record.IsAdjustment || len(probe.Pools) == 0), probe
	probe.IsSoldOut = current.record.Outcome == protocol.OutcomeSoldOut
	_, body, _, err := current.readRecord(reuseRecordPrefix + current.id)
	if len(body) > 0 {
		probe.EarlierPools = strings.Split(string(body), "\x00")
	}
	for index := 0; err == nil && index < len(current.imported.Calls); index++ {
		call := &current.imported.Calls[index]
		isSaved, savedErr := current.isCallSaved(call)
		if probe.IsSaved, err = append(probe.IsSaved, isSaved), savedErr; err == nil && !isSaved {
			err = current.addEarlierPools(probe, &call.Request)
		}
		if err == nil && !probe.HasEarlyRefusal {
			probe.HasEarlyRefusal, err = current.hasEarlyRefusal(&call.Request)
		}
	}
	return err
}

// hasEarlyRefusal is as in protocol.ImportProbe.
func (current *importer) hasEarlyRefusal(request *protocol.Request) (bool, error) {
	if request.Operation.IsSaleCall() {
		sale, err := current.GetEarlySale(request.Pool)
		return IsSaleCallRefused(&sale, cmp.Or(request.Query, &protocol.Query{}).SaleCallID) && !current.isPoolDeleted([]byte(request.Pool)), err
	}
	refusal, _, err := current.GetRefusal(request)
	return refusal.Code == protocol.CodePoolNotFound && !current.isPoolDeleted([]byte(cmp.Or(refusal.Pool, request.Pool))), err
}

// addEarlierPools looks for a result of request that another use of the id has left.
func (current *importer) addEarlierPools(probe *protocol.ImportProbe, request *protocol.Request) error {
	var keys []string
	switch request.Operation {
	case protocol.OperationRelease:
		keys = []string{getReleaseKey(request.ID, request.ReleaseID), getReleaseKey(request.ID, GetReleaseID(request.ReleaseID, request.Pool))}
	case protocol.OperationExtend:
		keys = []string{getExtensionKey(request.ID, request.ReleaseID)}
	case protocol.OperationAmend:
		keys = []string{getAmendmentKey(request)}
	default:
	}
	for _, key := range keys {
		header, _, _, err := current.readRecord(key)
		if err != nil {
			return err
		}
		pools := header.listPools()
		// The first option of a sold-out choice can be an earlier use's pool, but each of its own results lists all options.
		lacksOption := probe.IsSoldOut && slices.ContainsFunc(probe.Pools, func(pool string) bool { return !slices.Contains(pools, pool) })
		if len(pools) > 0 && (pools[0] != current.record.GetFirstItem().Pool || lacksOption) && !slices.Contains(probe.EarlierPools, pools[0]) {
			probe.EarlierPools = append(probe.EarlierPools, pools...)
		}
	}
	return nil
}

// isCallSaved reports whether the record reflects a call that follows its decision.
func (current *importer) isCallSaved(call *protocol.ImportedCall) (found bool, err error) {
	switch request, record := &call.Request, &current.record; {
	case !current.found:
	case request.Operation == protocol.OperationConfirm:
		found = record.ConfirmedUnits > 0
	case request.Operation == protocol.OperationCancel:
		found = record.HasCancelResult
	case request.Operation == protocol.OperationRelease:
		_, found, err = current.GetRelease(current.id, current.getImportedReleaseID(request), record)
	case request.Operation == protocol.OperationExtend:
		var saved ExtensionRecord
		saved, _, err = current.GetExtension(current.id, request.ReleaseID, record)
		found = saved.Code == protocol.CodeOK
	case request.Operation == protocol.OperationAmend:
		_, found, err = current.GetAmendment(request, record)
	}
	return found, err
}

func (current *importer) findFirstExchange() error {
	for index := 0; current.imported.MayBeCompacted && index < len(current.imported.Calls); index++ {
		if call := &current.imported.Calls[index]; call.Request.Operation == protocol.OperationAmend && !current.areAllDeleted(call.Request.Cart.Items) {
			if isSaved, err := current.isCallSaved(call); err != nil {
				return err
			} else if isSaved {
				current.firstExchangeLine = min(cmp.Or(current.firstExchangeLine, call.LineNumber), call.LineNumber)
			}
		}
	}
	return nil
}

// predatesExchange reports whether call was made while the grant had only pools that are now deleted. The inherited record
// then reflects it, although cluster version 8 lets a compaction drop its result.
func (current *importer) predatesExchange(call *protocol.ImportedCall) bool {
	switch request, record := &call.Request, &current.record; {
	case call.LineNumber >= current.firstExchangeLine || !current.areAllDeleted(record.listRequestedItems()):
		return false
	case request.Operation == protocol.OperationRelease:
		index := record.findReleasedIndex(request)
		return index >= 0 && current.areAllDeleted([]protocol.Item{{Pool: record.Items[index].Pool}})
	case request.Operation == protocol.OperationAmend && call.ListReportedItems() == nil:
		return current.areAllDeleted(request.Cart.Items)
	default:
		return (request.Operation == protocol.OperationAmend || request.Operation == protocol.OperationExtend) && current.areAllDeleted(call.ListReportedItems())
	}
}

// areAllDeleted includes the ancestors, and reports false for no items.
func (current *importer) areAllDeleted(items []protocol.Item) bool {
	return len(items) > 0 && !slices.ContainsFunc(items, func(item protocol.Item) bool {
		return slices.ContainsFunc(append([]string{item.Pool}, current.getAncestors(item.Pool)...), func(pool string) bool { return !current.isPoolDeleted([]byte(pool)) })
	})
}
