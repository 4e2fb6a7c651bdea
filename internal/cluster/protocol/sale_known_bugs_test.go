package protocol

import (
	"testing"

	"github.com/escrowd/escrowd/internal/testing/knownbug"
)

// See journal/bug-pool-at-call-limit-never-reopens.md.
func TestKnownBugClosedSaleAtItsLastLimitNeverReopens(t *testing.T) {
	knownbug.ExpectFailure(t, "refuses an open", func(t *testing.T) {
		if sale := (&Sale{Calls: make([]SaleCall, MaxCallsBeforeReopening)}); !sale.HasRoomFor(&SaleCall{IsOpen: true}) {
			t.Errorf("a closed sale with callCount=%d refuses an open", len(sale.Calls))
		}
	})
}
