package allocator

import (
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

const (
	// maxRecordReads bounds the threads that wait for the disk on behalf of one shard.
	maxRecordReads = 32
	// Expiries stop at half of maxLoadingCalls, and clients get CodeOverloaded at all of it.
	maxLoadingCalls = 16384
)

// RecordCache is the page cache of a Log's committed records.
type RecordCache interface {
	// MayHaveRecord is false only if the key prefix+id has no record, committed or not. It builds no key, and reads no record.
	MayHaveRecord(prefix, id string) bool
	IsRecordCached(key string) bool
	// ReadRecordVersions brings records into the cache, and calls done on the event loop.
	ReadRecordVersions(keys []string, done func(map[string][]recordlog.Record, error))
}

// recordLoader keeps the event loop from waiting for the disk. A call whose record is not in the page cache waits
// here, in order of arrival for each id, until a background read has brought it in.
type recordLoader struct {
	*leader
	callsByID map[string][]*call
	callCount int
	// Each id of callsByID is queued, being read or loaded.
	queuedIDs, loadedIDs []string
	readCount            int
}

// deferCall reports whether it has taken over the call, which is then dispatched once the records of id are cached.
func (loader *recordLoader) deferCall(id string, current *call) bool {
	if id == "" || loader.Records == nil || (loader.callCount == 0 || loader.callsByID[id] == nil) && loader.areRecordsCached(id) {
		return false
	}
	if loader.callCount >= maxLoadingCalls && !current.isInternal {
		loader.calls.completeWithCode(current, protocol.CodeOverloaded)
		return true
	}
	failpoint.Count("call_waits_for_its_record")
	if loader.callsByID[id] == nil {
		loader.queuedIDs = append(loader.queuedIDs, id)
	}
	loader.callsByID[id] = append(loader.callsByID[id], new(*current))
	loader.callCount++
	loader.startReads()
	return true
}

func (loader *recordLoader) areRecordsCached(id string) bool {
	return (!loader.Records.MayHaveRecord("", id) || loader.Records.IsRecordCached(id)) &&
		(!loader.mayHaveRefusal(id) || loader.Records.IsRecordCached(ledger.GetRefusalMarkerKey(id)))
}

func (leader *leader) mayHaveRefusal(id string) bool {
	return leader.Records == nil || leader.Records.MayHaveRecord(ledger.GetRefusalMarkerKey(""), id)
}

func (loader *recordLoader) startReads() {
	for loader.readCount < maxRecordReads && len(loader.queuedIDs) > 0 {
		id := loader.queuedIDs[0]
		loader.queuedIDs = loader.queuedIDs[1:]
		loader.readCount++
		keys := []string{id, ledger.GetRefusalMarkerKey(id), ledger.GetRefusalKey(&loader.callsByID[id][0].request)}
		loader.Records.ReadRecordVersions(keys, func(map[string][]recordlog.Record, error) { // An error ends the term.
			loader.loadedIDs = append(loader.loadedIDs, id)
			loader.readCount--
		})
	}
}

// resumeCalls dispatches the calls whose records have been read.
func (loader *recordLoader) resumeCalls(dispatch func(*call)) {
	for len(loader.loadedIDs) > 0 && loader.outbox.hasRoom(maxClientBacklog) {
		id := loader.loadedIDs[0]
		calls := loader.callsByID[id]
		delete(loader.callsByID, id)
		loader.loadedIDs, loader.callCount = loader.loadedIDs[1:], loader.callCount-len(calls)
		for _, current := range calls {
			dispatch(current)
		}
	}
	loader.startReads()
}

// redirectCalls sends every waiting call to the next leader.
func (loader *recordLoader) redirectCalls() {
	for _, id := range slices.Sorted(maps.Keys(loader.callsByID)) {
		for _, current := range loader.callsByID[id] {
			if !current.isInternal {
				loader.Network.Respond(loader.shard, current.caller, nil)
			}
		}
	}
	clear(loader.callsByID)
	loader.queuedIDs, loader.callCount = nil, 0
}
