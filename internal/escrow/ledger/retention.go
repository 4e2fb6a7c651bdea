package ledger

import (
	"bytes"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/base/failpoint"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// isObsolete reports whether a record has outlived all its pools. Reads apply this rule before compaction
// does, so no response depends on what a replica has compacted.
func isObsolete[Key string | []byte](key Key, header *recordHeader, body []byte, isDeleted func(pool []byte) bool) bool {
	if !header.isPresent {
		var record Record
		return isOutcomeKey(key) && len(body) > 0 && record.decode(header, body) == nil && !record.IsAdjustment && isDeleted([]byte(record.Pool))
	}
	if header.isPermanent {
		return false
	}
	for name := range header.rangePools() {
		if !isDeleted(name) {
			return false
		}
		if failpoint.IsEnabled("cart_dropped_with_its_first_pool") {
			break
		}
	}
	return len(header.pools) > 0
}

// isOutcomeKey reports whether key is an id. Every other key starts with a control character.
func isOutcomeKey[Key string | []byte](key Key) bool { return len(key) > 0 && key[0] >= ' ' }

// Retention tells the replicas of a shard which records they can drop.
type Retention struct{}

// GetGeneration returns the number of pools that the shard has freed.
func (Retention) GetGeneration(rows *rowtable.Table) uint64 {
	return readDeletionRow(rows).FreedGeneration
}

// NewFilter selects the records that have outlived their pools and the retention of their events.
func (Retention) NewFilter(rows *rowtable.Table) recordlog.Filter {
	return &recordFilter{freedPools: newFreedPools(rows)}
}

// ListFreedPools returns the pools whose freeing has raised the generation from fromGeneration to toGeneration.
func (Retention) ListFreedPools(rows *rowtable.Table, fromGeneration, toGeneration uint64) (names []string) {
	for key, value := range rows.RangeRows(poolRowPrefix) {
		name, isPoolRow := strings.CutPrefix(key, poolRowPrefix)
		if !isPoolRow {
			break
		}
		if row, _ := decodePoolRow(value); row.IsPurged && row.PurgeGeneration >= fromGeneration && row.PurgeGeneration <= toGeneration {
			names = append(names, name)
		}
	}
	return names
}

// NewPoolFilter is NewFilter for a copy of the records without rows. It takes all freed pools, in ascending order.
func (Retention) NewPoolFilter(freedNames []string) recordlog.Filter {
	return &recordFilter{freedPools: &freedPools{byName: map[string]knownPool{}, isPoolFreed: func(name string) bool {
		_, found := slices.BinarySearch(freedNames, name)
		return found
	}}}
}

type recordFilter struct {
	*freedPools
	// releasePrefix starts the release keys of the last obsolete grant without a header. Such a release names
	// no pool, but follows the record of its grant if it returned any units.
	releasePrefix []byte
}

// IsObsolete keeps every record that it cannot decode.
func (filter *recordFilter) IsObsolete(key, value []byte) bool {
	header, body, err := splitRecord(value)
	switch {
	case err != nil:
		return false
	case !isObsolete(key, &header, body, filter.isFreed):
		return !header.isPresent && filter.releasePrefix != nil && bytes.HasPrefix(key, filter.releasePrefix)
	case !header.isPresent:
		filter.releasePrefix = append(filter.releasePrefix[:0], getReleaseKey(string(key), "")...)
	}
	return true
}

func (filter *recordFilter) isFreed(pool []byte) bool {
	if failpoint.IsEnabled("compaction_drops_existing_pool") {
		return true
	}
	return filter.findPool(pool).isFreed
}

// TakeSummary returns one line for each pool for which a record was kept.
func (filter *recordFilter) TakeSummary() (summary []byte) {
	for name, pool := range filter.byName {
		if !pool.isFreed {
			summary = append(append(summary, name...), '\n')
		}
	}
	clear(filter.byName)
	return summary
}

func (filter *recordFilter) IsSummaryCurrent(summary []byte) bool {
	for line := range bytes.Lines(summary) {
		if filter.isPoolFreed(string(line[:len(line)-1])) {
			return false
		}
	}
	return true
}
