package check

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/escrowd/escrowd/tests/promisecheck/record"
)

// indexRecord parses the calls, and groups them by write, grant and pool.
func (checker *checker) indexRecord(input record.Record) {
	checker.events = map[record.EventKind][]record.Event{}
	checker.writes = map[record.Request]callList{}
	checker.grants = map[string]*grantHistory{}
	checker.pools = map[string]*poolHistory{}
	for _, event := range input.Events {
		checker.events[event.Kind] = append(checker.events[event.Kind], event)
	}
	for _, recorded := range input.Calls {
		recorded.Start = recorded.Start.Add(-checker.options.ClockTolerance)
		recorded.End = recorded.End.Add(checker.options.ClockTolerance)
		parsed := checker.parseCall(recorded)
		parsed.isBeforeUpgrade = slices.ContainsFunc(checker.events[record.Upgrade], func(event record.Event) bool { return parsed.Start < event.End })
		checker.calls = append(append(checker.calls, parsed), convertExportToReads(parsed)...)
		if parsed.Operation == record.CreatePool && parsed.IsSuccess() {
			checker.pools[parsed.Pool] = &poolHistory{name: parsed.Pool, initialLimit: parsed.Quantity, deletionStart: never, deletionEnd: never}
		}
		if !parsed.IsDecided() {
			checker.report.UndecidedCount++
		}
	}
	slices.SortStableFunc(checker.calls, func(left, right *call) int { return cmp.Compare(left.End, right.End) })
	checker.indexDeletions()

	grantCalls := map[string]callList{}
	for _, call := range checker.calls {
		if call.GrantID != "" {
			grantCalls[call.GrantID] = append(grantCalls[call.GrantID], call)
		}
		if !call.Operation.IsRead() && call.Operation != record.CreatePool && call.Operation != record.DeletePool {
			checker.writes[call.Request] = append(checker.writes[call.Request], call)
		}
		if pool := checker.pools[call.Pool]; pool != nil && call.Operation.IsRead() && call.IsSuccess() {
			pool.reads = append(pool.reads, call)
		} else if pool == nil && call.Pool != "" && call.IsSuccess() {
			checker.addViolation(NoOversell, "the record lacks the creation of pool=%s: %v", call.Pool, call)
		}
	}
	for request, attempts := range checker.writes {
		if pool := checker.pools[request.Pool]; pool != nil {
			pool.writes = append(pool.writes, attempts)
		}
	}
	for id, calls := range grantCalls {
		grant := checker.buildGrantHistory(id, calls)
		checker.grants[id] = grant
		if pool := checker.pools[grant.request.Pool]; pool != nil {
			pool.grants = append(pool.grants, grant)
		}
		if grant.firstGranted != nil {
			checker.report.GrantedCount++
		}
	}
	for _, pool := range checker.pools {
		pool.computeBounds()
	}
}

// convertExportToReads turns each line of an export into a read of its grant, so the checks of reads apply to it.
func convertExportToReads(export *call) callList {
	var reads callList
	for _, line := range export.exportLines {
		read := &call{Call: export.Call, body: line}
		encoded, _ := json.Marshal(line)
		read.Request, read.Driver, read.Body = record.Request{Operation: record.GetGrant, GrantID: line.ID}, "export", string(encoded)
		reads = append(reads, read)
	}
	return reads
}
