package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// raiseScan finds the raises that an origin has minted for recovered homes: see "Import" in spec/settlement.md.
type raiseScan struct {
	// raises is complete up to offset in the record log. The scan continues until requiredLength.
	raises                 ledger.MintedRaises
	offset, requiredLength int64
}

// listRaises returns what the scan has found so far. A cursor is an offset in the record log, so it outlasts a leader.
func (inheritor *inheritor) listRaises(cursor string, report *protocol.RecoveryReport) {
	scan := &inheritor.raiseScan
	offset, err := strconv.ParseInt(cmp.Or(cursor, "0"), 10, 64)
	if err != nil {
		report.Problem, report.IsFinal = fmt.Sprintf("cursor=%q is not an offset", cursor), true
		return
	}
	if cursor == "" || scan.requiredLength == 0 {
		scan.requiredLength = inheritor.RecordLog.DescribeRecordLog().Length
	}
	firstIndex, _ := slices.BinarySearchFunc(scan.raises, offset, func(raise ledger.MintedRaise, offset int64) int { return cmp.Compare(raise.Offset, offset) })
	for _, raise := range scan.raises[firstIndex:] {
		if len(report.Raises) == rowsPerRecoveryPage {
			report.NextCursor = strconv.FormatInt(raise.Offset, 10)
			return
		}
		report.Raises = append(report.Raises, raise.Request)
	}
	if scan.offset < scan.requiredLength {
		report.NextCursor = strconv.FormatInt(max(offset, scan.offset), 10)
	}
}

func (inheritor *inheritor) scanRaises() {
	scan := &inheritor.raiseScan
	if scan.offset >= scan.requiredLength {
		return
	}
	page := &ledger.MintedRaises{}
	inheritor.scanPage(scan.offset, scan.requiredLength, page.AddRecord, func(endOffset int64) error {
		hasIntactHome := func(raise ledger.MintedRaise) bool {
			return inheritor.getHomeRecoveryNumber(raise.Request.ID) == 0
		}
		scan.raises, scan.offset = append(scan.raises, slices.DeleteFunc(*page, hasIntactHome)...), endOffset
		return nil
	})
}
