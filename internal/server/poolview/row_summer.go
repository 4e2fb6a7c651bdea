package poolview

import (
	"reflect"
	"slices"
	"strings"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

// partsPerChunk makes a chunk 64 KiB.
const partsPerChunk = 1024

// rowPart is one source's part of a row. It has no pointers, because an aggregator has millions, and the garbage
// collector's work on them would delay the grants of its node.
type rowPart struct {
	limit, allocated, held, free, knownLimit int64
	knownLimitVersion                        uint64
	attemptRate                              float32
	// nextID is that of the row's next part, or 0.
	nextID partID
	// snapshotCount is that of the source when it sent the figures.
	snapshotCount uint32
	sourceIndex   uint16
	flags         protocol.PoolFlags
	hasDetails    bool
}

// partID counts from 1.
type partID uint32

type sumRow struct {
	row
	firstID partID
}

// rowSummer is the rowWriter of a table whose sources are the shards of a site, or else all sites.
type rowSummer struct {
	table     *Table
	sumsSites bool
	sums      map[string]*sumRow
	chunks    []*[partsPerChunk]rowPart
	lastID    partID
	details   map[partID]*protocol.PoolDetails
	// freeBySite is a buffer.
	freeBySite []int64
}

func newRowSummer(table *Table, sumsSites bool) *rowSummer {
	return &rowSummer{table: table, sumsSites: sumsSites, sums: map[string]*sumRow{}, details: map[partID]*protocol.PoolDetails{}}
}

func (summer *rowSummer) getPart(id partID) *rowPart {
	return &summer.chunks[id/partsPerChunk][id%partsPerChunk]
}

// findPart returns 0 if the source has never sent the pool.
func (summer *rowSummer) findPart(sum *sumRow, from *source) partID {
	id := sum.firstID
	for id != 0 && int(summer.getPart(id).sourceIndex) != from.index {
		id = summer.getPart(id).nextID
	}
	return id
}

func (summer *rowSummer) putFigures(from *source, figures *protocol.PoolFigures) {
	sum := summer.sums[figures.Pool]
	if sum == nil {
		sum = &sumRow{row: row{Value: protocol.PoolFigures{Pool: strings.Clone(figures.Pool)}}}
		summer.sums[sum.Value.Pool] = sum
	}
	id := summer.findPart(sum, from)
	if id == 0 {
		if summer.lastID++; int(summer.lastID/partsPerChunk) == len(summer.chunks) {
			summer.chunks = append(summer.chunks, new([partsPerChunk]rowPart))
		}
		id = summer.lastID
		summer.getPart(id).nextID, sum.firstID = sum.firstID, id
	}
	summer.setPart(id, from, figures)
	summer.updateSum(sum)
}

func (summer *rowSummer) setPart(id partID, from *source, figures *protocol.PoolFigures) {
	part := summer.getPart(id)
	if figures.Details != nil {
		summer.details[id] = figures.Details
	} else if part.hasDetails {
		delete(summer.details, id)
	}
	*part = rowPart{
		limit: figures.Limit, allocated: figures.Allocated, held: figures.Held, free: figures.Free, knownLimit: figures.KnownLimit,
		knownLimitVersion: figures.KnownLimitVersion, attemptRate: figures.AttemptRate, flags: figures.Flags, hasDetails: figures.Details != nil,
		nextID: part.nextID, snapshotCount: uint32(from.snapshotCount), sourceIndex: uint16(from.index),
	}
}

func (summer *rowSummer) getFigures(id partID) protocol.PoolFigures {
	part := summer.getPart(id)
	figures := protocol.PoolFigures{
		Limit: part.limit, Allocated: part.allocated, Held: part.held, Free: part.free, KnownLimit: part.knownLimit,
		KnownLimitVersion: part.knownLimitVersion, AttemptRate: part.attemptRate, Flags: part.flags,
	}
	if part.hasDetails {
		figures.Details = summer.details[id]
	}
	return figures
}

func (*rowSummer) startSnapshot(*source) {}

func (summer *rowSummer) finishSnapshot(from *source) {
	for _, sum := range summer.sums {
		if id := summer.findPart(sum, from); id != 0 && summer.getPart(id).snapshotCount != uint32(from.snapshotCount) {
			summer.setPart(id, from, &protocol.PoolFigures{})
			summer.updateSum(sum)
		}
	}
}

func (summer *rowSummer) handleFailureChange(from *source) {
	if summer.sumsSites { // Readers omit the free units of a stale site.
		return
	}
	for _, sum := range summer.sums {
		if summer.findPart(sum, from) != 0 {
			summer.updateSum(sum)
		}
	}
}

// updateSum keeps the last figures of a failing shard as the best estimate, except for its free units.
func (summer *rowSummer) updateSum(sum *sumRow) {
	var total protocol.PoolFigures
	freeBySite := summer.freeBySite[:0]
	for id := sum.firstID; id != 0; id = summer.getPart(id).nextID {
		part, sourceIndex := summer.getFigures(id), int(summer.getPart(id).sourceIndex)
		if summer.sumsSites {
			freeBySite = append(freeBySite, make([]int64, max(sourceIndex+1-len(freeBySite), 0))...)
			freeBySite[sourceIndex] = part.Free
		} else if summer.table.sources[sourceIndex].isFailing {
			part.Free = 0
		}
		addFigures(&total, &part)
	}
	summer.freeBySite = freeBySite
	if !slices.Equal(freeBySite, sum.Value.FreeBySite) {
		total.FreeBySite = slices.Clone(freeBySite)
	} else if total.FreeBySite = sum.Value.FreeBySite; hasEqualTotals(&total, &sum.Value) {
		return // A source's snapshot thus reaches no follower of this table.
	}
	summer.table.rows.setFigures(&sum.row, total)
}

// addFigures is addCounters without its copies, which only the rare details need.
func addFigures(sum, part *protocol.PoolFigures) {
	if flags := sum.Flags | part.Flags; sum.Details != nil || part.Details != nil {
		*sum = protocol.MakePoolFigures(new(addCounters(sum.GetCounters(), part.GetCounters())), false)
		sum.Flags = flags
		return
	}
	sum.Limit, sum.Allocated, sum.Held, sum.Free = sum.Limit+part.Limit, sum.Allocated+part.Allocated, sum.Held+part.Held, sum.Free+part.Free
	sum.AttemptRate, sum.Flags = sum.AttemptRate+part.AttemptRate, sum.Flags|part.Flags
	known := protocol.KnownLimit{Version: sum.KnownLimitVersion, Limit: sum.KnownLimit}
	if known.IsReplacedBy(&protocol.KnownLimit{Version: part.KnownLimitVersion, Limit: part.KnownLimit}) {
		sum.KnownLimitVersion, sum.KnownLimit = part.KnownLimitVersion, part.KnownLimit
	}
}

// hasEqualTotals ignores Pool and FreeBySite.
func hasEqualTotals(left, right *protocol.PoolFigures) bool {
	return left.Limit == right.Limit && left.Allocated == right.Allocated && left.Held == right.Held && left.Free == right.Free &&
		left.KnownLimit == right.KnownLimit && left.KnownLimitVersion == right.KnownLimitVersion && left.AttemptRate == right.AttemptRate &&
		left.Flags == right.Flags && (left.Details == right.Details || reflect.DeepEqual(left.Details, right.Details))
}
