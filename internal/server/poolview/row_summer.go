package poolview

import (
	"math/bits"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// rowPart is one source's part of a row. It has no pointers, because an aggregator has millions, and the garbage
// collector's work on them would delay the grants of its node.
type rowPart struct {
	limit, allocated, held, free, knownLimit int64
	knownLimitVersion                        uint64
	attemptRate                              float32
	// snapshotCount is that of the source when it sent the figures.
	snapshotCount uint32
	sourceIndex   uint16
	flags         protocol.PoolFlags
	hasDetails    bool
}

type partKey struct{ rowIndex, sourceIndex int32 }

// rowSummer is the rowWriter of a table whose sources are the shards of a site, or else all sites.
type rowSummer struct {
	table     *Table
	sumsSites bool
	indexes   map[string]int32
	// parts is indexed by row, and with sumsSites then by site.
	parts   [][]rowPart
	details map[partKey]*protocol.PoolDetails
	// staleSums is the bit set of the rows whose parts have changed since finishChanges.
	staleSums []uint64
	// sum is a buffer.
	sum protocol.PoolFigures
}

func newRowSummer(table *Table, sumsSites bool) *rowSummer {
	return &rowSummer{table: table, sumsSites: sumsSites, indexes: map[string]int32{}, details: map[partKey]*protocol.PoolDetails{}}
}

func (summer *rowSummer) findOrAddRow(name []byte) int32 {
	index, isFound := summer.indexes[string(name)]
	if !isFound {
		pool := string(name)
		index, summer.parts = summer.table.rows.addRow(pool), append(summer.parts, nil)
		if index%64 == 0 {
			summer.staleSums = append(summer.staleSums, 0)
		}
		if summer.indexes[pool] = index; summer.sumsSites {
			summer.parts[index] = make([]rowPart, 0, len(summer.table.sources))
		}
	}
	return index
}

// findPart returns nil if the source has never sent the pool.
func (summer *rowSummer) findPart(index int32, from *source) *rowPart {
	parts := summer.parts[index]
	for partIndex := range parts {
		if int(parts[partIndex].sourceIndex) == from.index {
			return &parts[partIndex]
		}
	}
	return nil
}

func (summer *rowSummer) findOrAddPart(index int32, from *source) *rowPart {
	parts := &summer.parts[index]
	if summer.sumsSites {
		for len(*parts) <= from.index {
			*parts = append(*parts, rowPart{sourceIndex: uint16(len(*parts))})
		}
		return &(*parts)[from.index]
	}
	if part := summer.findPart(index, from); part != nil {
		return part
	}
	*parts = append(*parts, rowPart{sourceIndex: uint16(from.index)})
	return &(*parts)[len(*parts)-1]
}

func (summer *rowSummer) putFigures(from *source, index int32, figures *protocol.PoolFigures, hasSettings bool) {
	part := summer.findOrAddPart(index, from)
	part.allocated, part.held, part.free, part.attemptRate, part.flags = figures.Allocated, figures.Held, figures.Free, figures.AttemptRate, figures.Flags
	if part.snapshotCount = from.snapshotCount; hasSettings && summer.setSettings(index, part, figures) {
		summer.updateSum(index, true)
	} else {
		summer.staleSums[index/64] |= 1 << (index % 64)
	}
}

// finishChanges sums in the order of the rows, because that of a source costs several cache misses for each.
func (summer *rowSummer) finishChanges() {
	for wordIndex, word := range summer.staleSums {
		for ; word != 0; word &= word - 1 {
			summer.updateSum(int32(wordIndex*64+bits.TrailingZeros64(word)), false)
		}
	}
	clear(summer.staleSums)
}

func (summer *rowSummer) setSettings(index int32, part *rowPart, figures *protocol.PoolFigures) (hasChanged bool) {
	if stored := summer.getSettings(index, part); stored.HasEqualSettings(figures) {
		return false
	}
	if key := (partKey{index, int32(part.sourceIndex)}); figures.Details != nil {
		summer.details[key] = figures.Details
	} else if part.hasDetails {
		delete(summer.details, key)
	}
	part.limit, part.knownLimit, part.knownLimitVersion, part.hasDetails = figures.Limit, figures.KnownLimit, figures.KnownLimitVersion, figures.Details != nil
	return true
}

func (summer *rowSummer) getSettings(index int32, part *rowPart) protocol.PoolFigures {
	settings := protocol.PoolFigures{Limit: part.limit, KnownLimit: part.knownLimit, KnownLimitVersion: part.knownLimitVersion}
	if part.hasDetails {
		settings.Details = summer.details[partKey{index, int32(part.sourceIndex)}]
	}
	return settings
}

func (summer *rowSummer) finishSnapshot(from *source) {
	for index := range int32(len(summer.parts)) {
		if part := summer.findPart(index, from); part != nil && part.snapshotCount != from.snapshotCount {
			summer.putFigures(from, index, &protocol.PoolFigures{}, true)
		}
	}
}

func (summer *rowSummer) handleFailureChange(from *source) {
	if summer.sumsSites { // Readers omit the free units of a stale site.
		return
	}
	for index := range int32(len(summer.parts)) {
		if summer.findPart(index, from) != nil {
			summer.updateSum(index, false)
		}
	}
}

// updateSum keeps the last figures of a failing shard as the best estimate, except for its free units.
func (summer *rowSummer) updateSum(index int32, sumsSettings bool) {
	sum, parts := &summer.sum, summer.parts[index]
	*sum = protocol.PoolFigures{FreeBySite: sum.FreeBySite[:0]}
	for partIndex := range parts {
		part := &parts[partIndex]
		sum.Allocated, sum.Held, sum.AttemptRate, sum.Flags = sum.Allocated+part.allocated, sum.Held+part.held, sum.AttemptRate+part.attemptRate, sum.Flags|part.flags
		if summer.sumsSites {
			for len(sum.FreeBySite) <= int(part.sourceIndex) {
				sum.FreeBySite = append(sum.FreeBySite, 0)
			}
			sum.Free, sum.FreeBySite[part.sourceIndex] = sum.Free+part.free, part.free
		} else if !summer.table.sources[part.sourceIndex].isFailing {
			sum.Free += part.free
		}
		if sumsSettings {
			addSettings(sum, summer.getSettings(index, part))
		}
	}
	summer.table.rows.setFigures(index, sum, sumsSettings)
}

// addSettings is addCounters without its copies, which only the rare details need.
func addSettings(sum *protocol.PoolFigures, part protocol.PoolFigures) {
	if sum.Details != nil || part.Details != nil {
		merged := protocol.MakePoolFigures(new(addCounters(sum.GetCounters(), part.GetCounters())), false)
		sum.CopySettings(&merged)
		return
	}
	sum.Limit += part.Limit
	known := protocol.KnownLimit{Version: sum.KnownLimitVersion, Limit: sum.KnownLimit}
	if known.IsReplacedBy(&protocol.KnownLimit{Version: part.KnownLimitVersion, Limit: part.KnownLimit}) {
		sum.KnownLimitVersion, sum.KnownLimit = part.KnownLimitVersion, part.KnownLimit
	}
}
