package poolview

import (
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestSumOmitsAttemptRateOfFailingSource(t *testing.T) {
	for _, sumsSites := range []bool{false, true} {
		table, summer := newSummedTable(2, sumsSites)
		rowIndex := summer.findOrAddRow([]byte("show"))
		summer.putFigures(table.sources[0], rowIndex, &protocol.PoolFigures{AttemptRate: 500}, true)
		summer.putFigures(table.sources[1], rowIndex, &protocol.PoolFigures{AttemptRate: 3}, true)
		for _, step := range []struct {
			isFailing    bool
			expectedRate float32
		}{{true, 3}, {false, 503}} {
			table.setLoaded(table.sources[0], step.isFailing)
			if rate := table.rows.getRow(rowIndex).figures.AttemptRate; rate != step.expectedRate {
				t.Errorf("sumsSites=%t step=%+v: got rate=%v", sumsSites, step, rate)
			}
		}
	}
}
