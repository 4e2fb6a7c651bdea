package poolview

import (
	"github.com/tidwall/btree"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const (
	rowsPerChunk = 256
	// maxPageBytes bounds the rows of a page of changes, but for its last one.
	maxPageBytes = 1 << 20
	// usualRowSize is that of a row with the counters of five sites.
	usualRowSize = 14
)

type row struct {
	figures protocol.PoolFigures
	// version is that of the last change, and settingsVersion that of the last one that needs a full row.
	version, settingsVersion uint64
}

type rowChunk struct {
	// version is the highest of the rows.
	version uint64
	rows    [rowsPerChunk]row
}

// rowSet holds a table's rows. It never removes one, as shards never remove a tombstone. Pages have them in the order of
// their indexes, so a table and its copies all access their memory in sequence.
type rowSet struct {
	// indexes is empty in a table of sums, which serves only changes.
	indexes  btree.Map[string, int32]
	chunks   []*rowChunk
	rowCount int
	version  uint64
}

func (rows *rowSet) getRow(index int32) *row {
	return &rows.chunks[index/rowsPerChunk].rows[index%rowsPerChunk]
}

func (rows *rowSet) addRow(name string) (index int32) {
	if rows.rowCount%rowsPerChunk == 0 {
		rows.chunks = append(rows.chunks, &rowChunk{})
	}
	index = int32(rows.rowCount)
	rows.rowCount++
	rows.getRow(index).figures.Pool = name
	rows.recordChange(index, true)
	return index
}

// setFigures sets the counters, and with hasSettings the settings. Equal figures are no change, so a source's snapshot
// reaches no follower of this table.
func (rows *rowSet) setFigures(index int32, figures *protocol.PoolFigures, hasSettings bool) {
	stored := &rows.getRow(index).figures
	if hasSettings = hasSettings && !stored.HasEqualSettings(figures); hasSettings {
		stored.CopySettings(figures)
	} else if stored.HasEqualCounters(figures) {
		return
	}
	stored.CopyCounters(figures)
	rows.recordChange(index, hasSettings)
}

func (rows *rowSet) recordChange(index int32, changesSettings bool) {
	rows.version++
	changed := rows.getRow(index)
	changed.version, rows.chunks[index/rowsPerChunk].version = rows.version, rows.version
	if changesSettings {
		changed.settingsVersion = rows.version
	}
}

// addChanges continues the pass of page.Next over the rows, or starts one.
func (rows *rowSet) addChanges(page *protocol.ChangePage) {
	next, previousIndex := &page.Next, 0
	if next.NextIndex == 0 {
		next.BaseVersion, next.Version = next.Version, rows.version
	}
	page.Rows = make([]byte, 0, min(min(rows.version-next.BaseVersion, uint64(rows.rowCount))*usualRowSize, maxPageBytes*65/64)) // The last row exceeds the limit.
	for index := int(next.NextIndex); index < rows.rowCount; index++ {
		chunk := rows.chunks[index/rowsPerChunk]
		if chunk.version <= next.BaseVersion {
			index |= rowsPerChunk - 1
		} else if changed := &chunk.rows[index%rowsPerChunk]; changed.version > next.BaseVersion {
			if len(page.Rows) >= maxPageBytes {
				page.HasMore, next.NextIndex = true, uint32(index)
				return
			}
			page.AppendRow(index-previousIndex, changed.settingsVersion > next.BaseVersion, &changed.figures)
			previousIndex = index
		}
	}
	next.BaseVersion, next.NextIndex = 0, 0
}

// rowWriter derives the rows of a table from those of its sources.
type rowWriter interface {
	findOrAddRow(name []byte) (index int32)
	putFigures(from *source, index int32, figures *protocol.PoolFigures, hasSettings bool)
	// finishSnapshot drops the figures that the source's last snapshot did not have.
	finishSnapshot(from *source)
	// handleFailureChange follows each change of from.isFailing.
	handleFailureChange(from *source)
}

// rowCopier is the rowWriter of a table with one source.
type rowCopier struct {
	rows *rowSet
	// snapshotCounts has, by row, that of the source when it sent the row.
	snapshotCounts []uint32
}

func (copier *rowCopier) findOrAddRow(name []byte) int32 {
	pool := string(name)
	index, isFound := copier.rows.indexes.Get(pool)
	if !isFound {
		index, copier.snapshotCounts = copier.rows.addRow(pool), append(copier.snapshotCounts, 0)
		copier.rows.indexes.Set(pool, index)
	}
	return index
}

func (copier *rowCopier) putFigures(from *source, index int32, figures *protocol.PoolFigures, hasSettings bool) {
	copier.snapshotCounts[index] = from.snapshotCount
	copier.rows.setFigures(index, figures, hasSettings)
}

func (copier *rowCopier) finishSnapshot(from *source) {
	for index, snapshotCount := range copier.snapshotCounts {
		if snapshotCount != from.snapshotCount {
			copier.rows.setFigures(int32(index), &protocol.PoolFigures{}, true)
		}
	}
}

func (*rowCopier) handleFailureChange(*source) {}
