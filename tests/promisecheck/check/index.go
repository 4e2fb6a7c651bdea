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
	checker.grants = map[string][]*grantHistory{}
	checker.grantItems = map[string]record.Items{}
	checker.pools = map[string]*poolHistory{}
	checker.idCalls = map[string]callList{}
	checker.tour = newTour(input.Calls)
	checker.openAttempts = sumOpenAttempts(input.Calls)
	for _, event := range input.Events {
		checker.events[event.Kind] = append(checker.events[event.Kind], event)
	}
	checker.indexLostWrites(input.Calls)
	for _, recorded := range input.Calls {
		recorded.Start = recorded.Start.Add(-checker.options.ClockTolerance)
		recorded.End = recorded.End.Add(checker.options.ClockTolerance)
		parsed := checker.parseCall(recorded)
		parsed.isBeforeUpgrade = slices.ContainsFunc(checker.events[record.Upgrade], func(event record.Event) bool { return parsed.Start < event.End })
		checker.calls = append(append(checker.calls, parsed), convertExportToReads(parsed)...)
		if parsed.Operation == record.CreatePool && parsed.IsSuccess() && !parsed.IsTour {
			checker.pools[parsed.Pool] = &poolHistory{name: parsed.Pool, initialLimit: parsed.Quantity, opensAt: parsed.OpensAt, deletionStart: never, deletionEnd: never}
		}
		if parsed.Operation == record.Grant && !checker.tour.hasCall(parsed) {
			checker.grantItems[parsed.GrantID] = parsed.GetItems()
		}
		if !parsed.IsDecided() {
			checker.report.UndecidedCount++
		}
	}
	slices.SortStableFunc(checker.calls, func(left, right *call) int { return cmp.Compare(left.End, right.End) })
	checker.indexDeletions()

	grantCalls := map[string]callList{}
	for _, call := range checker.calls {
		if checker.mayShowDeletion(call) || checker.isLosableResponse(call) || checker.repeatsLostResult(call) {
			call = discardResponse(call)
		}
		isKeylessDeletion := call.Operation == record.DeletePool && call.ID == "" // Its success is repeated as 404.
		if !call.Operation.IsRead() && call.Operation != record.CreatePool && !isKeylessDeletion {
			checker.writes[call.Request] = append(checker.writes[call.Request], call)
		}
		if call.GrantID != "" {
			checker.idCalls[call.GrantID] = append(checker.idCalls[call.GrantID], call)
		}
		if checker.tour.hasCall(call) {
			checker.tour.addCall(call)
			continue
		}
		if call.GrantID != "" {
			grantCalls[call.GrantID] = append(grantCalls[call.GrantID], call)
		}
		if call.Operation == record.ListPools || call.Pool == "" || !call.IsSuccess() {
			continue
		}
		if pool := checker.pools[call.Pool]; pool == nil {
			checker.addViolation(NoOversell, "the record lacks the creation of pool=%s: %v", call.Pool, call)
		} else if call.Operation.IsRead() {
			pool.reads = append(pool.reads, call)
		}
	}
	for request, attempts := range checker.writes {
		for _, item := range request.GetItems() {
			if pool := checker.pools[item.Pool]; pool != nil {
				pool.writes = append(pool.writes, attempts)
			}
		}
	}
	for id, calls := range grantCalls {
		checker.indexGrant(id, calls)
	}
	for _, pool := range checker.pools {
		pool.computeBounds()
	}
}

func (checker *checker) indexGrant(id string, calls callList) {
	if calls.findOutcome("granted") != nil {
		checker.report.GrantedCount++
	}
	pools := checker.listPools(calls[0])
	for _, pool := range pools {
		grant := checker.buildGrantHistory(id, pool.name, projectCalls(calls, pool, len(pools) > 1))
		checker.grants[id], pool.grants = append(checker.grants[id], grant), append(pool.grants, grant)
	}
	if checker.grants[id] == nil {
		checker.grants[id] = []*grantHistory{checker.buildGrantHistory(id, "", calls)}
	}
}

// findPool returns a pool of the tour or any other, or nil.
func (checker *checker) findPool(name string) *poolHistory {
	if pool := checker.tour.pools[name]; pool != nil {
		return &pool.poolHistory
	}
	return checker.pools[name]
}

// listPools returns the pools of the call's grant id, or else the pool that it names. A tour order has none, since it outlives any deletion.
func (checker *checker) listPools(call *call) []*poolHistory {
	var pools []*poolHistory
	for _, item := range cmp.Or(checker.grantItems[call.GrantID], call.GetItems()) {
		if pool := checker.findPool(item.Pool); pool != nil && call.Operation != record.ListPools && checker.tour.orders[call.GrantID] == nil {
			pools = append(pools, pool)
		}
	}
	return pools
}

// convertExportToReads turns each line of an export into a read of its grant, so the checks of reads apply to it.
func convertExportToReads(export *call) callList {
	var reads callList
	for _, line := range export.exportLines {
		read := &call{Call: export.Call, body: line}
		read.GrantVersion, read.body.Version = line.Version, 0
		encoded, _ := json.Marshal(line)
		read.Request, read.Driver, read.Body = record.Request{Operation: record.GetGrant, GrantID: line.ID}, "export", string(encoded)
		reads = append(reads, read)
	}
	return reads
}
