package protocol

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
)

func drawPoolFigures(random *rand.Rand) PoolFigures {
	drawCount := func() int64 { return (random.Int64() - random.Int64()) >> (3 + random.IntN(61)) }
	figures := PoolFigures{
		Pool: "show"[:1+random.IntN(4)], Limit: drawCount(), Allocated: drawCount(), Held: drawCount(), KnownLimit: drawCount(), KnownLimitVersion: random.Uint64(),
		AttemptRate: float32(random.IntN(1<<20)) / attemptRateScale, Flags: PoolFlags(random.IntN(256)),
	}
	for range random.IntN(4) {
		free := drawCount()
		figures.Free, figures.FreeBySite = figures.Free+free, append(figures.FreeBySite, free)
	}
	if figures.FreeBySite == nil {
		figures.Free = drawCount()
	}
	if random.IntN(2) == 0 {
		figures.Details = &PoolDetails{Quarantined: random.Int64N(2), Parent: "hall"[:random.IntN(2)]}
	}
	return figures
}

func TestRowsRoundTrip(t *testing.T) {
	random, page, index := rand.New(rand.NewPCG(1, 2)), ChangePage{}, 0
	var expectedRows []Row
	for range 5000 {
		gap, isFull, figures := random.IntN(200), random.IntN(2) == 0, drawPoolFigures(random)
		page.AppendRow(gap, isFull, &figures)
		index += gap
		expectedRows = append(expectedRows, Row{Index: index, IsFull: isFull, Figures: figures})
	}
	err := page.VisitRows(func(row *Row) error {
		expected := &expectedRows[0]
		if expectedRows = expectedRows[1:]; row.Index != expected.Index || row.IsFull != expected.IsFull || !row.Figures.HasEqualCounters(&expected.Figures) ||
			row.IsFull && (string(row.Name) != expected.Figures.Pool || !row.Figures.HasEqualSettings(&expected.Figures)) {
			t.Fatalf("got row=%+v, expected %+v", row, expected)
		}
		return nil
	})
	if err != nil || len(expectedRows) > 0 {
		t.Errorf("got err=%v with %d rows missing", err, len(expectedRows))
	}
}

// A field that is neither a setting nor a counter would never reach a copy.
func TestSettingsAndCountersAreAllFigures(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		page, figures := ChangePage{}, drawPoolFigures(random)
		page.AddPool(figures)
		if pools, err := page.ListPools(); err != nil || !reflect.DeepEqual(pools, []PoolFigures{figures}) {
			t.Fatalf("got pools=%+v and err=%v, expected %+v", pools, err, figures)
		}
		page.Rows = page.Rows[:1+random.IntN(len(page.Rows)-1)]
		if _, err := page.ListPools(); !errors.Is(err, ErrMalformedRow) {
			t.Fatalf("got err=%v for a truncated row", err)
		}
	}
}

func FuzzVisitRows(f *testing.F) {
	for seed := range uint64(8) {
		var page ChangePage
		page.AddPool(drawPoolFigures(rand.New(rand.NewPCG(seed, 0))))
		f.Add(page.Rows)
	}
	f.Fuzz(func(t *testing.T, rows []byte) {
		_ = (&ChangePage{Rows: rows}).VisitRows(func(row *Row) error {
			if row.Index < 0 || len(row.Figures.FreeBySite) > len(rows) {
				t.Errorf("got row=%+v from %d bytes", row, len(rows))
			}
			return nil
		})
	})
}

// The format tests see a page's rows only as bytes.
func TestRowEncodingIsUnchanged(t *testing.T) {
	var page ChangePage
	page.AddPool(PoolFigures{Pool: "a", Limit: 1, Allocated: -2, Held: 3, Free: 4, KnownLimit: 5, KnownLimitVersion: 6, AttemptRate: 0.5})
	for _, flag := range []PoolFlags{PoolHasRecord, PoolHasOrigin, PoolIsDeleted, PoolHasRecentCredit, PoolHadDetachedHandoff} {
		page.AppendRow(1, false, &PoolFigures{Flags: flag, FreeBySite: []int64{7}})
	}
	const expected = "010003060800080161020a0600" + "0201000000010e" + "0202000000010e" + "0204000000010e" + "0208000000010e" + "0210000000010e"
	if encoded := hex.EncodeToString(page.Rows); encoded != expected {
		t.Errorf("got rows=%s, expected %s", encoded, expected)
	}
}
