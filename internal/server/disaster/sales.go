package disaster

import (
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
			pool.addLostSaleCalls(requests, s.startedAtMillis)
		}
	}
}

// addLostSaleCalls stamps them in the order of the file, above the inherited calls and below those since the recovery. An
// unknown call that precedes a known one of its kind is superseded, and gets a stamp below all others. A call since the
// recovery that precedes a lost one is a repeat, so it is stamped again: a merge keeps the lower stamp.
func (pool *poolSum) addLostSaleCalls(requests []*protocol.Request, startedAtMillis int64) {
	isKnown, isInherited, isListed := map[[16]byte]bool{}, map[[16]byte]bool{}, map[[16]byte]bool{}
	var latestMillis int64
	for _, sale := range pool.Sales {
		for _, call := range sale.Calls {
			if isKnown[call.IDHash] = true; call.TimeMillis < startedAtMillis {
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
	for index, call := range slices.Backward(calls) {
		if isKnown[call.IDHash] && (isInherited[call.IDHash] || !hasLaterLostCall[call.IsPlacement]) {
			isSuperseded[call.IsPlacement] = true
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
