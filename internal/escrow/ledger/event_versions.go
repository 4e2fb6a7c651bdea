package ledger

import (
	"bytes"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// versionScanBytes is the part of the record log that one step of a search for versions reads.
const versionScanBytes = 8 << 20

// RecordReader has the methods of a recordlog.Store that read committed records off the event loop.
type RecordReader struct {
	ReadVersions func(keys []string, done func(versions map[string][]recordlog.Record, err error))
	Scan         func(offset int64, size int, visit func(recordlog.Record) bool, done func(endOffset int64, err error))
}

// ReadVersions gets the versions that BuildPage needs. The index keeps only the latest of an id, so those of a deleted
// pool's grant can have made way for the id's next grant. They are then searched in the log.
func (c *EventCollector) ReadVersions(reader RecordReader, done func(versions map[string][]recordlog.Record, err error)) {
	if len(c.lookupKeys) == 0 {
		done(nil, nil)
		return
	}
	reader.ReadVersions(c.lookupKeys, func(versions map[string][]recordlog.Record, err error) {
		search := versionSearch{reader: reader, versions: versions, ids: map[string]bool{}, done: done}
		for _, index := range c.incompleteIndexes {
			if event := &c.events[index]; search.ids[event.GrantID] || err == nil && lacksVersion(event, versions[event.GrantID]) {
				search.ids[event.GrantID], search.endOffset = true, GetEventOffset(event.Position)
			}
		}
		for id := range search.ids {
			delete(versions, id)
		}
		search.scanFrom(0, err)
	})
}

// lacksVersion reports whether the index has dropped every version from which BuildPage could describe event.
func lacksVersion(event *protocol.Event, versions []recordlog.Record) bool {
	if len(versions) == 0 || versions[len(versions)-1].Offset < GetEventOffset(event.Position) {
		return false
	}
	if event.PoolSuffixLength == unknownSuffixLength {
		_, found := findPoolSuffixLength(event, versions)
		return !found
	}
	oldest, _ := decodeVersion(versions[len(versions)-1]) // completeEvent reports a malformed one.
	return event.Type != protocol.EventReleased || !oldest.PredatesHeaders
}

// findPoolSuffixLength uses the version of the cart before event, or else the oldest, which spares a search of the log.
// If that lacks the event's pool, the result hides event from every token with a pool prefix.
func findPoolSuffixLength(event *protocol.Event, versions []recordlog.Record) (length int, found bool) {
	for index, version := range versions {
		if version.Offset < GetEventOffset(event.Position) || index == len(versions)-1 {
			if cart, err := decodeVersion(version); err == nil && cart.findItemIndex(event.Pool) >= 0 {
				return cart.getPoolSuffixLength(event.Pool), true
			}
			break
		}
	}
	return len(event.Pool), false
}

// versionSearch adds the versions of ids that precede endOffset.
type versionSearch struct {
	reader    RecordReader
	versions  map[string][]recordlog.Record
	ids       map[string]bool
	endOffset int64
	done      func(versions map[string][]recordlog.Record, err error)
}

func (search *versionSearch) scanFrom(offset int64, err error) {
	if err == nil && offset < search.endOffset {
		search.reader.Scan(offset, versionScanBytes, search.addRecord, search.scanFrom)
		return
	}
	for id := range search.ids {
		slices.Reverse(search.versions[id])
	}
	search.done(search.versions, err)
}

func (search *versionSearch) addRecord(stored recordlog.Record) bool {
	if search.ids[string(stored.Key)] {
		stored.Key, stored.Value = bytes.Clone(stored.Key), bytes.Clone(stored.Value)
		search.versions[string(stored.Key)] = append(search.versions[string(stored.Key)], stored)
	}
	return stored.EndOffset < search.endOffset
}
