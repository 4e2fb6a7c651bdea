package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/replication/shard"
	"github.com/escrowd/escrowd/internal/server/disaster"
	"github.com/escrowd/escrowd/internal/storage/rowtable"
)

// The file that a shop would give to a settlement.

// ListLines returns the last acknowledged state of each order, adjustment and pool.
func (simulator *Simulator) ListLines() disaster.Lines { return simulator.listLines(false) }

// listLines with decidesUnanswered also lists each unanswered refund, cancel, amendment and raise, as a shop does after a deficit.
func (simulator *Simulator) listLines(decidesUnanswered bool) (lines disaster.Lines) {
	for _, calls := range simulator.groupCallsByID() {
		if line, found := simulator.makeOrderLine(calls, decidesUnanswered); found {
			line.LineNumber = len(lines.Orders) + 1
			lines.Orders = append(lines.Orders, line)
		}
	}
	lines.Pools = simulator.listPoolLines(lines.Orders)
	return lines
}

// groupCallsByID has each id's calls in the order of their responses.
func (simulator *Simulator) groupCallsByID() (groups [][]*Call) {
	indexes := map[string]int{}
	for _, call := range slices.SortedStableFunc(slices.Values(simulator.recorder.calls), func(left, right *Call) int { return cmp.Compare(left.End, right.End) }) {
		if id, operation := call.Request.ID, call.Request.Operation; id != "" && (historyOperations[operation] != 0 || operation == protocol.OperationAmend) {
			if _, found := indexes[id]; !found {
				indexes[id], groups = len(groups), append(groups, nil)
			}
			groups[indexes[id]] = append(groups[indexes[id]], call)
		}
	}
	return groups
}

func isSuccess(call *Call) bool { return call.Response.Code == protocol.CodeOK }

// listUnansweredWrites returns one attempt of each write without a final response.
func listUnansweredWrites(calls []*Call) (unanswered []*Call) {
	for _, call := range calls {
		isSame := func(other *Call) bool { return isSameWrite(other.Request, call.Request) }
		if !call.IsFinal() && call.Request.Operation != protocol.OperationGetGrant && !slices.ContainsFunc(unanswered, isSame) &&
			!slices.ContainsFunc(calls, func(other *Call) bool { return other.IsFinal() && isSame(other) }) {
			unanswered = append(unanswered, call)
		}
	}
	return unanswered
}

// findDecision returns the first response of the id's last decision, which follows a deletion if there are several.
func findDecision(calls []*Call) (decision *Call) {
	for _, call := range calls {
		if isClaim(&call.Request) && (isSuccess(call) || call.Response.Code == protocol.CodeSoldOut) && (decision == nil || !call.Response.Replayed) {
			decision = call
		}
	}
	return decision
}

func (simulator *Simulator) makeOrderLine(calls []*Call, decidesUnanswered bool) (line disaster.OrderLine, found bool) {
	decision, unanswered := findDecision(calls), listUnansweredWrites(calls)
	lost := simulator.loss.lostOrders[calls[0].Request.ID]
	switch {
	case decision != nil:
		line = makeDecisionLine(decision)
		start := calls[slices.IndexFunc(calls, func(call *Call) bool { return isSameWrite(call.Request, decision.Request) })].Start
		calls = slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return call.End < start })
	case lost != nil && slices.ContainsFunc(calls, isSuccess): // A later response shows the outcome of the unanswered grant.
		return *lost, true
	case slices.ContainsFunc(calls, closesID) && !slices.ContainsFunc(calls, func(call *Call) bool { return call.Request.Operation == protocol.OperationAdjust }):
		return disaster.OrderLine{
			Request: protocol.Request{Operation: protocol.OperationGrant, ID: calls[0].Request.ID}, State: protocol.OrderState{Outcome: protocol.OutcomeCancelled},
		}, true
	case decidesUnanswered && len(unanswered) > 0 && unanswered[0].Request.Operation == protocol.OperationAdjust && unanswered[0].Request.Quantity > 0:
		return disaster.OrderLine{Request: unanswered[0].Request, State: protocol.OrderState{Outcome: protocol.OutcomeGranted}}, true
	default:
		return line, false
	}
	if line.State.Outcome != protocol.OutcomeGranted || line.Request.Operation != protocol.OperationGrant {
		return line, true
	}
	// A response that follows an unanswered call can include its effect. A shop that overlaps its calls must find that out.
	mayIncludeUnanswered := slices.ContainsFunc(unanswered, func(attempt *Call) bool {
		return slices.ContainsFunc(calls, func(call *Call) bool { return isSuccess(call) && call != decision && call.End >= attempt.Start })
	})
	if addResponses(&line, calls); lost != nil && lost.State.Version >= line.State.Version && (mayIncludeUnanswered || decidesUnanswered) {
		line.State, line.OperationIDs = *cloneState(&lost.State), append(line.OperationIDs, lost.OperationIDs...)
	}
	for _, call := range unanswered {
		if id, _ := getOperationID(&call.Request); decidesUnanswered && lost != nil && !slices.Contains(line.OperationIDs, id) && applyReturn(&line, &call.Request) {
			addOperationID(&line, &call.Request)
		}
	}
	return line, true
}

func closesID(call *Call) bool {
	return call.Response.Grant.Outcome == protocol.OutcomeCancelled || call.Response.Code == protocol.CodeGrantNotFound && ledger.IsWriteToGrant(&call.Request)
}

func cloneState(state *protocol.OrderState) *protocol.OrderState {
	clone := *state
	clone.Items = slices.Clone(state.Items)
	return &clone
}

func makeDecisionLine(decision *Call) disaster.OrderLine {
	request, grant := decision.Request, &decision.Response.Grant
	request.IsRemote, request.Scope = false, nil
	state := protocol.OrderState{Version: grant.Version, Outcome: grant.Outcome}
	switch {
	case !isSuccess(decision):
		state.Outcome, state.RefusedPool = protocol.OutcomeSoldOut, grant.Pool
	case request.Operation == protocol.OperationAdjust:
		state.Outcome = protocol.OutcomeGranted
	default:
		if state.Items = slices.Clone(request.ListItems()); request.IsChoice() {
			state.Chosen = protocol.Item{Pool: grant.Pool, Quantity: grant.Quantity}
			state.Items = []protocol.Item{state.Chosen}
		}
		for index := range state.Items {
			state.Items[index].Remaining = state.Items[index].Quantity
		}
		if state.State, state.ExpiresAtMillis = protocol.StateConfirmed, grant.ExpiresAtMillis; request.TTLMillis > 0 {
			state.State = protocol.StateHeld
		}
	}
	return disaster.OrderLine{Request: request, State: state}
}

// addResponses takes each response that shows the order, and each release that follows a known version.
func addResponses(line *disaster.OrderLine, calls []*Call) {
	calls = slices.DeleteFunc(slices.Clone(calls), func(call *Call) bool { return !isSuccess(call) || isClaim(&call.Request) })
	slices.SortStableFunc(calls, func(left, right *Call) int {
		return cmp.Compare(left.Response.Grant.Version, right.Response.Grant.Version)
	})
	for _, call := range calls {
		addOperationID(line, &call.Request)
		switch grant := &call.Response.Grant; {
		case call.Request.Operation == protocol.OperationRelease:
			if call.Response.Released > 0 && (grant.Version == line.State.Version+1 || grant.Version == 0) {
				applyReturn(line, &call.Request)
			}
		case grant.Outcome == protocol.OutcomeGranted && grant.Version >= line.State.Version:
			setGrant(line, grant)
		}
	}
	for _, call := range calls { // This cancel has followed a deletion, which may be unanswered and lost.
		if call.Request.Operation == protocol.OperationCancel && call.Response.Grant.Outcome == protocol.OutcomeCancelled && call.Request.Scope == nil {
			applyReturn(line, &call.Request)
		}
	}
}

func setGrant(line *disaster.OrderLine, grant *protocol.Grant) {
	state, items := &line.State, []protocol.Item{{Pool: grant.Pool, Quantity: grant.Quantity, Remaining: grant.Remaining}}
	if grant.Cart != nil {
		items = slices.Clone(grant.Cart.Items)
	}
	state.IsAmended = state.IsAmended || grant.Cart != nil && (line.Request.Cart == nil || line.Request.IsChoice()) ||
		!slices.EqualFunc(items, state.Items, func(left, right protocol.Item) bool {
			return left.Pool == right.Pool && left.Quantity == right.Quantity
		})
	state.Version, state.State, state.Items, state.ExpiresAtMillis = grant.Version, grant.State, items, grant.ExpiresAtMillis
}

// applyReturn gives line its next version, if request is a release or a cancel that would return units.
func applyReturn(line *disaster.OrderLine, request *protocol.Request) (isApplied bool) {
	state, pool := &line.State, request.Pool
	if request.Operation != protocol.OperationRelease && (request.Operation != protocol.OperationCancel || request.IfHeld && state.State != protocol.StateHeld) {
		return false
	}
	if pool == "" && request.Quantity > 0 && (line.Request.Cart == nil || line.Request.IsChoice()) {
		pool = cmp.Or(state.Chosen.Pool, line.Request.Pool)
	}
	for index, item := range state.Items {
		isSelected := item.Pool == pool || pool == "" && request.Quantity == 0 || request.Operation == protocol.OperationCancel
		if isSelected && item.Remaining >= max(request.Quantity, 1) {
			state.Items[index].Remaining, isApplied = item.Remaining-cmp.Or(request.Quantity, item.Remaining), true
		}
	}
	if isApplied {
		if state.Version++; !slices.ContainsFunc(state.Items, func(item protocol.Item) bool { return item.Remaining > 0 }) {
			state.State = protocol.StateReleased
		}
	}
	return isApplied
}

func getOperationID(request *protocol.Request) (id protocol.OperationID, hasID bool) {
	if id = (protocol.OperationID{Operation: request.Operation, ID: request.ReleaseID}); request.Operation == protocol.OperationRelease && id.ID == "" {
		id.Pool = request.Pool
	}
	return id, id.ID != "" || id.Pool != ""
}

func addOperationID(line *disaster.OrderLine, request *protocol.Request) {
	if id, hasID := getOperationID(request); hasID && !slices.Contains(line.OperationIDs, id) {
		line.OperationIDs = append(line.OperationIDs, id)
	}
}

// listPoolLines also lists an unanswered creation of a pool whose units an order has.
func (simulator *Simulator) listPoolLines(orders []disaster.OrderLine) (lines []disaster.PoolLine) {
	byName, unansweredCreations := map[string]*disaster.PoolLine{}, map[string]*protocol.Request{}
	var addCreation func(request *protocol.Request)
	addUsedPool := func(name string) {
		if request := unansweredCreations[name]; request != nil && !getOrAddEntry(byName, name).HasCreation {
			addCreation(request)
		}
	}
	addCreation = func(request *protocol.Request) {
		line := getOrAddEntry(byName, request.Pool)
		line.HasCreation, line.CreatedLimit, line.Parent = true, request.Quantity, protocol.GetParent(request.GetAncestors())
		if line.OpensAtMillis = cmp.Or(request.Query, &protocol.Query{}).OpensAtMillis; line.Sale == nil {
			line.Sale = &protocol.SaleCall{IsOpen: true}
		}
		addUsedPool(line.Parent)
	}
	for _, call := range simulator.recorder.calls {
		if call.Request.Operation == protocol.OperationCreatePool && !call.IsFinal() {
			unansweredCreations[call.Request.Pool] = &call.Request
		}
	}
	for _, call := range slices.SortedStableFunc(slices.Values(simulator.recorder.calls), func(left, right *Call) int { return cmp.Compare(left.End, right.End) }) {
		switch request := &call.Request; {
		case !isSuccess(call):
		case request.Operation == protocol.OperationCreatePool:
			addCreation(request)
		case request.Operation == protocol.OperationDeletePool:
			getOrAddEntry(byName, request.Pool).IsDeleted = true
		case request.Operation.IsSaleCall():
			if line := getOrAddEntry(byName, request.Pool); !slices.Contains(line.SaleCallIDs, request.Query.SaleCallID) {
				if line.SaleCallIDs = append(line.SaleCallIDs, request.Query.SaleCallID); request.Operation != protocol.OperationPlacePool {
					line.Sale = new(protocol.MakeSaleCall(request))
				}
			}
		}
	}
	for index := range orders {
		if order := &orders[index]; order.Request.Operation == protocol.OperationAdjust && order.State.Outcome == protocol.OutcomeGranted {
			addUsedPool(order.Request.Pool)
		}
		for _, item := range orders[index].State.Items {
			addUsedPool(item.Pool)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		byName[name].Name, byName[name].LineNumber = name, len(orders)+len(lines)+1
		lines = append(lines, *byName[name])
	}
	return lines
}

// committedRecords is a read-only ledger.Store without rows, so an unfinished return has had no effect on a record.
type committedRecords struct {
	committedRows
	replicas *shard.ReplicaManager
	shard    topology.ShardID
}

func (store committedRecords) GetRecord(key string) ([]byte, bool, error) {
	return store.replicas.GetCommittedRecord(store.shard, key)
}

// loadCommittedLedgers returns one ledger for each replica of the running nodes.
func (simulator *Simulator) loadCommittedLedgers(nodes []topology.NodeID) map[topology.ShardID][]*ledger.Ledger {
	ledgers := map[topology.ShardID][]*ledger.Ledger{}
	for _, node := range nodes {
		if process := simulator.nodes[node].process; process != nil {
			replicas := process.engine.GetReplicaManager()
			replicas.RangeAppliedIndexes(func(id topology.ShardID, _ uint64) {
				loaded, _ := ledger.Load(committedRecords{committedRows{table: rowtable.New(ledger.RankRow)}, replicas, id}) // Only a row can be invalid.
				ledgers[id] = append(ledgers[id], loaded)
			})
		}
	}
	return ledgers
}

// saveLostOrders keeps what the nodes know of the orders with unanswered writes. It stands for a shop's own way to find out.
func (simulator *Simulator) saveLostOrders(nodes []topology.NodeID) {
	ledgers := simulator.loadCommittedLedgers(nodes)
	for _, calls := range simulator.groupCallsByID() {
		if id := calls[0].Request.ID; len(listUnansweredWrites(calls)) > 0 {
			for _, source := range ledgers[simulator.getHome(id)] {
				if line, known := readLostOrder(source, calls), simulator.loss.lostOrders[id]; line != nil && (known == nil || known.State.Version <= line.State.Version) {
					simulator.loss.lostOrders[id] = line
					simulator.loss.emptiedOrders[id] = line.State.Outcome == protocol.OutcomeGranted &&
						!slices.ContainsFunc(line.State.Items, func(item protocol.Item) bool { return item.Remaining > 0 })
				}
			}
		}
	}
}

func readLostOrder(source *ledger.Ledger, calls []*Call) *disaster.OrderLine {
	id := calls[0].Request.ID
	record, found, _ := source.GetRecord(id)
	index := slices.IndexFunc(calls, func(call *Call) bool {
		return call.Request.Operation == protocol.OperationGrant && record.MatchesRequest(&call.Request)
	})
	if !found || index < 0 {
		return nil
	}
	line := &disaster.OrderLine{Request: calls[index].Request, State: *record.GetOrderState()}
	line.State.Chosen = protocol.Item{Pool: record.GetFirstItem().Pool, Quantity: record.GetFirstItem().Quantity}
	for _, call := range calls {
		var isApplied bool
		switch request := &call.Request; request.Operation {
		case protocol.OperationRelease:
			_, isApplied, _ = source.GetRelease(id, record.GetChangeID(request), &record)
		case protocol.OperationExtend:
			saved, _, _ := source.GetExtension(id, request.ReleaseID, &record)
			isApplied = saved.Code == protocol.CodeOK
		case protocol.OperationAmend:
			saved, _, _ := source.GetAmendment(request, &record)
			if isApplied = saved.Code == protocol.CodeOK; isApplied && saved.Grant.Version == record.Version { // Its removals may be unfinished.
				setGrant(line, &saved.Grant)
			}
		default:
		}
		if isApplied {
			addOperationID(line, &call.Request)
		}
	}
	return line
}
