package poolview

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func newSummedTable(sourceCount int, sumsSites bool) (*Table, *rowSummer) {
	table := newTable(sitePolicy)
	for index := range sourceCount {
		table.sources = append(table.sources, &source{index: index})
	}
	summer := newRowSummer(table, sumsSites)
	table.writer = summer
	return table, summer
}

func drawFigures(random *rand.Rand, pool string) protocol.PoolFigures {
	counters := protocol.PoolCounters{
		Pool: pool, Limit: random.Int64N(2), Allocated: random.Int64N(2), Held: random.Int64N(2), Free: random.Int64N(2), AttemptRate: float32(random.IntN(2)),
		KnownLimit: protocol.KnownLimit{Version: random.Uint64N(2), Limit: random.Int64N(2)}, Deleted: random.IntN(9) == 0, HasRecentCredit: random.IntN(9) == 0,
	}
	if random.IntN(4) == 0 {
		counters.Quarantined, counters.Sale.OpensAtMillis = random.Int64N(2), random.Int64N(2)
	}
	return protocol.MakePoolFigures(&counters, random.IntN(9) == 0)
}

// The values are few, so that a sum often changes in one field only, or in none.
func TestSumsMatchAddCountersAndChangeOnlyWithTheirFigures(t *testing.T) {
	for _, sumsSites := range []bool{false, true} {
		const sourceCount = 3
		random, parts := rand.New(rand.NewPCG(1, 2)), map[string][sourceCount]protocol.PoolFigures{}
		table, summer := newSummedTable(sourceCount, sumsSites)
		previous := map[string]protocol.PoolFigures{}
		for range 40_000 {
			pool, sourceIndex := fmt.Sprint(random.IntN(4*rowsPerChunk)), random.IntN(sourceCount)
			figures, version := parts[pool], table.rows.version
			figures[sourceIndex] = drawFigures(random, pool)
			parts[pool] = figures
			rowIndex := summer.findOrAddRow([]byte(pool))
			summer.putFigures(table.sources[sourceIndex], rowIndex, &figures[sourceIndex], true)
			var counters protocol.PoolCounters
			var flags protocol.PoolFlags
			var freeBySite []int64
			for index, part := range figures {
				counters, flags = addCounters(counters, part.GetCounters()), flags|part.Flags
				if sumsSites && slices.ContainsFunc(figures[index:], func(later protocol.PoolFigures) bool { return later.Pool != "" }) {
					freeBySite = append(freeBySite, part.Free)
				}
			}
			expected := protocol.MakePoolFigures(&counters, false)
			expected.Flags, expected.FreeBySite = flags, freeBySite
			hasChanged := table.rows.version > version
			if sum := table.rows.getRow(rowIndex).figures; !reflect.DeepEqual(sum, expected) || hasChanged == reflect.DeepEqual(previous[pool], expected) {
				t.Fatalf("got sum=%+v with hasChanged=%t, expected %+v after %+v", sum, hasChanged, expected, previous[pool])
			}
			previous[pool] = expected
		}
	}
}

// BenchmarkChangedRow reports the CPU time of one changed row in each step from a shard to a node's table. A page of a table has
// half of 130,000 pools, and each source has them in another order.
func BenchmarkChangedRow(b *testing.B) {
	const poolCount, siteCount = 130_000, 5
	random := rand.New(rand.NewPCG(1, 2))
	// makePages returns a snapshot, and pages of changes.
	makePages := func(isShard bool, details *protocol.PoolDetails, siteCount int) (pages [5]protocol.ChangePage) {
		var previousIndexes [len(pages)]int
		for index, pool := range random.Perm(poolCount) {
			for pageIndex := range pages {
				figures := protocol.PoolFigures{Pool: fmt.Sprintf("show-%03d.section-%03d", pool/325, pool%325), Limit: 180, Allocated: random.Int64N(180), Details: details}
				if figures.FreeBySite = make([]int64, siteCount); pageIndex > 0 && random.IntN(2) == 0 {
					continue
				} else if isShard {
					pages[pageIndex].AddPool(figures)
				} else {
					pages[pageIndex].AppendRow(index-previousIndexes[pageIndex], pageIndex == 0, &figures)
					previousIndexes[pageIndex] = index
				}
			}
		}
		return pages
	}
	measurePages := func(name string, handlePage func(pageIndex int) *protocol.ChangePage) {
		b.Run(name, func(b *testing.B) {
			rowCount, size := 0, 0
			for pageIndex := 0; b.Loop(); pageIndex++ {
				page := handlePage(pageIndex)
				rowCount, size = rowCount+page.RowCount, size+len(page.Rows)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(rowCount), "ns/row")
			b.ReportMetric(float64(size)/float64(rowCount), "B/row")
		})
	}
	measureTable := func(name string, table *Table, makePages func() [5]protocol.ChangePage) {
		applyPage := func(from *source, page *protocol.ChangePage) *protocol.ChangePage {
			if err := table.applyPage(from, page, time.Now()); err != nil {
				b.Fatal(err)
			}
			return page
		}
		var pages [][5]protocol.ChangePage
		for index, from := range table.sources {
			pages = append(pages, makePages())
			applyPage(from, &pages[index][0])
		}
		measurePages(name, func(pageIndex int) *protocol.ChangePage {
			return applyPage(table.sources[pageIndex%len(pages)], &pages[pageIndex%len(pages)][1+pageIndex/len(pages)%4])
		})
	}
	for name, details := range map[string]*protocol.PoolDetails{"shards": nil, "shards with details": {Sale: protocol.SaleStatus{OpensAtMillis: 1e12}}} {
		table, _ := newSummedTable(2, false)
		measureTable(name, table, func() [5]protocol.ChangePage { return makePages(true, details, 0) })
	}
	sums, _ := newSummedTable(siteCount, true)
	measureTable("sites", sums, func() [5]protocol.ChangePage { return makePages(false, nil, 0) })
	follower := NewFollower(nil)
	measureTable("copy", follower, func() [5]protocol.ChangePage { return makePages(false, nil, siteCount) })
	version := follower.rows.version
	for index := range int32(poolCount) {
		if random.IntN(2) == 0 {
			follower.rows.recordChange(index, false)
		}
	}
	measurePages("send", func(int) *protocol.ChangePage {
		page := &protocol.ChangePage{Next: protocol.ChangePosition{Version: version}}
		follower.rows.addChanges(page)
		return page
	})
}
