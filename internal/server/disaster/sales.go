package disaster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
)

// "Sale calls" in spec/settlement.md.

// listedSaleCall has executed between firstLine, which may be an unanswered attempt, and successLine, which is its first success or 0.
type listedSaleCall struct {
	protocol.SaleCall
	firstLine, successLine int
	// lastLine is successLine, or the last attempt of a call without a success.
	lastLine int
}

// saleEvidence is what orders a call that only the file has against those that the shards have.
type saleEvidence struct {
	startedAtMillis int64
	hasSurvivor     bool
	// isFirstTotalLoss says that no shard survives and that no earlier recovery has lost a call, so every inherited call precedes every lost one.
	isFirstTotalLoss bool
	// knownUntilMillis is the latest KNOWN UNTIL, or 1 if none is known. The file has every attempt of a later call. It is 0 with either of the above.
	knownUntilMillis int64
}

// collectSaleEvidence counts an added shard as a survivor only if it has exchanged units of pool with a retired one. Any
// other can have started its part after the loss.
func (s *settlement) collectSaleEvidence(pool *poolSum) saleEvidence {
	if pool.hasSurvivingUnits || slices.ContainsFunc(s.Cluster.LimitToMapVersion(0).ListShards(), func(shard topology.ShardID) bool { return !s.isFrozen(shard) }) {
		return saleEvidence{startedAtMillis: s.startedAtMillis, hasSurvivor: true}
	}
	recoveries := slices.DeleteFunc(slices.Clone(s.Cluster.Recoveries), func(recovery topology.Recovery) bool { return len(recovery.Shards) == 0 })
	evidence := saleEvidence{startedAtMillis: s.startedAtMillis, isFirstTotalLoss: len(recoveries) == 1 && s.startedAtMillis != math.MaxInt64}
	if !evidence.isFirstTotalLoss {
		for _, shard := range s.result.Shards {
			evidence.knownUntilMillis = max(evidence.knownUntilMillis, shard.KnownUntil.UnixMilli(), 1)
		}
	}
	return evidence
}

// addRecordedSales restores the acknowledged opens, closes, schedules and placements that no shard has.
func (s *settlement) addRecordedSales() error {
	var errs []error
	byPool := groupSaleCalls(s.options.Calls)
	for _, name := range slices.Sorted(maps.Keys(byPool)) {
		if pool := s.getPool(name); !pool.IsDeleted && len(errs) < maxListedErrors {
			if err := pool.addLostSaleCalls(byPool[name], s.collectSaleEvidence(pool)); err != nil {
				errs = append(errs, err)
			}
		}
	}
	return errors.Join(errs...)
}

// groupSaleCalls returns one element per id for each pool, in the order of the first lines.
func groupSaleCalls(lines []RecordedCall) map[string][]*listedSaleCall {
	byPool, byID := map[string][]*listedSaleCall{}, map[[2]string]*listedSaleCall{}
	for index := range lines {
		line, request := &lines[index], &lines[index].Request
		if !request.Operation.IsSaleCall() || !line.IsSuccess() && !line.IsUncertain() {
			continue
		}
		key := [2]string{request.Pool, request.Query.SaleCallID}
		if byID[key] == nil {
			byID[key] = &listedSaleCall{firstLine: line.LineNumber}
			byPool[request.Pool] = append(byPool[request.Pool], byID[key])
		}
		if call := byID[key]; call.successLine == 0 {
			call.SaleCall = protocol.MakeSaleCall(request)
			call.ID, call.IDHash, call.IsApplied = key[1], ledger.HashSaleCallID(key[1]), true
			if call.lastLine = line.LineNumber; line.IsSuccess() {
				call.successLine = line.LineNumber
			}
		}
	}
	return byPool
}

func (pool *poolSum) addLostSaleCalls(listed []*listedSaleCall, evidence saleEvidence) error {
	originHasCall := map[[16]byte]bool{}
	for _, call := range cmp.Or(pool.originSale, &protocol.Sale{}).Calls {
		originHasCall[call.IDHash] = true
	}
	pool.hasLostSaleCall = slices.ContainsFunc(listed, func(call *listedSaleCall) bool { return call.successLine != 0 && !originHasCall[call.IDHash] })
	restored := protocol.Sale{}
	for _, isPlacement := range []bool{false, true} {
		known := map[[16]byte]protocol.SaleCall{}
		for _, sale := range pool.Sales {
			for _, call := range sale.Calls {
				if other, found := known[call.IDHash]; call.IsPlacement == isPlacement && (!found || protocol.CompareSaleCalls(call, other) < 0) {
					known[call.IDHash] = call
				}
			}
		}
		calls, err := evidence.stampLostCalls(known, slices.DeleteFunc(slices.Clone(listed), func(call *listedSaleCall) bool { return call.IsPlacement != isPlacement }))
		if err != nil {
			return fmt.Errorf("pool=%q %w", pool.Pool, err)
		}
		restored.Calls = append(restored.Calls, calls...)
	}
	if len(restored.Calls) > 0 {
		slices.SortFunc(restored.Calls, protocol.CompareSaleCalls)
		restored.DropSupersededIDs()
		pool.Sales = append(pool.Sales, restored)
	}
	return nil
}

// stampLostCalls takes the calls of one kind. Only the call in force matters, so all others get stamps below every known one.
func (evidence saleEvidence) stampLostCalls(known map[[16]byte]protocol.SaleCall, listed []*listedSaleCall) (stamped []protocol.SaleCall, err error) {
	lost := evidence.listLostCalls(known, listed)
	if len(lost) == 0 {
		return nil, nil
	}
	for _, call := range lost {
		delete(known, call.IDHash)
	}
	last, lastMillis := selectLastCall(lost), int64(len(lost))+1
	if len(known) > 0 {
		inForce := slices.MaxFunc(slices.Collect(maps.Values(known)), protocol.CompareSaleCalls)
		index := slices.IndexFunc(listed, func(call *listedSaleCall) bool { return call.IDHash == inForce.IDHash })
		isSuperseded := inForce.IsClose() && slices.ContainsFunc(listed, func(call *listedSaleCall) bool {
			return evidence.isLaterClose(last, call, known[call.IDHash])
		})
		if index >= 0 && !isSuperseded && !last.HasSameParameters(inForce) && evidence.isOrderAmbiguous(last, listed[index], &inForce) {
			return nil, fmt.Errorf("line=%d id=%q is ambiguous: no shard has it, and it can precede or follow id=%q of line=%d. Remove its lines. "+
				"If it must be in force, send it again: a close before the settlement, any other call after it", last.successLine, last.ID, listed[index].ID, listed[index].firstLine)
		}
		if lastMillis = max(lastMillis, inForce.TimeMillis+1); isSuperseded || evidence.isSinceRecovery(&inForce) {
			last = nil
		}
	}
	for index, call := range lost {
		if call.TimeMillis = int64(index) + 1; call == last {
			call.TimeMillis = lastMillis
		}
		stamped = append(stamped, call.SaleCall)
	}
	return stamped, nil
}

// isSinceRecovery uses that a frozen shard stamps only closes, whatever the clock of a retired one has shown.
func (evidence saleEvidence) isSinceRecovery(call *protocol.SaleCall) bool {
	return call.TimeMillis >= evidence.startedAtMillis && (evidence.hasSurvivor || call.IsClose())
}

// listLostCalls includes each close that had succeeded before a lost call, and has executed again since the recovery. A merge keeps
// its lower stamp. A survivor has the original stamp of every call that has succeeded.
func (evidence saleEvidence) listLostCalls(known map[[16]byte]protocol.SaleCall, listed []*listedSaleCall) []*listedSaleCall {
	lastLostLine := 0
	for _, call := range listed {
		if _, isKnown := known[call.IDHash]; !isKnown {
			lastLostLine = max(lastLostLine, call.successLine)
		}
	}
	return slices.DeleteFunc(slices.Clone(listed), func(call *listedSaleCall) bool {
		saved, isKnown := known[call.IDHash]
		isRepeat := !evidence.hasSurvivor && evidence.isSinceRecovery(&saved) && call.successLine < lastLostLine
		return call.successLine == 0 || isKnown && !isRepeat
	})
}

// selectLastCall returns, of the calls that can have executed last, the one that sells least.
func selectLastCall(calls []*listedSaleCall) *listedSaleCall {
	rankCall := func(call *listedSaleCall) int {
		switch {
		case call.successLine < calls[len(calls)-1].firstLine:
			return 0
		case call.IsOpen:
			return 1
		case call.IsClose():
			return 3
		default:
			return 2
		}
	}
	return slices.MaxFunc(calls, func(left, right *listedSaleCall) int {
		return cmp.Or(cmp.Compare(rankCall(left), rankCall(right)), cmp.Compare(left.successLine, right.successLine))
	})
}

// isLaterClose recognizes a close from between two recoveries that no settlement separates, unless its lastLine precedes lost.
// It need not be in force, since the repeat of a lost close can have a higher stamp.
func (evidence saleEvidence) isLaterClose(lost, known *listedSaleCall, saved protocol.SaleCall) bool {
	return saved.IsClose() && evidence.knownUntilMillis > 0 && saved.TimeMillis > evidence.knownUntilMillis && known.lastLine > lost.firstLine
}

// isOrderAmbiguous reports whether the lines of a lost and a known call contradict the order that the stamp of the known one implies.
func (evidence saleEvidence) isOrderAmbiguous(lost, known *listedSaleCall, saved *protocol.SaleCall) bool {
	switch {
	case evidence.isSinceRecovery(saved):
		return known.successLine != 0 && known.successLine < lost.firstLine
	case evidence.isFirstTotalLoss: // The later line is a replay. That inference may close a pool, but never opens one.
		return known.firstLine > lost.successLine && !lost.IsClose()
	default:
		return max(known.firstLine, known.successLine) > lost.firstLine
	}
}
