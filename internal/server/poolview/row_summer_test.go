package poolview

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func newSummedTable(sourceCount int, sumsSites bool) (*Table, *rowSummer) {
	table := newTable(sitePolicy)
	for index := range sourceCount {
		table.sources = append(table.sources, &source{index: index})
	}
	return table, newRowSummer(table, sumsSites)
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
			pool, sourceIndex := fmt.Sprint(random.IntN(partsPerChunk)), random.IntN(sourceCount)
			figures, version := parts[pool], table.rows.log.GetVersion()
			figures[sourceIndex] = drawFigures(random, pool)
			parts[pool] = figures
			summer.putFigures(table.sources[sourceIndex], &figures[sourceIndex])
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
			hasChanged := table.rows.log.GetVersion() > version
			if sum := summer.sums[pool].Value; !reflect.DeepEqual(sum, expected) || hasChanged == reflect.DeepEqual(previous[pool], expected) {
				t.Fatalf("got sum=%+v with hasChanged=%t, expected %+v after %+v", sum, hasChanged, expected, previous[pool])
			}
			previous[pool] = expected
		}
	}
}

// BenchmarkChangedRow reports the CPU time of one changed row, out of 130,000, in each step from a site's table to a node's.
func BenchmarkChangedRow(b *testing.B) {
	const poolCount, siteCount, rowsPerPage = 130_000, 5, 10_000
	random := rand.New(rand.NewPCG(1, 2))
	var pages [][]byte
	for indexes := range slices.Chunk(random.Perm(poolCount), rowsPerPage) {
		page := &protocol.ChangePage{}
		for _, index := range indexes {
			counters := protocol.PoolCounters{Pool: fmt.Sprintf("show-%03d.section-%03d", index/325, index%325), Limit: 180, Free: 36}
			page.Pools = append(page.Pools, protocol.MakePoolFigures(&counters, true))
		}
		encoded, _ := page.MarshalMsg(nil)
		pages = append(pages, encoded)
	}
	table, summer := newSummedTable(siteCount, true)
	pageCount := 0
	applyPage := func(writer rowWriter) {
		var page protocol.ChangePage
		if _, err := page.UnmarshalMsg(pages[pageCount%len(pages)]); err != nil {
			b.Fatal(err)
		}
		pageCount++
		for index := range page.Pools {
			page.Pools[index].Free += int64(pageCount)
			writer.putFigures(table.sources[pageCount%siteCount], &page.Pools[index])
		}
	}
	copier := &rowCopier{rows: &rowSet{}}
	for _, writer := range []rowWriter{summer, copier} {
		for range siteCount * len(pages) {
			applyPage(writer)
		}
	}
	table.isLoaded = true
	table.isPolling.Store(true)
	var buffer []byte
	for name, handlePage := range map[string]func(){
		"sum": func() { applyPage(summer) }, "copy": func() { applyPage(copier) },
		"send": func() {
			buffer, _ = table.ReadChanges(protocol.ChangePosition{Epoch: table.epoch, Version: table.rows.log.GetVersion() - rowsPerPage}).MarshalMsg(buffer[:0])
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				handlePage()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowsPerPage), "ns/row")
		})
	}
}
