package disaster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

// RecordedCall is a write from the shop's records.
type RecordedCall struct {
	protocol.ImportedCall
	LineNumber int
	// PossibleChannels is as in protocol.Import.
	PossibleChannels []string
	// RefusedRequest is set if the response holds for all attempts. It differs from Request after pool_not_found, which reads as a refused deletion.
	RefusedRequest *protocol.Request
}

// plannedImport is a protocol.Import at its shard.
type plannedImport struct {
	protocol.Import
	shard topology.ShardID
	// lineNumbers has one element for each call. It is 0 for a call that no line asks for.
	lineNumbers []int
	result      protocol.ImportResult
	// claim is the home's part of a raise, beside the origin's.
	claim *plannedImport
	// isSurplus is set for a grant to the operator, and for the AssumesSold that precedes those.
	isSurplus bool
	// needsPredecessor is set for the calls on a grant that the import before it creates.
	needsPredecessor bool
}

func newImport(shard topology.ShardID, calls ...RecordedCall) *plannedImport {
	planned := &plannedImport{Import: protocol.Import{ID: calls[0].Request.ID}, shard: shard}
	for _, call := range calls {
		call.ImportedCall.LineNumber = call.LineNumber
		planned.Calls, planned.lineNumbers = append(planned.Calls, call.ImportedCall), append(planned.lineNumbers, call.LineNumber)
	}
	return planned
}

// rankCall orders the writes on an id so that each can succeed, whatever the order of the file.
func rankCall(call RecordedCall) int {
	switch request := &call.Request; {
	case request.Operation == protocol.OperationAdjust && request.Query != nil: // The origin has reported its claim number.
		return -1
	case isDecision(request):
		return 0
	case call.IsUncertain():
		return 5
	case call.IsClosure() || request.Operation == protocol.OperationExtend:
		return 1
	case request.Operation == protocol.OperationConfirm || request.Operation == protocol.OperationAmend || request.Quantity != 0:
		return 2
	case call.Response != nil && call.Response.Released == 0: // It may have followed a release of all units.
		return 4
	default:
		return 3
	}
}

func isDecision(request *protocol.Request) bool {
	return request.Operation == protocol.OperationGrant || request.Operation == protocol.OperationAdjust
}

func isUncertainRaise(call *protocol.ImportedCall) bool {
	return call.IsUncertain() && (call.Request.Operation == protocol.OperationAdjust || call.Request.Operation == protocol.OperationIncreaseLimit)
}

func (planned *plannedImport) isOptional() bool {
	return len(planned.Calls) > 0 && isUncertainRaise(&planned.Calls[0])
}

// findProvenOutcome returns the outcome that the acknowledged calls show for their id, or 0.
func findProvenOutcome(calls []RecordedCall) protocol.Outcome {
	for _, call := range calls {
		switch operation := call.Request.Operation; {
		case call.IsUncertain() || call.IsClosure() || call.IsDecision():
		case call.GetRefusingState() == protocol.StateReleased: // A cancel without a grant has that effect too.
		case closesID(&call.ImportedCall): // A restricted token may have closed the id only for its own scope.
		case call.Response != nil && call.Response.Grant.Outcome != 0:
			return call.Response.Grant.Outcome
		case call.IsSoldOut() && call.Response.Grant.Pool == "": // An amendment gets the refusal of its grant without a pool.
		case operation != protocol.OperationCancel && rankCall(call) < 4:
			return protocol.OutcomeGranted
		}
	}
	// An empty release has found a decided id. If nothing can have returned its units, it had none.
	if slices.ContainsFunc(calls, func(call RecordedCall) bool { return isEmptyRelease(&call) }) && !slices.ContainsFunc(calls, func(call RecordedCall) bool {
		return !isEmptyRelease(&call) && (call.Request.Operation != protocol.OperationGrant || call.Request.TTLMillis > 0)
	}) {
		return protocol.OutcomeSoldOut
	}
	return 0
}

// omitUncertainCalls keeps the writes without a response that may have freed or added units, and a grant that a later write proves.
func omitUncertainCalls(group []RecordedCall) []RecordedCall {
	hasOutcome := slices.ContainsFunc(group, func(call RecordedCall) bool { return call.IsDecision() && !call.IsUncertain() })
	outcome := findProvenOutcome(group)
	group = slices.DeleteFunc(group, func(call RecordedCall) bool {
		switch request := &call.Request; {
		case !call.IsUncertain() || request.Operation == protocol.OperationRelease || request.Operation == protocol.OperationCancel || request.Operation == protocol.OperationAmend:
			return false
		case request.Operation == protocol.OperationAdjust:
			return hasOutcome || request.Quantity < 0
		default:
			return hasOutcome || request.Operation != protocol.OperationGrant || outcome != protocol.OutcomeGranted && outcome != protocol.OutcomeSoldOut
		}
	})
	for index := range group {
		if call := &group[index]; outcome == protocol.OutcomeSoldOut && call.IsUncertain() && call.Request.Operation == protocol.OperationGrant {
			call.Response = &protocol.Response{Code: call.Response.Code, Grant: protocol.Grant{Outcome: outcome}}
		}
	}
	return group
}

// checkPoolsKnown fails if a write has taken units of a pool that nothing has created.
func (s *settlement) checkPoolsKnown(group []RecordedCall) error {
	for _, call := range group {
		items := call.Request.ListItems()
		switch {
		case call.IsSoldOut() || !isDecision(&call.Request) && (call.Request.Operation != protocol.OperationAmend || !call.IsSuccess()):
			continue
		case call.Request.IsChoice():
			items = []protocol.Item{{Pool: cmp.Or(call.Response, &protocol.Response{}).Grant.Pool}}
		}
		for _, item := range items {
			for _, pool := range s.listLineage(item.Pool) {
				if !s.isPoolKnown(pool) {
					return fmt.Errorf("line=%d: no shard knows pool=%q; add its creation to the file", call.LineNumber, pool)
				}
			}
		}
	}
	return nil
}

// addLineages tells the shard the ancestors of each pool that the calls name.
func (s *settlement) addLineages(planned *plannedImport) {
	planned.Lineages = nil
	for _, call := range planned.Calls {
		for _, item := range call.Request.ListItems() {
			if lineage := s.listLineage(item.Pool); len(lineage) > 1 && !slices.ContainsFunc(planned.Lineages, func(known []string) bool { return known[0] == item.Pool }) {
				planned.Lineages = append(planned.Lineages, lineage)
			}
		}
	}
}

// groupCalls returns the writes on each id that a frozen shard may have decided.
func (s *settlement) groupCalls(calls []RecordedCall) (groups []*callGroup, err error) {
	byID := map[string]*callGroup{}
	for _, call := range calls {
		id := call.Request.ID
		switch _, err := s.Cluster.GetHomeShard(id); {
		case id == "" || err != nil && call.IsUncertain():
			continue
		case err != nil:
			return nil, fmt.Errorf("line=%d: %w", call.LineNumber, err)
		}
		if byID[id] == nil {
			byID[id] = &callGroup{id: id}
			groups = append(groups, byID[id])
		}
		byID[id].calls = append(byID[id].calls, call)
	}
	return slices.DeleteFunc(groups, func(group *callGroup) bool {
		group.home, group.isFrozen = s.findFrozenHome(group.id)
		return !group.isFrozen && !slices.ContainsFunc(group.calls, s.needsMint)
	}), nil
}

func (s *settlement) needsMint(call RecordedCall) bool {
	return call.Request.Operation == protocol.OperationAdjust && call.Request.Quantity > 0 && s.isFrozen(s.Cluster.GetOrigin(call.Request.Pool))
}

// planCalls returns the imports that the frozen shards need for calls.
func (s *settlement) planCalls(calls []RecordedCall) (imports []*plannedImport, err error) {
	groups, err := s.groupCalls(s.omitRefusedAttempts(calls, s.isLastingDecision))
	if err == nil {
		err = s.selectLastUses(groups)
	}
	if err == nil {
		err = s.omitRedundantGrants(groups)
	}
	if err == nil {
		err = s.checkCompetingGrants(groups)
	}
	if err != nil {
		return nil, err
	}
	for _, group := range groups {
		s.hasPendingWrite[group.id] = slices.ContainsFunc(group.calls, isPendingWrite)
		calls := s.orderCalls(group.calls)
		if len(calls) == 0 || !group.isFrozen && !s.needsMint(calls[0]) {
			continue
		}
		s.inferChoice(calls)
		if err := s.checkPoolsKnown(calls); err != nil {
			return nil, err
		}
		possibleChannels := restoreChannel(calls)
		atHome, first := newImport(group.home, calls...), calls[0]
		atHome.DeletedPools, atHome.ContinuesRecord, atHome.PossibleChannels = s.listMissingTombstones(group), group.continuesRecord, possibleChannels
		if slices.ContainsFunc(calls, func(call RecordedCall) bool { return call.IsUnprovenReturn() }) {
			atHome.SharedScopes = s.options.SharedScopes
		}
		if imports = append(imports, atHome); s.needsMint(first) {
			first.Request.Operation = protocol.OperationIncreaseLimit
			imports = append(imports, newImport(s.Cluster.GetOrigin(first.Request.Pool), first))
			imports[len(imports)-1].claim = atHome
		}
	}
	return imports, nil
}

// orderCalls returns the writes that an import needs of one use of an id.
func (s *settlement) orderCalls(calls []RecordedCall) []RecordedCall {
	slices.SortStableFunc(calls, func(left, right RecordedCall) int { return cmp.Compare(rankCall(left), rankCall(right)) })
	calls = omitUncertainCalls(calls)
	if len(calls) > 0 && isUncertainRaise(&calls[0].ImportedCall) && (!s.needsMint(calls[0]) || !s.isPoolKnown(calls[0].Request.Pool) ||
		slices.ContainsFunc(calls, func(call RecordedCall) bool { return !call.IsUncertain() })) {
		return calls[1:]
	}
	return calls
}

// restoreChannel gives a grant request the channel that its token has added, if a later response shows that. Otherwise it
// returns the channels that the request may have had.
func restoreChannel(calls []RecordedCall) (possibleChannels []string) {
	index := slices.IndexFunc(calls, func(call RecordedCall) bool {
		return call.ListReportedItems() != nil && call.Response.Grant.State != protocol.StateNone && call.Response.Grant.Outcome != 0
	})
	request := &calls[0].Request
	switch {
	case request.Operation != protocol.OperationGrant || request.Channel != "":
	case index >= 0:
		request.Channel = calls[index].Response.Grant.Channel
	default:
		return calls[0].PossibleChannels
	}
	return nil
}
