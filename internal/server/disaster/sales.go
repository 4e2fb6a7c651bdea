package disaster

import (
	"cmp"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// addRecordedSales restores the acknowledged opens, closes, schedules and placements that no shard has.
func (s *settlement) addRecordedSales() {
	byPool := map[string][]*protocol.Request{}
	for index := range s.options.Calls {
		if call := &s.options.Calls[index]; call.Request.Operation.IsSaleCall() && call.IsSuccess() {
			byPool[call.Request.Pool] = append(byPool[call.Request.Pool], &call.Request)
		}
	}
	for name, requests := range byPool {
		if pool := s.getPool(name); !pool.IsDeleted {
			pool.addLostSaleCalls(requests, s.startedAtMillis, len(s.frozenShards) < len(s.listShards()))
		}
	}
}

// addLostSaleCalls stamps them in the order of the file, above the inherited calls and below those since the recovery. An
// unknown call that precedes a known one of its kind is superseded, and gets a stamp below all others. A call since the
// recovery that precedes a lost one is a repeat, so it is stamped again: a merge keeps the lower stamp. Unless hasSurvivor,
// so is one that precedes a call since the recovery with a lower stamp. That later line can also be a replay, so this rule
// never moves a close, and moves nothing for an open.
func (pool *poolSum) addLostSaleCalls(requests []*protocol.Request, startedAtMillis int64, hasSurvivor bool) {
	knownMillis, isInherited, isListed := map[[16]byte]int64{}, map[[16]byte]bool{}, map[[16]byte]bool{}
	var latestMillis int64
	for _, sale := range pool.Sales {
		for _, call := range sale.Calls {
			if knownMillis[call.IDHash] = min(cmp.Or(knownMillis[call.IDHash], math.MaxInt64), call.TimeMillis); call.TimeMillis < startedAtMillis {
				isInherited[call.IDHash], latestMillis = true, max(latestMillis, call.TimeMillis)
			}
		}
	}
	var calls []protocol.SaleCall
	for _, request := range requests {
		call := protocol.MakeSaleCall(request)
		if call.ID, call.IDHash, call.IsApplied = request.Query.SaleCallID, ledger.HashSaleCallID(request.Query.SaleCallID), true; !isListed[call.IDHash] {
			calls, isListed[call.IDHash] = append(calls, call), true
		}
	}
	lost, isSuperseded, hasLaterLostCall := &protocol.Sale{}, map[bool]bool{}, map[bool]bool{}
	minLaterMillis := map[bool]int64{false: math.MaxInt64, true: math.MaxInt64}
	for index, call := range slices.Backward(calls) {
		millis, isKnown := knownMillis[call.IDHash]
		isClose := !call.IsOpen && !call.IsSchedule && !call.IsPlacement
		isRepeat := hasLaterLostCall[call.IsPlacement] || !hasSurvivor && !isClose && millis > minLaterMillis[call.IsPlacement]
		if isKnown && (isInherited[call.IDHash] || !isRepeat) {
			// The line of an inherited open can be a replay that followed a lost close.
			isSuperseded[call.IsPlacement] = isSuperseded[call.IsPlacement] || !isInherited[call.IDHash] || !call.IsOpen
			if !isInherited[call.IDHash] && !call.IsOpen {
				minLaterMillis[call.IsPlacement] = min(minLaterMillis[call.IsPlacement], millis)
			}
			continue
		}
		hasLaterLostCall[call.IsPlacement] = true
		if call.TimeMillis = int64(index) + 1; !isSuperseded[call.IsPlacement] {
			call.TimeMillis += latestMillis
		}
		lost.Calls = append(lost.Calls, call)
	}
	if pool.hasLostSaleCall = len(lost.Calls) > 0; pool.hasLostSaleCall {
		slices.SortFunc(lost.Calls, protocol.CompareSaleCalls)
		lost.DropSupersededIDs()
		pool.Sales = append(pool.Sales, *lost)
	}
}
