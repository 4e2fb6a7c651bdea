package ledger

import (
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// A hold's key has a marker and digits before its id: its deadline, so that the rows are in expiry order and need no index, and
// then a hash, which decides most comparisons within a millisecond. A digit has 7 bits, which keeps a cursor valid UTF-8.
// No id starts with a marker. journal/row-pages.md has the measurements.
const (
	orderedHoldPrefix = holdRowPrefix + "\x01"
	holdDigitCount    = 8
	digitBitCount     = 7
	// An indexed hold is one that an earlier release has written. Its value has its time, which expiryIndex ranks. The key
	// of format 6 has the low bits of the deadline, and that of earlier formats only the id.
	format6HoldPrefix   = holdRowPrefix + "\x00"
	format6DigitCount   = 6
	format6HashBitCount = 14
)

func makeHoldKey(prefix string, digitCount int, deadlineMillis int64, hashBitCount int, id string) string {
	number := uint64(deadlineMillis)<<hashBitCount | xxhash.Sum64String(id)>>(64-hashBitCount)
	var digits [holdDigitCount]byte
	for index := range digitCount {
		digits[digitCount-1-index] = byte(number>>(digitBitCount*index)) & (1<<digitBitCount - 1)
	}
	return prefix + string(digits[:digitCount]) + id
}

func makeHoldEntry(id string, record *Record) rowtable.Entry {
	if record.DeadlineMillis == 0 {
		return rowtable.Entry{Rank: record.ExpiresAtMillis, Key: holdRowPrefix + id}
	}
	return rowtable.Entry{Rank: record.DeadlineMillis, Key: makeHoldKey(orderedHoldPrefix, holdDigitCount, record.DeadlineMillis, digitBitCount, id)}
}

func makeFormat6HoldEntry(id string, record *Record) rowtable.Entry {
	return rowtable.Entry{Rank: record.DeadlineMillis, Key: makeHoldKey(format6HoldPrefix, format6DigitCount, record.DeadlineMillis, format6HashBitCount, id)}
}

func isOrderedHold(key string) bool {
	return len(key) > len(orderedHoldPrefix)+holdDigitCount && strings.HasPrefix(key, orderedHoldPrefix)
}

func decodeHoldDeadline(orderedKey string) (deadlineMillis int64) {
	for index := range holdDigitCount - 1 {
		deadlineMillis = deadlineMillis<<digitBitCount | int64(orderedKey[len(orderedHoldPrefix)+index])
	}
	return deadlineMillis
}

// getHoldID takes a hold's key without holdRowPrefix.
func getHoldID(suffix string) string {
	switch {
	case len(suffix) > holdDigitCount && suffix[:1] == orderedHoldPrefix[1:]:
		return suffix[1+holdDigitCount:]
	case len(suffix) > format6DigitCount && suffix[:1] == format6HoldPrefix[1:]:
		return suffix[1+format6DigitCount:]
	}
	return suffix
}

func appendHoldValue(buffer []byte, entry rowtable.Entry, firstPool string) []byte {
	if !isOrderedHold(entry.Key) {
		buffer = msgp.AppendInt64(buffer, entry.Rank)
	}
	return append(buffer, firstPool...)
}

// decodeHoldRow returns no pool for a row from before format 6.
func decodeHoldRow(key, value string) (timeMillis int64, firstPool []byte, err error) {
	if isOrderedHold(key) {
		return decodeHoldDeadline(key), msgp.UnsafeBytes(value), nil
	}
	return msgp.ReadInt64Bytes(msgp.UnsafeBytes(value))
}

// holdQueue orders the keys of holds by their times. It starts as a copy of the committed rows, and runs ahead of them.
type holdQueue struct {
	// keys also has the indexed holds as of the start, which are never changed there.
	keys              *rowtable.SortedMap
	indexed           rowtable.Index
	initialIndexCount int
	// earliestTime caches the result of findFirst, which every request needs, unless it is 0.
	earliestTime time.Duration
}

func loadHoldQueue(rows *rowtable.Table) holdQueue {
	indexed := rows.GetIndex(expiryIndex).Clone()
	return holdQueue{keys: rows.CloneKeys(holdRowPrefix[0]), indexed: indexed, initialIndexCount: indexed.CountEntries()}
}

func (queue *holdQueue) countEntries() int {
	return queue.keys.CountRows() - queue.initialIndexCount + queue.indexed.CountEntries()
}

func (queue *holdQueue) insertEntry(entry rowtable.Entry) {
	if queue.earliestTime = min(queue.earliestTime, getEntryTime(entry)); isOrderedHold(entry.Key) {
		queue.keys.Put(entry.Key, nil)
	} else {
		queue.indexed.Insert(entry)
	}
}

func (queue *holdQueue) deleteEntry(entry rowtable.Entry) {
	if getEntryTime(entry) <= queue.earliestTime {
		queue.earliestTime = 0
	}
	if isOrderedHold(entry.Key) {
		queue.keys.Delete(entry.Key)
	} else {
		queue.indexed.Delete(entry)
	}
}

// findFirst returns a key that is valid until the next change.
func (queue *holdQueue) findFirst() (entry rowtable.Entry, found bool) {
	entry, found = queue.indexed.GetFirst()
	if key, _ := queue.keys.GetFirstKey(orderedHoldPrefix); isOrderedHold(key) && (!found || decodeHoldDeadline(key) < entry.Rank) {
		return rowtable.Entry{Rank: decodeHoldDeadline(key), Key: key}, true
	}
	return entry, found
}

func (queue *holdQueue) getEarliestTime() time.Duration {
	if queue.earliestTime == 0 {
		queue.earliestTime = deadline.Never
		if entry, found := queue.findFirst(); found {
			queue.earliestTime = getEntryTime(entry)
		}
	}
	return queue.earliestTime
}

// popFirstKey requires an entry.
func (queue *holdQueue) popFirstKey() string {
	entry, _ := queue.findFirst()
	entry.Key = strings.Clone(entry.Key)
	queue.deleteEntry(entry)
	return entry.Key
}

func getEntryTime(entry rowtable.Entry) time.Duration {
	return time.Duration(entry.Rank) * time.Millisecond
}
