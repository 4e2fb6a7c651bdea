package poolview

import (
	"reflect"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/escrowd/escrowd/internal/base/changelog"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

type row = changelog.Item[protocol.PoolFigures]

// rowSet holds a table's rows by name and by last change. It never removes one, as shards never remove a tombstone.
type rowSet struct {
	byName btree.Map[string, *row]
	log    changelog.Log[protocol.PoolFigures]
}

func (rows *rowSet) findOrAddRow(name string) *row {
	found, isFound := rows.byName.Get(name)
	if !isFound {
		found = &row{Value: protocol.PoolFigures{Pool: strings.Clone(name)}}
		rows.byName.Set(found.Value.Pool, found)
	}
	return found
}

func (rows *rowSet) setFigures(changed *row, figures protocol.PoolFigures) {
	figures.Pool = changed.Value.Pool
	changed.Value = figures
	rows.log.RecordChange(changed)
}

// rowWriter derives the rows of a table from those of its sources.
type rowWriter interface {
	putFigures(from *source, figures *protocol.PoolFigures)
	// startSnapshot and finishSnapshot enclose a source's snapshot. The second drops the figures that it did not have.
	startSnapshot(from *source)
	finishSnapshot(from *source)
	// handleFailureChange follows each change of from.isFailing.
	handleFailureChange(from *source)
}

// rowCopier is the rowWriter of a table with one source.
type rowCopier struct {
	rows            *rowSet
	snapshotVersion uint64
}

func (copier *rowCopier) putFigures(_ *source, figures *protocol.PoolFigures) {
	copier.rows.setFigures(copier.rows.findOrAddRow(figures.Pool), *figures)
}

func (copier *rowCopier) startSnapshot(*source) {
	copier.snapshotVersion = copier.rows.log.GetVersion()
}

func (copier *rowCopier) finishSnapshot(*source) {
	for _, copied := range copier.rows.byName.Scan {
		if copied.GetVersion() <= copier.snapshotVersion {
			copier.rows.setFigures(copied, protocol.PoolFigures{})
		}
	}
}

func (*rowCopier) handleFailureChange(*source) {}

// rowPart is one source's part of a row.
type rowPart struct {
	protocol.PoolFigures
	source *source
	// snapshotCount is that of source when it sent the figures.
	snapshotCount int
}

// rowSummer is the rowWriter of a table whose sources are the shards of a site, or else all sites.
type rowSummer struct {
	rows      *rowSet
	sumsSites bool
	parts     map[*row][]rowPart
}

func (summer *rowSummer) putFigures(from *source, figures *protocol.PoolFigures) {
	sum := summer.rows.findOrAddRow(figures.Pool)
	parts, part := summer.parts[sum], rowPart{*figures, from, from.snapshotCount}
	part.Pool = sum.Value.Pool
	if index := findPart(parts, from); index >= 0 {
		parts[index] = part
	} else {
		parts = slices.Concat(parts, []rowPart{part}) // append would leave up to half of the memory unused.
		summer.parts[sum] = parts
	}
	summer.updateSum(sum, parts)
}

func findPart(parts []rowPart, from *source) int {
	return slices.IndexFunc(parts, func(part rowPart) bool { return part.source == from })
}

func (*rowSummer) startSnapshot(*source) {}

func (summer *rowSummer) finishSnapshot(from *source) {
	for sum, parts := range summer.parts {
		if index := findPart(parts, from); index >= 0 && parts[index].snapshotCount != from.snapshotCount {
			summer.parts[sum] = slices.Delete(parts, index, index+1)
			summer.updateSum(sum, summer.parts[sum])
		}
	}
}

func (summer *rowSummer) handleFailureChange(from *source) {
	if summer.sumsSites { // Readers omit the free units of a stale site.
		return
	}
	for sum, parts := range summer.parts {
		if findPart(parts, from) >= 0 {
			summer.updateSum(sum, parts)
		}
	}
}

// updateSum keeps the last figures of a failing shard as the best estimate, except for its free units.
func (summer *rowSummer) updateSum(sum *row, parts []rowPart) {
	var counters protocol.PoolCounters
	var freeBySite []int64
	var flags protocol.PoolFlags
	for index := range parts {
		part := &parts[index]
		counters, flags = addCounters(counters, part.GetCounters()), flags|part.Flags
		if summer.sumsSites {
			freeBySite = append(freeBySite, make([]int64, max(part.source.index+1-len(freeBySite), 0))...)
			freeBySite[part.source.index] = part.Free
		} else if part.source.isFailing {
			counters.Free -= part.Free
		}
	}
	figures := protocol.MakePoolFigures(&counters, false)
	figures.Flags, figures.FreeBySite = flags, freeBySite
	if !reflect.DeepEqual(&figures, &sum.Value) { // A source's snapshot thus reaches no follower of this table.
		summer.rows.setFigures(sum, figures)
	}
}
