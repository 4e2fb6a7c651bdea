package engine

import (
	"errors"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/allocator"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/storage/recordlog"
)

// The feed reads only committed records, which no later leader changes, so a page needs no log entry.

const (
	// eventScanBytes is the part of the record log that one request reads at most.
	eventScanBytes = 512 << 10
	// maxEventScans bounds the threads and the memory that consumers take on one node.
	maxEventScans = 64
)

// readEvents executes OperationReadEvents. The records are read and converted off the event loop.
func (engine *Engine) readEvents(leader *leader, caller allocator.Caller, query *protocol.Query) {
	leadership, logStarts := leader.leadership, leader.GetLogStarts()
	respond := engine.makeResponder(leadership.GetShard(), caller)
	position, isKnown := logStarts.ResolvePosition(query.Position)
	offset, length := ledger.GetEventOffset(position), leadership.GetRecordLength()
	mapVersion := leader.GetMapVersion()
	recoveredAtMillis := logStarts.GetLatestStartMillis()
	respondWithPage := func(page *protocol.EventPage, err error) {
		if err != nil {
			respond(&protocol.Response{Code: getReadFailureCode(err)})
			return
		}
		page.HasMore, page.RecoveredAtMillis = ledger.GetEventOffset(page.NextPosition) < length, recoveredAtMillis
		respond(&protocol.Response{Code: protocol.CodeOK, Report: &protocol.Report{Events: page, MapVersion: mapVersion}})
	}
	if query.Position == protocol.EndPosition { // A deposed leader's end would be in the past.
		respond = func(response *protocol.Response) { leader.RespondAfterCommit(caller, response) }
		respondWithPage(&protocol.EventPage{NextPosition: logStarts.GetEndPosition(length)}, nil)
		return
	}
	if logStarts.IsPositionDivergent(query.Position, query.RecoveredAtMillis) {
		respond(&protocol.Response{Code: protocol.CodeInvalidRequest})
		return
	}
	if offset > length || !isKnown { // The reader has been to a newer leader.
		respond(&protocol.Response{Code: protocol.CodeHomeUnreachable})
		return
	}
	if offset == length {
		respondWithPage(&protocol.EventPage{NextPosition: query.Position}, nil)
		return
	}
	if engine.eventScanCount == maxEventScans {
		respond(&protocol.Response{Code: protocol.CodeOverloaded})
		return
	}
	engine.eventScanCount++
	collector := ledger.NewEventCollector(leadership.GetRows().Clone(), position, query.PageSize)
	collector.LogStarts = logStarts
	leadership.ScanRecords(offset, eventScanBytes, collector.AddRecord, func(endOffset int64, err error) {
		buildPage := func(versions map[string][]recordlog.Record, err error) {
			var page *protocol.EventPage
			engine.config.Executor.Submit(func() error {
				if err == nil {
					page, err = collector.BuildPage(endOffset, versions)
				}
				return err
			}, func(err error) {
				engine.eventScanCount--
				if collector.HasPassedPurge() { // A successor may have freed the pool, and skipped its events for this reader.
					if engine.findLeader(leadership.GetShard()) != leader {
						respond(nil)
						return
					}
					respond = func(response *protocol.Response) { leader.RespondAfterCommit(caller, response) }
				}
				respondWithPage(page, err)
			})
		}
		if err == nil {
			collector.ReadVersions(ledger.RecordReader{ReadVersions: leadership.ReadRecordVersions, Scan: leadership.ScanRecords}, buildPage)
		} else {
			buildPage(nil, err)
		}
	})
}

// verifyRaise executes OperationVerifyRaise.
func verifyRaise(leadership *shard.Leadership, request *protocol.Request, respond func(*protocol.Response)) {
	key := ledger.GetIncreaseKey(request.ID, request.Query.Claim)
	leadership.ReadRecordVersions([]string{key}, func(versions map[string][]recordlog.Record, err error) {
		switch {
		case err != nil:
			respond(&protocol.Response{Code: getReadFailureCode(err)})
		case ledger.IsHeaderlessIncrease(versions[key]):
			respond(&protocol.Response{Code: protocol.CodeOK})
		default:
			respond(&protocol.Response{Code: protocol.CodeGrantNotFound})
		}
	})
}

func getReadFailureCode(err error) protocol.Code {
	if errors.Is(err, recordlog.ErrInvalidOffset) {
		return protocol.CodeInvalidRequest
	}
	return protocol.CodeHomeUnreachable
}
