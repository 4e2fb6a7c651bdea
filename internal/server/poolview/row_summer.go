package poolview

import (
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
	// parts is indexed by row.
	parts   [][]rowPart
	details map[partKey]*protocol.PoolDetails
	// sourceRows has the rows in which a source has a part, by its index. A shard's failure thus costs no scan of all rows.
	sourceRows map[int][]int32
	// sum is a buffer.
	sum protocol.PoolFigures
}

func newRowSummer(table *Table, sumsSites bool) *rowSummer {
	return &rowSummer{table: table, sumsSites: sumsSites, indexes: map[string]int32{}, sourceRows: map[int][]int32{}, details: map[partKey]*protocol.PoolDetails{}}
}

func (summer *rowSummer) findOrAddRow(name []byte) int32 {
	index, isFound := summer.indexes[string(name)]
	if !isFound {
		pool := string(name)
		index, summer.parts = summer.table.rows.addRow(pool), append(summer.parts, nil)
		if summer.indexes[pool] = index; summer.sumsSites {
			summer.parts[index] = make([]rowPart, 0, len(summer.table.sources))
		}
	}
	return index
}

func (summer *rowSummer) findOrAddPart(index int32, from *source) *rowPart {
	parts := summer.parts[index]
	for partIndex := range parts {
		if int(parts[partIndex].sourceIndex) == from.index {
			return &parts[partIndex]
		}
	}
	summer.parts[index], summer.sourceRows[from.index] = append(parts, rowPart{sourceIndex: uint16(from.index)}), append(summer.sourceRows[from.index], index)
	return &summer.parts[index][len(parts)]
}

func (summer *rowSummer) putFigures(from *source, index int32, figures *protocol.PoolFigures, hasSettings bool) {
	part := summer.findOrAddPart(index, from)
	part.allocated, part.held, part.free, part.attemptRate, part.flags = figures.Allocated, figures.Held, figures.Free, figures.AttemptRate, figures.Flags
	part.snapshotCount = from.snapshotCount
	summer.updateSum(index, hasSettings && summer.setSettings(index, part, figures))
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
	for _, index := range summer.sourceRows[from.index] {
		if summer.findOrAddPart(index, from).snapshotCount != from.snapshotCount {
			summer.putFigures(from, index, &protocol.PoolFigures{}, true)
		}
	}
}

func (summer *rowSummer) handleFailureChange(from *source) {
	for _, index := range summer.sourceRows[from.index] {
		// Readers omit the free units of a stale site.
		if !summer.sumsSites || summer.findOrAddPart(index, from).attemptRate > 0 {
			summer.updateSum(index, false)
		}
	}
}

// updateSum keeps the last figures of a failing shard as the best estimate, except for its free units and its attempt rate.
func (summer *rowSummer) updateSum(index int32, sumsSettings bool) {
	sum, parts := &summer.sum, summer.parts[index]
	*sum = protocol.PoolFigures{FreeBySite: sum.FreeBySite[:0]}
	for partIndex := range parts {
		part := &parts[partIndex]
		sum.Allocated, sum.Held, sum.Flags = sum.Allocated+part.allocated, sum.Held+part.held, sum.Flags|part.flags
		isFailing := summer.table.sources[part.sourceIndex].isFailing
		if !isFailing {
			sum.AttemptRate += part.attemptRate
		}
		if summer.sumsSites {
			for len(sum.FreeBySite) <= int(part.sourceIndex) {
				sum.FreeBySite = append(sum.FreeBySite, 0)
			}
			sum.Free, sum.FreeBySite[part.sourceIndex] = sum.Free+part.free, part.free
		} else if !isFailing {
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
