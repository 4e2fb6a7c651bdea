package allocator

import (
	"cmp"
	"fmt"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// "Inherit" in spec/settlement.md.

// scanPageBytes keeps the lookups for one page of records short.
const scanPageBytes = 256 << 10

// RecordLog is a Log's committed records, as a sequence of bytes.
type RecordLog interface {
	DescribeRecordLog() protocol.StoredLog
	ScanRecords(offset int64, size int, visit func(recordlog.Record) bool, done func(endOffset int64, err error))
	SetCopying(isCopying bool)
	AppendChunk(chunk []byte) error
}

// inheritor copies a predecessor's record log, and runs the scans of the log that a recovery needs.
type inheritor struct {
	*leader
	isScanning bool
	// finishScan is set once the page in progress has been read.
	finishScan func() error
	// uncountedGrants is complete up to uncountedOffset.
	uncountedGrants ledger.UncountedGrants
	uncountedOffset int64
	raiseScan       raiseScan
}

func (inheritor *inheritor) appendChunk(chunk []byte, report *protocol.RecoveryReport) {
	identity := inheritor.ledger.GetIdentity()
	endOffset, _, err := recordlog.GetChunkEnd(chunk)
	switch {
	case identity.Phase != protocol.PhaseCopying || err == nil && endOffset <= identity.InheritedLength:
		return
	case identity.InheritedLength != inheritor.RecordLog.DescribeRecordLog().Length:
		report.Problem = "the previous chunk has not committed"
		return
	case err == nil:
		err = inheritor.RecordLog.AppendChunk(chunk)
	}
	if err != nil {
		report.Problem, report.IsFinal = err.Error(), true
		return
	}
	identity.InheritedLength = endOffset
	inheritor.ledger.SetIdentity(identity)
}

func (inheritor *inheritor) finishCopy(request *protocol.RecoveryRequest, report *protocol.RecoveryReport) {
	switch identity, copied := inheritor.ledger.GetIdentity(), inheritor.RecordLog.DescribeRecordLog(); {
	case identity.Phase != protocol.PhaseCopying:
	case identity.InheritedLength != copied.Length:
		report.Problem = "the last chunk has not committed"
	case copied.Length != request.Log.Length: // The copy could end inside a batch.
		report.Problem, report.IsFinal = fmt.Sprintf("the shard has copied length=%d, but the source has length=%d", copied.Length, request.Log.Length), true
	default:
		inheritor.RecordLog.SetCopying(false)
		inheritor.ledger.FinishCopy(copied.RecoveryNumber, request.KnownUntilLimit)
	}
}

func (inheritor *inheritor) advanceScans() {
	if finish := inheritor.finishScan; finish != nil && inheritor.outbox.hasRoom(maxExpiryBacklog) {
		inheritor.finishScan, inheritor.isScanning = nil, false
		inheritor.recordError(finish())
	}
	if inheritor.isScanning || inheritor.err != nil {
		return
	}
	if !inheritor.ledger.NeedsScan() {
		inheritor.scanRaises()
	} else if identity := inheritor.ledger.GetIdentity(); identity.Phase != protocol.PhaseIndexing {
		inheritor.scanUncountedGrants(identity.UncountedLength)
	} else if inheritor.RecordLog.DescribeRecordLog().Length > identity.InheritedLength {
		page := &ledger.InheritedPage{}
		inheritor.scanPage(identity.IndexedLength, identity.InheritedLength+1, page.AddRecord, func(endOffset int64) error {
			return inheritor.ledger.InheritPage(inheritor.getPlacement(), page, endOffset)
		})
	}
}

func (inheritor *inheritor) scanUncountedGrants(length int64) {
	if inheritor.uncountedGrants == nil {
		inheritor.uncountedGrants = ledger.UncountedGrants{}
	}
	inheritor.scanPage(inheritor.uncountedOffset, length, inheritor.uncountedGrants.AddRecord, func(endOffset int64) error {
		if inheritor.uncountedOffset = endOffset; endOffset >= length {
			inheritor.ledger.FenceUncountedHandoffs(inheritor.uncountedGrants)
			inheritor.uncountedGrants = nil
		}
		return nil
	})
}

// scanPage calls visit off the event loop, for some of the records that start from offset to before limitOffset.
func (inheritor *inheritor) scanPage(offset, limitOffset int64, visit func(recordlog.Record) error, finish func(endOffset int64) error) {
	var visitErr error
	inheritor.isScanning = true
	inheritor.RecordLog.ScanRecords(offset, scanPageBytes, func(stored recordlog.Record) bool {
		if stored.Offset < limitOffset {
			visitErr = visit(stored)
		}
		return visitErr == nil && stored.EndOffset < limitOffset
	}, func(endOffset int64, err error) {
		inheritor.finishScan = func() error {
			if err := cmp.Or(err, visitErr); err != nil {
				return err
			}
			return finish(endOffset)
		}
	})
}
