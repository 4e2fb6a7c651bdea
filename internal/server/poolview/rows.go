package poolview

import (
	"strings"

	"github.com/tidwall/btree"

	"github.com/escrowd/escrowd/internal/base/changelog"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

type row = changelog.Item[protocol.PoolFigures]

// rowSet holds a table's rows. It never removes one, as shards never remove a tombstone.
type rowSet struct {
	// byName is empty in an aggregator's tables, which serve only changes.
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
